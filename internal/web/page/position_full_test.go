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

// movable gives a tab a position that a test can change.
const movable = `{
	Object.assign(window, {latitude: 38.314, accuracy: 10});
	navigator.geolocation.getCurrentPosition = (found) => setTimeout(found, 0, {coords: {latitude, longitude: -76.421, accuracy}});
}`

func TestLocateMeKeepsAnAddressThatHasNotBeenSent(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, movable)
	her.Fill("#position", "12 Mill Road, apt 4")
	for _, latitude := range []string{"38.314", "38.315"} {
		browsertest.Eval[any](her, "latitude = "+latitude)
		her.Click("#locate")
		her.Until(`document.querySelector("#position").value.startsWith("` + latitude + `")`)
	}
	sendSOS(her, "Water is rising")
	if got := p.awaitSaid("Water is rising"); got.At == nil || !strings.Contains(got.Text, "apt 4") {
		t.Errorf("the call is %+v", got)
	}
	ownID(her)
	browsertest.Eval[any](her, "latitude = 38.359")
	her.Click("#locate")
	her.Until(`document.querySelector("#position").value === "38.35900° N, 76.42100° W"`)
}

func TestAnAddressWithNoWordDoesNotCostHerTheFix(t *testing.T) {
	mesh := newMesh(t)
	for i, address := range []string{"1200 N 400 W", "A-4", "3º B"} {
		p := newPhone(t, mesh, fmt.Sprint(i), "")
		her := p.open(browsertest.Desktop, movable)
		her.Fill("#position", address)
		her.Click("#locate")
		her.Until(`document.querySelector("#position").value.startsWith("38.314")`)
		sendSOS(her, "Water is rising")
		if got := p.awaitSaid("Water is rising"); got.At == nil || got.At.Lat != 38.314 || !strings.Contains(got.Text, address) {
			t.Errorf("beside %q, the call is %+v", address, got)
		}
	}
}

func TestACrewsCallIsNotPinnedWhereItLaunched(t *testing.T) {
	mesh := newMesh(t)
	for i, beside := range []string{"", "the ramp"} {
		p := newPhone(t, mesh, fmt.Sprint(i), "")
		id := p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.3149, Lon: -76.421}})
		boat := p.open(browsertest.Desktop, movable)
		boat.Fill("#position", beside)
		boat.Click("#locate")
		boat.See(row(id), "100 m north")
		browsertest.Eval[any](boat, "latitude = 38.359")
		signOn(boat, "Boat 7")
		boat.See(row(id), "4.9 km south")
		sendSOS(boat, "We are sinking")
		got := p.awaitSaid("We are sinking")
		if beside == "" && (got.At == nil || got.At.Lat != 38.359) || beside != "" && (got.At != nil || !strings.Contains(got.Text, "may have left it")) {
			t.Errorf("beside %q, the call is %+v", beside, got)
		}
	}
}

func TestACrewsCoarseFixIsSaidToBeSoAndPlacesItAtNoDesk(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	boat := p.open(browsertest.Desktop, movable, "accuracy = 5000")
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	boat.Click("#crew-tracked")
	boat.Click("#choices [name=on]")
	boat.See("#reach", "±5")
	boat.Click("#duty") // its next report waits for those before it
	boat.Fill("#crew-name", "Boat 8")
	boat.Click("#choices [name=on]")
	boat.See("#on-duty", "On duty: Boat 8")
	if slices.ContainsFunc(p.said(), func(b call.Body) bool { return b.At != nil }) {
		t.Errorf("it has said %+v", p.said())
	}
}

func TestATrackedCrewsOwnSOSHasItsPosition(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	boat := p.open(browsertest.Desktop, movable)
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	boat.Click("#crew-tracked")
	boat.Click("#choices [name=on]")
	boat.See("#on-duty", "On duty: Boat 7")
	boat.See("#sos-summary", "position")
	sendSOS(boat, "We have capsized")
	if got := p.awaitSaid("capsized"); got.At == nil || got.At.Lat != 38.314 {
		t.Errorf("the call is %+v", got)
	}
}

func TestASecondPersonDoesNotContinueACallThatWasClosed(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	tab := shelter.openAs("", browsertest.Desktop)
	tab.Fill("#name", "Ann Lee")
	tab.Fill("#people", "6")
	sendSOS(tab, "My mother is trapped")
	answer(desk, row(ownID(tab)), call.Close)
	tab.See("#alerts", "Closed")
	tab.Fill("#name", "Bob Ray")
	tab.Fill("#sos-text", "I need insulin")
	click(tab, "#sos", "#choices [name=sos]")
	tab.See("#sheet", "was from Ann Lee")
	tab.Click("#choices [name=other]")
	tab.Until(`(document.querySelector("#choices [name=sos]")?.click(), document.querySelector("#own").innerText.includes("insulin"))`)
	if got := shelter.awaitSaid("insulin"); got.Name != "Bob Ray" || got.People != 0 || got.Continues != (call.Body{}).Continues {
		t.Errorf("his call is %+v", got)
	}
}

func TestAnSOSAfterSigningOffIsNotPlacedWhereTheShiftEnded(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	boat := p.open(browsertest.Desktop, movable)
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	click(boat, "#crew-tracked", "#choices [name=on]")
	boat.See("#on-duty", "On duty: Boat 7")
	boat.See("#sos-summary", "position")
	boat.Until(`(navigator.geolocation.getCurrentPosition = () => {}, true)`)
	click(boat, "#duty", "#choices [name=off]")
	allSaved(boat)
	sendSOS(boat, "The car is in the water")
	if got := p.awaitSaid("car is in"); got.At != nil {
		t.Errorf("the call is %+v", got)
	}
}
