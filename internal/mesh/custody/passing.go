package custody

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A node's own message has passed once a neighbour has said that it keeps it (kept.go), and that is on the node's own disk.
//
// The node asks about each that it has just sent on a link. A neighbour may also have got one by another way, or
// before a restart. So each link is asked in slow rounds about all that still await word, SOS first and the latest first.
// Once a restart or a lost link may have taken answers with it, each link is asked about all SOS at once, in a sweep.
// That starts with those that have left the node, since any number that never did may be newer.

const roundRest = 3 * time.Second

// passing is one link's part in that.
type passing struct {
	justSent   []message.Key
	askAt      time.Duration
	carriedSOS bool // of the node's own
	asking     bool // a round's question has had no answer since, so a neighbour that gives none gets no more
	inRound    bool
	askKind    message.Kind // that the round has got to
	askFrom    inbox.Cursor

	overdueSOS, overdueStatus overdue

	sweepBelow message.Key // among those that have left
	sweepFrom  inbox.Cursor
	acksDue    int // before the sweep goes on

	keeps      []keep // the neighbour's questions
	*inquiring        // nil until the node passes one on, which few ever do
}

// overdue is how far askOverdue has got with one kind of message.
type overdue struct {
	keys []message.Key // that awaited word when it last looked
	from inbox.Cursor
	at   time.Duration
}

// sweeping is the node's part.
type sweeping struct {
	answering link.Set // links that have sent a FlowKept, as each does at its start
	unswept   link.Set
	unheard   bool        // a link has ended, or the node has started, while some of its messages awaited word
	wordLost  bool        // a restart or the end of a link may have taken the answers about some SOS
	left      keyset.List // own SOS that have gone out on some link, and await word
	inquiries
}

// Passed reports whether a neighbour has said that it keeps one of this node's own saved messages.
func (c *Custody) Passed(key message.Key) bool { return c.store.Passed(key) }

// Sent notes that a message has gone out on a link.
func (c *Custody) Sent(s link.Slot, key message.Key) {
	if l := &c.slots[s]; c.asksAtOnce(s, key.Kind()) && c.store.AwaitsWord(key) {
		l.justSent, l.carriedSOS = append(l.justSent, key), l.carriedSOS || key.Kind() == message.SOS
		if key.Kind() == message.SOS && len(c.left.Keys()) < maxInquiries && !c.left.Has(key) {
			c.left.Add(key)
		}
		c.TickSoon()
	}
}

// asksAtOnce leaves status to the rounds while the neighbour catches up, which the questions would slow.
func (c *Custody) asksAtOnce(s link.Slot, kind message.Kind) bool {
	return kind == message.SOS || c.catchUp.TheyCaughtUp().Has(s)
}

// Review asks the questions that are due.
func (c *Custody) Review() {
	c.reviewInquiries()
	for s := range c.Up().All() {
		l := &c.slots[s]
		for keys := range slices.Chunk(l.justSent, wire.MaxKeys) {
			c.tellKeys(s, wire.FlowKeep, keys)
		}
		c.passInquiries(s)
		// While live messages wait, a round would take their airtime to ask about some that have yet to leave.
		paused := c.admission.FreshDelay() >= time.Second
		if (c.unswept & c.answering).Has(s) {
			c.reviewSweep(s, paused)
		}
		if l.justSent = nil; c.Now >= l.askAt && !paused {
			c.askRound(s)
		} else if paused && !l.asking && c.Queue.Open(s) {
			c.askOverdue(s, &l.overdueSOS, message.SOS, roundRest)
			c.askOverdue(s, &l.overdueStatus, message.Status, roundRest+c.admission.FreshDelay())
		}
	}
}

// askOverdue stands in for the rounds while they pause, which may be for hours. It asks only about messages that have
// waited a whole rest, and so have had time to leave. Each kind has its own pace, so that status holds up no SOS.
func (c *Custody) askOverdue(s link.Slot, o *overdue, kind message.Kind, rest time.Duration) {
	if c.Now < o.at || !c.Queue.Carries(s, kind) {
		return
	}
	keys := slices.DeleteFunc(o.keys, func(key message.Key) bool { return !c.store.AwaitsWord(key) })
	if len(keys) > 0 {
		c.slots[s].asking = true
		c.tellKeys(s, wire.FlowKeep, keys)
	}
	o.at = c.Now + rest + c.vainTime(s, len(keys))
	o.keys, o.from = c.store.Unpassed(kind, o.from, wire.MaxKeys)
}

// vainTime is how long a link's share takes to pay for so many keys.
func (c *Custody) vainTime(s link.Slot, keys int) time.Duration {
	return time.Duration(c.Up().Len()) * c.Queue.LinkAirtime(s, keys*part.VainBytes/2)
}

// reviewSweep starts one that is due, unless the next question of a round will do as well.
func (c *Custody) reviewSweep(s link.Slot, paused bool) {
	l := &c.slots[s]
	if _, more := c.store.Unpassed(message.SOS, 0, wire.MaxKeys); more == 0 && !paused && !l.inRound {
		return
	}
	c.left.RemoveFunc(func(key message.Key) bool { return !c.store.AwaitsWord(key) })
	if l.sweepBelow, l.sweepFrom = message.EndKey, 0; l.acksDue == 0 {
		c.sweep(s)
	}
	c.unswept.Put(s, false)
}

// sweep asks a link about the least window's worth of SOS, and goes on when that has arrived.
func (c *Custody) sweep(s link.Slot) {
	const most = 2 * wire.MaxKeys
	l := &c.slots[s]
	keys := c.left.KeysBelow(l.sweepBelow, most, nil)
	more := len(keys) == most
	if more {
		l.sweepBelow = keys[most-1]
	} else {
		rest, next := c.store.Unpassed(message.SOS, l.sweepFrom, most-len(keys))
		keys, l.sweepBelow, l.sweepFrom, more = append(keys, rest...), message.Key{}, next, next != 0
	}
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		c.tellKeys(s, wire.FlowKeep, some)
	}
	if more {
		l.acksDue = c.Queue.Time(c.Now, s)
	}
}

// SweepAcked takes the answer to one of a link's probes.
func (c *Custody) SweepAcked(s link.Slot) {
	if l := &c.slots[s]; l.acksDue > 0 {
		if l.acksDue--; l.acksDue == 0 {
			c.sweep(s)
		}
	}
}

// askRound asks a link the next question of its round. The one after is put off as if this will be in vain.
func (c *Custody) askRound(s link.Slot) {
	l := &c.slots[s]
	if l.asking || !c.Queue.Open(s) {
		return
	}
	if !l.inRound {
		l.inRound, l.askKind = true, message.SOS
	}
	var keys []message.Key
	for l.inRound && len(keys) == 0 {
		from := l.askFrom
		if keys, l.askFrom = c.store.Unpassed(l.askKind, from, wire.MaxKeys); l.askFrom == 0 {
			c.unswept.Put(s, c.unswept.Has(s) && (from != 0 || l.askKind != message.SOS))
			l.inRound, l.askKind = l.askKind == message.SOS && c.Queue.Carries(s, message.Status), message.Status
		}
	}
	if l.askAt = c.Now + c.vainTime(s, len(keys)); !l.inRound {
		l.askAt += roundRest
	}
	if l.asking = len(keys) > 0; l.asking {
		c.tellKeys(s, wire.FlowKeep, keys)
	}
}

func (c *Custody) tellKeys(s link.Slot, kind wire.Flow, keys []message.Key) {
	c.Queue.Control(s, wire.TypeFlow, wire.AppendKeys([]byte{byte(kind)}, keys))
}

// OnKept takes a neighbour's word that it keeps some messages.
func (c *Custody) OnKept(s link.Slot, payload []byte) error {
	keys, err := wire.ParseKeys(payload, nil)
	if err != nil {
		return err
	}
	l, news := &c.slots[s], slices.ContainsFunc(keys, c.store.AwaitsWord)
	c.keeper.SetPassed(keys)
	for _, key := range keys {
		c.left.Remove(key)
	}
	c.passOnKept(s, keys)
	if !c.answering.Has(s) {
		c.answering.Put(s, true)
		c.inquireOfNew(s)
	}
	if l.asking = false; news && l.inRound && c.asksAtOnce(s, l.askKind) {
		c.askRound(s)
	}
	return nil
}

// askUnheard asks a new link about the latest messages that await word, if the node has called for that.
// A turn can end before the first round.
func (c *Custody) askUnheard(s link.Slot) {
	if !c.catchUp.HasCalled() {
		return
	}
	for _, kind := range [...]message.Kind{message.SOS, message.Status} {
		if keys := c.latestUnpassed(kind, wire.MaxKeys); len(keys) > 0 && c.Queue.Carries(s, kind) {
			c.tellKeys(s, wire.FlowKeep, keys)
		}
	}
}

func (c *Custody) latestUnpassed(kind message.Kind, most int) []message.Key {
	keys, _ := c.store.Unpassed(kind, 0, most)
	return keys
}

// ReviewUnheard reports whether own messages still await word that a restart or the end of a link cut off.
func (c *Custody) ReviewUnheard() bool {
	c.unheard = c.unheard && len(c.latestUnpassed(message.SOS, 1))+len(c.latestUnpassed(message.Status, 1)) > 0
	return c.unheard
}
