package act

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// finishPause is the time between tries at the rest of a notice.
const finishPause = 2 * time.Second

// RoomForRest refuses the first message of a long notice unless all of them fit, for a program that sends them one by one.
func (w *Writer) RoomForRest(kind floodlight.Kind, raw []byte, key string) error {
	body := call.ParseIfAct(raw)
	if kind != floodlight.KindSOS || body.Act != call.Announce || body.Part != 1 || body.Parts < 2 || w.node.Repeats(kind, raw, key) {
		return nil
	}
	return w.node.RoomForSOS(body.Parts)
}

// SendParts saves the messages of one long notice, which its sender has cut up, so that all of them go out if any does.
func (w *Writer) SendParts(ctx context.Context, bodies [][]byte) error {
	if len(bodies) == 0 || PartsAt(bodies) != len(bodies) {
		return fmt.Errorf("%w: give every part of one long notice, in order", call.ErrMalformed)
	} else if !slices.ContainsFunc(bodies, func(body []byte) bool { return !w.node.Repeats(floodlight.KindSOS, body, OfficialKey) }) {
		return nil
	}
	return w.sendWhole(context.WithoutCancel(ctx), bodies)
}

// PartsAt is how many of the first bodies are one whole long notice, or zero.
func PartsAt(bodies [][]byte) int {
	first := call.ParseIfAct(bodies[0])
	if first.Act != call.Announce || first.Parts < 2 || first.Parts > len(bodies) {
		return 0
	}
	for i, raw := range bodies[:first.Parts] {
		b := call.ParseIfAct(raw)
		if b.Act != first.Act || b.Topic != first.Topic || b.Seq != first.Seq || b.Part != i+1 || b.Parts != first.Parts || len(raw) > floodlight.MaxBodyBytes {
			return 0
		}
	}
	return first.Parts
}

// sendWhole begins only if all the bodies fit, since the first part of an edition replaces the one before.
func (w *Writer) sendWhole(ctx context.Context, bodies [][]byte) error {
	if len(bodies) > 1 {
		if err := w.node.RoomForSOS(len(bodies)); err != nil {
			return err
		}
	}
	forget := w.unsent.note(bodies)
	rest, err := w.sendEach(ctx, bodies)
	if err == nil || len(rest) == len(bodies) {
		forget()
		return err
	}
	go w.finish(ctx, rest, forget)
	// The error is not wrapped, as it would say that nothing was saved.
	return fmt.Errorf("only %d of the notice's %d messages went out, and the node goes on trying; to be sure, send it again: %s",
		len(bodies)-len(rest), len(bodies), err.Error())
}

func (w *Writer) sendEach(ctx context.Context, bodies [][]byte) (rest [][]byte, _ error) {
	for i, body := range bodies {
		if _, err := (*w.save.Load())(ctx, floodlight.KindSOS, body, OfficialKey, Sealed{}); err != nil {
			return bodies[i:], err
		}
	}
	return nil, nil
}

// finish sends the rest of a notice once the disk works again, unless the office has said more on its topic.
func (w *Writer) finish(ctx context.Context, rest [][]byte, forget func()) {
	for edition := call.Parse(rest[len(rest)-1]); len(rest) > 0; {
		time.Sleep(finishPause)
		now, err := w.notice(ctx, edition.Topic)
		if now.LastSeq > edition.Seq {
			break
		} else if err == nil {
			rest, err = w.sendEach(ctx, rest)
		}
		if errors.Is(err, floodlight.ErrClosed) || errors.Is(err, call.ErrNotTrusted) {
			return // and the next start goes on
		}
	}
	forget()
}

// finishEarlier takes up the notices that an earlier run had begun. One of which nothing was saved stays unsent.
func (w *Writer) finishEarlier(names []string) {
	for _, name := range names {
		bodies, forget := w.unsent.read(name), func() { w.unsent.forget(name) }
		if len(bodies) == 0 {
			continue
		}
		begun := slices.ContainsFunc(bodies, func(body []byte) bool { return w.node.Repeats(floodlight.KindSOS, body, OfficialKey) })
		if begun {
			go w.finish(context.Background(), bodies, forget)
		} else if !errors.Is(w.node.RoomForSOS(0), floodlight.ErrClosed) { // a closed node finds no message
			forget()
		}
	}
}
