package act

import (
	"context"
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	// followUpPause lets many messages share one look, and idlePause does at a node that is no desk, or has failed.
	followUpPause, idlePause = 200 * time.Millisecond, 2 * time.Second
	// A stranger can set some follow-ups off, and a node never gives up what it has sent. So after
	// mostPrompted of those, it sends one in each promptedTime.
	mostPrompted, promptedTime = 200, time.Minute
	lookedAtOnce               = 64
)

// WatchFollowUps calls ProveEnds as history grows, and at a desk FollowUp. It ends with the node.
// followTrust brings the index's keys up to date.
func (w *Writer) WatchFollowUps(followTrust func()) {
	ctx := context.Background()
	for seen := floodlight.Start; w.node.Wait(ctx, seen) == nil; {
		followTrust()
		status, pause := w.node.Status(), idlePause
		if w.ProveEnds(ctx) {
			pause = followUpPause
		}
		switch {
		case w.index.Reader(status).Trust.Name(status.Identity) == "":
			seen = status.End
		case !w.index.InUse() && !w.promptedSince(max(seen, w.index.Began())), w.FollowUp(ctx) == nil:
			seen, pause = status.End, followUpPause
		}
		w.rest(pause)
	}
}

// rest is a sleep that ends with the node.
func (w *Writer) rest(pause time.Duration) { w.restIn(context.Background(), pause) }

func (w *Writer) restIn(ctx context.Context, pause time.Duration) {
	ctx, stop := context.WithTimeout(ctx, pause)
	defer stop()
	for ctx.Err() == nil && !errors.Is(w.node.Wait(ctx, floodlight.End), floodlight.ErrClosed) {
		continue
	}
}

// promptedSince spares a desk whose calls nobody reads the cost of their index, until some message may need a follow-up.
func (w *Writer) promptedSince(seen floodlight.Cursor) bool {
	prompts := func(e floodlight.Entry) bool {
		body := call.ParseIfAct(e.Body)
		return body.Act == call.Continued || body.Proof != ""
	}
	for before := floodlight.End; before > seen; {
		page, err := w.node.Newest(before, lookedAtOnce)
		if err != nil || len(page.Entries) == 0 {
			break
		} else if slices.ContainsFunc(page.Entries, prompts) {
			return true
		}
		before = page.Next
	}
	return false
}

// FollowUp sends what a desk owes its calls without being asked.
func (w *Writer) FollowUp(ctx context.Context) error {
	for _, why := range []index.Reason{index.Crossed, index.Continued} {
		var bodies []call.Body
		if err := w.index.ReadAll(ctx, func(v *index.View) { bodies = w.followUps(v, why) }); err != nil {
			return err
		}
		for _, body := range bodies {
			if _, err := w.send(ctx, body, ""); err != nil {
				return err
			} else if why != index.Crossed {
				w.prompted.Reserve()
			}
		}
	}
	return w.giveJobKeys(ctx)
}

func (w *Writer) followUps(v *index.View, why index.Reason) (bodies []call.Body) {
	if v.Trusted() == "" || v.Cut() {
		return nil
	}
	sent := map[floodlight.ID]bool{}
	for f := range v.FollowUps(why) {
		if why != index.Crossed && float64(len(bodies)+1) > w.prompted.Tokens() {
			break
		}
		if more, refusal := composeAll(v, []target{{f.Call, f.Intent.Version}}, call.Speaker{}, f.Intent); refusal == nil && !sent[f.Call] {
			bodies, sent[f.Call] = append(bodies, more...), true
		}
	}
	return bodies
}
