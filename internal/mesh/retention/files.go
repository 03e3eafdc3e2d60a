package retention

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Tier is a kind of file that a full folder deletes.
type Tier uint8

// The tiers.
const (
	Logs   Tier = iota // everything that arrived
	Calls              // copies of SOS, and of words on calls
	Drawn              // copies of what the phone has drawn by lot
	Spares             // second copies of its own messages
	tiers
)

// shares is each tier's part of the room. What one does not use goes to the others.
func (l Limit) shares() [tiers]float64 {
	return [tiers]float64{Logs: 12, Calls: 17, Drawn: float64(2 + mostHalvings - l.halvings()), Spares: 2}
}

const mostHalvings = 7

// halvings gives the chance that an SOS is drawn. A large folder draws fewer, and so keeps them for days.
// A small one would then have files of one message.
func (l Limit) halvings() int {
	doublings := bits.Len64(uint64(l >> 20))
	return min(max(doublings, min(3+doublings, 4)), mostHalvings)
}

// Draws reports whether a phone keeps a long-lived copy of another's message. tag is that of the call
// which the message is about, if there is one, so that a call and its end are kept together.
func (l Lot) Draws(limit Limit, tag uint64, call bool) bool {
	halvings := limit.halvings()
	if !call {
		halvings += 3
	}
	const odd = 0xbf58476d1ce4e5b9
	draw := (tag ^ uint64(l)) * odd
	draw = (draw ^ draw>>32 ^ uint64(l)) * odd
	return draw>>(64-halvings) == 0
}

// freshSeconds is how far a live message's time may be from the present.
const freshSeconds = 60

// IsRecent reports whether a call was sent so shortly before it arrived that its time may stand for its file's.
// Where the phone's own clock is ahead, that is the most that another wrong one can gain.
func IsRecent(key message.Key, arrived uint32) bool {
	age := int64(arrived) - int64(key.UnixSeconds())
	return -freshSeconds <= age && age <= 3600
}

// Ages tells the SOS that were old when they came from the others, so that each sort has its own
// files and goes in its own time. The zero Ages is ready for use.
type Ages struct {
	stale int // rises with each live SOS whose time is not the present, and falls with any other
}

// Old takes each SOS, or word on a call. A live one counts as old only if most do, since one alone is
// likelier from a wrong clock.
func (a *Ages) Old(key message.Key, late bool, unixSeconds int64) bool {
	const most = 8
	age := unixSeconds - int64(key.UnixSeconds())
	stale := max(age, -age) > freshSeconds
	switch {
	case late:
		return stale
	case stale:
		a.stale = min(a.stale+1, most)
	default:
		a.stale = max(a.stale-1, -most)
	}
	return stale && a.stale > 0
}

// File describes a file that could be deleted.
type File struct {
	Tier  Tier
	Bytes int64
	// Date stands for what the senders' clocks said, of the messages that would go with it.
	// It is zero for a log whose messages all have copies.
	Date uint32
	// Since is the bytes that have arrived after it, given up or not.
	Since int64
	// Waits says that it must stay for now, as a copy must while its segment has a log.
	Waits bool
}

// Victim returns the place of the file that a folder over its target deletes next, or -1.
// The files are in order of arrival.
func (l Limit) Victim(files []File, unixSeconds uint32) int {
	var bytes [tiers]int64
	var total int64
	present := unixSeconds // or later, if the latest arrivals say so
	for i, f := range files {
		if f.Tier == Logs && f.Date == 0 && !f.Waits {
			return i
		} else if f.Tier <= Calls && f.Since <= int64(l) {
			present = max(present, f.Date)
		}
		if f.Tier == Drawn && f.Waits { // the lot's share is for what only the lot has
			f.Tier = Calls
		}
		bytes[f.Tier], total = bytes[f.Tier]+f.Bytes, total+f.Bytes
	}
	// A catch-up goes from the newest to the oldest, so arrival does not tell age, and the senders' clocks
	// are asked. They cannot keep a file for ever: one that came long ago and is still ahead goes first.
	rank := func(f File) uint32 {
		if turnovers := [tiers]int64{2, 16, 64, 2}[f.Tier]; f.Since/turnovers > int64(l) && f.Date > present {
			return 0
		}
		return f.Date
	}
	// The latest arrivals stay whatever the clocks said, so that they are relayed and handed over.
	oldest := [tiers]int{-1, -1, -1, -1}
	for i, f := range files {
		if best := oldest[f.Tier]; !f.Waits && (f.Since+f.Bytes/2 >= total/8 || f.Tier == Spares) && (best < 0 || rank(f) < rank(files[best])) {
			oldest[f.Tier] = i
		}
	}
	victim, excess := slices.IndexFunc(files, func(f File) bool { return !f.Waits }), math.Inf(-1)
	for tier, i := range oldest {
		if over := float64(bytes[tier]) / l.shares()[tier]; i >= 0 && over > excess {
			victim, excess = i, over
		}
	}
	return victim
}

// Recent is the middle of the time of which some files have every message, or else every SOS.
func Recent(files []File) uint32 {
	var dates [tiers][]uint32
	for _, f := range files {
		if f.Date != 0 {
			dates[f.Tier] = append(dates[f.Tier], f.Date)
		}
	}
	return cmp.Or(median(dates[Logs]), median(dates[Calls]))
}
