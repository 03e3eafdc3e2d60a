package catchup

import (
	"encoding/binary"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// A node cannot compare keys in the spans that it has forgotten. New messages lie there too: a slow
// clock's, and everyone's once a fast clock has driven a span over the present. So it has each
// neighbour recall what has arrived in those spans, with the senders, and fetches what it cannot
// have had. It reads from two places, and goes on from them at the next link with that phone:
//
//   - The latest arrivals, with each search.
//   - The start of history, slowly. That also brings back its own messages after a restore. Others'
//     are fetched at the end, unless they are more than it can keep.

const (
	// A deep question costs deepCost, and they may run deepAhead of that. They take at most their
	// part.VainShare of the radio, and a tenth of the neighbour's time.
	deepCost, deepAhead = time.Second, 30 * time.Second
	// mostRecalled is more phones than take turns at one hub.
	mostRecalled = 256
)

// recalls is the node's part in that.
type recalls struct {
	recalled           map[radio.Addr]*places
	drops              uint64 // the store's, as of those
	deepAt, deepPaidAt time.Duration
}

// places is how far the node has got in one neighbour's history.
type places struct {
	latest, deep wire.Place
	finds        [2][]message.Key // deep ones, by kind
	found        [2]int64
}

// recall is one link's part.
type recall struct {
	recallOut  *wire.Recall // a neighbour that gives no reply gets no more
	recalledAt time.Duration
	recallDue  bool
	recalling  bool       // the last reply about the latest stopped short
	deepTo     wire.Place // the end when the link began, since history may grow faster than it is read
	recalls    bool       // it has given a reply
	deepDone   bool
	deepOwed   bool // the node is not current until then
	returned   bool // the link began before the node was current, or while it was away
	// untoldGivenUp is the rest of the node's list of senders, as it was when the link began.
	untoldGivenUp, theirGivenUp []retention.Sent
	theirRecall                 *wire.Recall // not yet answered
}

func (c *CatchUp) placesOf(s link.Slot) *places {
	peer, _ := c.Views.Peer(s)
	if c.recalled[peer] == nil {
		if c.recalled == nil || len(c.recalled) == mostRecalled {
			c.recalled = map[radio.Addr]*places{}
		}
		c.recalled[peer] = new(places)
	}
	return c.recalled[peer]
}

// recallAfresh forgets every place, since the node may lack messages from before it.
func (c *CatchUp) recallAfresh() {
	c.recalled = nil
	for s := range c.Up().All() {
		c.oweDeep(s, c.store.Outlook().Forgotten != retention.Forgotten{})
	}
}

// oweDeep has the rest of a link's history recalled, and may have the node wait for that.
func (c *CatchUp) oweDeep(s link.Slot, awaited bool) {
	l := &c.slots[s]
	l.deepDone, l.deepOwed = false, l.deepOwed || awaited
}

// OnRecall takes a neighbour's request for the node's arrivals.
func (c *CatchUp) OnRecall(s link.Slot, payload []byte) error {
	const mostGivenUp = 1 << 16
	q, err := wire.ParseRecall(payload)
	if l := &c.slots[s]; err == nil {
		if l.theirRecall = &q; q.Deep {
			l.theirGivenUp = append(l.theirGivenUp, q.GivenUp[:min(len(q.GivenUp), mostGivenUp-len(l.theirGivenUp))]...)
			q.GivenUp = l.theirGivenUp
			c.pipes.Use(s, 0) // or a turn could end before the reply
		}
		c.working.Put(s, true)
	}
	return err
}

// workOnRecall answers and asks. It comes before the search's own records, so that a search never ends ahead of the first reply.
func (c *CatchUp) workOnRecall(s link.Slot) {
	l := &c.slots[s]
	if l.theirRecall != nil && c.Queue.Open(s) {
		c.Queue.Control(s, wire.TypeFlow, wire.AppendArrivals(nil, c.holdings.Recall(*l.theirRecall)))
		l.theirRecall = nil
	}
	room := c.Puller.Room(s, message.Status) && c.Puller.Room(s, message.SOS) &&
		(!c.holdings.Spilling() || c.holdings.SpillHasRoom()) && c.Now >= l.recalledAt
	if l.recallOut != nil || l.recalling && !room || !l.recalling && !l.recallDue {
		return
	}
	l.recallDue = l.recallDue && l.recalling
	if outlook := c.store.Outlook(); outlook.Forgotten != (retention.Forgotten{}) {
		c.askRecall(s, wire.Recall{From: c.placesOf(s).latest, Depth: min(outlook.Keeps, wire.MaxRecallBytes), Spans: outlook.Forgotten})
	}
}

func (c *CatchUp) askRecall(s link.Slot, q wire.Recall) (bytes int) {
	payload := wire.AppendRecall(nil, q)
	c.slots[s].recallOut, c.slots[s].recalledAt = &q, c.Now
	c.Queue.Control(s, wire.TypeFlow, payload)
	return len(payload)
}

// awaitsRecall reports whether a link may have messages for the node that only a recall would show.
func (c *CatchUp) awaitsRecall(s link.Slot) bool {
	l := &c.slots[s]
	return l.recalling || l.deepOwed && !c.mute(s)
}

// mute reports whether a neighbour seems to ignore recalls, as the earliest releases do.
func (c *CatchUp) mute(s link.Slot) bool {
	l := &c.slots[s]
	return !l.recalls && l.recallOut != nil && c.Now > l.recalledAt+time.Second+c.links.Trip(s)
}

// recallDeep asks the next deep question, of the link that has waited longest.
func (c *CatchUp) recallDeep() {
	if c.Now < c.deepAt || !c.holdings.Short() && c.declining == 0 || c.holdings.Spilling() || c.Behind() != 0 {
		return
	}
	next := link.None
	for s := range c.searched.All() {
		if l := &c.slots[s]; !l.deepDone && l.recallOut == nil && !l.recallDue && !l.recalling &&
			(c.Now >= c.deepPaidAt-deepAhead || l.returned && l.deepOwed) &&
			(next == link.None || l.recalledAt < c.slots[next].recalledAt) {
			next = s
		}
	}
	if next == link.None {
		return
	}
	q := wire.Recall{Deep: true, Spans: [2]keyset.Span{c.deepSpan(message.Status), c.deepSpan(message.SOS)}}
	l := &c.slots[next]
	if q.Spans == [2]keyset.Span{} {
		l.deepDone, l.deepOwed = true, false
		return
	}
	q.From, q.GivenUp = c.placesOf(next).deep, l.untoldGivenUp[:min(len(l.untoldGivenUp), wire.MaxGivenUp)]
	l.untoldGivenUp = l.untoldGivenUp[len(q.GivenUp):]
	c.deepAt = c.Now + part.VainShare*c.Queue.Airtime(c.askRecall(next, q))
	if !l.returned || !l.deepOwed {
		c.deepPaidAt = max(c.deepPaidAt, c.Now) + deepCost
	}
}

// deepSpan is the forgotten time in which the node can still tell a new message, and any in which it has done without some.
func (c *CatchUp) deepSpan(kind message.Kind) keyset.Span {
	outlook, all := c.store.Outlook(), keyset.OfKind(kind, 0)
	span, unwanted := outlook.Forgotten[kind], keyset.Span{From: all.From, To: outlook.Wanted(kind).From}
	unwanted.From = max(unwanted.From, span.To)
	if span.From = max(span.From, all.From+uint64(max(outlook.Senders.Unknown, outlook.Senders.Unlisted))); span.From >= span.To {
		span = keyset.Span{}
	}
	if c.store.Lacking(unwanted) > 0 {
		span = span.Join(unwanted)
	}
	return span
}

// OnArrivals takes the reply to a recall.
func (c *CatchUp) OnArrivals(s link.Slot, payload []byte) error {
	a, err := wire.ParseArrivals(payload)
	l, outlook := &c.slots[s], c.store.Outlook()
	if err != nil || l.recallOut == nil {
		return wire.ErrMalformed
	}
	if l.recalls = true; c.ferry != nil && c.ferry.listing {
		l.recallOut = nil
		c.working.Put(s, true)
		c.takePage(s, a)
		return nil
	}
	q, p := l.recallOut, c.placesOf(s)
	place, stuck := &p.latest, a.More && a.Next == q.From // as when its disk cannot read
	if l.recallOut = nil; q.Deep {
		place = &p.deep
	}
	if c.working.Put(s, true); *place != q.From { // it has been forgotten meanwhile
		l.recallDue = true
		return nil
	}
	var wanted []message.Key
	for i, key := range a.Keys {
		kind, forgotten := key.Kind(), outlook.Forgotten.Has(key)
		switch {
		case forgotten && outlook.Senders.Covers(retention.Sent{Sender: a.Senders[i], UnixSeconds: key.UnixSeconds()}):
		case c.holdings.Had(key), !c.Queue.Carries(s, kind):
		case !q.Deep && !c.holdings.Carries(key), c.store.SignsAs(binary.BigEndian.AppendUint32(nil, a.Senders[i])):
			wanted = append(wanted, key)
		case q.Deep && forgotten:
			p.finds[kind], p.found[kind] = append(p.finds[kind], key), p.found[kind]+1
		}
	}
	if *place = a.Next; !q.Deep {
		if l.recalling = a.More; stuck {
			l.recalledAt = c.Now + time.Second
		}
		if l.deepTo.Run == 0 && !a.More {
			l.deepTo = a.Next
		}
	} else {
		c.deepAt = max(c.deepAt+part.VainShare*c.Queue.Airtime(len(payload)), c.Now+min(9*(c.Now-l.recalledAt), deepCost))
		l.deepDone = !a.More || a.Next.Run == l.deepTo.Run && holdings.LogCursor(a.Next) >= holdings.LogCursor(l.deepTo)
		l.deepOwed = l.deepOwed && !l.deepDone
		wanted = append(wanted, p.takeFinds(c.fits(outlook.Keeps), l.deepDone)...)
		c.TickSoon()
	}
	if c.awaitsRecall(s) && a.More && !stuck { // a turn at a hub does not wait for the rest
		c.CallAfresh()
	}
	for _, key := range wanted {
		c.found(s, key)
	}
	c.await(wanted) // they are not listed again, and the link may end
	return nil
}

// takeFinds returns those that are to be fetched now. More than fit are history that the node does without.
func (p *places) takeFinds(fit int64, last bool) (keys []message.Key) {
	const mostHeld = 4096
	for kind, finds := range slices.Backward(p.finds[:]) {
		if p.found[kind] > fit {
			p.finds[kind] = nil
		} else if last || len(finds) > mostHeld {
			keys, p.finds[kind] = append(keys, finds...), nil
		}
	}
	if last {
		p.found = [2]int64{}
	}
	return keys
}
