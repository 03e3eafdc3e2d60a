package act_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/meanings"
)

func (n *node) listedCrews() (all []index.Crew) {
	n.read(func(v *index.View) { all = v.Crews(9) })
	return all
}

func (n *node) giveUpAt(at floodlight.Cursor) {
	n.GiveUp(time.Time{}, func(e floodlight.Entry) bool { return e.At == at })
}

func TestACrewWithAJobOutlastsItsSignOn(t *testing.T) {
	n := newNode(t, 1)
	crew := n.signOn("boat", false)
	n.do("clerk", n.sos("ann", call.Intent{Text: "Help"}), call.Intent{Act: call.Assign, Crew: crew})
	n.giveUpAt(0)
	if all := n.listedCrews(); len(all) != 1 || all[0].Name != "boat" || len(all[0].Jobs) != 1 || !all[0].Heard.Equal(noon) {
		t.Errorf("the crews are %+v", all)
	}
}

func TestCrewsThatHaveGoneHomePushOutNoOther(t *testing.T) {
	const working = 60
	n := newNode(t, 1)
	for i := range index.MostOnRoll * 3 / 2 {
		n.signOn(fmt.Sprint("boat ", i), i >= working)
	}
	if on := slices.DeleteFunc(n.listedCrews(), func(c index.Crew) bool { return c.Off }); len(on) != working {
		t.Errorf("%d of the %d on duty are listed", len(on), working)
	}
}

func TestWhoIsForgottenStaysSoWhenItsLastWordIsGivenUp(t *testing.T) {
	desk, boat := newNode(t, 1), newNode(t, 7)
	report := func(seq int64) {
		body := call.Body{Act: call.Here, Call: call.NoCall, Name: "Boat", Seq: seq}
		_, err := disk{boat.History, boat}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
		check(t, err)
	}
	listed := func() (count int) {
		desk.read(func(v *index.View) { count = len(v.Stations()) + len(v.Crews(0)) })
		return count
	}
	report(1)
	boat.signOn("boat", false)
	report(2)
	crew := boat.signOn("boat", true)
	check(t, desk.hear(boat).ForgetCrew(t.Context(), crew))
	check(t, desk.ForgetStation(t.Context(), floodlight.Fingerprint(boat.Node.Identity)))
	if _, kept := meanings.Calls(nil).Order(desk.Entries[5].Body); !kept {
		t.Error("a full node would keep the station's first word for longer than the strike")
	}
	desk.giveUpAt(2)
	if desk.giveUpAt(3); listed() != 0 {
		t.Errorf("%d are listed again", listed())
	}
	report(3)
	if desk.hear(boat); listed() != 1 {
		t.Errorf("after a new word %d are listed", listed())
	}
}

func TestARestoredBoatSignsOff(t *testing.T) {
	desk, boat := newNode(t, 1), newNode(t, 7)
	boat.signOn("boat", true)
	boat.start(boat.History) // as from a backup, which may lack a later sign-on
	for range 2 {
		boat.signOn("boat", true)
	}
	if words := len(desk.hear(boat).Entries); words != 2 {
		t.Errorf("the desk has %d words, not one from each run", words)
	}
}

func TestAForgottenCrewSignsOnAgain(t *testing.T) {
	n := newNode(t, 1)
	check(t, n.ForgetCrew(t.Context(), n.signOn("boat", false)))
	if n.signOn("boat", false); len(n.listedCrews()) != 1 {
		t.Error("it is not listed")
	}
}

func TestACheckInUnderAFormerKeyIsWithdrawnUnderThat(t *testing.T) {
	n := newNode(t, 7)
	body, err := call.ComposeCheckIn(phone("ann"), "Ann Lee", "")
	check(t, err)
	id, err := disk{n.History, n}.Send(t.Context(), floodlight.KindStatus, body.Encode(), "")
	check(t, err)
	n.Node.Former, n.Node.Identity = append(n.Node.Former, n.Node.Identity), newNode(t, 8).Node.Identity
	if n.WithdrawCheckIn(t.Context(), phone("bob"), id) == nil {
		t.Error("another phone withdrew it")
	}
	check(t, n.WithdrawCheckIn(t.Context(), phone("ann"), id))
	if !meanings.Calls(nil).Amends(n.Entries[1].Body, body.Encode(), true) {
		t.Error("the node would sign it with its new key")
	}
}
