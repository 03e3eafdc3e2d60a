// Package export writes a node's calls in the formats of maps, spreadsheets and dispatch systems.
// It reads them from the node's feed.
package export

import (
	"context"
	"time"

	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Export copies calls from a feed to a Writer.
type Export struct {
	// Feed returns the whole calls that changed from a cursor on, and waits for a time if there are none.
	Feed func(ctx context.Context, cursor string, wait time.Duration) (schema.Calls, error)
	Out  *Writer
	// Note tells the user what the output does not show.
	Note func(...any)
	// From is the cursor before which Changes and Follow have nothing more to write.
	From string
}

const missedNote = "The node has given up older messages for want of room, so they are left out."

// All writes each call once, in an order that is the same on every node: open calls first, and then
// the latest by their senders' clocks.
func (x *Export) All(ctx context.Context) error {
	s, err := newSorter(x.Out)
	if err != nil {
		return err
	}
	defer s.close()
	missed := false
	for page := (schema.Calls{Next: "start", More: true}); page.More; {
		if page, err = x.Feed(ctx, page.Next, 0); err != nil {
			return err
		}
		if page.Restarted { // the trusted keys have changed
			return x.All(ctx)
		}
		if err := s.add(page); err != nil {
			return err
		}
		missed = missed || page.Missed
	}
	if missed {
		x.Note(missedNote)
	}
	return s.finish(ctx)
}

// Changes writes the calls that have changed since From, in the order of their last changes.
func (x *Export) Changes(ctx context.Context) error { return x.catchUp(ctx, 0) }

// Follow is like Changes, but goes on until it fails. It may then be called again.
func (x *Export) Follow(ctx context.Context) (err error) {
	for wait := time.Duration(0); err == nil; wait = schema.FollowWait {
		err = x.catchUp(ctx, wait)
	}
	return err
}

func (x *Export) catchUp(ctx context.Context, wait time.Duration) error {
	for more, missed := true, false; more; {
		page, err := x.Feed(ctx, x.From, wait)
		if err != nil {
			return err
		}
		if page.Restarted {
			x.Note("The node has another history, or other trusted keys. Printing every call again.")
			x.From = index.Again.String() // lines that were printed cannot be taken back
			continue
		}
		if page.Missed && !missed {
			x.Note(missedNote)
		}
		for i := range page.Calls {
			row, err := x.Out.encode(&page.Calls[i])
			if err != nil {
				return err
			}
			_ = x.Out.write(row) // Flush reports it
		}
		if err := x.Out.out.Flush(); err != nil {
			return err
		}
		x.From, more, missed = page.Next, page.More, missed || page.Missed
	}
	return nil
}
