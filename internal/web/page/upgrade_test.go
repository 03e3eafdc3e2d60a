//go:build full

package page_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// releasedStorage is what the page of 7fbccfa left in a browser. She had called for herself and for a neighbour, and
// then, with the node stopped for its upgrade, sent news and called for a second neighbour.
const releasedStorage = `if (!localStorage.length) for (const [name, value] of Object.entries({
	called: true, device: "0717923a2a731ab7", visited: true, seq: 1799246807340, notices: [], stopped: [], placed: PLACED.206, separate: ["THEIRS"],
	drafts: {view: "help", people: "3", name: "Ann", position: "38.3240, -76.4083"},
	watch: {"HERS": {state: "open", news: "", answers: ""}, "THEIRS": {state: "open", news: "", answers: ""}},
	"outbox.e375e1ed026ed5da": {type: "news", text: "The water is rising", from: ["sos-text", "The water is rising"], key: "e375e1ed026ed5da", unanswered: 0, turn: 1,
		trailer: {people: 3, at: [38.324, -76.4083], name: "Ann", device: "0717923a2a731ab7", seq: 1799246807340}, trouble: "Floodlight is not answering."},
	"outbox.1150b5289d01d364": {type: "separate", text: "The old man opposite", from: ["another", "The old man opposite"], key: "1150b5289d01d364", unanswered: 1, turn: 2,
		trailer: {name: "Ann", device: "0717923a2a731ab7"}, trouble: "Floodlight is not answering."},
})) localStorage["floodlight." + name] = JSON.stringify(value)`

func TestCallerKeepsHerCallThroughAnUpgrade(t *testing.T) {
	phones := newChain(t)
	p := phones[0]
	hers := p.send(floodlight.KindSOS, "In the attic\x1e"+`{"floodlight":1,"people":3,"at":[38.324,-76.4083],"name":"Ann","device":"0717923a2a731ab7"}`)
	theirs := p.send(floodlight.KindSOS, "My neighbour\x1e"+`{"floodlight":1,"name":"Ann","device":"0717923a2a731ab7"}`)
	storage := strings.NewReplacer("HERS", hers.String(), "THEIRS", theirs.String(), "PLACED", fmt.Sprint(time.Now().Add(-3*time.Hour).Unix())).Replace(releasedStorage)
	tab, crew := p.open(browsertest.Phone, storage), openCrew(phones[3])
	allSaved(tab)
	tab.See("#own > li:first-child", "Your SOS")
	tab.See("#own > li:nth-child(2)", "Your call for someone else")
	tab.See("#own > li:nth-child(3)", "Your call for someone else")
	tab.See("#sos-summary", "position from")
	absent(t, tab, "#alerts li")
	crew.See(row(hers), "The water is rising")

	tab.Fill("#people", "4")
	pressSOS(tab)
	crew.See(row(hers), "4 people")
	crew.See(row(hers), "1.6 km north-east")
	crew.See("#calls-title", "3 open calls")
	tab.Click(row(hers) + ".end")
	tab.Click("#choices [name=resolved]")
	crew.See(row(hers), "The caller says help has come")
	tab.See("#sos", "Hold to send")
}

// That release's call for a neighbour does not say so. Only the answer to its send tells the page.
func TestAnUnansweredCallForANeighbourIsNotTakenForHers(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	hers := p.say(call.Body{Text: "In the attic", Device: "0717923a2a731ab7"})
	theirs := p.say(call.Body{Text: "My neighbour", Device: "0717923a2a731ab7"})
	p.meddlePosts(loseAnswer)
	tab := p.open(browsertest.Phone, strings.NewReplacer("HERS", hers.String(), "THEIRS", theirs.String(), "PLACED", fmt.Sprint(time.Now().Unix())).Replace(releasedStorage))
	tab.See("#own", "The old man opposite")
	p.meddle.Store(nil)
	allSaved(tab)
	p.wantSaid("In the attic", "My neighbour", "The old man opposite", "update:The water is rising")
	if got := p.said()[3].Call; got != hers {
		t.Errorf("her news went to %v", got)
	}
}

// unsentStorage is what the page of b099ad5 left. Her SOS had been tried, and her news waited behind it.
const unsentStorage = `if (!localStorage.length) for (const [name, value] of Object.entries({
	device: "0717923a2a731ab7", visited: true, seq: 1799246807340, ended: [], settled: [], separate: [], made: [],
	drafts: {view: "help", people: "4", position: "12 Elm St", "position taken": "1799246800"},
	"outbox.e375e1ed026ed5da": {type: "call", text: "In the attic\nPosition: 12 Elm St", asWords: "Position: 12 Elm St", from: ["sos-text", "In the attic"],
		trailer: {people: 3, device: "0717923a2a731ab7"}, resumed: false, key: "e375e1ed026ed5da", unanswered: 2, turn: 1},
	"outbox.1150b5289d01d364": {type: "news", text: "Rising\nPosition: 12 Elm St", asWords: "Position: 12 Elm St", from: ["sos-text", "Rising"],
		trailer: {people: 4, device: "0717923a2a731ab7", seq: 1799246807340}, key: "1150b5289d01d364", unanswered: 0, turn: 2},
})) localStorage["floodlight." + name] = JSON.stringify(value)`

func TestUnsentSOSIsSavedOnceThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, saved := range map[string]bool{"saved": true, "unsaved": false} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, newMesh(t), "a", "")
			const text = "In the attic\nPosition: 12 Elm St"
			if saved {
				body := text + "\x1e" + `{"floodlight":1,"people":3,"device":"0717923a2a731ab7"}`
				if _, err := p.Send(t.Context(), floodlight.KindSOS, []byte(body), "e375e1ed026ed5da"); err != nil {
					t.Fatal(err)
				}
			}
			her := p.open(browsertest.Phone, unsentStorage)
			her.See("#own .facts", "4 people")
			allSaved(her)
			her.See("#sos-summary", "Nothing new to add")
			sendSOS(her, "Hurry")
			allSaved(her)
			p.wantSaid(text, "update:Rising\nPosition: 12 Elm St", "update:Hurry")
			if said := p.said(); said[1].Moved || said[2].Moved {
				t.Error("her news says that she has moved")
			}
		})
	}
}

// The page of 04a729d named no device, so its call cannot be told from a program's, and takes nothing from her form.
func TestCallWithNoDeviceTakesNewsAndAnEnd(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	id := p.send(floodlight.KindSOS, "On the roof\x1e"+`{"floodlight":1,"people":3,"at":[38.3,-76.4],"name":"Ann"}`)
	tab := p.open(browsertest.Desktop)
	tab.Fill("#position", "39.5, -77.5")
	tab.Click("#own .add-news")
	tab.Fill("#another-people", "5")
	tab.Click("#choices [name=sos]")
	tab.See("#own .facts", "5 people\n38.30000° N, 76.40000° W")
	tab.Click("#own .end")
	tab.Click("#choices [name=cancel]")
	tab.See(row(id), "Cancelled by the caller")
}
