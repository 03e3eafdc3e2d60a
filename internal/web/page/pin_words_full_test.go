//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// locateAt taps Locate me in a tab that is movable, and waits for the field to have the fix.
func locateAt(tab *browsertest.Tab, latitude string) {
	browsertest.Eval[any](tab, "latitude = "+latitude)
	tab.Click("#locate")
	tab.Until(`document.querySelector("#position").value.startsWith("` + latitude + `")`)
}

// callerAndCrew have an address in her form, and the list of calls.
func callerAndCrew(t *testing.T) (p *phone, her, crew *browsertest.Tab) {
	_, p = newDesk(t)
	her, crew = p.openAs("", browsertest.Desktop, movable), p.openAs("crew", browsertest.Desktop)
	her.Fill("#position", "12 Oak St")
	return p, her, crew
}

func TestANewAddressDoesNotKeepTheOldOnesPin(t *testing.T) {
	_, her, crew := callerAndCrew(t)
	locateAt(her, "38.314")
	pressSOS(her)
	crew.Click(firstRow + ".row")
	crew.See("#sheet .place", "38.31400° N")
	her.Fill("#position", strings.Replace(value(her, "#position"), "12 Oak St", "Fairview Church", 1))
	her.Click("#send-update")
	crew.See("#sheet .facts", "Fairview Church")
	absent(t, crew, "#sheet .place")
	if facts := textOf(crew, "#sheet .facts"); !strings.Contains(facts, "Position: Fairview Church") || !strings.Contains(facts, "The last position was 38.31400° N") {
		t.Errorf("crews read %q", facts)
	}
	her.See("#sos-summary", "Nothing new to add")
}

func TestACorrectedAddressKeepsThePinIfSheSaysSo(t *testing.T) {
	_, her, crew := callerAndCrew(t)
	locateAt(her, "38.314")
	pressSOS(her)
	crew.Click(firstRow + ".row")
	her.Fill("#position", strings.Replace(value(her, "#position"), "12 Oak", "14 Oak", 1))
	her.See("#position-note.warn", "only the words")
	click(her, "#position-choices .still", "#send-update")
	crew.See("#sheet .facts", "14 Oak St")
	crew.See("#sheet .place", "38.31400° N")
}

func TestWordsAddedToAnOldPinDoNotPassItOffAsNew(t *testing.T) {
	_, her, crew := callerAndCrew(t)
	her.Fill("#position", "")
	locateAt(her, "38.314")
	pressSOS(her)
	crew.Click(firstRow + ".row")
	her.Fill("#position", value(her, "#position")+" Fairview Church")
	her.Click("#send-update")
	crew.See("#sheet .facts", "Fairview Church")
	crew.See("#sheet .facts .warn", "before the latest news")
}

func TestAFixElsewhereDoesNotKeepTheOldAddress(t *testing.T) {
	p, her, _ := callerAndCrew(t)
	locateAt(her, "38.314")
	if note := textOf(her, "#position-note"); !strings.Contains(note, "12 Oak St") {
		t.Errorf("the field is too narrow for her address, and its note says %q", note)
	}
	locateAt(her, "38.359")
	sendSOS(her, "Water is rising")
	if got := p.awaitSaid("Water is rising"); got.At == nil || got.At.Lat != 38.359 || strings.Contains(got.Text+got.Place, "Oak") {
		t.Errorf("the call is %+v", got)
	}
}

func TestAPinAddedToASentAddressDoesNotSayThatSheHasLeftIt(t *testing.T) {
	t.Parallel()
	for name, pin := range map[string]func(*browsertest.Tab){
		"a fix": func(her *browsertest.Tab) { locateAt(her, "38.314") },
		"a tap": func(her *browsertest.Tab) {
			her.Click("#position-picker summary")
			painted(her, "#position-picker", water)
			tapMap(her, "#position-picker .map", .5, .5)
			her.Until(`document.querySelector("#position").value.includes("°")`)
			her.Click("#send-update")
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, her, crew := callerAndCrew(t)
			pressSOS(her)
			ownID(her)
			crew.Click(firstRow + ".row")
			pin(her)
			crew.See("#sheet .place", "°")
			if card := textOf(crew, "#sheet .card"); strings.Contains(card, "Was at") || !strings.Contains(textOf(crew, "#sheet .facts"), "given earlier: 12 Oak St") {
				t.Errorf("crews read %q", card)
			}
		})
	}
}

func TestAFixDuringACallWithNoPlaceGoesAlone(t *testing.T) {
	_, her, _ := callerAndCrew(t)
	her.Fill("#position", "")
	pressSOS(her)
	ownID(her)
	locateAt(her, "38.314")
	if got := value(her, "#position"); got != "38.31400° N, 76.42100° W" {
		t.Errorf("her position is %q", got)
	}
}

func TestACallAfterACancelDoesNotGiveTheOldPlaceAsCurrent(t *testing.T) {
	p, her, _ := callerAndCrew(t)
	locateAt(her, "38.314")
	pressSOS(her)
	endCall(her, "#own ", call.Cancel)
	her.Click("#own .dismiss")
	sendSOS(her, "The car is stuck")
	her.See("#own .open", "The car is stuck")
	wantNowhere(t, p)
	her.See("#own .open", "may have left it: 38.31400° N")
}

func TestOutOfReachAJobsDistanceFollowsTheCrew(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.324, Lon: -76.421}})
	boat := p.openAs("crew", browsertest.Desktop, movable)
	locateAt(boat, "38.314")
	signOn(boat, "Boat 7")
	answer(boat, row(id), call.OnMyWay)
	boat.See("#going", "1.1 km north")
	p.meddle.Store(new(hangUp))
	boat.See("#jobs-note", "may have changed")
	locateAt(boat, "38.329")
	boat.See("#going", "560 m south")
	boat.See("#calls .feed", "560 m south")
	boat.Click("#going .row")
	boat.See("#sheet .facts", "560 m south")
}

func TestAPlaceOnThePolarIceIsAskedAbout(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	her.Fill("#position", "83.314, -76.421")
	her.See("#position-note", "not clear")
	her.Click("#position-choices button")
	her.See("#position-note", "Read as 83.31400° N")
}

func TestWordsAddedAfterACancelDoNotPassTheOldPinOffAsCurrent(t *testing.T) {
	p, her, _ := callerAndCrew(t)
	her.Fill("#position", "")
	locateAt(her, "38.314")
	pressSOS(her)
	endCall(her, "#own ", call.Cancel)
	her.Click("#own .dismiss")
	pin := value(her, "#position")
	her.Fill("#position", pin+" ")
	her.See("#position-note.warn", "from your last call")
	her.Fill("#position", pin+" Fairview Church")
	her.See("#position-note.warn", "only the words")
	sendSOS(her, "The car is stuck")
	her.See("#own .open", "The car is stuck")
	if got := p.awaitSaid("The car is stuck"); got.At != nil || got.Place != "Fairview Church" {
		t.Errorf("her new call is at %v, %q", got.At, got.Place)
	}
}

func TestTheDesksRowMarksAnAddressThatSheHasLeft(t *testing.T) {
	p, her, _ := callerAndCrew(t)
	locateAt(her, "38.314")
	pressSOS(her)
	ownID(her)
	locateAt(her, "38.359")
	her.See("#own", "Was at")
	desk := p.openDesk(laptop)
	desk.See("#rows", "18S UH")
	desk.See("#rows", "Was at: 38.31400° N, 76.42100° W · 12 Oak St")
}
