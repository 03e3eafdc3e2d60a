//go:build full

package page_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestWordsBesideDegreesAreNoHemisphere(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	for _, typed := range []string{
		"% south side of the barn", "% north end", "% N Main St", "% east side", "% south", "barn to the south %", "% sur del granero",
		"% https://maps.app.goo.gl/AbC123",
	} {
		her.Fill("#position", strings.Replace(typed, "%", "38.314, -76.421", 1))
		her.Click("#position-choices button")
		if got, want := value(her, "#position"), strings.Replace(typed, "%", "38.31400° N, 76.42100° W", 1); got != want {
			t.Errorf("the first choice gives %q, want %q", got, want)
		}
		her.See("#position-note", "Read as 38.31400° N, 76.42100° W")
	}
}

func TestAWordAddedToAPositionKeepsThePin(t *testing.T) {
	mesh := newMesh(t)
	for i, typed := range []string{"18S UH 7577 4160", "38.314, -76.421"} {
		p := newPhone(t, mesh, fmt.Sprint(i), "")
		her := p.open(browsertest.Desktop)
		her.Fill("#position", typed)
		her.See("#position-note", "Read as 38.31")
		pressSOS(her)
		ownID(her)
		her.Fill("#position", typed+" upstairs")
		her.Click("#send-update")
		if got := p.awaitSaid("upstairs"); got.At == nil || *got.At != *p.said()[0].At {
			t.Errorf("after %s the update is %+v", typed, got)
		}
	}
}

func TestAChangeOfLanguageKeepsThePin(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Click("#language")
	her.Fill("#position", "38.314° N, 76.421° O")
	pressSOS(her)
	ownID(her)
	her.Click("#language")
	sendSOS(her, "Hurry")
	if got := p.awaitSaid("Hurry"); got.At == nil || got.At.Lon != -76.421 {
		t.Errorf("the update is %+v", got)
	}
}

func TestAPositionThatSheMayHaveLeftPinsNoNewCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Fill("#position", mill)
	sendSOS(her, "Flooded")
	ownID(her)
	sendSOS(her, "We left for the church")
	her.Click("#separate")
	her.Fill("#another", "A man has collapsed")
	her.Click("#with-me")
	her.Click("#choices [name=sos]")

	his := p.open(browsertest.Desktop)
	his.Fill("#position", mill)
	sendSOS(his, "In the attic")
	for _, button := range []string{"#own .end", "#choices [name=resolved]", "#own .dismiss"} {
		his.Click(button)
	}
	sendSOS(his, "Our boat capsized")
	for _, text := range []string{"collapsed", "capsized"} {
		if got := p.awaitSaid(text); got.At != nil || !strings.Contains(got.Text, "may have left it") {
			t.Errorf("the call is %+v", got)
		}
	}
}

func TestARowDoubtsAPlaceFromBeforeHerLatestWords(t *testing.T) {
	_, home, far := newPair(t)
	crew := far.open(browsertest.Desktop)
	crew.Fill("#position", "38.3, -76.4")
	noted := home.say(call.Body{Text: "Flooded", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	home.say(call.Body{Act: call.Note, Call: noted, Seq: 1, Text: "We left", Device: "hers"})
	crew.See(row(noted), "as of")
	moved := home.say(call.Body{Text: "Help", Device: "his", Place: "12 Mill Road"})
	home.say(call.Body{Act: call.Update, Call: moved, Seq: 1, Place: "Fairview Church", Device: "his"})
	crew.See(row(moved), "Now at: Fairview Church")
	home.say(call.Body{Act: call.Update, Call: moved, Seq: 2, Text: "We walked on", Device: "his"})
	crew.See(row(moved), "Before the news: Fairview Church")
}

func TestDistancesAreFromWhereTheCrewIsNow(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof", At: &call.Position{Lat: 38.3149, Lon: -76.421}})
	boat := far.open(browsertest.Desktop, `{
		const now = Date.now;
		Object.assign(window, {latitude: 38.314, ahead: 0});
		Date.now = () => now() + ahead;
		navigator.geolocation.getCurrentPosition = (found) => setTimeout(found, 0, {coords: {latitude, longitude: -76.421, accuracy: 10}});
	}`)
	boat.Click("#locate")
	boat.See(row(id), "100 m north")
	browsertest.Eval[any](boat, "latitude = 38.359, ahead = 600e3")
	boat.See(row(id), "from where you were")
	signOn(boat, "Boat 7")
	boat.See(row(id), "4.9 km south")
	if slices.ContainsFunc(far.said(), func(b call.Body) bool { return b.At != nil }) {
		t.Errorf("a crew that did not choose to be placed has sent %+v", far.said())
	}
}

func TestAPositionThatComesAfterARescueAsksForNoHelp(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, slowFix)
	her.Click("#locate")
	pressSOS(her)
	answer(p.open(browsertest.Desktop), row(ownID(her)), call.Resolved)
	reload(her)
	her.Until(`"fix" in window`)
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#alerts", "found, but not sent")
	p.wantSaid("SOS", "resolved:")
}

func TestAFixThatFollowsHerAddressKeepsIt(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, slowFix)
	her.Fill("#position", "Riverside Towers, flat 4B")
	her.Click("#locate")
	pressSOS(her)
	ownID(her)
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#own .place", "38.30000° N")
	her.See("#own .in-words", "flat 4B")
	if text := textOf(her, "#own"); strings.Contains(text, "Was at") {
		t.Errorf("her call reads %q", text)
	}
}
