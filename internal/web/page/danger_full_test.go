//go:build full

package page_test

import (
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func click(tab *browsertest.Tab, buttons ...string) {
	for _, button := range buttons {
		tab.Click(button)
	}
}

func (p *phone) wantLife(text string) {
	p.t.Helper()
	if got := p.awaitSaid(text); got.Danger != call.Life {
		p.t.Errorf("%q went with the danger %q", text, got.Danger)
	}
}

// practising is a caller who has made a practice call with a life in danger.
func practising(t *testing.T) (shelter *phone, her *browsertest.Tab, practice floodlight.ID) {
	shelter, desk := newShelterAndDesk(t)
	startExercise(desk)
	her = shelter.openAs("", browsertest.Desktop)
	her.See("#sos.practice", "")
	her.Click("#life")
	sendSOS(her, "A drill")
	return shelter, her, ownID(her)
}

func TestWhatSheSaysOfAPracticeCallLowersNoRealOne(t *testing.T) {
	shelter, her, practice := practising(t)
	her.Fill("#sos-text", "Father has collapsed")
	click(her, "#real-sos", "#choices [name=sos]")
	her.See("#own > li:first-child", "collapsed")
	earnest := ownID(her)
	her.Click(row(earnest) + "button.life")
	her.See(row(earnest), "danger has passed")

	her.Click(row(practice) + "button.link")
	her.See(row(practice), "Say that a life is in danger")
	sendSOS(her, "He is pale")
	shelter.wantLife("He is pale")

	endCall(her, row(practice), call.Cancel)
	her.See(row(practice), "Cancelled")
	sendSOS(her, "He stopped breathing")
	shelter.wantLife("He stopped breathing")
}

func TestAnEndThatIsSavedLateLowersNoLaterCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Click("#life")
	sendSOS(her, "On the roof")
	ownID(her)
	p.meddlePosts(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/acts") {
			hangUp(w, r, node)
		}
		node.ServeHTTP(w, r)
	})
	endCall(her, "#own ", call.Resolved)
	sendSOS(her, "The boat capsized")
	her.See("#own", "capsized")
	p.meddle.Store(nil)
	allSaved(her)
	sendSOS(her, "He stopped breathing")
	p.wantLife("He stopped breathing")
}

func TestWhatSheSetsAnewGoesToTheNeighboursCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Click("#life")
	her.Fill("#people", "2")
	sendSOS(her, "On the roof")
	endCall(her, "#own ", call.Resolved)
	her.See("#life[aria-pressed=false]", "")
	her.Fill("#sos-text", "Mr Diaz has a heart attack")
	her.Fill("#people", "2")
	click(her, "#life", "#separate", "#choices [name=theirs]", "#choices [name=sos]")
	if got := p.awaitSaid("Diaz"); got.Danger != call.Life || got.People != 2 {
		t.Errorf("the call is %+v", got)
	}
	her.See("#life[aria-pressed=false]", "")
}

func TestARealSOSKeepsADangerThatWasTickedAfterPractice(t *testing.T) {
	shelter, her, _ := practising(t)
	endCall(her, "#own ", call.Resolved)
	her.See("#life[aria-pressed=false]", "")
	her.Fill("#sos-text", "Father is not breathing")
	click(her, "#life", "#real-sos", "#choices [name=sos]")
	shelter.wantLife("not breathing")
}

func TestLeavingWordsOutKeepsHerButtonReal(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	her := shelter.openAs("", browsertest.Desktop)
	sendSOS(her, "Water at the door")
	answer(desk, row(ownID(her)), call.Close)
	startExercise(desk)
	her.See("#practising", "Exercise")
	her.Click("#afresh")
	sendSOS(her, "Up to the stairs")
	if got := shelter.awaitSaid("stairs"); got.Exercise != "" {
		t.Errorf("the call is %+v", got)
	}
}

func TestALifeInDangerOnANeighboursPracticeCallMayBeRealOnceTheExerciseIsOver(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	startExercise(desk)
	her := shelter.openAs("", browsertest.Desktop)
	her.See("#sos.practice", "")
	her.Click("#separate")
	her.Fill("#another", "A drill")
	her.Click("#choices [name=practice]")
	desk.See(row(ownID(her)), "A drill")
	click(desk, "#exercise", "#sheet .keep", "#choices [name=end]")
	her.Until(`document.querySelector("#practising").hidden`)
	her.Click("#own button.life")
	her.Fill("#another", "He really has fallen")
	her.Click("#choices [name=sos]")
	if got := shelter.awaitSaid("really"); got.Danger != call.Life || got.Exercise != "" {
		t.Errorf("the call is %+v", got)
	}
}

func TestStoppingNewsAfterARestoreTicksNoDanger(t *testing.T) {
	mesh := newMesh(t)
	p := newPhone(t, mesh, "a", "")
	her := p.open(browsertest.Desktop)
	sendSOS(her, "Wet cellar")
	ownID(her)
	restore := p.backUp(mesh, "a")
	click(her, "#own button.life", "#own button.link")
	her.See("#own", "No life is in danger now")
	p.restart(mesh, "a", restore)
	her.See("#sos-summary", "less danger")
	p.refuseForGood(http.StatusInsufficientStorage)
	sendSOS(her, "Still wet")
	her.Click("#outbox .stop")
	allSaved(her)
	absent(t, her, "#life[aria-pressed=true]")
}
