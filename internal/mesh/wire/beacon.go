package wire

import (
	"encoding/binary"
	"math/bits"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/radio"
)

// BeaconBytes is the length of a beacon.
const BeaconBytes = 20

// beaconHead and the version make the first byte of a beacon, in every version.
const beaconHead = 0xf0

// BeaconFlags are a beacon's yes-or-no fields.
type BeaconFlags uint8

// The flags of a beacon.
const (
	IsHub    BeaconFlags = 1 << iota // other pieces take turns at its slots
	Settled                          // its label has had time to cross its piece
	Unrooted                         // it has no path to its root just now
	Fresh                            // its Mark is of a message that is still within its deadline
	WasFresh                         // its Mark is of a message that was so when it came, however long ago
	Shared                           // it has found the air shared, or its tree has
)

// Room is what a phone has for a caller.
type Room uint8

// The amounts of room.
const (
	NoRoom    Room = iota // only another piece can hope for a slot
	SpareLink             // it would close a link that the tree does not need
	OneSlot
	SeveralSlots
)

// MaxBar is the greatest Beacon.Bar.
const MaxBar = 255

// Mark stands for a message in a beacon.
type Mark uint16

// MarkOf gives a message's mark.
func MarkOf(key message.Key) Mark { return Mark(key.Tag) }

// Beacon is what a node tells phones that it has no link to. Nothing in it goes out of date within a few seconds.
type Beacon struct {
	ID       link.ID
	Radio    uint8  // a hash of its radio's own address, which may outlast its key
	Root     uint32 // of its Label
	Distance uint32
	Mark     Mark // of a message that it got lately; it changes whenever it has got another
	Room     Room
	Flags    BeaconFlags
	Piece    uint8 // bit length of the number of phones that it is joined to
	Rivals   uint8 // phones of other pieces that it hears, rounded down to a power of two up to 64
	Toll     uint8 // what any new child pays
	FullToll uint8 // what a new child pays unless its subtree is taller than Bar
	Bar      uint8 // see FullToll
	Beat     Beat  // that Distance is of; it follows the BeaconBytes, where it is given and the radio has room
}

// Beat stands for one of the root's recent heartbeats. Zero is none.
type Beat uint8

// BeatOf gives a heartbeat's Beat.
func BeatOf(number uint32) Beat { return Beat(number) | 0x80 }

// Encode gives the beacon's bytes.
func (b *Beacon) Encode() (out [BeaconBytes]byte) {
	out[0] = beaconHead | Version
	binary.BigEndian.PutUint32(out[1:], b.Root)
	binary.BigEndian.PutUint16(out[5:], uint16(b.Mark))
	binary.BigEndian.PutUint32(out[7:], b.Distance<<8|uint32(b.Radio))
	out[11], out[12] = byte(b.Room)<<6|byte(b.Flags&63), min(b.Piece, 31)<<3|byte(min(bits.Len8(b.Rivals), 7))
	out[13], out[14], out[15] = b.Toll, b.FullToll, b.Bar
	binary.BigEndian.PutUint32(out[16:], uint32(b.ID))
	return out
}

// Fit gives the beacon's bytes, with what may follow them if a radio has room for it.
func (b *Beacon) Fit(room int) []byte {
	raw := b.Encode()
	if b.Beat == 0 || room <= BeaconBytes {
		return raw[:]
	}
	return append(raw[:], byte(b.Beat))
}

// BeaconVersion is the version of the protocol that a beacon belongs to, or zero if it is not Floodlight's.
func BeaconVersion(raw []byte) int {
	if len(raw) < BeaconBytes || raw[0]&0xf0 != beaconHead {
		return 0
	}
	return int(raw[0] & 15)
}

// ParseBeacon reads a beacon, and reports whether it is Floodlight's, of this version.
func ParseBeacon(raw []byte) (Beacon, bool) {
	if BeaconVersion(raw) != Version {
		return Beacon{}, false
	}
	var beat Beat
	if len(raw) > BeaconBytes {
		beat = Beat(raw[BeaconBytes])
	}
	return Beacon{
		Beat:     beat,
		ID:       link.ID(binary.BigEndian.Uint32(raw[16:])),
		Radio:    raw[10],
		Root:     binary.BigEndian.Uint32(raw[1:]),
		Mark:     Mark(binary.BigEndian.Uint16(raw[5:])),
		Distance: binary.BigEndian.Uint32(raw[7:]) >> 8,
		Room:     Room(raw[11] >> 6),
		Flags:    BeaconFlags(raw[11] & 63),
		Piece:    raw[12] >> 3,
		Rivals:   1 << (raw[12] & 7) >> 1,
		Toll:     raw[13],
		FullToll: raw[14],
		Bar:      raw[15],
	}, true
}

// Likeness is what the beacons of a node's own piece have in common.
type Likeness struct {
	Root  uint32
	Quiet bool // there is no traffic, so they name the same message too
	Mark  Mark
}

// Unlike is the scan filter that passes only other beacons.
func (l Likeness) Unlike() radio.Filter {
	value, size := (&Beacon{Root: l.Root, Mark: l.Mark}).Encode(), 5
	if l.Quiet {
		size += 2
	}
	return radio.Filter{Value: value[:size], Mask: []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}[:size], Differ: true}
}
