//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// direct has the desk's key act on a call, as a command does.
func direct(desk *browsertest.Tab, id floodlight.ID, intent string) {
	desk.Until(fmt.Sprintf(`await import("/assets/node.js").then(async ({request}) => {
		const {value, error, status} = await request("/v1/calls/%v/acts", %s);
		if (error && status !== 404) throw new Error(error);
		return value })`, id, intent))
}

func joinInto(desk *browsertest.Tab, duplicate, main floodlight.ID) {
	direct(desk, duplicate, fmt.Sprintf(`{act: "join", into: "%v"}`, main))
}

func TestACrewThatGoesToADuplicateKeepsTheWordsOfTheCallThatEnded(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	main := p.say(call.Body{Text: "He has moved next door", Device: "his"})
	joinInto(desk, id, main)
	acknowledge(boat, "next door")
	p.say(call.Body{Act: call.Cancel, Call: main, Seq: 1, Text: "He is safe now", Device: "his"})
	acknowledge(boat, "Cancelled by the caller. He is safe now")
	gone(boat, "#alerts li")
	boat.Click("#going .row")
	boat.See("#sheet", "He has moved next door")
	desk.See("#chosen", "He is safe now")
	absent(t, desk, "#chosen .split")
}

func TestACrewHearsWhoGoesToAJoinedCallAndOfItsEnd(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	other := p.say(call.Body{Text: "Bleeding", Device: "his"})
	truck := p.openAs("crew", browsertest.Desktop)
	signOn(truck, "Truck 2")
	answer(truck, row(other), call.OnMyWay)
	joinInto(desk, other, id)
	acknowledge(boat, "“Truck 2”: "+call.CodeOf(other).String()+": On the way")
	acknowledge(truck, "“Boat 7”: "+call.CodeOf(id).String()+": On the way")
	answer(truck, "#going ", call.Withdraw)
	acknowledge(boat, "Turned back")
	p.say(call.Body{Act: call.Cancel, Call: other, Seq: 1, Text: "It has stopped", Device: "his"})
	acknowledge(boat, "Cancelled by the caller. It has stopped")
	gone(boat, "#alerts li")
}

func TestACrewThatGoesToADuplicateHearsThatAnotherHasResolvedTheMainCall(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	main := p.say(call.Body{Text: "A man on a roof", Device: "his"})
	joinInto(desk, id, main)
	acknowledge(boat, "A man on a roof")
	truck := p.openAs("crew", browsertest.Desktop)
	truck.See(row(main), "1 on the way")
	truck.Click(row(main) + ".row")
	truck.See("#sheet .duplicates", "On the roof") // until then, its word is about the main call alone
	truck.Click("#choices [name=resolved]")
	boat.See("#alerts", "Says it is resolved")
}

func TestNewsOfAPracticeJobSaysThatItIsPractice(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers", Danger: call.Life, Exercise: "ex-drill1"})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	assign(desk, id)
	acknowledge(boat, "A job for you")
	p.say(call.Body{Act: call.Update, Call: id, Seq: 1, Text: "He has stopped breathing", Device: "hers"})
	boat.See("#alerts", "stopped breathing")
	acknowledge(boat, "Practice")
}

func TestACrewThatShowsItsPositionCanListTheNearest(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "Next door", Device: "hers", At: &call.Position{Lat: 38.3149, Lon: -76.421}})
	far := p.say(call.Body{Text: "Up the valley", Device: "his", At: &call.Position{Lat: 38.4, Lon: -76.421}})
	boat := p.openAs("crew", browsertest.Phone)
	browsertest.Eval[any](boat, `navigator.geolocation.getCurrentPosition = (found) => found({coords: {latitude: 38.314, longitude: -76.421}}), 0`)
	boat.See("#calls .feed > li:first-child", call.CodeOf(far).String())
	boat.Click("#duty")
	boat.Click("#crew-tracked")
	boat.Fill("#crew-name", "Boat 7")
	boat.Click("#choices [name=on]")
	boat.Until(`!document.querySelector("#order [value=distance]").disabled`)
	boat.Fill("#order", "distance")
	boat.See("#calls .feed > li:first-child", "100 m north")
}

func TestADeclineTakesBackNoWord(t *testing.T) {
	_, p := newDesk(t)
	desk, her, boat := p.openDesk(laptop), p.openAs("", browsertest.Phone), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	pressSOS(her)
	id := ownID(her)
	assign(desk, id)
	acknowledge(boat, call.CodeOf(id).String())
	answer(boat, "#going ", call.Withdraw)
	her.See("#own .replies", "Is not coming")
}

func TestACallIsNotCalledGoneWhileItsAnswerIsOnItsWay(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	crew := p.openAs("crew", browsertest.Phone)
	crew.Fill("#search", "attic")
	crew.See("#calls .empty", "No call matches")
	crew.Click("#open-map")
	painted(crew, "#map", pin)
	roles, slow := *p.meddle.Load(), make(chan struct{})
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Query().Has("shown") {
			select {
			case <-slow:
			case <-r.Context().Done():
			}
		}
		roles(w, r, node)
	}))
	tapMap(crew, "#map", .5, .49)
	crew.Until(`!document.querySelector("#map").checkVisibility()`)
	if title := textOf(crew, "#sheet-title"); !strings.Contains(title, "Connecting") {
		t.Errorf("the sheet says %q", title)
	}
	close(slow)
	crew.See("#sheet .card", "On the roof")
}

func TestACrewCanTurnBackOutOfReachAfterItHasResolvedByMistake(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	desk.See(deskRow(id), "on the way")
	p.meddle.Store(new(hangUp))
	pick(boat, call.Resolved, "")
	boat.See("#going", "Not sent yet: Mark resolved")
	pick(boat, call.Withdraw, "Wrong button")
	p.serveRoles()
	desk.See(deskRow(id), "declined: Boat 7")
}
