package act_test

import (
	"context"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// interrupted does something else in the middle of its first send.
type interrupted struct {
	patient
	meanwhile *func()
}

func (d interrupted) Send(ctx context.Context, kind floodlight.Kind, body []byte, key string) (floodlight.ID, error) {
	if meanwhile := *d.meanwhile; meanwhile != nil {
		*d.meanwhile = nil
		meanwhile()
	}
	return d.patient.Send(ctx, kind, body, key)
}

func TestAnUpdateDoesNotWaitForWhatHerDuplicatesAreTold(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	meanwhile := func() {
		saved := make(chan error, 1)
		go func() {
			_, err := n.Act(t.Context(), main, phone("ann"), call.Intent{Act: call.Update, Text: "He is not breathing"}, "")
			saved <- err
		}()
		select {
		case err := <-saved:
			check(t, err)
		case <-time.After(time.Minute):
			t.Error("it waits")
		}
	}
	n.Writer = act.NewWriter(interrupted{patient{disk{n.History, n}}, &meanwhile}, n.index)
	n.say("clerk", main, call.Close)
	n.followUp().wantStates(call.StateOpen, main, duplicate)
}
