//go:build full

package page_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// wantNowhere checks that the node's last message gives no present position.
func wantNowhere(t *testing.T, p *phone) {
	t.Helper()
	said := p.said()
	if last := said[len(said)-1]; last.At != nil || last.Place != "" {
		t.Fatalf("%q puts her at %v %q", last.Text, last.At, last.Place)
	}
}

func TestCallAfterACloseTakesOverNothingThatSheHasTakenBack(t *testing.T) {
	t.Parallel()
	for name, position := range map[string]string{"degrees": mill, "words": "12 Elm St"} {
		t.Run(name, func(t *testing.T) {
			shelter, desk := newShelterAndDesk(t)
			her := shelter.openAs("", browsertest.Desktop)
			her.Fill("#position", position)
			her.Fill("#people", "5")
			sendSOS(her, "In the attic")
			answer(desk, row(ownID(her)), call.Close)
			her.See("#again", "In the attic")
			her.Fill("#position", "")
			her.Fill("#people", "")
			sendSOS(her, "Some of us left the house")
			desk.See(openRow, "left the house")
			wantNowhere(t, shelter)
			if people := shelter.said()[1].People; people != 0 {
				t.Errorf("her new call has %d people", people)
			}
			desk.See(openRow, "No longer at that position")
		})
	}
}

func TestCallForANeighbourLeavesHerOwnPositionInDoubt(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Fill("#position", mill)
	pressSOS(her)
	her.Click("#own .end")
	her.Fill("#note", "We left the house")
	her.Click("#choices [name=cancel]")
	her.Click("#own .dismiss")
	her.Fill("#position", "9 Oak St")
	for _, button := range []string{"#separate", "#choices [name=theirs]", "#choices [name=sos]"} {
		her.Click(button)
	}
	her.See("#own", "9 Oak St")
	sendSOS(her, "The car is stuck")
	her.See("#own", "The car is stuck")
	wantNowhere(t, p)
}

func TestHerAnswerToAQuestionReachesEveryCrewsRow(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	her := shelter.openAs("", browsertest.Narrow)
	her.Fill("#position", "12 Elm St")
	sendSOS(her, "In the attic")
	desk.Click(openRow + ".row")
	desk.Fill("#note", "Are you still at the house?")
	desk.Click("#choices [name=note]")
	her.See("#alerts", "still at the house")
	her.Look("question-narrow")
	acknowledge(her, "still at the house")
	her.Look("asked-narrow")
	her.Click("#own .end")
	her.Fill("#note", "No, on the church roof")
	her.Look("answer-narrow")
	her.Click("#choices [name=note]")
	acknowledge(desk, "church roof")
	desk.Look("answered-desktop")
	desk.See(openRow, "church roof")
}
