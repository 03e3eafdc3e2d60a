package roll

import (
	"context"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// Only a message that is heard live shows its sender's clock. A station's words do that. Any other node says that it is
// no station, while an order's end or a call's wait depends on its clock.

// shownClock is what a node that is no station knows of who has seen its clock.
type shownClock struct {
	looked floodlight.Cursor
	to     map[string]bool // as index.Ahead gives them
	saved  uint64          // how many messages the node had sent by then
}

// tellClock lets other nodes allow for whatever the node's clock does.
func (h *Herald) tellClock(ctx context.Context) {
	ticker := time.NewTicker(Period)
	defer ticker.Stop()
	for {
		var again <-chan time.Time
		if h.sendLags(ctx) != nil {
			again = time.After(idleTime)
		}
		select {
		case <-ctx.Done():
			return
		case <-h.index.ClockSet():
		case <-again:
		case <-ticker.C:
			_ = h.showClock(ctx) // the next tick tries again
		}
	}
}

// watchLastRun ends at once, unless the node's clock was behind others' when it last ran.
func (h *Herald) watchLastRun(ctx context.Context) {
	for run := h.index.WatchLastRun(); ; {
		if end := h.node.Status().End; run.Look() || !h.awaitNews(ctx, end) {
			return
		}
	}
}

func (h *Herald) isDesk() bool {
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

// showClock speaks each time for a desk's order. For a call, it speaks once to each desk whose clock is ahead, and
// once if most others' are.
func (h *Herald) showClock(ctx context.Context) error {
	status, c := h.node.Status(), &h.clock
	if h.Setting() != (Setting{}) || len(status.Links) == 0 {
		return nil
	}
	if h.isDesk() {
		board, err := h.index.Notices(ctx)
		if err != nil {
			return err
		} else if board.GoesByClockOf(status.Identity, h.index.Now()) {
			return h.sayNoStation(ctx)
		}
	}
	if status.End == c.looked {
		return nil
	} else if c.to == nil || status.Saved != c.saved {
		c.to, c.saved = map[string]bool{}, status.Saved
	}
	ahead, err := h.index.Ahead(c.looked, status.Saved > 0) // or strangers could have every node read all of its calls
	waits := false
	if ahead = slices.DeleteFunc(ahead, func(key string) bool { return c.to[key] }); len(ahead) > 0 {
		err = h.index.ReadAll(ctx, func(v *index.View) { waits = v.HasOwnOpen() })
	}
	if err == nil && waits {
		err = h.sayNoStation(ctx)
		c.saved++
	}
	if err != nil {
		return err
	}
	for _, key := range ahead {
		c.to[key] = true
	}
	c.looked = status.End
	return nil
}

// sayNoStation keeps quiet if that would take a copy of the folder off the lists.
func (h *Herald) sayNoStation(ctx context.Context) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Setting() != (Setting{}) {
		return nil
	}
	w, err := h.compose(ctx, Setting{}, h.index.Now())
	if err == nil && !w.listed {
		_, err = h.node.Send(ctx, floodlight.KindStatus, w.Encode(), "")
	}
	return err
}
