package wire

import (
	"bytes"
	"encoding/binary"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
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
type AdvertFlags uint16

// The flags of an advert.
const (
	Child    AdvertFlags = 1 << iota // the receiver is the sender's parent
	Graft                            // the sender wants messages pushed on this link for now
	Stale                            // the root's heartbeat has stopped reaching the sender
	CaughtUp                         // the sender has all that the receiver had when they linked
	Fetching                         // the sender may be about to get old messages from elsewhere
	Overrun                          // the sender cannot push the fresh traffic on this link as fast as it comes
	Pulling                          // the sender will ask for the status that it needs, so push it none
	SOSOnly                          // the sender's radio is far too slow for the traffic, so it will search for status when it can
	Wide                             // the cluster has side lanes
	Slack                            // the sender's subtree has time to spare, and takes its messages in batches
	Hurry                            // the old messages on this link are short of time
	Spine                            // the longest way runs through the sender, or to a child, on through the receiver
)

// Hubs sums up a set of phones by the greatest and the least of their tags, which is enough to tell
// whether it holds any phone but a given one. The zero Hubs is empty.
type Hubs uint32

// Hub is the set of one phone.
func Hub(id link.ID) Hubs { return Hubs(id)<<16 | Hubs(^uint16(id)) }

// With is the union of two sets.
func (h Hubs) With(other Hubs) Hubs { return max(h, other)&^0xffff | max(h&0xffff, other&0xffff) }

// Narrow is a rate, in such a form that the greater of two is the lower. Zero is no limit.
type Narrow uint8

// NarrowTo gives the Narrow for some bytes a second.
func NarrowTo(bytesPerSecond float64) Narrow { return Narrow(^EncodeRate(bytesPerSecond)) }

// Rate is in bytes a second.
func (n Narrow) Rate() float64 { return DecodeRate(^byte(n)) }

// Side sums up the phones on the sender's side of a link.
type Side struct {
	Pressure uint8     // their worst backlog, in quarter seconds
	Crowding uint8     // how surely one of them is short of air, in 255ths
	Price    uint8     // of their dearest air, in PriceStep
	Narrow   Narrow    // the least traffic that one of them can carry
	Room     Allowance // the least that one of them has measured
	Hubs     Hubs      // those of them whose slots take turns, and any such phone that they wait for
}

// PriceStep is the unit of Side.Price.
const PriceStep = time.Second / 4

// MissingStep is the unit of Advert.Missing.
const MissingStep = 16

// MaxExits is the greatest Advert.Exits.
const MaxExits = 1<<20 - 1

// MaxPeriod is the greatest Advert.Period.
const MaxPeriod = 32

// SideLanes is the number of spanning trees that a large cluster has beside its main one.
const SideLanes = 4

// maxLag is the most heartbeats by which a side lane can be said to follow the main one.
const maxLag = 255

// Way is the sender's place in one lane. Its fields mean the same as an Advert's.
type Way struct {
	Beat, Distance, Toll, Height uint32
	Debt                         uint32      // the part of Distance that is recent tolls; none in the main lane
	Flags                        AdvertFlags // Child and Graft
	Adrift                       uint8
}

// Way is the sender's place in a lane. The main one is 0.
func (a *Advert) Way(lane int) Way {
	if lane > 0 {
		return a.Sides[lane-1]
	}
	return Way{Beat: a.Beat, Distance: a.Distance, Toll: a.Toll, Height: a.Height, Flags: a.Flags & (Child | Graft), Adrift: a.Adrift}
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
	Reach    uint32 // hops from the sender to the farthest phone that is not beyond the receiver
	Span     uint32 // hops of the longest path: with Child in the sender's subtree, and otherwise in the whole tree
	Exits    uint32 // only with Child: the exclusive or of the tags of the other links that leave the subtree
	Thrifty  uint32 // the phones that cannot afford side lanes: with Child in the subtree, and otherwise, beside Crowding, in the cluster
	Flags    AdvertFlags
	Adrift   uint8 // above zero near an ancestor that has lost its parent
	Side
	Missing byte        // the messages that the sender knows of and lacks, in MissingStep
	Signal  link.Signal // of the receiver, as the sender's scans have read it
	Clock   link.Clock
	Credit  byte           // the bytes a second of old messages that the sender has room for on this link, by EncodeRate; zero for any
	Sides   [SideLanes]Way // only with Wide
	Period  uint8          // the seconds between the sender's heartbeats; zero if it needs them all, and a pulse in every gap
	Asks    bool           // the sender wants the receiver's next heartbeat, whatever the period
}

// AppendAdvert appends an advert's payload.
func AppendAdvert(to []byte, a *Advert) []byte {
	to = binary.BigEndian.AppendUint32(append(to, a.Rank, byte(a.Flags), byte(a.Flags>>8)<<4|a.Adrift&15, a.Pressure), a.Root)
	to = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(to, a.Clock.Stamp), a.Clock.Echo)
	for _, v := range [...]uint32{uint32(a.Clock.HeldMs), a.Beat, uint32(a.Hubs), a.Distance, a.Toll, a.Total, a.Depth, a.Size, a.Height, a.Reach, a.Span} {
		to = binary.AppendUvarint(to, uint64(v))
	}
	for i := 0; i < SideLanes && a.Flags&Wide != 0; i++ {
		w := &a.Sides[i]
		head := min(a.Beat-w.Beat, maxLag)<<6 | uint32(w.Adrift&15)<<2 | uint32(w.Flags&(Child|Graft))
		for _, v := range [...]uint32{head, w.Distance, w.Toll, w.Height, w.Debt} {
			to = binary.AppendUvarint(to, uint64(v))
		}
	}
	to = append(to, a.Credit)
	if a.Flags&Child != 0 {
		to = binary.AppendUvarint(to, uint64(a.Exits))
	}
	last := [13]byte{byte(a.Narrow), a.Missing, a.Period << 1}
	if a.Asks {
		last[2]++
	}
	last[3], last[4] = byte(min(max(-a.Signal.DBm, 0), 255)), byte(min(4*a.Signal.Readings, 255))
	last[5], last[10] = a.Crowding, a.Price
	binary.LittleEndian.PutUint32(last[6:], a.Thrifty)
	binary.BigEndian.PutUint16(last[11:], uint16(a.Room))
	return append(to, bytes.TrimRight(last[:], "\x00")...)
}

// ParseAdvert reads what AppendAdvert wrote. Later versions may add fields at the end.
func ParseAdvert(payload []byte) (a Advert, err error) {
	r := reader{rest: payload}
	a.Rank = uint8(r.fixed(1))
	low, high := AdvertFlags(r.fixed(1)), uint8(r.fixed(1))
	a.Flags, a.Adrift = low|AdvertFlags(high>>4)<<8, high&15
	a.Pressure, a.Root = uint8(r.fixed(1)), uint32(r.fixed(4))
	a.Clock = link.Clock{Stamp: uint16(r.fixed(2)), Echo: uint16(r.fixed(2)), HeldMs: uint16(r.uvarint(1<<16 - 1))}
	a.Beat, a.Hubs = uint32(r.uvarint(1<<32-1)), Hubs(r.uvarint(1<<32-1))
	for _, field := range [...]*uint32{&a.Distance, &a.Toll, &a.Total, &a.Depth, &a.Size, &a.Height, &a.Reach, &a.Span} {
		*field = uint32(r.uvarint(MaxMeasure))
	}
	for i := 0; i < SideLanes && a.Flags&Wide != 0; i++ {
		head := uint32(r.uvarint(maxLag<<6 | 63))
		w := Way{Flags: AdvertFlags(head & 3), Adrift: uint8(head >> 2 & 15)}
		if lag := head >> 6; lag < min(maxLag, a.Beat) {
			w.Beat = a.Beat - lag
		}
		for _, field := range [...]*uint32{&w.Distance, &w.Toll, &w.Height, &w.Debt} {
			*field = uint32(r.uvarint(MaxMeasure))
		}
		a.Sides[i] = w
	}
	a.Credit = byte(r.fixed(1))
	if a.Flags&Child != 0 {
		a.Exits = uint32(r.uvarint(MaxExits))
	}
	var last [13]byte
	copy(last[:], r.rest)
	a.Narrow, a.Missing = Narrow(last[0]), last[1]
	a.Period, a.Asks = min(last[2]>>1, MaxPeriod), last[2]&1 != 0
	a.Signal = link.Signal{DBm: -float32(last[3]), Readings: float32(last[4]) / 4}
	a.Crowding, a.Thrifty, a.Price = last[5], min(binary.LittleEndian.Uint32(last[6:]), max(a.Size, a.Total)), last[10]
	a.Room = Allowance(binary.BigEndian.Uint16(last[11:]))
	return a, r.err
}
