//go:build full

package page_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// crewAtAJoinedRow gives a crew that has the row in its list.
func crewAtAJoinedRow(t *testing.T) (p *phone, crew *browsertest.Tab, main, duplicate floodlight.ID) {
	_, p = newDesk(t)
	main, duplicate = p.say(call.Body{Text: "Basement wet", Device: "ann"}), p.say(call.Body{Text: "On oxygen", Device: "bob"})
	p.say(call.Body{Act: call.Join, Call: duplicate, Seq: 1, Stamp: call.Stamp{Run: call.NewRun(), N: 1}, DeskKeys: call.DeskKeys{Into: main}})
	p.await(func(v *index.View) bool { g, _ := v.Group(main, 0); return len(g.Duplicates) == 1 })
	crew = p.openAs("crew", browsertest.Desktop)
	crew.See(row(main), "Basement wet")
	return p, crew, main, duplicate
}

func TestACrewOutOfReachResolvesNoDuplicateThatItWasNotShown(t *testing.T) {
	p, crew, main, duplicate := crewAtAJoinedRow(t)
	p.meddle.Store(new(hangUp))
	crew.See("#conditions", "Floodlight")
	crew.Click(row(main) + ".row")
	crew.See("#sheet", "only part of the call")
	crew.Click("#choices [name=resolved]")
	p.meddle.Store(nil)
	p.await(func(v *index.View) bool { c, _ := v.Call(main, 0); return c.SaidResolved == 1 })
	for _, said := range p.said() {
		if said.Act == call.Resolved && said.Call == duplicate {
			t.Error("the duplicate is said to be resolved")
		}
	}
}

func TestADuplicatesPleaIsMarkedOnAnOpenCard(t *testing.T) {
	p, crew, main, duplicate := crewAtAJoinedRow(t)
	crew.Click(row(main) + ".row")
	if crew.See("#sheet", "On oxygen"); strings.Contains(textOf(crew, "#sheet"), "changed while") {
		t.Error("the rest of the row passes for a change")
	}
	p.say(call.Body{Act: call.Update, Call: duplicate, Device: "bob", Seq: 1, Text: "You missed us"})
	crew.See("#sheet", "This call changed while you were reading it")
}

// overtakenCheckIn gives a page whose SOS is saved, while her earlier check-in waits for as long as the mesh is full.
func overtakenCheckIn(t *testing.T) (p *phone, her *browsertest.Tab, full *atomic.Bool) {
	p = newPhone(t, newMesh(t), "a", "")
	her, full = p.open(browsertest.Desktop), new(atomic.Bool)
	full.Store(true)
	p.meddlePosts(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/safe" && full.Load() {
			w.WriteHeader(http.StatusTooManyRequests)
		} else {
			node.ServeHTTP(w, r)
		}
	})
	her.Click(".open-safe")
	her.Fill("#safe-name", "Maria Nunez")
	her.Click("#choices [name=safe]")
	her.Fill("#name", "Maria Nunez")
	sendSOS(her, "Now I am trapped")
	ownID(her)
	return p, her, full
}

func checkInSaved(her *browsertest.Tab) {
	her.See("#checked-in", "Maria Nunez")
	her.Until(`!localStorage["floodlight.owed-plea"]`)
	allSaved(her)
}

func TestACheckInThatWaitedUntilAfterHerRescueCallsNobodyBack(t *testing.T) {
	p, her, full := overtakenCheckIn(t)
	p.say(call.Body{Act: call.Resolved, Call: ownID(her), Device: "boat"})
	full.Store(false)
	checkInSaved(her)
	if said := p.said(); len(said) != 3 || !said[2].Safe {
		t.Errorf("her check-in is not the last word: %+v", said)
	}
}

func TestACheckInThatHerLaterSOSOvertakesDoesNotListHerAsSafe(t *testing.T) {
	p, her, full := overtakenCheckIn(t)
	full.Store(false)
	checkInSaved(her)
	if said := p.said(); len(said) != 3 || !said[1].Safe || said[2].Act != call.Update {
		t.Errorf("no plea follows the check-in: %+v", said)
	}
}

func TestACrewIsNotPutBackAtItsLaunchByAReload(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof", At: &call.Position{Lat: 38.3149, Lon: -76.421}})
	boat := far.open(browsertest.Desktop, `navigator.geolocation.getCurrentPosition = (found) =>
		sessionStorage.lost || setTimeout(found, 0, {coords: {latitude: 38.359, longitude: -76.421, accuracy: 10}})`)
	boat.Fill("#position", "38.314, -76.421")
	boat.See(row(id), "100 m north")
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	boat.Click("#crew-tracked")
	boat.Click("#choices [name=on]")
	boat.See(row(id), "4.9 km south")
	browsertest.Eval[any](boat, "sessionStorage.lost = 1")
	reload(boat)
	boat.See(row(id), "4.9 km south")
}
