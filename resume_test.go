package floodlight_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func TestNodeSendsAndClosesInTheMiddleOfAResume(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		node := must(mesh.Add("a"))
		have, asked, closed := send(t, node, "had", 2), 0, make(chan error, 1)
		part := func() ([]floodlight.ID, error) {
			send(t, node, "meanwhile", 1)
			_, err := node.Poll(t.Context(), floodlight.Receipt{}, 0)
			wantError(t, err, floodlight.ErrInboxBusy)
			if asked++; asked == 8 {
				go func() { closed <- node.Close() }()
				wantError(t, node.Wait(t.Context(), floodlight.End), floodlight.ErrClosed)
			}
			return have, nil
		}
		parts := []func() ([]floodlight.ID, error){part, part}
		receipt := must(node.ResumeParts(t.Context(), floodlight.NewReceipt(), parts))
		if batch := must(node.Poll(t.Context(), receipt, 0)); len(batch.Messages) != asked {
			t.Errorf("%d messages are handed over, of %d that are new", len(batch.Messages), asked)
		}
		_, err := node.ResumeParts(t.Context(), floodlight.NewReceipt(), parts)
		wantError(t, err, floodlight.ErrClosed)
		wantError(t, <-closed, nil)
		_, err = must(mesh.Restart("a")).Poll(t.Context(), floodlight.Receipt{}, 0)
		wantError(t, err, floodlight.ErrUnknownReceipt)
	})
}

func TestPollTellsOfMessagesGivenUpThoughNoneIsWaiting(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		a, full := must(mesh.Add("a")), must(mesh.Add("full", limited(1e6)))
		mesh.Connect("a", "full")
		ids := burst(t, a, floodlight.KindSOS, 600, 2000)
		time.Sleep(time.Minute)
		held := history(full)
		receipt := must(full.Resume(t.Context(), floodlight.NewReceipt(), held))
		batch := must(full.Poll(t.Context(), receipt, 0))
		if len(batch.Messages) > 0 || batch.GivenUp == 0 || batch.GivenUp != len(ids)-len(held) {
			t.Errorf("%d messages, and %d given up, where it lacks %d", len(batch.Messages), batch.GivenUp, len(ids)-len(held))
		}
		if again := must(full.Poll(t.Context(), batch.Receipt, 0)); again.GivenUp > 0 || again.Receipt != batch.Receipt {
			t.Errorf("the next batch is %+v", again)
		}
	})
}
