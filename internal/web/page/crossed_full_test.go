//go:build full

package page_test

import (
	"net/http"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/page"
)

// apart is two desks that have each chosen one call, and are then cut off.
func apart(t *testing.T) (desk, spare *browsertest.Tab, meet func()) {
	v, p, other := twoDesks(t)
	code := call.CodeOf(p.say(call.Body{Text: "On the roof", Device: guest("hers")})).String()
	p.signOnCrew("Boat 7")
	desk, spare = p.openDesk(laptop), other.openDesk(laptop)
	spare.Until(`document.querySelector("#crews").textContent.includes("Boat 7")`)
	spare.See("#rows", code)
	v.Cut("desk", "spare")
	choose(desk, code)
	choose(spare, code)
	return desk, spare, func() { v.Connect("desk", "spare") }
}

func (p *phone) signOnCrew(name string) {
	p.say(call.Body{Act: call.SignOn, Call: call.NoCall, Seq: 1, Name: name, Device: guest(name)})
}

func closeChosen(desk *browsertest.Tab, why string) {
	desk.Keys("c" + why + "\r")
	desk.See("#chosen", "Closed by")
}

func TestACallThatOneDeskHasReopenedIsOpenWhenTheyMeet(t *testing.T) {
	desk, spare, meet := apart(t)
	closeChosen(desk, "No answer")
	closeChosen(spare, "")
	spare.Keys("rWrong house. They are still on the roof\r")
	spare.See("#chosen .replies", "Wrong house")
	meet()
	desk.See("#alerts", "Wrong house. They are still on the roof")
	spare.See("#chosen .replies", "No answer")
	for _, tab := range []*browsertest.Tab{desk, spare} {
		tab.See("#totals", "1 open call")
	}
}

func TestDesksThatMeetHearWhatCrossedAClose(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ name, keys, shown, told string }{
		{"note", "nWe are coming by boat\r", "We are coming by boat", "We are coming by boat"},
		{"triage", "d\r", "set the danger", "Said that a life is in danger"},
		{"assign", "a\r", "Boat 7: asked", "Sent Boat 7"},
	} {
		t.Run(c.name, func(t *testing.T) {
			desk, spare, meet := apart(t)
			closeChosen(desk, "No answer")
			spare.Keys(c.keys)
			spare.See("#chosen", c.shown)
			meet()
			spare.See("#alerts", "Closed the call. No answer")
			desk.See("#alerts", c.told)
		})
	}
}

func TestADeskIsWarnedBeforeItSendsASecondBoat(t *testing.T) {
	desk, spare, meet := apart(t)
	desk.Keys("a")
	desk.See("#options", "Boat 7")
	spare.Keys("a\r")
	spare.See("#chosen", "Boat 7: asked")
	meet()
	desk.Until(`document.querySelector("#chosen").textContent.includes("Boat 7: asked")`)
	desk.Keys("\r")
	desk.See("#sheet", "Not sent. Since you opened this: Boat 7: asked")
	desk.Keys("\r")
	spare.See("#alerts", "Sent Boat 7")
}

func TestADeskHearsOfAWordlessCancelWhileABoatIsOnItsWay(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: guest("hers")})
	p.say(call.Body{Act: call.OnMyWay, Call: id, Device: guest("boat")})
	desk := p.openDesk(laptop)
	desk.See("#rows", "on the way")
	p.say(call.Body{Act: call.Cancel, Call: id, Device: guest("hers")})
	desk.See("#alerts", "The caller: Cancelled")
}

func TestACutOffDesksWithdrawalLeavesAWiderOrderInForce(t *testing.T) {
	v, p, other := twoDesks(t)
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	update := func(tab *browsertest.Tab, text string) {
		tab.Click("#orders .update")
		tab.Fill("#order-text", text)
		tab.Click("#choices [name=do]")
		tab.See("#orders", text)
	}
	desk.Keys("oLeave Mill Lane")
	desk.Click("#choices [name=do]")
	spare.Keys("0")
	spare.See("#orders", "Leave Mill Lane")
	v.Cut("desk", "spare")
	update(spare, "Leave Mill Lane and Ash Road")
	desk.Click("#orders .withdraw")
	desk.Click("#choices [name=do]")
	desk.See("#orders", "No order is in force")
	v.Connect("desk", "spare")
	desk.See("#alerts", "An order that you withdrew is in force again")
	desk.See("#orders", "Ash Road")

	// Of two updates only one can stand, and the other's desk is told.
	v.Cut("desk", "spare")
	update(spare, "Leave the whole valley")
	update(desk, "Leave by the north road")
	v.Connect("desk", "spare")
	spare.See("#alerts", "Another desk has changed an order that you sent")
	spare.See("#alerts", "Leave the whole valley")
}

func TestADeskIsLedToTheCallThatAWipedNodesCallContinues(t *testing.T) {
	v, p := newDesk(t)
	old := p.say(call.Body{Text: "On the roof", Device: guest("hers")})
	wiped := v.laptop("wiped", roll.Setting{})
	v.Connect("desk", "wiped")
	next := call.CodeOf(wiped.say(call.Body{Text: "At the church", Device: guest("hers"), Continues: old})).String()
	desk := p.openDesk(laptop)
	desk.See("#rows", next)
	choose(desk, next)
	desk.Click("#chosen .continues")
	desk.See("#chosen", "On the roof")
}

func TestADeskThatIsToldOfAReopeningIsToldOfTheCloseAfterIt(t *testing.T) {
	desk, spare, meet := apart(t)
	closeChosen(desk, "No answer")
	closeChosen(spare, "")
	spare.Keys("rWrong house\r")
	spare.See("#chosen .replies", "Wrong house")
	closeChosen(spare, "Found next door")
	meet()
	desk.See("#alerts", "Reopened the call. Wrong house")
	desk.See("#alerts", "Closed the call. Found next door")
}

// besideAnotherRelease is a node that has heard one with which it cannot link. Its lines are poor too.
type besideAnotherRelease struct{ *floodlight.Node }

func (n besideAnotherRelease) Status() floodlight.Status {
	status := n.Node.Status()
	status.OtherVersion, status.BeyondThinLines, status.Rationed, status.MeshFull = 2, 12, true, true
	return status
}

func TestADeskSaysThatANodeInRangeRunsAnotherRelease(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	boards := page.New(besideAnotherRelease{p.Node}, p.index)
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/page/board" {
			node = boards
		}
		node.ServeHTTP(w, r)
	}))
	desk.See("#conditions", "runs another release")
	desk.See("#conditions", "A thin line leads to about 12 of the nodes")
	desk.See("#conditions", "A slow line is full")
}
