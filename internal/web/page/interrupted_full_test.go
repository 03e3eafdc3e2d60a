//go:build full

package page_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestACrewThatHasResolvedARecalledJobIsNotToldToTurnBack(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	desk.See("#chosen", "Boat 7: on the way")
	outOfReach(boat, true)
	pick(boat, call.Resolved, "Both are out")
	desk.Click("#chosen .unassign")
	desk.See("#chosen", "called back")
	outOfReach(boat, false)
	p.awaitSaid("Both are out")
	boat.See("#calls .feed "+strings.TrimPrefix(row(id), "main "), "says resolved")
	if alerts := textOf(boat, "#alerts"); strings.Contains(alerts, "turn back") {
		t.Errorf("it is told %q", alerts)
	}
}

// outOfReach cuts one tab off from its node, or lets it through again.
func outOfReach(tab *browsertest.Tab, cut bool) {
	if cut {
		tab.Until(`(window.reach = fetch, window.fetch = () => Promise.reject(new TypeError("out of reach")))`)
		tab.See("#links", "Not connected")
	} else {
		tab.Until(`window.fetch = reach`)
	}
}

func signOffAndOn(boat *browsertest.Tab) {
	click(boat, "#duty", "#choices [name=off]")
	boat.See("#outbox", "Your signing off is not sent yet")
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	boat.Click("#choices [name=on]")
}

func TestSigningOffAndOnOutOfReachKeepsTheJob(t *testing.T) {
	p, boat, _, _ := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	outOfReach(boat, true)
	signOffAndOn(boat)
	outOfReach(boat, false)
	allSaved(boat)
	boat.See("#on-duty", "On duty: Boat 7")
	if slices.ContainsFunc(p.said(), func(b call.Body) bool { return b.Act == call.Withdraw }) {
		t.Fatalf("it has said %+v", p.said())
	}
	boat.See("#going", "Your job")
}

func TestACrewThatSignsOnAgainIsToldOfAJobThatItsSigningOffGaveUp(t *testing.T) {
	p, boat, _, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method == http.MethodPost {
			loseAnswer(w, r, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { roles(w, r, node) }))
		}
		hangUp(w, r, node)
	}))
	signOffAndOn(boat)
	p.serveRoles()
	boat.See("#alerts", "not coming to call "+call.CodeOf(id).String())
}

func TestAnExerciseThatStartsWhileSheFillsInTheFormLeavesHerSOSReal(t *testing.T) {
	t.Parallel()
	for name, begin := range map[string]func(*browsertest.Tab){
		"her address": func(her *browsertest.Tab) { her.Fill("#position", "12 Oak St") },
		"the danger":  func(her *browsertest.Tab) { her.Click("#life") },
		"Locate me":   func(her *browsertest.Tab) { her.Click("#locate") },
	} {
		t.Run(name, func(t *testing.T) {
			shelter, desk := newShelterAndDesk(t)
			her := shelter.openAs("", browsertest.Desktop, slowFix)
			begin(her)
			startExercise(desk)
			her.See("#practising", "Exercise")
			sendSOS(her, "My father has fallen")
			if got := shelter.awaitSaid("has fallen"); got.Exercise != "" {
				t.Errorf("her SOS is %+v", got)
			}
		})
	}
}

func TestSheIsNotToldThatOthersHaveACallWhichALoneNodeHasLost(t *testing.T) {
	mesh := newMesh(t)
	home := newPhone(t, mesh, "home", "")
	her := home.openAs("", browsertest.Desktop)
	sendSOS(her, "14 Mill Lane")
	her.See("#own", "Saved")
	home.restart(mesh, "home", os.RemoveAll)
	home.serveRoles()
	her.See("#alerts", "no longer on this phone")
	if alert := textOf(her, "#alerts"); strings.Contains(alert, "Others still have it") || !strings.Contains(alert, "If you still need help, send SOS again") {
		t.Errorf("she is told %q", alert)
	}
}
