package catchup

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/support/mark"
)

// A message that one neighbour has given up is asked of the others, and of any that link within owedFor,
// whatever its sender's clock said. That goes for up to maxOwed of them.
const owedFor, maxOwed = 2 * time.Minute, 1 << 16

// missing is how a node does without messages: those that it has no room for, and those that no neighbour has.
//
// It notes their keys as missed, and then no plain search finds them again. It seeks those that it
// has a use for: at its neighbours (seek.go), and beyond the full ones (package pipe).
type missing struct {
	fetched   [2]int64    // by kind: the room that the present catch-up has taken
	owed      keyset.List // missed for want of a body, not of room
	owedEver  int         // since that was last let go
	owedUntil time.Duration
	orders    keyset.List // those of them that are standing orders
	// Of the keys that a link has just offered: those for which the disk has no room, and the spill.
	declined, deferred []message.Key
	denied             []denial
	untold             link.Set // links that are to be told to search again
	// A store that is short of room may not note a key. No search of the node then shows it, as if it were forgotten.
	unnotedBelow [2]uint64 // by kind, a stamp
	unnotedAt    time.Duration
}

// HasRoom reports whether the node keeps all that it is offered.
func (c *CatchUp) HasRoom() bool {
	return c.declining == 0 && !c.holdings.Spilling() && !c.holdings.Short()
}

// affords reports whether the present catch-up may fetch another message. It stops at what the disk can keep,
// or old history would push out the new. SOS comes first, but leaves status a share.
func (c *CatchUp) affords(kind message.Kind, keeps int64) bool {
	return c.roomLeft(keeps) > 0 || c.fits(keeps/2-c.fetched[kind]) > int64(c.Puller.Backlog(kind))
}

// MayFetch reports whether the node has room just now for more missed messages.
func (c *CatchUp) MayFetch(kind message.Kind) bool {
	return c.affords(kind, c.holdings.Outlook().Keeps) && (!c.holdings.Spilling() || c.holdings.SpillHasRoom())
}

// roomLeft is about how many more messages the present catch-up may ask for.
func (c *CatchUp) roomLeft(keeps int64) int64 {
	return c.fits(keeps-c.fetched[0]-c.fetched[1]) - int64(c.Puller.Missing())
}

// fits is about how many messages some room on the disk holds.
func (c *CatchUp) fits(bytes int64) int64 {
	return bytes / (int64(c.flow.MeanBytes()) + retention.RecordBytes)
}

// noteFetched counts a new message against the present catch-up. A live one makes as much room again, so
// that a catch-up which never ends cannot shut out the next.
func (c *CatchUp) noteFetched(m *message.Message, late bool) {
	if bytes := retention.MessageBytes(m); late {
		c.fetched[m.Kind()] += bytes
	} else {
		c.fetched[m.Kind()] = max(c.fetched[m.Kind()]-bytes, 0)
	}
}

// Wants reports whether to fetch a message that the node has not had. SettleDeclined must follow.
func (c *CatchUp) Wants(s link.Slot, key message.Key, word gossip.Word) bool {
	if word == gossip.AnnouncedFresh {
		return true
	} else if word.Searched() {
		c.noteLacked(s, key)
	}
	if word == gossip.Found {
		c.noteNews(s, key)
	}
	switch outlook := c.holdings.Outlook(); {
	case outlook.Forgotten.Has(key):
		if word == gossip.AnnouncedOld { // only its sender would tell whether it is new
			c.slots[s].recallDue = true
		}
		return false
	case outlook.TooOld(key) && !c.owed.Has(key) && keyset.Has(c.store, key):
		return false
	case !c.affords(key.Kind(), outlook.Keeps), word.Searched() && c.pastGap(s, key),
		word == gossip.Found && key.Stamp < c.unnotedBelow[key.Kind()] && !c.HasUseFor(key) && mark.On("unnoted-stays-missed"):
		c.declined = append(c.declined, key)
		c.noteGap(s, key, word)
		return false
	case c.holdings.Spilling() && word.Searched() && !c.holdings.SpillHasRoom():
		c.deferred = append(c.deferred, key)
		c.noteGap(s, key, word)
		return false
	}
	return true
}

// HasUseFor reports whether the node would keep a message that it has missed.
func (c *CatchUp) HasUseFor(key message.Key) bool {
	return c.holdings.Outlook().Wanted(key.Kind()).Has(key) || c.owed.Has(key) || c.holdings.Postponed().Has(key)
}

// SettleDeclined notes as missed what a link has offered and the node had no room for.
func (c *CatchUp) SettleDeclined(s link.Slot) {
	if len(c.declined)+len(c.deferred) > 0 {
		if c.miss(c.noteMissed(s, c.declined)); c.holdings.Spilling() {
			c.holdings.Postpone(c.noteMissed(s, c.deferred))
		}
		c.declined, c.deferred = nil, nil
		c.declining.Put(s, true)
		c.seeking.Put(s, true)
		c.oweDeep(s, !c.current && c.slots[s].returned) // after a restore, some may be its own
		c.tellStanding(s)
	}
}

// noteMissed returns those of a link's keys that are news. They are sought, and the other links are told.
func (c *CatchUp) noteMissed(from link.Slot, keys []message.Key) []message.Key {
	set := c.holdings.Known()
	if keys = slices.DeleteFunc(keys, func(key message.Key) bool { return keyset.Has(set, key) }); len(keys) > 0 {
		c.seeking, c.untold = c.Up(), c.untold|c.Up()&^link.Only(from)
		c.pipes.Forget()
	}
	return keys
}

// miss has the store note some keys. Neighbours are told to look beyond the node for any that it does not.
func (c *CatchUp) miss(keys []message.Key) {
	c.store.Miss(keys)
	was, forgotten := c.unnotedBelow, c.holdings.Outlook().Forgotten
	for _, key := range keys {
		if !forgotten.Has(key) && !keyset.Has(c.store, key) && mark.On("unnoted") {
			below := &c.unnotedBelow[key.Kind()]
			*below, c.unnotedAt = max(*below, key.Stamp+1), c.Now
		}
	}
	if c.unnotedBelow != was {
		c.tellStandings()
	}
}

// reviewUnnoted ends that once every link has been searched again, and so has any phone that takes turns, with none left unnoted.
func (c *CatchUp) reviewUnnoted() {
	if c.unnotedBelow != [2]uint64{} && c.Now >= c.unnotedAt+owedFor &&
		c.Up().Where(func(s link.Slot) bool { return c.slots[s].searchedAt <= c.unnotedAt || c.unfinished.Has(s) }) == 0 {
		c.unnotedBelow = [2]uint64{}
	}
}

// Owe takes keys that a link has listed, and has no body for.
func (c *CatchUp) Owe(from link.Slot, keys []message.Key) {
	keys, outlook := c.noteMissed(from, keys), c.holdings.Outlook()
	if len(keys) == 0 {
		return
	}
	for _, key := range keys {
		c.noteLacked(from, key)
	}
	c.miss(keys)
	if c.affords(keys[0].Kind(), outlook.Keeps) {
		c.await(keys)
	}
	if int64(c.owedEver) > c.fits(outlook.Keeps) { // it has missed more than it can keep, so only the newest count
		c.owed.RemoveFunc(func(key message.Key) bool { return !c.orders.Has(key) && !outlook.Forgotten.Has(key) })
	}
}

// await has missed keys sought as soon as there is room, however old they are.
func (c *CatchUp) await(keys []message.Key) {
	// Those that the store cannot note, or has just forgotten, are news to each search. Nothing would end a second wait.
	keys = slices.DeleteFunc(keys, func(key message.Key) bool { return c.owed.Has(key) || c.holdings.Had(key) })
	if len(keys) > 0 && len(c.owed.Keys()) < maxOwed {
		c.owed.Add(keys...)
		c.owedEver, c.owedUntil, c.seeking = c.owedEver+len(keys), c.Now+owedFor, c.Up()
	}
}

// reviewMissing ends a catch-up's account once it is over, and lets go of what nobody has brought.
func (c *CatchUp) reviewMissing() {
	if c.unfinished|c.suspect|c.Behind() == 0 && c.pipes.ToCome() == 0 &&
		!c.holdings.Spilling() && c.Now > c.staleAt+time.Second {
		c.fetched, c.heeded = [2]int64{}, 0
	}
	if c.reviewUnnoted(); c.Now >= c.owedUntil {
		if len(c.owed.Keys()) > 0 { // a recall may have gone on past them
			c.recallAfresh()
		}
		c.owed, c.orders, c.owedEver = keyset.List{}, keyset.List{}, 0
	}
}

// Lacks is the keys of the missed messages that the node has a use for. It may have some twice, and
// list some that have come since.
func (c *CatchUp) Lacks() keyset.Ordered {
	var wanted keyset.Ordered = missed{c.store}
	for _, kind := range [...]message.Kind{message.Status, message.SOS} {
		if old := (keyset.Span{From: keyset.OfKind(kind, 0).From, To: c.holdings.Outlook().Wanted(kind).From}); old.From < old.To {
			wanted = keyset.Without{Set: wanted, Span: old}
		}
	}
	return keyset.Union{wanted, &c.owed, c.holdings.Postponed()}
}

// missed is all that a store has missed.
type missed struct{ Store }

func (m missed) Below(key message.Key) message.Summary {
	return m.Store.Below(key).Minus(m.Had().Below(key))
}

func (m missed) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	return m.MissedBelow(key, most, to)
}

// Unavailable counts the missed messages that the node has a use for.
func (c *CatchUp) Unavailable() (count int) {
	outlook := c.holdings.Outlook()
	for _, kind := range [...]message.Kind{message.Status, message.SOS} {
		count += c.store.Lacking(outlook.Wanted(kind))
	}
	return max(count+len(c.holdings.Postponed().Keys()), len(c.owed.Keys()))
}

// Refetch has the links sought for messages that the node has had before.
func (c *CatchUp) Refetch() { c.bodiless, c.seeking = true, c.Up() }
