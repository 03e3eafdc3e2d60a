//go:build full

package page_test

import (
	"os"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// wantExercise checks whether the node's last message is practice, once her page shows its text.
func wantExercise(t *testing.T, p *phone, her *browsertest.Tab, text string, want bool) {
	t.Helper()
	her.See("#own .open", text)
	said := p.said()
	if last := said[len(said)-1]; (last.Exercise != "") != want {
		t.Fatalf("%q went with the exercise %q", last.Text, last.Exercise)
	}
}

func TestRealCallThatIsCutShortInAnExerciseGoesOnAsReal(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"closed", "wiped"} {
		t.Run(how, func(t *testing.T) {
			mesh, shelter, office := newPair(t)
			trustAll([]*phone{shelter, office}, office)
			her, desk := shelter.open(browsertest.Narrow), office.open(browsertest.Desktop)
			view(her, "help")
			sendSOS(her, "Chest pain")
			id := ownID(her)
			startExercise(desk)
			her.See("#practising", "is real")
			acknowledge(her, "EXERCISE")
			if how == "closed" {
				answer(desk, row(id), call.Close)
			} else {
				shelter.restart(mesh, "home", os.RemoveAll)
				trustAll([]*phone{shelter}, office)
			}
			acknowledge(her, "SOS")
			reload(her)
			her.See("#practising", "Exercise")
			her.Look("cut-short-in-exercise-" + how)
			sendSOS(her, "Nobody came")
			wantExercise(t, shelter, her, "Nobody came", false)
		})
	}
}

func TestWordsFromBeforeAnExerciseGoAsReal(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	her := shelter.openAs("", browsertest.Narrow)
	her.Fill("#sos-text", "My father")
	startExercise(desk)
	her.See("#practising", "Exercise")
	her.Type("#sos-text", " has fallen")
	release := her.Press("#sos")
	wantExercise(t, shelter, her, "has fallen", false)
	release()
	endCall(her, "#own ", call.Cancel)
	her.See("#sos.practice", "")
}

func TestPleaOnAPracticeCallAfterItsExerciseIsReal(t *testing.T) {
	t.Parallel()
	for _, whose := range []string{"hers", "a neighbour's"} {
		t.Run(whose, func(t *testing.T) {
			shelter, desk := newShelterAndDesk(t)
			startExercise(desk)
			her := shelter.openAs("", browsertest.Desktop)
			her.See("#sos", "Practice")
			if whose == "hers" {
				sendSOS(her, "A bus in the river")
			} else {
				her.Click("#separate")
				her.Fill("#another", "A bus in the river")
				her.Click("#choices [name=practice]")
			}
			desk.See(openRow, "A bus")
			for _, button := range []string{"#exercise", "#sheet .keep", "#choices [name=end]"} {
				desk.Click(button)
			}
			her.Until(`!document.querySelector("#sos.practice")`)
			if whose == "hers" {
				her.Click("#own .end")
				her.Fill("#note", "My father has fallen")
				her.Click("#choices [name=update]")
			} else {
				her.Click("#own .add-news")
				her.Fill("#another", "My father has fallen")
			}
			her.See("#choices [name=sos]", "Send a real SOS")
			her.Click("#choices [name=sos]")
			her.See("#own", "My father has fallen")
			wantReal(t, shelter, "My father has fallen")
		})
	}
}

func TestPracticeThatIsSentAsItsExerciseEndsTakesNoLaterPlea(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	startExercise(desk)
	her := shelter.openAs("", browsertest.Desktop)
	her.See("#sos", "Practice")
	her.Fill("#people", "30")
	sendSOS(her, "A bus in the river")
	desk.See(openRow, "A bus")
	shelter.meddlePosts(hangUp)
	sendSOS(her, "It is sinking")
	desk.Click("#exercise")
	desk.Click("#choices [name=end]")
	her.See("#own .closed", "")
	her.Until(`!document.querySelector("#sos.practice")`)
	shelter.meddle.Store(nil)
	wantExercise(t, shelter, her, "It is sinking", true)
	sendSOS(her, "My father has fallen")
	her.See("#own > li:first-child", "My father has fallen")
	wantReal(t, shelter, "My father has fallen")
}
