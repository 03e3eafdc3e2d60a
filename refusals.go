package floodlight

import (
	"errors"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/reason"
)

// refusalsApart is the least time between two lines of the log about refusals.
const refusalsApart = 10 * time.Second

// refusalLog is the refusals that the log has yet to tell of.
type refusalLog struct {
	room   string // whose room was the least at the first of them, or empty if there are none
	told   reason.Counts
	nextAt time.Duration
}

var roomNames = map[credit.Cause]string{credit.Air: "air", credit.Line: "line", credit.Processor: "processor"}

// noteRefusal takes the answer to a send.
func (n *Node) noteRefusal(err error) {
	if _, full := errors.AsType[*MeshFullError](err); !full {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.refusals.room == "" && !n.closed {
		n.refusals.room = "radios"
		if mesh := n.core.Status(n.now()); mesh.Room > 0 {
			n.refusals.room = roomNames[mesh.Narrowest]
		}
	}
}

// logRefusals counts them by cause, since the last line.
func (n *Node) logRefusals(now time.Duration) {
	r := &n.refusals
	if r.room == "" || now < r.nextAt {
		return
	}
	counts, fields := n.core.Status(now).Reasons, []any{"narrowest", r.room}
	for _, why := range []reason.Reason{reason.RefuseLineFull, reason.RefuseOverRate, reason.RefuseWaited} {
		if count := counts[why] - r.told[why]; count > 0 {
			fields = append(fields, why.Cause(), count)
		}
	}
	n.logger.Warn("status was refused, since the mesh is full", fields...)
	*r = refusalLog{told: counts, nextAt: now + refusalsApart}
}
