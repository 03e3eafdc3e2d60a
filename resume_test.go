package floodlight_test

import (
	"testing"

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
