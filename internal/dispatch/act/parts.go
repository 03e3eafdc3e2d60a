package act

import (
	"context"
	"errors"
	"fmt"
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

// sendWhole begins only if all the bodies fit, since the first part of an edition replaces the one before.
func (w *Writer) sendWhole(ctx context.Context, bodies [][]byte) error {
	if len(bodies) > 1 {
		if err := w.node.RoomForSOS(len(bodies)); err != nil {
			return err
		}
	}
	rest, err := w.sendEach(ctx, bodies)
	if err == nil || len(rest) == len(bodies) {
		return err
	}
	go w.finish(ctx, rest)
	// The error is not wrapped, as it would say that nothing was saved.
	return fmt.Errorf("only %d of the notice's %d messages went out, and the node goes on trying; if it stops, send it again: %s",
		len(bodies)-len(rest), len(bodies), err.Error())
}

func (w *Writer) sendEach(ctx context.Context, bodies [][]byte) (rest [][]byte, _ error) {
	for i, body := range bodies {
		if _, err := w.node.Send(ctx, floodlight.KindSOS, body, OfficialKey); err != nil {
			return bodies[i:], err
		}
	}
	return nil, nil
}

// finish sends the rest of a notice once the disk works again, unless the office has said more on its topic.
func (w *Writer) finish(ctx context.Context, rest [][]byte) {
	for edition := call.Parse(rest[len(rest)-1]); len(rest) > 0; {
		time.Sleep(finishPause)
		now, err := w.notice(ctx, edition.Topic)
		if err == nil && now.LastSeq <= edition.Seq {
			rest, err = w.sendEach(ctx, rest)
		}
		if now.LastSeq > edition.Seq || errors.Is(err, floodlight.ErrClosed) || errors.Is(err, call.ErrNotTrusted) {
			return
		}
	}
}
