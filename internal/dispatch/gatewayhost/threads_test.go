package gatewayhost_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/modem/modemtest"
)

func (i *island) view(f func(*index.View)) {
	if err := i.Index.ReadAll(i.t.Context(), f); err != nil {
		i.t.Fatal(err)
	}
}

func (i *island) thread(id call.Crew) (t talk.Thread) {
	i.view(func(v *index.View) { t, _ = talk.NewReader(v, "").Thread(id, 10) }) // it is empty until the other has been heard
	return t
}

func county(t *testing.T, signs ...string) (office, school *island, id call.Crew) {
	air := new(modemtest.KISS)
	office, school = newIsland(t, newSocket(t, on(air)).kiss(signs[0], quick)), newIsland(t, newSocket(t, on(air)).kiss(signs[1], quick))
	for i, s := range map[*island]roll.Setting{office: {Name: "Courthouse", Kind: roll.Desk}, school: {Name: "School", Kind: roll.Shelter}} {
		if i.trust(office); i.Herald.Set(t.Context(), s) != nil {
			t.Fatal("it is no station")
		}
	}
	key := school.Node.Status().Identity
	if err := office.Writer.Enrol(t.Context(), act.Enrolment{Code: call.HolderOf(key), Name: "School", Role: call.RoleStation}); err != nil {
		t.Fatal(err)
	}
	return office, school, call.CrewOf(key, "")
}

func TestASealedThreadCrossesAndTheLinkIsOnTheMap(t *testing.T) {
	t.Parallel()
	office, school, id := county(t, "", "")
	await(t, "the keys crossed", func() bool { return school.thread(0).Seals && office.thread(id).Seals })
	must(school.Talk.Say(t.Context(), "", 0, talk.Draft{Text: "Need cots"}, ""))
	await(t, "the desk's receipt came", func() bool { return !school.thread(0).Lines[0].Received.IsZero() })
	must(office.Talk.Say(t.Context(), "", id, talk.Draft{Text: "At four"}, ""))
	await(t, "the answer came", func() bool { return school.thread(0).Lines[0].Text == "At four" })
	await(t, "the desk had the link", func() (linked bool) {
		notices := must(office.Index.NoticeList(t.Context()))
		office.view(func(v *index.View) {
			linked = slices.ContainsFunc(desk.Stations(v, notices).Network.Links, func(l roll.Link) bool { return l.Way == roll.Gateway && l.SoleFor != nil })
		})
		time.Sleep(50 * time.Millisecond)
		return linked
	})
}

func TestOnlyAnOpenLineCrossesAnAmateurBand(t *testing.T) {
	t.Parallel()
	office, school, id := county(t, "N0CALL-1", "N0CALL-2")
	sealed := call.Body{Act: call.Say, Call: call.NoCall, Cipher: &call.Cipher{Tags: []uint64{1}, Box: []byte("box")}, DeskKeys: call.DeskKeys{Kind: call.SayText}}
	home := school.send(sos, string(sealed.Encode()))
	must(school.Talk.Say(t.Context(), "", 0, talk.Draft{Text: "Need cots", Open: true}, ""))
	await(t, "the desk's receipt came", func() bool { return !school.thread(0).Lines[0].Received.IsZero() })
	if got := office.thread(id); office.has(home) || got.Seals || got.Lines[0].Text != "Need cots" {
		t.Errorf("the desk has %+v", got)
	}
}
