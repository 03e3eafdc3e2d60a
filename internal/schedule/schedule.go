// Package schedule decides what a node's radio sends next.
//
// Control goes first, then fresh SOS, then other fresh messages and old SOS, then backlog, and no class
// starves. Priority ends at the radio's queue, so each class may fill only a few milliseconds of it.
// Queues hold keys, not messages, and catch-up makes good whatever a full queue turns away.
package schedule

import (
	"encoding/binary"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

// FreshFor is how long a message may wait, over all its hops, and still count as fresh. Time in flight
// is left out, so that the limit does not depend on the size of the mesh.
var FreshFor = 3 * time.Second

var LeastPack = 700
var PackMicros, BacklogPackMicros, PaceShare = 600, 1600, 0.12

const (
	// maxQueued bounds the entries on one link.
	maxQueued = 1 << 15
	// starveAfter is how many messages may pass a waiting class before it gets one in.
	starveAfter = 8
)

type class uint8

const (
	freshSOS class = iota
	fresh
	wantedBacklog
	pacedSOS
	pushedBacklog
	classes
)

func (s *Scheduler) classOf(kind message.Kind, age time.Duration, pushed bool) class {
	switch {
	case kind == message.SOS && age < FreshFor:
		return freshSOS
	case kind == message.SOS && pushed && s.Paced:
		return pacedSOS
	case kind == message.SOS || age < FreshFor:
		return fresh
	case pushed:
		return pushedBacklog
	}
	return wantedBacklog
}

// Node is what a Scheduler needs from the rest of the node.
type Node interface {
	// Get returns a queued message, or nil if it is no longer held.
	Get(key message.Key) *message.Message
	// Sent reports that a message from this node's application, or one that was asked for, has gone out.
	Sent(now time.Duration, s link.Slot, key message.Key)
	// Overflowed reports that a link has fallen too far behind to be kept.
	Overflowed(s link.Slot)
}

// backlog is the part of a link's state that exists only while messages wait.
type backlog struct {
	queues [classes]fairQueue
	passed [classes]uint8
	queued map[message.Key]struct{} // a key that has left this is skipped when its turn comes
	count  int
}

type outlet struct {
	stream
	backlog  *backlog
	servedAt time.Duration // when it last got a message other than a fresh SOS
	paceAt   time.Duration // when pushed backlog may go on
}

// Scheduler owns everything that a node sends on its links.
type Scheduler struct {
	unsent  link.Set // links with bytes for the radio
	waiting link.Set // links with a backlog
	ready   link.Set // those of them that may be able to move
	due     time.Duration
	outlets []outlet
	port    radio.Port
	node    Node

	windows, packs [classes]int // bytes in the radio, and in one frame
	frameBytes     int
	fast           bool
	turn           int
	bytesPerSecond int

	// Order is the links in the order that they are served.
	Order []link.Slot
	// Paced spreads pushed backlog out, so that it does not add its queue to every hop of a long path.
	Paced bool
	meter
}

// New returns a scheduler for a radio.
func New(port radio.Port, limits radio.Limits, slots int, node Node) *Scheduler {
	s := &Scheduler{
		port: port, node: node, outlets: make([]outlet, slots), due: link.Never,
		frameBytes: limits.FrameBytes, bytesPerSecond: max(limits.BitsPerSecond/8, 1),
	}
	const most = radio.QueueBytes * 3 / 4
	leastPack := LeastPack
	window := limits.WindowBytes()
	fresh := window
	if s.fast = window > message.MaxBytes; s.fast { // a fast radio can spare the time to keep a few frames in hand
		fresh = window * 5 / 2
	}
	s.windows = [classes]int{min(max(4*window, 4096), most+1024), min(fresh, most), min(fresh, 2*window, most), window, window}
	short := min(max(s.bytesPerSecond*PackMicros/1e6, leastPack), s.frameBytes)
	long := min(max(s.bytesPerSecond*BacklogPackMicros/1e6, leastPack), s.frameBytes)
	s.packs = [classes]int{short, short, long, long, long}
	return s
}

// Linked starts sending on a link.
func (s *Scheduler) Linked(now time.Duration, slot link.Slot, id radio.Link) {
	s.outlets[slot] = outlet{stream: stream{id: id, sentAt: now}}
}

// Lost drops everything that waits for a link.
func (s *Scheduler) Lost(slot link.Slot) {
	s.outlets[slot] = outlet{}
	s.unsent.Put(slot, false)
	s.waiting.Put(slot, false)
	s.pushedBytes[slot] = 0
}

// Drained takes the radio's report that bytes have left a link's queue.
func (s *Scheduler) Drained(slot link.Slot, bytes int) {
	s.outlets[slot].inRadio -= bytes
	s.ready |= s.waiting
}

// SentAt is when the link last got a frame.
func (s *Scheduler) SentAt(slot link.Slot) time.Duration { return s.outlets[slot].sentAt }

// Open reports whether the link has room for control traffic that can wait.
func (s *Scheduler) Open(slot link.Slot) bool { return s.outlets[slot].load() < s.windows[freshSOS] }

// Queued is the number of messages that wait for a link.
func (s *Scheduler) Queued(slot link.Slot) int {
	if b := s.outlets[slot].backlog; b != nil {
		return len(b.queued)
	}
	return 0
}

// Control sends a record ahead of every queued message.
func (s *Scheduler) Control(slot link.Slot, t wire.Type, payload []byte) {
	out := s.outlets[slot].buffer()
	*out = wire.AppendRecord(*out, t, payload)
	s.unsent.Put(slot, true)
}

// Push sends a new message, which came by link from, on each of the links to.
func (s *Scheduler) Push(now time.Duration, to link.Set, m *message.Message, born time.Duration, from link.Slot, tree uint8) {
	c := s.classOf(m.Kind(), now-born, true)
	for _, slot := range s.Order {
		if !to.Has(slot) {
			continue
		}
		if o := &s.outlets[slot]; o.backlog == nil && s.mayGo(now, o, c) {
			s.write(now, slot, c, m, born, tree)
			if from == link.None {
				s.node.Sent(now, slot, m.Key)
			}
		} else {
			origin := binary.LittleEndian.Uint32(m.Origin())
			s.enqueue(slot, c, entry{key: m.Key, born: born, queuedAt: now, origin: origin, bytes: uint16(len(m.Raw)), from: from, tree: tree})
		}
	}
}

// Serve sends a message that the neighbour has asked for.
func (s *Scheduler) Serve(now time.Duration, slot link.Slot, key message.Key, born time.Duration, tree uint8) {
	s.enqueue(slot, s.classOf(key.Kind(), now-born, false), entry{key: key, born: born, queuedAt: now, from: slot, tree: tree})
}

// Cancel takes a message out of a link's queue, because the neighbour turns out to have it.
func (s *Scheduler) Cancel(slot link.Slot, key message.Key) {
	if s.waiting.Has(slot) {
		delete(s.outlets[slot].backlog.queued, key)
	}
}

// Withdraw takes the pushes of status out of a link's queue, and passes each to announce instead.
func (s *Scheduler) Withdraw(now time.Duration, slot link.Slot, announce func(key message.Key, fresh bool)) {
	b := s.outlets[slot].backlog
	if b == nil {
		return
	}
	for _, c := range [...]class{pushedBacklog, fresh} {
		var kept fairQueue
		for len(b.queues[c].lanes) > 0 {
			e := b.queues[c].pop()
			if e.bytes == 0 || e.key.Kind() == message.SOS {
				kept.push(e)
			} else if s.leave(slot, e) {
				announce(e.key, now-e.born < FreshFor)
			}
		}
		b.queues[c] = kept
	}
	s.ready.Put(slot, true)
}

// leave accounts for an entry that has been popped for good, and reports whether it was still wanted.
func (s *Scheduler) leave(slot link.Slot, e entry) bool {
	b := s.outlets[slot].backlog
	_, wanted := b.queued[e.key]
	delete(b.queued, e.key)
	b.count--
	s.pushedBytes[slot] -= int32(e.bytes)
	return wanted
}

func (s *Scheduler) enqueue(slot link.Slot, c class, e entry) {
	o := &s.outlets[slot]
	if o.backlog == nil {
		o.backlog = &backlog{queued: map[message.Key]struct{}{}}
	}
	if o.backlog.count >= maxQueued {
		s.node.Overflowed(slot)
		return
	}
	o.backlog.count++
	o.backlog.queued[e.key] = struct{}{}
	o.backlog.queues[c].push(e)
	s.pushedBytes[slot] += int32(e.bytes)
	s.waiting.Put(slot, true)
	s.ready.Put(slot, true)
}

func (s *Scheduler) mayGo(now time.Duration, o *outlet, c class) bool {
	return o.load() < s.windows[c] && (c == freshSOS || s.hasAir(now)) && (c < pacedSOS || !s.Paced || now >= o.paceAt || o.room(s.packs[c]))
}

// hasAir keeps a slow radio to a few frames at a time over all its links, since SOS queues behind them all.
// A link that has not moved for a while is stuck on its neighbour, and holds up nobody else.
func (s *Scheduler) hasAir(now time.Duration) bool {
	if s.fast {
		return true
	}
	busy := 0
	for _, slot := range s.Order {
		o := &s.outlets[slot]
		if stuckAt := o.sentAt + StuckAfter; o.unsent() > 0 && o.load() >= s.windows[fresh] || o.load() >= s.windows[fresh] && now < stuckAt {
			if busy++; busy == BusyLinks {
				s.due = min(s.due, max(stuckAt, now+StuckAfter/4))
				return false
			}
		}
	}
	return true
}

var StuckAfter, BusyLinks = 200 * time.Millisecond, 2

// write commits a message to a link's stream.
func (s *Scheduler) write(now time.Duration, slot link.Slot, c class, m *message.Message, born time.Duration, tree uint8) {
	o := &s.outlets[slot]
	if o.unsent() > 0 && o.unsent()+len(m.Raw) > s.packs[c] {
		s.emit(now, slot)
	}
	out := o.buffer()
	*out = wire.AppendRouted(*out, tree, now-born, m.Raw)
	s.unsent.Put(slot, true)
	if m.Kind() == message.Status {
		s.statusBytes += len(m.Raw)
		o.servedAt = now
	}
	if c >= pacedSOS {
		s.Pace(now, slot, len(m.Raw))
	}
}

// Pace counts backlog that has crossed a link, either way, against the link's share of the radio.
func (s *Scheduler) Pace(now time.Duration, slot link.Slot, bytes int) {
	o := &s.outlets[slot]
	o.paceAt = min(max(o.paceAt, now)+s.paceTime(bytes), now+2*s.paceTime(s.packs[pushedBacklog]))
}

func (s *Scheduler) paceTime(bytes int) time.Duration {
	return time.Duration(float64(bytes) * float64(time.Second) / (PaceShare * float64(s.bytesPerSecond)))
}

// Flush hands the radio whatever it may have now, and returns when to call again if nothing else happens.
func (s *Scheduler) Flush(now time.Duration) time.Duration {
	if now >= s.due {
		s.ready, s.due = s.waiting, link.Never
	}
	moving := s.ready & s.waiting
	if s.ready = 0; moving|s.unsent == 0 {
		return s.due
	}
	if !s.fast && moving.Len() > 1 { // they compete for the radio, so the one that has waited longest goes first
		for rest := moving; rest != 0; {
			next := link.None
			for slot := range rest.All() {
				if next == link.None || s.outlets[slot].servedAt < s.outlets[next].servedAt {
					next = slot
				}
			}
			s.drain(now, next)
			rest.Put(next, false)
		}
		moving = 0
	}
	for _, slot := range s.Order {
		if moving.Has(slot) {
			s.drain(now, slot)
		}
		if s.unsent.Has(slot) {
			s.emit(now, slot)
		}
	}
	return s.due
}

// drain moves messages from a link's queues to its stream, while the radio has room for them.
func (s *Scheduler) drain(now time.Duration, slot link.Slot) {
	o := &s.outlets[slot]
	b := o.backlog
	for b.count > 0 {
		c, ok := s.pick(now, o)
		if !ok {
			return
		}
		e := b.queues[c].pop()
		if aged := s.classOf(e.key.Kind(), now-e.born, e.bytes > 0); aged > c {
			b.queues[aged].push(e)
			continue
		}
		if !s.leave(slot, e) {
			continue
		}
		if m := s.node.Get(e.key); m != nil {
			s.write(now, slot, c, m, e.born, e.tree)
			b.notePassing(c)
			if e.bytes > 0 {
				s.longestWait = max(s.longestWait, now-e.queuedAt)
			}
			if e.from == link.None || e.from == slot {
				s.node.Sent(now, slot, e.key)
			}
		}
	}
	o.backlog = nil
	s.waiting.Put(slot, false)
}

// pick chooses the most urgent class that has a message, or one that it has kept waiting too long.
func (s *Scheduler) pick(now time.Duration, o *outlet) (class, bool) {
	first := freshSOS
	for len(o.backlog.queues[first].lanes) == 0 {
		first++
	}
	if !s.mayGo(now, o, first) {
		if first >= pacedSOS && now < o.paceAt {
			s.due = min(s.due, o.paceAt)
		}
		return 0, false
	}
	for c := first + 1; c < classes; c++ {
		if o.backlog.passed[c] >= starveAfter && (c < pacedSOS || first >= pacedSOS || !s.Paced) && len(o.backlog.queues[c].lanes) > 0 {
			return c, true
		}
	}
	return first, true
}

// notePassing notes that a message of class c has passed every less urgent one.
func (b *backlog) notePassing(c class) {
	b.passed[c] = 0
	for lower := c + 1; lower < classes; lower++ {
		if len(b.queues[lower].lanes) > 0 {
			b.passed[lower] = min(b.passed[lower]+1, starveAfter)
		}
	}
}

// Unsent reports whether the link is about to get a frame.
func (s *Scheduler) Unsent(slot link.Slot) bool { return s.unsent.Has(slot) }
