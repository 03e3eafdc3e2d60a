package roll

import (
	"context"
	"time"

	"floodlight.example/floodlight"
)

// tellClock lets other nodes work out when a desk's orders end, whatever its clock does. It reads nothing at other nodes.
func (h *Herald) tellClock(ctx context.Context) {
	for {
		wait := Period
		if h.sendLags(ctx) != nil {
			wait = idleTime
		}
		select {
		case <-ctx.Done():
			return
		case <-h.index.ClockSet():
		case <-time.After(wait):
			_ = h.showClock(ctx) // the next turn tries again
		}
	}
}

func (h *Herald) isDesk() bool {
	h.followTrust()
	status := h.node.Status()
	return h.index.Reader(status).Trust.Name(status.Identity) != ""
}

// sendLags tells of the orders that the desk gave before its clock was set.
func (h *Herald) sendLags(ctx context.Context) error {
	if !h.index.ClockWasSet() || !h.isDesk() {
		return nil
	}
	board, err := h.index.Notices(ctx)
	if err != nil {
		return err
	}
	for _, body := range board.LagNotes(h.node.Status().Identity, h.index.Now()) {
		if _, err := h.node.Send(ctx, floodlight.KindSOS, body, ""); err != nil {
			return err
		}
	}
	return nil
}

// showClock has a desk that is no station say just that while its order stands, since only a word that is heard live shows its clock.
func (h *Herald) showClock(ctx context.Context) error {
	status := h.node.Status()
	if h.Setting() != (Setting{}) || len(status.Links) == 0 || !h.isDesk() {
		return nil
	}
	board, err := h.index.Notices(ctx)
	if err != nil || !board.GoesByClockOf(status.Identity, h.index.Now()) {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Setting() != (Setting{}) {
		return nil
	}
	w, err := h.compose(ctx, Setting{}, h.index.Now())
	if err == nil {
		_, err = h.node.Send(ctx, floodlight.KindStatus, w.Encode(), "")
	}
	return err
}
