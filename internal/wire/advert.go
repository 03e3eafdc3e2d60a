package wire

import (
	"encoding/binary"

	"floodlight.example/floodlight/internal/link"
)

// MaxMeasure is the greatest distance, size or height in an advert or a beacon.
const MaxMeasure = 1<<24 - 1

// Label names a cluster by its tree's root. Where two meet, the greater label takes over.
type Label struct {
	Rank uint8  // grows with the cluster's size
	Root uint32 // drawn at random by the root
}

// Beats reports whether l takes over from other.
func (l Label) Beats(other Label) bool {
	return l.Rank > other.Rank || l.Rank == other.Rank && l.Root > other.Root
}

// AdvertFlags are an advert's yes-or-no fields.
type AdvertFlags uint8

// The flags of an advert.
const (
	Child    AdvertFlags = 1 << iota // the receiver is the sender's parent
	Graft                            // the sender wants messages pushed on this link for now
	Stale                            // the root's heartbeat has stopped reaching the sender
	CaughtUp                         // the sender has all that the receiver had when they linked
	Swamped                          // the sender's radio cannot carry a copy of the traffic for each of its tree links
	Pulling                          // the sender will ask for what it needs: push it nothing but SOS
)

// Side sums up the phones on the sender's side of a link.
type Side struct {
	Pressure uint8  // their worst backlog, in quarter seconds
	Hubs     uint32 // a bit for each phone whose slots take turns, among them or in their range
}

// Advert is the root's heartbeat as one node passes it to one neighbour, with the sender's own state.
type Advert struct {
	Label
	Beat     uint32 // the heartbeat's number
	Distance uint32 // of the sender from the root; fixed for a given Beat
	Toll     uint32 // what the receiver adds, beside the hop, if it takes the sender as its parent
	Total    uint32 // phones in the cluster, as the root last counted
	Depth    uint32 // hops from the root to the farthest of them
	Size     uint32 // phones in the sender's subtree
	Height   uint32 // hops down to the deepest of them
	Flags    AdvertFlags
	Adrift   uint8  // above zero near an ancestor that has lost its parent
	Arm      uint8  // 1 or 2 if the receiver is on the longest path through the root
	Span     uint32 // the length of that path
	Side
	Clock link.Clock
}

// AppendAdvert appends an advert's payload.
func AppendAdvert(to []byte, a *Advert) []byte {
	to = binary.BigEndian.AppendUint32(append(to, a.Rank, byte(a.Flags), a.Adrift, a.Pressure), a.Root)
	to = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(to, a.Clock.Stamp), a.Clock.Echo)
	for _, v := range [...]uint32{uint32(a.Clock.HeldMs), a.Beat, a.Hubs, a.Distance, a.Toll, a.Total, a.Depth, a.Size, a.Height} {
		to = binary.AppendUvarint(to, uint64(v))
	}
	if a.Arm != 0 {
		to = binary.AppendUvarint(append(to, a.Arm), uint64(a.Span))
	}
	return to
}

// ParseAdvert reads what AppendAdvert wrote. Later versions may add fields at the end.
func ParseAdvert(payload []byte) (a Advert, err error) {
	r := reader{rest: payload}
	a.Rank = uint8(r.fixed(1))
	a.Flags, a.Adrift = AdvertFlags(r.fixed(1)), uint8(r.fixed(1))
	a.Pressure, a.Root = uint8(r.fixed(1)), uint32(r.fixed(4))
	a.Clock = link.Clock{Stamp: uint16(r.fixed(2)), Echo: uint16(r.fixed(2)), HeldMs: uint16(r.uvarint(1<<16 - 1))}
	a.Beat, a.Hubs = uint32(r.uvarint(1<<32-1)), uint32(r.uvarint(1<<32-1))
	for _, field := range [...]*uint32{&a.Distance, &a.Toll, &a.Total, &a.Depth, &a.Size, &a.Height} {
		*field = uint32(r.uvarint(MaxMeasure))
	}
	if len(r.rest) > 0 {
		a.Arm, a.Span = uint8(r.fixed(1)), uint32(r.uvarint(MaxMeasure))
	}
	return a, r.err
}
