package wire

import (
	"encoding/binary"
	"slices"
)

// Limits on tours.
const (
	MaxTourHops   = 64
	MaxTourRoutes = 64
)

// Chaser is set in the number of a question that only checks whether those before it were lost.
const Chaser = 1 << 31

// Tour is how an earlier release searches beyond a forgetful neighbour: a question, or its reply.
type Tour struct {
	Reply         bool
	Number        uint32
	Ahead, Behind []byte // as in a Piped
	// Body is an ask, or empty to ask who is there. In a reply it is an answer or a Who, or empty if the way is shut.
	Body []byte
}

// AppendTour appends the payload of a flow record.
func AppendTour(to []byte, t Tour) []byte {
	to = binary.BigEndian.AppendUint32(append(to, byte(FlowTour), bit(t.Reply)), t.Number)
	return slices.Concat(to, []byte{byte(len(t.Ahead)), byte(len(t.Behind))}, t.Ahead, t.Behind, t.Body)
}

// ParseTour reads what AppendTour wrote.
func ParseTour(payload []byte) (Tour, error) {
	r := reader{rest: slices.Clone(payload)}
	r.fixed(1)
	t := Tour{Reply: r.fixed(1) == 1, Number: uint32(r.fixed(4))}
	ahead := int(r.fixed(1))
	hops := ahead + int(r.fixed(1))
	if r.err != nil || hops > min(MaxTourHops, len(r.rest)) {
		return Tour{}, ErrMalformed
	}
	t.Ahead, t.Behind, t.Body = r.rest[:ahead:ahead], r.rest[ahead:hops:hops], r.rest[hops:]
	return t, nil
}

// Who is a phone that a tour has reached.
type Who struct {
	ID      uint32
	Links   uint64 // one bit for each by which the tour is to go on
	Remnant uint32 // zero unless it holds messages in a span that it has forgotten
}

// AppendWho appends the body of a reply.
func AppendWho(to []byte, w Who) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(to, w.ID), w.Links), w.Remnant)
}

// ParseWho reads what AppendWho wrote.
func ParseWho(body []byte) (Who, error) {
	r := reader{rest: body}
	w := Who{uint32(r.fixed(4)), r.fixed(8), uint32(r.fixed(4))}
	return w, r.err
}
