// Package retention decides what a disk that is running short keeps. It does no I/O.
//
// The real store and the simulator's disk both follow it.
package retention

import (
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Lot is a phone's secret, by which it draws its share of old history.
type Lot uint64

// RecordBytes is about what a stored message takes beyond its own bytes: its record's head, and its entries in the index.
const RecordBytes = 100

// MessageBytes is about what a stored message takes.
func MessageBytes(m *message.Message) int64 { return int64(len(m.Raw)) + RecordBytes }

// Limit is the most bytes that a data folder may hold.
type Limit int64

// Unlimited is the limit of a disk that never fills.
const Unlimited Limit = math.MaxInt64 / 64

// LimitOnDisk is the limit of a folder that has none of its own. It leaves a twentieth of what the folder
// could reach to other programs, from 64 MB to 1 GB, unless that would leave the node less than 32 MB.
func LimitOnDisk(usedBytes, freeBytes int64) Limit {
	reach := min(usedBytes+min(freeBytes, int64(Unlimited)), int64(Unlimited))
	return Limit(max(reach-min(max(reach/20, 64e6), 1e9), min(reach, 32e6)))
}

// SegmentBytes is the size at which a segment is closed.
func (l Limit) SegmentBytes() int64 { return min(max(int64(l)/64, 2<<10), 8<<20) }

// RewriteBytes is the most that may be rewritten at once, beside the files that it replaces.
func (l Limit) RewriteBytes() int64 { return min(max(int64(l)/32, 4<<10), 64<<20) }

// Class is what a write is for. A higher class is refused later.
type Class uint8

// The classes of write.
const (
	OthersStatus Class = iota
	OthersSOS
	OwnStatus
	OwnSOS
	Marks
)

// ClassOf is the class of a message.
func ClassOf(kind message.Kind, own bool) Class {
	if own {
		return OwnStatus + Class(kind)
	}
	return OthersStatus + Class(kind)
}

// Ceiling is the use above which a class of write is refused. Deleting begins well under the lowest, and
// the room above the highest is what it works in. Marks have a segment and a half to themselves, so that
// there is always a closed segment of them to delete.
func (l Limit) Ceiling(class Class) int64 {
	halves := [...]int64{OthersStatus: 8, OthersSOS: 7, OwnStatus: 6, OwnSOS: 5, Marks: 2}[class]
	return int64(l) - l.RewriteBytes() - halves*l.SegmentBytes()/2
}

// Leeway is how far a class may pass its ceiling, on a phone whose own messages take this much. While others'
// messages fill the folder, deleting them is about to make room, and the owner need not hear of it.
func (l Limit) Leeway(class Class, ownBytes int64) int64 {
	if class < OwnStatus || ownBytes > int64(l)/2 {
		return 0
	}
	return 2 * l.SegmentBytes()
}

// Target is the use that deleting keeps a folder under.
func (l Limit) Target() int64 {
	const pagesBytes = 32 << 10 // by which an index may grow at once
	return l.Ceiling(OthersStatus) - max(2*l.SegmentBytes(), min(pagesBytes, int64(l)/8))
}

// OwnStatusFits reports whether a phone whose own messages take this much may save another status. They are
// never given up, so without a bound its chatter would leave no room for the calls of others.
func (l Limit) OwnStatusFits(ownBytes int64) bool { return ownBytes < l.OwnShare() }

// OwnShare is that bound.
func (l Limit) OwnShare() int64 { return int64(l) / 8 * 5 }

// median sorts the stamps.
func median(stamps []uint32) uint32 {
	if slices.Sort(stamps); len(stamps) == 0 {
		return 0
	}
	return stamps[len(stamps)/2]
}

// Reach says, by the senders' clocks, how far back a row of segments goes. Zero means that it cannot tell.
type Reach struct {
	// Since is, for each kind, the time from which none has been given up.
	Since [2]uint32
	// Recent is the middle of that time, for status if there is any.
	Recent uint32
	// Earned is how far back its status would go, if it held the newest. A full disk has a use only for status
	// that is newer than that, or than Recent.
	Earned uint32
}

// Earned takes all the keys that a disk knows, had or missed, and the count of others' status in its logs. It holds
// some that is older than any which it has missed from that time on. To fetch one changes no rank, so that ends.
func Earned(known keyset.Ordered, held int) uint32 {
	if held == 0 {
		return 0
	}
	all := keyset.OfKind(message.Status, 0)
	rank := known.Below(all.Hi()).Count - held
	if rank < known.Below(all.Lo()).Count { // damage has taken some
		return 0
	}
	return keyset.KeyAt(known, rank).UnixSeconds() + 1
}
