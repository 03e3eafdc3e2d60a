//go:build full

package page_test

import (
	"net/http"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
)

// direct has the node say something as the desk.
func (p *phone) direct(id floodlight.ID, in call.Intent) {
	p.t.Helper()
	if _, err := act.NewWriter(p.Node, p.index).Act(p.t.Context(), id, call.Speaker{}, in, ""); err != nil {
		p.t.Fatal(err)
	}
}

func TestACrewThatSetOutByItselfHearsOfItsRecall(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	boat := p.openAs("crew", browsertest.Desktop)
	signOn(boat, "Boat 7")
	answer(boat, row(id), call.OnMyWay)
	boat.See("#going", "On the roof")
	said := p.said()
	p.direct(id, call.Intent{Act: call.Unassign, Crew: call.CrewOf(p.Status().Identity, said[len(said)-1].Device)})
	acknowledge(boat, "is no longer your job")
	reload(boat)
	boat.See("#calls-title", "1 open call")
	absent(t, boat, "#alerts li")
}

func TestACrewHearsThatALoweredDangerIsUndone(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers", Danger: call.Life})
	boat := p.openAs("crew", browsertest.Desktop)
	answer(boat, row(id), call.OnMyWay)
	for range 2 {
		p.direct(id, call.Intent{Act: call.Triage, Danger: "low"})
		acknowledge(boat, "ranked lower")
		p.direct(id, call.Intent{Act: call.Triage})
		acknowledge(boat, "A life is in danger")
	}
}

func TestACrewThatIsSentToItsOwnReportHearsTheCallerWhoIsJoinedToIt(t *testing.T) {
	_, p := newDesk(t)
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Desktop)
	signOn(boat, "Boat 7")
	callFor(boat, "People on a roof")
	id := ownID(boat)
	theirs := p.say(call.Body{Text: "14 Mill Lane", Device: "hers"})
	p.direct(theirs, call.Intent{Act: call.Join, Into: id.String()})
	assign(desk, id)
	acknowledgeAbout(boat, "A job for you")
	p.say(call.Body{Act: call.Update, Call: theirs, Seq: 1, Text: "We are on the barn", Device: "hers"})
	acknowledgeAbout(boat, "on the barn")
}

func TestACrewWhoseTokenIsChangedHearsOfNoSplitOnItsOwnReport(t *testing.T) {
	_, p := newDesk(t)
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Desktop)
	signOn(boat, "Boat 7")
	callFor(boat, "People on a roof")
	id := ownID(boat)
	assign(desk, id)
	acknowledgeAbout(boat, "A job for you")
	p.direct(p.say(call.Body{Text: "14 Mill Lane", Device: "hers"}), call.Intent{Act: call.Join, Into: id.String()})
	acknowledgeAbout(boat, "14 Mill Lane")
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		api.WithRoles(api.Tokens{api.Crew: "new", api.Desk: "desk"}, node).ServeHTTP(w, r)
	}))
	boat.See("#conditions", "no longer valid")
	boat.Until(`!document.querySelector("#alerts").textContent.includes("no longer joined")`)
}
