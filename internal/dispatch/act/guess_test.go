package act_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

var guessable = call.Speaker{Devices: []string{"~ann"}, Secret: "ann"}

func TestAShortDeviceEndsNoCallFromAnotherNode(t *testing.T) {
	shelter, other := newNode(t, 8), newNode(t, 9)
	made, err := shelter.Call(t.Context(), guessable, call.Intent{}, "key")
	if check(t, err); call.Parse(shelter.Entries[0].Body).Lock != "" {
		t.Error("her call has a lock that a guess opens")
	}
	if _, err = other.hear(shelter).Act(t.Context(), made.Call, guessable, call.Intent{Act: call.Cancel}, ""); !errors.Is(err, call.ErrNotYours) {
		t.Errorf("a namesake's cancel gets %v", err)
	}
}

func TestACallThatWasLockedWithAShortDeviceKeepsItsIDAndYieldsToNoGuess(t *testing.T) {
	shelter, other := newNode(t, 8), newNode(t, 9)
	body := call.Body{Text: call.BlankCall, Device: "~ann", Lock: "yoruMYNIGifBY6LZe"}.Encode()
	first, err := disk{shelter.History, shelter}.Send(t.Context(), floodlight.KindSOS, body, "key")
	check(t, err)
	if again, _ := shelter.Call(t.Context(), guessable, call.Intent{}, "key"); again.ID != first {
		t.Error("her retry is a second call")
	}
	if _, err = other.hear(shelter).Act(t.Context(), first, guessable, call.Intent{Act: call.Cancel}, ""); !errors.Is(err, call.ErrNotYours) {
		t.Errorf("a namesake's cancel gets %v", err)
	}
}
