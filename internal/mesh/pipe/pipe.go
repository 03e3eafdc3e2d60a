// Package pipe keeps a phone without room from standing between a message and a phone that has a
// use for it. Such a relay is a pipe: the two ends search each other through it, as if they were
// linked, and the messages pass through its memory.
//
// A call finds the other end (call.go). The caller then fetches from it (fetch.go), in rounds
// (round.go). journal/design/pipe.md has the options.
package pipe

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/fifo"
)

const (
	// The records of calls and pipes go ahead of an SOS, so they get one part in recordShare of a link.
	recordShare, mostWaiting = 10, 128
	// mostWanted bounds the keys whose messages are to be passed to one link.
	mostWanted = 1 << 14
)

// CatchUp is what it needs of package catchup.
type CatchUp interface {
	AnswerHeld(ask wire.Part) (answer wire.Answer, ok bool)
	CallAfresh()
	HasRoom() bool
	HasUseFor(key message.Key) bool
	KeepsCalls() bool
	Lacks() keyset.Ordered
	MayFetch(kind message.Kind) bool
	Owe(from link.Slot, keys []message.Key)
	Proven() bool
	Serve(s link.Slot, keys []message.Key) error
	Standing(s link.Slot) wire.Standing
	StandingTold(s link.Slot) wire.Standing
	Unfinished() link.Set
}

// Pipes is one node's part: as a pipe, and at either end of one.
type Pipes struct {
	*part.Base
	self     uint32 // differs at every start
	slots    []slot
	waiting  link.Set // links with records that have yet to go
	wanting  link.Set // links with wanted keys
	holdings *holdings.Holdings
	catchUp  CatchUp
	calls
	*round // apart, so that a node fits in what the simulator prefetches
}

type slot struct {
	records   fifo.Queue[[]byte]   // of wire.TypeFlow
	paidAt    time.Duration        // when their share has paid for those that have gone
	wanted    map[message.Key]bool // by a caller beyond the link
	busyUntil time.Duration
	shut      wire.Piped // tells the last caller that was passed on to the link, if that ends
}

// New returns that of a node with no links.
func New(base *part.Base, slots int, run uint32, holdings *holdings.Holdings, catchUp CatchUp) Pipes {
	return Pipes{
		Base: base, self: run, slots: make([]slot, slots), holdings: holdings, catchUp: catchUp,
		round: &round{number: run},
	}
}

// Unlinked forgets a link.
func (p *Pipes) Unlinked(s link.Slot) {
	if p.anchor.Has(s) {
		p.summon()
	}
	if shut := p.slots[s].shut; shut.Ahead != nil {
		p.route(shut)
	}
	p.slots[s] = slot{}
	p.sets().Remove(s)
	p.open = slices.DeleteFunc(p.open, func(c *call) bool { return c.from == s })
	for _, f := range slices.Clone(p.fetches) {
		if first(f.Way) == s {
			p.endFetch(f, false)
		}
	}
}

func (p *Pipes) sets() link.Sets {
	return link.Sets{&p.waiting, &p.wanting, &p.anchor, &p.pipes, &p.cleared, &p.calledOn}
}

// Named is the links that it keeps any state for.
func (p *Pipes) Named() link.Set { return p.sets().Union() }

// Review runs its timers, at a tick.
func (p *Pipes) Review() {
	for s := range p.wanting.All() {
		if p.Now > p.slots[s].busyUntil+wire.FreshFor {
			p.slots[s].wanted = nil
			p.wanting.Put(s, false)
		}
	}
	p.reviewCalls()
	p.Work()
}

// Work sends what it can.
func (p *Pipes) Work() {
	p.workOnRound()
	for s := range p.waiting.All() {
		p.flush(s)
	}
}

// Busy reports whether a link is in use as part of a pipe, so that its turn at a hub is not over.
func (p *Pipes) Busy(s link.Slot) bool { return p.Now < p.slots[s].busyUntil }

// Use notes that more is likely to pass on a link, within two round trips and some more time.
func (p *Pipes) Use(s link.Slot, more time.Duration) {
	l := &p.slots[s]
	l.busyUntil = max(l.busyUntil, p.Now+2*p.Tree.RoundTrip()+more)
}

// send queues a record, and reports whether the link had room for it.
func (p *Pipes) send(s link.Slot, payload []byte) bool {
	if !p.Up().Has(s) || p.slots[s].records.Len() == mostWaiting || len(payload) > wire.MaxRecordBytes {
		return false
	}
	p.slots[s].records.Push(payload)
	p.flush(s)
	return true
}

func (p *Pipes) flush(s link.Slot) {
	const burst = time.Second
	l := &p.slots[s]
	for l.records.Len() > 0 && l.paidAt < p.Now+burst && !p.Queue.Choked(s) {
		payload := l.records.Pop()
		l.paidAt = max(l.paidAt, p.Now) + recordShare*p.Queue.LinkAirtime(s, len(payload))
		p.Queue.Control(s, wire.TypeFlow, payload)
	}
	p.waiting.Put(s, l.records.Len() > 0)
	p.Use(s, part.ShortestTick)
	p.TickSoon()
}

// keysCost is how long a link's share takes to pay for a full record of keys.
func (p *Pipes) keysCost(s link.Slot) time.Duration {
	return recordShare * p.Queue.LinkAirtime(s, wire.MaxKeys*part.KeyBytes)
}

// pipesFor reports whether the node has told a neighbour that it is a pipe.
func (p *Pipes) pipesFor(s link.Slot) bool {
	return p.Up().Has(s) && p.catchUp.StandingTold(s).Flags&wire.Short != 0
}

func first(way []byte) link.Slot { return link.Slot(way[len(way)-1]) }

func isQuestion(r wire.Piped) bool { return r.Type == wire.TypeAsk || r.Type == wire.TypeWant }

// route sends a record by the next link of its way.
func (p *Pipes) route(r wire.Piped) bool {
	s := first(r.Ahead)
	r.Ahead = r.Ahead[:len(r.Ahead)-1]
	return p.send(s, wire.AppendPiped(nil, r))
}

// OnPiped takes a record that is on its way between a caller and a source.
func (p *Pipes) OnPiped(s link.Slot, payload []byte) error {
	r, err := wire.ParsePiped(payload)
	switch {
	case err != nil:
	case isQuestion(r):
		return p.onQuestion(s, r)
	default:
		p.passBack(s, r)
	}
	return err
}

// passBack takes a reply that has come by a link.
func (p *Pipes) passBack(s link.Slot, r wire.Piped) {
	if len(r.Ahead) == 0 {
		p.onReply(r)
	} else if p.pipesFor(first(r.Ahead)) {
		p.Use(s, part.ShortestTick)
		p.route(r)
	}
}

// onQuestion answers or passes on an ask or a want. A bad body may be from far away, so it is no
// fault of the neighbour's.
func (p *Pipes) onQuestion(s link.Slot, q wire.Piped) error {
	reply := wire.Piped{Type: wire.TypeAnswer, Number: q.Number, Ahead: append(q.Behind, byte(s))}
	if q.Type == wire.TypeWant {
		keys, _ := wire.ParseKeys(q.Body, nil)
		rest, err := p.serve(s, keys)
		if err != nil || len(rest) == 0 {
			return err
		}
		q.Body = wire.AppendKeys(nil, rest)
	} else if ask, err := wire.ParseAsk(q.Body); err == nil && !p.Queue.Carries(s, ask.Lo.Kind()) {
		q.Body = wire.AppendAsk(nil, reconcile.Barren)
	}
	switch q.Behind = reply.Ahead; {
	case len(q.Ahead) > 0:
		if p.pipesFor(s) && p.route(q) {
			p.slots[first(q.Ahead)].shut = reply
			return nil
		}
	case q.Source != p.self: // another phone has taken the slot
	case q.Type == wire.TypeWant:
		reply.Type, reply.Body = wire.TypeGone, q.Body
	default:
		reply.Body = p.answer(q.Body)
	}
	p.route(reply)
	return nil
}

// answer is the body of the node's reply to an ask, or nil if it has none.
func (p *Pipes) answer(body []byte) []byte {
	if ask, err := wire.ParseAsk(body); err == nil {
		if answer, ok := p.catchUp.AnswerHeld(ask); ok {
			return wire.AppendAnswer(nil, answer)
		}
	}
	return nil
}

// serve sends those of some wanted messages that the node holds. It returns the rest, which are
// passed on if they come.
func (p *Pipes) serve(s link.Slot, keys []message.Key) (rest []message.Key, err error) {
	l, held := &p.slots[s], keys[:0]
	if l.wanted == nil || len(l.wanted) > mostWanted {
		l.wanted = map[message.Key]bool{}
	}
	for _, key := range keys {
		if p.holdings.Holds(key) {
			held = append(held, key)
		} else {
			rest, l.wanted[key] = append(rest, key), true
		}
	}
	p.wanting.Put(s, true)
	p.Use(s, time.Second)
	return rest, p.catchUp.Serve(s, held)
}

// wanters is the links that a message is to be passed to.
func (p *Pipes) wanters(key message.Key) (links link.Set) {
	for s := range p.wanting.All() {
		links.Put(s, p.slots[s].wanted[key])
	}
	return links
}

// Awaits reports whether a message has been asked for through the node, or by it.
func (p *Pipes) Awaits(key message.Key) bool {
	return p.wanters(key) != 0 || p.fetchOf(key) != nil
}

// Pass sends a message on to those that want it, and reports whether there were any.
func (p *Pipes) Pass(from link.Slot, m *message.Message, age time.Duration) bool {
	to := p.wanters(m.Key)
	if to == 0 {
		return false
	}
	if age >= wire.MaxAge { // which stands for unknown, and not for overdue
		age = wire.FreshFor
	}
	for s := range (to | link.Only(from)).All() {
		delete(p.slots[s].wanted, m.Key)
		p.Use(s, time.Second)
		p.Puller.Offer(p.Now, s, m.Key, gossip.Found) // as one that has it, it gets no second copy
	}
	p.holdings.Carry(m)
	p.Queue.Push(p.Now, to&^link.Only(from), m, sendqueue.Stamp{Born: p.Now - age}, from)
	return true
}
