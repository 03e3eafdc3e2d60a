//go:build full

package page_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestTheDangerOfANeighboursCallCanBeLowered(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	her.Click("#separate")
	her.Fill("#another", "Mr Ortiz has fallen")
	her.Click("#another-life")
	her.Click("#choices [name=sos]")
	crew.See(firstRow, "LIFE")
	her.Click("#own button.link")
	crew.See(firstRow, "No life is in danger now")
	absent(t, crew, firstRow+".life")
}

func TestACheckInSaysHowItStands(t *testing.T) {
	mesh := newMesh(t)
	p := newPhone(t, mesh, "a", "")
	newPhone(t, mesh, "b", "")
	her := p.openAs("", browsertest.Phone)
	her.Fill("#name", "María de los Ángeles Fernández de la Cruz Hernández")
	her.Click("#views .open-safe")
	her.See("#safe", "Too long by about 11 letters")
	her.Click("#back")
	for _, text := range []string{"At home", "At the school"} {
		her.Click("#views .open-safe")
		her.Fill("#safe-name", "María Hernández")
		her.Fill("#safe-text", text)
		her.Click("#choices [name=safe]")
		allSaved(her)
	}
	her.See("#checked-in li:only-child", "Not known to have left")
	mesh.Connect("a", "b")
	her.See("#checked-in", "Passed to another phone")
	her.Click("#checked-in button")
	gone(her, "#checked-in li")
	her.Click("#help .open-seek")
	her.Fill("#sought", "maria")
	her.See("#found-note", "No such name")
}

func TestWhatIsRealDuringAnExerciseCanBeSaidAndSaysSo(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	startExercise(desk)
	her := shelter.openAs("", browsertest.Phone)
	her.See("#sos.practice", "")
	pressSOS(her)
	ownID(her)
	her.Fill("#sos-text", "He really has fallen")
	for _, button := range []string{"#life", "#real-sos", "#choices [name=sos]"} {
		her.Click(button)
	}
	if got := shelter.awaitSaid("really"); got.Danger != call.Life || got.Exercise != "" {
		t.Errorf("the call is %+v", got)
	}
	her.Click("#views .open-safe")
	her.See("#sheet", "This is not part of the exercise")
}

func TestALostMinusIsAskedAboutNearAStation(t *testing.T) {
	p := newValley(t).laptop("school", roll.Setting{Name: "School", Kind: roll.Shelter, At: &call.Position{Lat: 40.4, Lon: -3.7}})
	p.await(func(v *index.View) bool { return len(v.Stations()) == 1 })
	her := p.open(browsertest.Desktop, "Date.prototype.getTimezoneOffset = () => -60")
	her.Fill("#position", "40.41, 3.71")
	her.See("#position-choices button:first-child", "3.71000° W")
}

func TestASecondTabFollowsTheLanguageAndItsButtonHoldsIt(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	first := p.open(browsertest.Narrow)
	pressSOS(first)
	second := first.Another(p.url, browsertest.Narrow)
	second.See("#sos", "I still need help")
	browsertest.Eval[any](first, `document.querySelector("#language").click(), 0`)
	second.See("#language", "English")
	for _, screen := range []browsertest.Screen{browsertest.Narrow, {Width: 360, Height: 640}, browsertest.Phone} {
		second.Resize(screen)
		if over := browsertest.Eval[int](second, `document.documentElement.style.fontSize = "200%", sos.scrollHeight - sos.clientHeight + sos.scrollWidth - sos.clientWidth`); over > 0 {
			t.Errorf("on %v the label overflows by %d px", screen, over)
		}
		second.Look(fmt.Sprint("sos-es200-", screen.Width))
	}
}

func TestHerWordOnTheDangerCountsAfterTheDesks(t *testing.T) {
	_, p := newDesk(t)
	desk, her := p.openDesk(laptop), p.openAs("", browsertest.Desktop)
	her.Click("#life")
	sendSOS(her, "Father is unwell")
	id := ownID(her)
	choose(desk, call.CodeOf(id).String())
	desk.Keys("d")
	pickOption(desk, "Low")
	desk.Keys("\r")
	desk.See(deskRow(id), "low")
	her.Fill("#sos-text", "He has stopped breathing")
	her.Click("#own button.life")
	desk.See(deskRow(id), "LIFE")
}

func TestANewCallHasNoDangerThatSheUnticked(t *testing.T) {
	_, p := newDesk(t)
	desk, her := p.openDesk(laptop), p.openAs("", browsertest.Desktop)
	her.Click("#life")
	sendSOS(her, "Father cannot breathe")
	choose(desk, call.CodeOf(ownID(her)).String())
	desk.Keys("c\r")
	acknowledge(her, "Closed by")
	her.Click("#life")
	sendSOS(her, "We only need water")
	if got := p.awaitSaid("only need water"); got.Danger == call.Life {
		t.Errorf("the new call is %+v", got)
	}
}
