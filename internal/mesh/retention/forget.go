package retention

import (
	"cmp"
	"math"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Forgotten is, for each kind, the span of keys in which a node no longer knows what it has had.
// It takes only live messages there, as far as Senders shows them to be new, and leaves the span out of reconciliation.
type Forgotten [2]keyset.Span

// Has reports whether a key is in a forgotten span.
func (f Forgotten) Has(key message.Key) bool { return f[0].Has(key) || f[1].Has(key) }

// Join is the least that covers both.
func (f Forgotten) Join(other Forgotten) Forgotten {
	return Forgotten{f[0].Join(other[0]), f[1].Join(other[1])}
}

// MemoryUse is the size of the memory of absent messages, as a share of what it may take. That is half of the
// room that the index and the phone's own messages leave.
func (l Limit) MemoryUse(use Use) float64 {
	return float64(use.Memory) / float64(max(l.Target()-use.Own-use.Index, int64(l)/16)/2)
}

// Forget widens what is forgotten, for a memory that is over its share by this factor. absent is the keys
// that it holds. Status goes first, until SOS has four fifths of the memory.
//
// Keys above recent are spared for as long as possible, or keys with made-up times could drive the span
// over the present. It reports false if nothing is to be forgotten yet. The span may be as it was, if keys have come into it since.
func Forget(absent keyset.Ordered, was Forgotten, recent uint32, over float64) (Forgotten, bool) {
	kinds := []message.Kind{message.Status, message.SOS}
	if 4*keyset.OfKind(message.Status, 0).Count(absent) < keyset.OfKind(message.SOS, 0).Count(absent) {
		kinds = []message.Kind{message.SOS, message.Status}
	}
	for _, kind := range kinds {
		span := Widen(absent, kind, was[kind])
		if over < 1.25 {
			span.To = max(min(span.To, keyset.OfKind(kind, recent).From), was[kind].To)
		}
		if span.From < span.To && span.Count(absent) > 0 {
			was[kind] = span
			return was, true
		}
	}
	return was, false
}

// MayMiss says which keys a memory may take on a neighbour's word. Those from the future get a quarter of it, and
// no more than mostAhead. They are the last to be forgotten, so more would drive the span over the present.
// The present is by the phone's clock, or by what it holds if that is later.
func (l Limit) MayMiss(use Use, unixSeconds int64, reach Reach, lacking func(keyset.Span) int) func(message.Key) bool {
	const slackSeconds, keyBytes, mostAhead = 60, 8, 1 << 16
	future := uint32(min(max(unixSeconds, int64(reach.Recent))+slackSeconds, math.MaxUint32))
	ahead := lacking(keyset.OfKind(message.Status, future)) + lacking(keyset.OfKind(message.SOS, future))
	return func(key message.Key) bool {
		if key.UnixSeconds() < future {
			return true
		}
		ahead++
		use.Memory = int64(ahead) * keyBytes
		return ahead <= mostAhead && l.MemoryUse(use) <= 0.25
	}
}

// Widen returns a span that has was, and the oldest eighth of a set's keys of one kind.
//
// It starts a month before the bulk of them, and so spares a phone whose clock is years behind.
func Widen(set keyset.Ordered, kind message.Kind, was keyset.Span) keyset.Span {
	const month = 30 * 24 * 3600
	all := keyset.OfKind(kind, 0)
	first, count := set.Below(all.Lo()).Count, all.Count(set)
	if count == 0 {
		return was
	}
	from := was.From
	if was.From == was.To {
		from = max(keyset.KeyAt(set, first+count/16).Stamp, all.From+month) - month
	}
	spared := keyset.Span{From: all.From, To: from}.Count(set)
	if spared > count/2 {
		from, spared = all.From, 0
	}
	last := keyset.KeyAt(set, first+spared+(count-spared)/8).Stamp
	return keyset.Span{From: from, To: min(max(last+1, was.To), all.To)}
}

// Outlook is what a node must know of its disk to decide what to fetch.
type Outlook struct {
	// Keeps is the room for other phones' messages, by MessageBytes. One catch-up fetches no more.
	Keeps int64
	// WantedFrom is the time from which a message that was missed is still worth fetching.
	// It is zero while the disk has room.
	WantedFrom uint32
	// SOSFrom is the same for SOS, which are kept further back: to the oldest that are all kept, if any have been given up.
	SOSFrom   uint32
	Forgotten Forgotten
	Senders   Senders
}

// MayRepeat reports whether the node may have had a message, and forgotten that.
func (o Outlook) MayRepeat(m *message.Message) bool {
	return o.Forgotten.Has(m.Key) && o.Senders.Covers(SentOf(m))
}

// Use is what a folder holds.
type Use struct {
	Bytes  int64 // in all
	Memory int64 // of absent messages
	Own    int64 // the phone's own messages
	Index  int64 // with its checkpoints
}

// Full reports whether a folder is near its limit, and does without some history.
func (l Limit) Full(use Use) bool { return use.Memory > 0 && use.Bytes > int64(l)/8*5 }

// Outlook works out a folder's outlook. It asks for the reach only if the folder is full.
func (l Limit) Outlook(use Use, forgotten Forgotten, senders Senders, reach func() Reach) Outlook {
	o := Outlook{Keeps: l.Target() - use.Memory - use.Own, Forgotten: forgotten, Senders: senders}
	relays := o.Keeps < int64(l)/16 // the phone's own messages fill it, so it can only relay, and must not stop doing that
	if relays {
		o.Keeps = int64(Unlimited)
	}
	if l.Full(use) {
		r := reach()
		switch o.WantedFrom = min(r.Recent, cmp.Or(r.Earned, r.Recent)); {
		case relays:
			o.SOSFrom = r.Recent
		case r.Since[message.SOS] != 0:
			o.SOSFrom = min(r.Since[message.SOS], r.Recent)
		}
	}
	return o
}

// TooOld reports whether a message that was missed is no longer worth the room.
func (o Outlook) TooOld(key message.Key) bool { return key.UnixSeconds() < o.wantedFrom(key.Kind()) }

func (o Outlook) wantedFrom(kind message.Kind) uint32 {
	if kind == message.SOS {
		return o.SOSFrom
	}
	return o.WantedFrom
}

// Wanted is the keys of one kind that are still worth fetching.
func (o Outlook) Wanted(kind message.Kind) keyset.Span {
	wanted := keyset.OfKind(kind, o.wantedFrom(kind))
	wanted.From = max(wanted.From, o.Forgotten[kind].To)
	return wanted
}
