package sendqueue

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// packing is the form that messages take on one link.
type packing struct {
	packer  wire.Packer
	compact bool // the neighbour takes compact bodies
}

// Greeted takes what a neighbour's hello says that it reads.
func (q *Queue) Greeted(slot link.Slot, params wire.Params) {
	versions, _ := params.Get(wire.ParamCompact)
	q.outlets[slot].compact = slices.Contains(versions, compact.Version)
}

// Came takes the record in which a new message has come.
func (q *Queue) Came(m *message.Message, payload []byte) { q.bodies.Keep(m, wire.CompactBody(payload)) }

// Size is a message's bytes on a link that takes compact bodies.
func (q *Queue) Size(m *message.Message) int { return q.bodies.Size(m) }

func (q *Queue) sizeOn(o *outlet, m *message.Message) int {
	if o.compact {
		return q.Size(m)
	}
	return len(m.Raw)
}

func (q *Queue) pack(o *outlet, age time.Duration, m *message.Message) {
	var short []byte
	if o.compact {
		short = q.bodies.Of(m)
	}
	*o.buffer() = o.packer.Append(*o.buffer(), age, m, short)
}
