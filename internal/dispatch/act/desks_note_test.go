package act_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAnEarlierReleasesDeskReopensNothingWithItsOwnNote(t *testing.T) {
	for device, want := range map[string]call.State{"": call.StateClosed, "clerk": call.StateClosed, "~ann": call.StateOpen} {
		desk, old := newNode(t, 1), newNode(t, 2)
		id := old.sos(device, call.Intent{})
		desk.hear(old).say("clerk", id, call.Close)
		note := call.Body{Text: "They are at the school", Act: call.Note, Call: id, Device: device, Seq: 1}
		_, err := disk{old.History, old}.Send(t.Context(), floodlight.KindSOS, note.Encode(), "")
		if check(t, err); desk.hear(old).group(id).State != want {
			t.Errorf("after a note by %q it is not %s", device, want)
		}
	}
}
