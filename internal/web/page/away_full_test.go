//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAJobCanBeFinishedOutOfReach(t *testing.T) {
	p, boat, desk, id := withJob(t)
	other := p.say(call.Body{Text: "In a car", Device: "his"})
	boat.See(row(other), "In a car")
	p.meddle.Store(new(hangUp))
	pick(boat, call.OnMyWay, "Leaving now")
	boat.See("#going", "Not sent yet: Accept: on my way: Leaving now")
	boat.Resize(browsertest.Narrow)
	boat.Click("#language")
	boat.See("#outbox", "Su respuesta")
	boat.Until(`document.querySelector("#outbox:not([data-settling]) .why") && document.querySelector("main").clientHeight > 220`)
	boat.Look("waiting-es-narrow")
	boat.Click("#language")
	pick(boat, call.Resolved, "Both are out")
	boat.Click("#going .row")
	boat.See("#sheet", "Not sent yet: Mark resolved: Both are out")
	boat.Look("waiting-answers")
	boat.Click("#back")
	boat.Resize(browsertest.Desktop)
	boat.Click(row(other) + ".row")
	boat.Click("#choices [name=on_my_way]")
	boat.See("#going", "In a car")
	p.serveRoles()
	desk.See(deskRow(id), "says done: Boat 7")
}

func TestOutOfReachNothingPartialPassesForWhole(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof", Device: "hers"})
	for i, text := range []string{"Live wire at the gate", "Still here"} {
		home.say(call.Body{Act: call.Update, Call: id, Seq: int64(i + 1), Text: text, Device: "hers"})
	}
	far.await(func(v *index.View) bool { return len(v.Posts(id)) == 3 })
	crew := far.open(browsertest.Desktop)
	crew.See(row(id), "Still here")
	far.meddle.Store(new(hangUp))
	crew.Fill("#search", "attic")
	crew.See("#calls .feed", "not the one that you asked for")
	crew.Click(row(id) + ".row")
	crew.See("#sheet", "This is only part of the call")
	crew.Click("#choices [name=on_my_way]")
	absent(t, crew, "#alerts li")
	far.meddle.Store(nil)
	crew.See("#alerts", "Live wire at the gate")
	gone(crew, ".unasked")
}

func TestAPinOpensEachOfItsCallsAndCallsNoneGone(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	for i := range 3 {
		p.say(call.Body{Text: fmt.Sprint("Flat ", i), Device: fmt.Sprint(i), At: &call.Position{Lat: 38.314, Lon: -76.421}})
	}
	crew := p.openAs("crew", browsertest.Phone)
	crew.Fill("#search", "attic")
	crew.See("#calls .empty", "No call matches")
	crew.Click("#open-map")
	painted(crew, "#map", pin)
	tapMap(crew, "#map", .5, .49)
	crew.See("#sheet-title", "3 open calls")
	p.meddle.Store(new(hangUp))
	crew.See("#links", "Not connected")
	crew.Click("#sheet-subject li:last-child button")
	crew.See("#sheet-title", "Connecting")
	p.serveRoles()
	crew.See("#sheet .card", "Flat 2")
}

func TestADeskWithNoNodeShowsNoListAsAnother(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk := p.openDesk(laptop)
	desk.See("#rows", "On the roof")
	p.meddle.Store(new(hangUp))
	desk.See("#away", "not answering")
	desk.Click(deskRow(id))
	desk.Keys("c6")
	desk.See("#rows", "cannot be read until the node answers")
	desk.See("#chosen", "cannot be read until the node answers")
	p.serveRoles()
	desk.See("#chosen", "On the roof")
	hidden(t, desk, "#sheet")
}

func TestAnAnswerShowsIfContactIsLostJustAfterItIsSaved(t *testing.T) {
	p, boat, _, _ := withJob(t)
	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method == http.MethodGet {
			hangUp(w, r, node)
		}
		roles(w, r, node)
	}))
	answer(boat, "#going ", call.OnMyWay)
	boat.Click("#going .row")
	boat.See("#choices", "Mark resolved")
}

func TestAnAlertOutlastsAReloadOutOfReach(t *testing.T) {
	p, boat, _, id := withJob(t)
	p.say(call.Body{Act: call.Update, Call: id, Seq: 1, Text: "The roof is giving way", Device: "hers"})
	boat.See("#alerts", "giving way")
	boat.Until(`await caches.match("/") && (await navigator.serviceWorker.ready).active.state === "activated"`)
	p.meddle.Store(new(hangUp))
	reload(boat)
	boat.See("#alerts", "giving way")
}
