package tak

import (
	"crypto/sha256"
	"fmt"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// settleTime is how long a server may take to act on a cancel.
const settleTime = 3 * time.Second

// shown is what one connection has been sent of the open calls.
//
// TAK Server repeats the first alert of a uid until that is cancelled, which would undo every change. So a changed
// alert follows a cancel. It is sent once more after settleTime, in case the server took the two out of order.
type shown struct {
	digests   map[schema.ID][sha256.Size]byte
	unsettled map[schema.ID]replacement
}

type replacement struct {
	call *schema.Call
	sent time.Time
}

func newShown() *shown {
	return &shown{map[schema.ID][sha256.Size]byte{}, map[schema.ID]replacement{}}
}

// eventsFor has what brings the server up to date with a call.
func (s *shown) eventsFor(c *schema.Call, now time.Time) []event {
	e := eventOf(c, now)
	if e.Type == cancelType {
		delete(s.digests, c.ID)
		delete(s.unsettled, c.ID)
		return []event{e}
	}
	digest := sha256.Sum256(fmt.Append(nil, e.Opex, e.Point, *e.Detail))
	last, known := s.digests[c.ID]
	if s.digests[c.ID] = digest; last == digest || !known && !hasChanged(c) {
		return []event{e}
	}
	s.unsettled[c.ID] = replacement{c, now}
	return []event{eventOf(c, now.Add(-time.Millisecond)).cancelled(" (an update replaces it)"), e}
}

// hasChanged reports whether an earlier connection may have left another version of the call on the server.
func hasChanged(c *schema.Call) bool {
	directed := c.Version != "" && c.Version != call.FirstVersion // which shows even a direction that was undone
	return directed || len(c.Updates)+len(c.Replies)+len(c.Assignments) > 0 || c.DangerBy != "" || c.JoinedTo != schema.ID{}
}

// repeats has the alerts whose cancels have had time to settle.
func (s *shown) repeats(now time.Time) (events []event) {
	for id, r := range s.unsettled {
		if now.Sub(r.sent) >= settleTime {
			events = append(events, eventOf(r.call, now))
			delete(s.unsettled, id)
		}
	}
	return events
}
