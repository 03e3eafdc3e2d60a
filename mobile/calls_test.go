package mobile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/radio/inproc"
)

func TestASpareDeskReopensACallAndItsCrewSetsOutAgain(t *testing.T) {
	var air inproc.Air
	air.SetRange(1, 2, true)
	air.SetRange(2, 3, true)
	crew, desk, spare := open(t, t.TempDir(), &air, 1), open(t, t.TempDir(), &air, 2), open(t, t.TempDir(), &air, 3)
	for _, n := range []*Node{crew, desk, spare} {
		check(t, n.Trust(desk.Status().Identity, "County EOC"))
		check(t, n.Trust(spare.Status().Identity, "County EOC"))
	}
	check(t, desk.Enrol(NewGrant(must(crew.Enrolment()).QRText, "Boat 7")))
	id := must(spare.CallForHelp(&Draft{ForOther: true, At: NewPosition(1, 2), AtTime: 1e9, WithinMetres: 30, People: 3}, ""))
	must(spare.Answer(must(spare.Call(id)), ActUpdate, &Draft{Text: "They went to the church", Moved: true, Uncounted: true}))
	c := await(t, crew, id, func(c *Call) bool { return c.At == nil })
	if !c.ForOther || c.WasAt.Lon != 2 || c.AtTime != 1e9 || c.WithinMetres != 30 || c.People != 0 || !c.Updates.Get(0).Moved {
		t.Errorf("the crew sees %+v", c)
	}
	must(crew.Answer(c, ActOnMyWay, nil))
	c = await(t, desk, id, func(c *Call) bool { return c.OnTheWay == 1 })
	if c.Replies.Get(0).Lapses <= time.Now().Unix() {
		t.Errorf("the claim is %+v", c.Replies.Get(0))
	}
	must(desk.Answer(c, ActClose, nil))
	must(spare.Answer(await(t, spare, id, func(c *Call) bool { return c.State == "closed" }), ActReopen, nil))
	if c = await(t, crew, id, func(c *Call) bool { return c.Reopened }); c.OnTheWay != 0 {
		t.Errorf("the reopened call is %+v", c)
	}
	must(crew.Answer(c, ActOnMyWay, nil))
	await(t, desk, id, func(c *Call) bool { return c.Reopened && c.OnTheWay == 1 })
}

func TestTheMainCallOfAJoinedRowHasItsDuplicatesAndTheirHelpers(t *testing.T) {
	var air inproc.Air
	air.SetRange(1, 2, true)
	crew, desk := open(t, t.TempDir(), &air, 1), open(t, t.TempDir(), &air, 2)
	check(t, desk.Trust(desk.Status().Identity, "County EOC"))
	check(t, desk.Enrol(NewGrant(must(crew.Enrolment()).Code, "Boat 7")))
	main, other := must(desk.CallForHelp(&Draft{Text: "14 Mill Lane"}, "")), must(desk.CallForHelp(&Draft{Text: "Sinking"}, ""))
	must(crew.Answer(await(t, crew, other, func(*Call) bool { return true }), ActOnMyWay, nil))
	taken := await(t, desk, other, func(c *Call) bool { return c.OnTheWay == 1 })
	must(desk.station.Writer.Act(t.Context(), taken.id, call.Speaker{}, call.Intent{Act: call.Join, Into: main}, ""))
	c := must(desk.Call(main))
	if c.OnTheWay != 1 {
		t.Fatalf("%d are on the way", c.OnTheWay)
	}
	if c.Duplicates.Size() != 1 || c.Duplicates.Get(0).First.Text != "Sinking" {
		t.Errorf("its duplicates are %+v", c.Duplicates)
	}
}

func TestNearestAndOldestShowACrowdAndCanHideIt(t *testing.T) {
	n := must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	const count = 15
	for i := range count {
		must(n.CallForHelp(&Draft{Text: fmt.Sprint(i), At: NewPosition(float64(i), 0)}, ""))
	}
	for _, query := range []Query{{Most: 1, Near: NewPosition(0, 0)}, {Most: 1, Oldest: true}} {
		page := must(n.Calls(&query))
		first := page.Get(0).First
		query.Hide = first.Sender
		if rest := must(n.Calls(&query)); first.Text != "0" || page.SentBy(first.Sender) != count || rest.Total != 0 || rest.Hidden != count {
			t.Errorf("%+v begins with %+v of %+v, and leaves %+v", query, first, page, rest)
		}
	}
}

func TestPagesSkipNoCallHoweverOftenItChanges(t *testing.T) {
	n := must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	var ids, paged []string
	for i := range 3 {
		ids = append(ids, must(n.CallForHelp(&Draft{At: NewPosition(float64(1+i), 0)}, "")))
	}
	query := Query{Most: 1, Near: NewPosition(0, 0)}
	first := must(n.Calls(&query))
	for i := range 12 {
		must(n.Answer(must(n.Call(ids[2])), ActUpdate, &Draft{At: NewPosition(float64(i)/100, 0)}))
	}
	for query.AsOf, query.AsOfTime = first.AsOf, first.AsOfTime; query.Skip < len(ids); query.Skip++ {
		paged = append(paged, must(n.Calls(&query)).Get(0).First.ID)
	}
	if paged[0] != ids[0] || !slices.Contains(paged, ids[1]) || !slices.Contains(paged, ids[2]) {
		t.Errorf("the pages have %v of %v", paged, ids)
	}
}

func TestAnUpdateAloneStandsInForItsCall(t *testing.T) {
	n, desk := must(Open(NewConfig(t.TempDir()))), must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	defer desk.Close()
	id := must(n.CallForHelp(&Draft{Text: "12 Mill Lane", Name: "Ana", People: 3, At: NewPosition(1, 2), AtTime: 1e9, ForOther: true}, ""))
	update := func(draft *Draft) []byte {
		must(n.Answer(must(n.Call(id)), ActUpdate, draft))
		return must(n.Newest(End, 1)).Get(0).Body
	}
	update(NewDraft("In the loft"))
	must(desk.Send(KindSOS, update(&Draft{Text: "Water is rising", People: 4}), ""))
	c := must(desk.Call(id))
	if c.First.Text != "12 Mill Lane\nIn the loft" || c.Name != "Ana" || c.People != 4 || c.At.Lon != 2 || c.AtTime != 1e9 || !c.ForOther {
		t.Errorf("the desk sees %+v, begun by %+v", c, c.First)
	}
	for _, length := range []int{1500, 1800, 1850} {
		body := call.Parse(update(&Draft{Text: strings.Repeat("é", length/2), Moved: true}))
		if body.CallS != must(n.Call(id)).First.Sent || body.At != nil || len(body.Text) != length {
			t.Errorf("an update of %d bytes is %+v", length, body)
		}
	}
}

func TestSheCallsAgainAfterSheHasEndedHerCall(t *testing.T) {
	for _, ending := range []string{ActCancel, ActResolved} {
		n := must(Open(NewConfig(t.TempDir())))
		defer n.Close()
		old := must(n.Call(must(n.CallForHelp(&Draft{Text: "12 Mill Lane", Name: "Ana", People: 3, At: NewPosition(1, 2)}, ""))))
		must(n.Answer(old, ending, nil))
		c := must(n.Call(must(n.CallAgain(old, &Draft{Text: "The boat has sunk", People: 4}))))
		if c.State != "open" || c.First.Text != "12 Mill Lane\nThe boat has sunk" || c.Name != "Ana" || c.People != 4 || c.At.Lon != 2 {
			t.Errorf("after %s, her news is %+v, begun by %+v", ending, c, c.First)
		}
	}
}
