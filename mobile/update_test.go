package mobile

import (
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/radio/inproc"
)

func millLane() *Draft {
	return &Draft{Text: "12 Mill Lane", Name: "Ana", People: 3, At: NewPosition(1, 2), AtTime: 1e9}
}

// wantNewCall checks that an update of millLane's call is refused, and that CallAgain makes an open call with all that she has said.
func wantNewCall(t *testing.T, n *Node, old *Call, words string) {
	t.Helper()
	news := &Draft{Text: "Sunk", People: 4}
	if _, err := n.Answer(old, ActUpdate, news); err == nil || !slices.Contains([]string{"call_ended", "not_yours", "not_found"}, ErrorCode(err.Error())) {
		t.Fatalf("no crew would count her update, and it gives %v", err)
	}
	c, err := n.Call(must(n.CallAgain(old, news)))
	if err != nil {
		t.Fatalf("her news is no call: %v", err)
	}
	if c.State != "open" || c.First.Text != words+"\nSunk" || c.Name != "Ana" || c.People != 4 || c.At == nil || c.At.Lon != 2 ||
		c.PositionStale != strings.Contains(words, "\n") { // her later words may tell of a move
		t.Errorf("her news is %+v, begun by %+v", c, c.First)
	}
}

// phone is an app's node that can be restored from a backup, in reach of a desk.
type phone struct {
	*Node
	t           *testing.T
	air         inproc.Air
	dir, backup string
	desk        *Node
}

func newPhone(t *testing.T) *phone {
	p := &phone{t: t, dir: t.TempDir(), backup: t.TempDir()}
	p.air.SetRange(1, 2, true)
	p.Node, p.desk = open(t, p.dir, &p.air, 1), open(t, t.TempDir(), &p.air, 2)
	return p
}

func (p *phone) backUp() {
	check(p.t, p.Close())
	check(p.t, os.CopyFS(p.backup, os.DirFS(p.dir)))
	p.Node = open(p.t, p.dir, &p.air, 1)
}

// restore is a wipe if there is no backup.
func (p *phone) restore(inReach bool) {
	check(p.t, p.Close())
	check(p.t, os.RemoveAll(p.dir))
	check(p.t, os.CopyFS(p.dir, os.DirFS(p.backup)))
	p.air.SetRange(1, 2, inReach)
	p.Node = open(p.t, p.dir, &p.air, 1)
}

func cancelled(c *Call) bool { return c.State == "cancelled" }
func held(*Call) bool        { return true }

func TestARestoredPhoneKnowsItsCallThatCameBack(t *testing.T) {
	p := newPhone(t)
	p.backUp()
	id := must(p.CallForHelp(millLane(), ""))
	await(t, p.desk, id, held)
	p.restore(true)
	old := await(t, p.Node, id, held)
	must(p.Answer(old, ActUpdate, NewDraft("In the loft")))
	if sent := call.Parse(must(p.Newest(End, 1)).Get(0).Body); sent.Act != call.Update || sent.Earlier != "12 Mill Lane" {
		t.Errorf("her update of the open call is %+v", sent)
	}
	must(p.Answer(old, ActCancel, nil))
	wantNewCall(t, p.Node, old, "12 Mill Lane\nIn the loft")
}

func TestAnUpdateFromAWipedPhoneIsANewCall(t *testing.T) {
	p := newPhone(t)
	id := must(p.CallForHelp(millLane(), ""))
	await(t, p.desk, id, held)
	p.restore(true)
	wantNewCall(t, p.Node, await(t, p.Node, id, held), "12 Mill Lane")
}

func TestLaterUpdatesOfAnOldCallGoToTheOneThatTookItsPlace(t *testing.T) {
	n, stranger := must(Open(NewConfig(t.TempDir()))), must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	defer stranger.Close()
	ended := must(n.Call(must(n.CallForHelp(millLane(), ""))))
	must(n.Answer(ended, ActCancel, nil))
	for _, old := range []*Call{must(n.Call(ended.First.ID)), must(stranger.Call(must(stranger.CallForHelp(millLane(), ""))))} {
		for range 2 {
			id := must(n.CallAgain(old, &Draft{People: 4}))
			must(n.CallAgain(old, &Draft{At: NewPosition(5, 6)}))
			must(n.CallAgain(old, NewDraft("Hurry")))
			open, c := must(n.Calls(&Query{OnlyOpen: true})).Total, must(n.Call(id))
			if open != 1 || c.At.Lon != 6 || c.People != 4 || c.Updates.Size() != 2 {
				t.Fatalf("%d calls are open, and the first is %+v", open, c)
			}
			must(n.Answer(c, ActCancel, nil))
		}
	}
}

func TestACallThatHasComeBackTakesItsUpdatesAgain(t *testing.T) {
	p := newPhone(t)
	p.backUp()
	id := must(p.CallForHelp(millLane(), ""))
	old := must(p.Call(id))
	await(t, p.desk, id, held)
	p.restore(false)
	wantNewCall(t, p.Node, old, "12 Mill Lane")
	p.air.SetRange(1, 2, true)
	must(p.Answer(await(t, p.Node, id, held), ActUpdate, &Draft{At: NewPosition(5, 6)}))
	if c := must(p.Call(id)); c.At.Lon != 6 {
		t.Errorf("her first call is still at %v", *c.At)
	}
}

func TestUpdatesOfACallWhoseCancelTheNodeHasLostMakeOneNewCall(t *testing.T) {
	p := newPhone(t)
	id := must(p.CallForHelp(millLane(), ""))
	p.backUp()
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	ended := must(p.Call(id))
	p.restore(false)
	again := must(p.CallAgain(ended, NewDraft("Sunk")))
	must(p.CallAgain(ended, &Draft{People: 7}))
	must(p.CallAgain(must(p.Call(id)), &Draft{At: NewPosition(5, 6)}))
	if c := must(p.Call(again)); c.People != 7 || c.At.Lon != 6 {
		t.Errorf("her new call has %d people at %v", c.People, *c.At)
	}
}

func TestALongUpdateThatBecomesACallKeepsItsDetails(t *testing.T) {
	n := must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	old, text := must(n.Call(must(n.CallForHelp(millLane(), "")))), strings.Repeat("x", 1900)
	must(n.Answer(old, ActCancel, nil))
	c := must(n.Call(must(n.CallAgain(old, NewDraft(text)))))
	if c.At == nil || c.People != 3 || c.Name != "Ana" || c.First.Text != "12 Mill Lane\n"+text {
		t.Errorf("her news is %+v, and begins %.20q", c, c.First.Text)
	}
	must(n.Answer(c, ActCancel, nil))
	if c = must(n.Call(must(n.CallAgain(old, &Draft{Moved: true, Uncounted: true})))); c.At != nil || c.People != 0 || c.Name != "Ana" {
		t.Errorf("she took back her position and count, and the call is %+v", c)
	}
}

func TestWordsFromAnotherThreadLeaveANewPosition(t *testing.T) {
	n := must(Open(NewConfig(t.TempDir())))
	defer n.Close()
	for i := range 50 {
		c := must(n.Call(must(n.CallForHelp(millLane(), ""))))
		var threads sync.WaitGroup
		for _, draft := range []*Draft{NewDraft("Still here"), {At: NewPosition(5, 6), People: 5}, NewDraft("Hurry")} {
			threads.Go(func() { must(n.Answer(c, ActUpdate, draft)) })
		}
		threads.Wait()
		if c = must(n.Call(c.First.ID)); c.At.Lon != 6 || c.People != 5 {
			t.Fatalf("call %d has gone back to %v and %d people", i, *c.At, c.People)
		}
	}
}

func TestAnUpdateFromAPhoneThatHasLostItsCancelOpensTheCallAgain(t *testing.T) {
	p := newPhone(t)
	id := must(p.CallForHelp(millLane(), ""))
	p.backUp()
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	await(t, p.desk, id, cancelled)
	p.restore(false)
	must(p.Answer(must(p.Call(id)), ActUpdate, NewDraft("Sunk")))
	p.air.SetRange(1, 2, true)
	for _, n := range []*Node{p.Node, p.desk} {
		await(t, n, id, func(c *Call) bool { return c.AskedAgain && c.State == "open" && c.Updates.Get(0).Text == "Sunk" })
	}
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	await(t, p.desk, id, cancelled)
}

func TestWordsFromARestoredPhoneDoNotMoveItsCallBack(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		p := newPhone(t)
		c := must(p.Call(must(p.CallForHelp(millLane(), ""))))
		p.backUp()
		if byHand { // with an early Seq, so that her words are the later however the clock runs
			moved := call.Body{Act: call.Update, Call: c.id, Seq: 1, At: &call.Position{Lat: 5, Lon: 6}, AtS: 1e9 + 60, People: 5}
			must(p.Send(KindSOS, moved.Encode(), ""))
		} else {
			must(p.Answer(c, ActUpdate, &Draft{At: NewPosition(5, 6), People: 5}))
		}
		await(t, p.desk, c.First.ID, func(c *Call) bool { return c.People == 5 })
		p.restore(false)
		must(p.Answer(c, ActUpdate, NewDraft("Still here")))
		p.air.SetRange(1, 2, true)
		if c = await(t, p.desk, c.First.ID, func(c *Call) bool { return c.Updates.Size() == 2 }); c.At.Lon != 6 || c.People != 5 {
			t.Errorf("she sent only words, and the desk has gone back to %v and %d people", *c.At, c.People)
		}
	}
}

func TestAnUpdateOfAStrangersCallIsRefused(t *testing.T) {
	p := newPhone(t)
	id := must(p.CallForHelp(millLane(), ""))
	must(p.Answer(must(p.Call(id)), ActCancel, nil))
	_, err := p.desk.Answer(await(t, p.desk, id, cancelled), ActUpdate, NewDraft("Taken to the school"))
	if open := must(p.desk.Calls(&Query{OnlyOpen: true})).Total; open > 0 || err == nil || ErrorCode(err.Error()) != "not_yours" {
		t.Errorf("she has cancelled, and a stranger's update gives %v, and %d open calls", err, open)
	}
}

func TestAWipedPhoneMakesOneNewCallHoweverOftenItStarts(t *testing.T) {
	p := newPhone(t)
	id := must(p.CallForHelp(millLane(), ""))
	await(t, p.desk, id, held)
	p.restore(true)
	again := must(p.CallAgain(await(t, p.Node, id, held), NewDraft("Sunk")))
	p.backUp() // which restarts it
	if next := must(p.CallAgain(must(p.Call(id)), &Draft{People: 7})); next != again || must(p.Call(again)).People != 7 {
		t.Errorf("her call was %s, and is now %s", again, next)
	}
}
