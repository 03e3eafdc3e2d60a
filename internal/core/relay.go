package core

import (
	"errors"
	"time"

	"floodlight.example/floodlight/internal/broadcast"
	"floodlight.example/floodlight/internal/fifo"
	"floodlight.example/floodlight/internal/keeper"
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

var DefaultPullWait = 100 * time.Millisecond
var OldWait, OldMaxWait = 400 * time.Millisecond, 2500 * time.Millisecond
var WaitTrips = 6.0
var MaxLag = 300 * time.Millisecond

var ShortBatch = 16

const (
	// maxBirths bounds the fresh messages whose age the node remembers.
	maxBirths = 4096
	// maxPushedBacklog is far enough below the scheduler's limit that a flood never costs a link.
	maxPushedBacklog = 8192
	// maxUnstored bounds the messages that a node with a full disk keeps in memory, to go on relaying.
	maxUnstored = 2048
)

var (
	errForged = errors.New("a message with a bad signature")
	errGreedy = errors.New("asked for everything three times over")
)

// birth is when a fresh message would have been sent, had it never waited.
type birth struct {
	tag, ms uint32
	tree    uint8
}

// relay is the state of the way forward.
type relay struct {
	freshNews, oldNews broadcast.Announcer
	births             fifo.Queue[birth]
	lag                [2]time.Duration // by kind: how long the tree's fresh messages have waited lately
	backlogAt          time.Duration    // when the tree last brought an old message

	noRoom        [2]bool // by kind
	unstored      map[message.Key]*message.Message
	unstoredOrder fifo.Queue[message.Key]
}

func (n *Node) holds(key message.Key) bool {
	return n.cfg.Store.Has(key) || n.unstored != nil && n.unstored[key] != nil
}

// Get returns a message that the node holds, or nil.
func (w *wiring) Get(key message.Key) *message.Message {
	if m := w.cfg.Store.Get(key); m != nil {
		return m
	}
	return w.unstored[key]
}

func (n *Node) onMessage(s link.Slot, k uint8, payload []byte) error {
	age, raw, err := wire.ParseMessage(payload)
	if err != nil {
		return err
	}
	m, err := n.cfg.Checker.Parse(raw)
	if err != nil {
		n.counters.Invalid++
		return err
	}
	n.links[s].unserved = 0
	if n.holds(m.Key) {
		n.counters.Duplicates++
		n.scheduler.Cancel(s, m.Key)
		n.policy.Duplicate(s)
		n.eager = n.policy.Eager(n.tree.Eager(), n.views.Up())
		return nil
	}
	if !n.cfg.Checker.Verify(m) {
		n.counters.Invalid++
		return errForged
	}
	n.counters.Received++
	n.keep(m)
	age = n.police(s, m, age)
	if n.eagerIn(k).Has(s) {
		n.noteLag(m.Kind(), age)
	}
	if age < schedule.FreshFor {
		n.noteFirst(s, k)
	} else if n.scheduler.Paced {
		n.scheduler.Pace(n.now, s, len(raw))
	}
	n.forward(m, n.now-age, s, k)
	return nil
}

// keep stores a relayed message. If the disk will not have it, the node remembers it for long enough to pass it on.
func (n *Node) keep(m *message.Message) {
	err := n.keeper.Append(m)
	if n.noRoom[m.Kind()] = errors.Is(err, keeper.ErrDiskFull); err == nil {
		return
	}
	if n.unstored == nil {
		n.unstored = map[message.Key]*message.Message{}
	}
	if n.unstoredOrder.Len() == maxUnstored {
		delete(n.unstored, n.unstoredOrder.Pop())
	}
	n.unstored[m.Key] = m
	n.unstoredOrder.Push(m.Key)
}

func (n *Node) noteLag(kind message.Kind, age time.Duration) {
	switch lag := &n.lag[kind]; {
	case age >= schedule.FreshFor:
		n.backlogAt = n.now
	case age < *lag:
		*lag -= (*lag - age) / 8
	default:
		*lag += (age - *lag) / 32
	}
}

// forward pushes a new message along the tree, and announces it on every other link.
func (n *Node) forward(m *message.Message, born time.Duration, from link.Slot, k uint8) {
	holders, searchedFor := n.puller.Arrived(n.now, from, m.Key)
	lacking, fresh := n.views.Up()&^link.Only(from)&^holders, n.now-born < schedule.FreshFor
	push := lacking & n.eagerIn(k)
	if m.Kind() == message.Status {
		push &^= n.pullingPeers
	}
	if fresh {
		if n.births.Len() == maxBirths {
			n.births.Pop()
		}
		n.births.Push(birth{uint32(m.Key.Tag), uint32(born.Milliseconds()), k})
	} else {
		// An old message is probably not news to a neighbour whose keys this node has yet to search.
		push &= n.level
		for s := range push.All() { // a link that is far behind fetches at its own pace
			push.Put(s, n.scheduler.Queued(s) < maxPushedBacklog)
		}
	}
	if fresh {
		if len(n.orders[k]) == 0 {
			n.orders[k] = n.trees[k].Order(n.orders[k])
		}
		n.scheduler.Order = n.orders[k]
	}
	n.scheduler.Push(n.now, push, m, born, from, k)
	if lacking != push {
		n.announceLater(m.Key, fresh, lacking&^push)
	}
	n.noteTraffic(m, k, fresh, searchedFor)
}

func (n *Node) announceLater(key message.Key, fresh bool, to link.Set) {
	news := &n.oldNews
	if fresh {
		news = &n.freshNews
	}
	// A neighbour that pulls is waiting for the announcement, so it gets smaller batches.
	if batched := news.Add(key, to); batched == wire.MaxKeys || batched >= ShortBatch && to&n.pullingPeers != 0 {
		n.announce()
	} else if batched == 1 {
		n.tickSoon()
	}
}

// announce sends the batched announcements.
func (n *Node) announce() {
	for t, news := range [...]*broadcast.Announcer{&n.freshNews, &n.oldNews} {
		if news.Empty() {
			continue
		}
		for s := range n.views.Up().All() {
			scratch := takeScratch()
			if keys := news.Keys(s, scratch.keys[:0]); len(keys) > 0 {
				n.scheduler.Control(s, wire.TypeHaveFresh+wire.Type(t), wire.AppendKeys(scratch.bytes[:0], keys))
			}
			scratch.release()
		}
		news.Clear()
	}
}

func (n *Node) onKeys(s link.Slot, t wire.Type, payload []byte) error {
	scratch := takeScratch()
	defer scratch.release()
	keys, err := wire.ParseKeys(payload, scratch.keys[:0])
	if err != nil {
		return err
	}
	if t != wire.TypeWant {
		n.offered(s, keys, t)
		return nil
	}
	const greedSlack = 2048
	if l := &n.links[s]; l.served/greedSlack != (l.served+len(keys))/greedSlack && l.served > 3*n.cfg.Store.Below(message.EndKey).Count+greedSlack {
		return errGreedy
	}
	for _, key := range keys {
		if n.holds(key) {
			n.links[s].served++
			born, k := n.born(key)
			n.scheduler.Serve(n.now, s, key, born, k)
		}
	}
	return nil
}

// offered takes keys that a neighbour has.
func (n *Node) offered(s link.Slot, keys []message.Key, in wire.Type) {
	fresh := in == wire.TypeHaveFresh
	for _, key := range keys {
		if n.holds(key) {
			n.scheduler.Cancel(s, key)
		} else if fresh || !n.noRoom[key.Kind()] {
			n.puller.Offer(n.now, s, key, fresh, in == wire.TypeAnswer)
		}
	}
}

func (n *Node) ageOf(b *birth) time.Duration {
	return time.Duration(uint32(n.now.Milliseconds())-b.ms) * time.Millisecond
}

// born looks up a message's birth. One that the node does not remember is old.
func (n *Node) born(key message.Key) (time.Duration, uint8) {
	for i := n.births.Len() - 1; i >= 0; i-- {
		if b := n.births.At(i); b.tag == uint32(key.Tag) {
			return n.now - n.ageOf(b), b.tree
		}
	}
	return n.now - wire.MaxAge, oldTree(key)
}

func (n *Node) forgetBirths() {
	for n.births.Len() > 0 && n.ageOf(n.births.At(0)) >= schedule.FreshFor {
		n.births.Pop()
	}
}

// pullWindow is the number of typical messages that keeps a link busy over a long round trip.
func pullWindow(limits radio.Limits) int {
	const typicalBits, roundTripsPerSecond = 600 * 8, 5
	return min(max(limits.BitsPerSecond/typicalBits/roundTripsPerSecond, 32), 512)
}

// PullWait tells a dead or bypassed tree link from one that is only busy. Announcements outrun queued
// bodies, so the wait grows with the tree's own delay, or pulls would feed the congestion.
func (w *wiring) PullWait(now time.Duration, s link.Slot, lane broadcast.Lane) time.Duration {
	const treeQuiet, heavy = 300 * time.Millisecond, 4 * time.Second
	pushed := !w.pulling || lane.Kind() == message.SOS
	if ((*Node)(w).eagerFor(lane.Fresh()).Has(s) || !pushed) && !w.silent.Has(s) {
		return 0 // a tree link announces only what it is not going to push
	}
	var queued time.Duration
	if pressure := (*Node)(w).pressure(); pressure >= heavy && lane.Kind() == message.Status {
		queued = min(2*pressure, 15*time.Second)
	}
	switch {
	case w.silent.Has(s):
		return link.MaxGap
	case lane.Fresh() && w.cfg.PullWait != 0:
		return w.cfg.PullWait + queued
	case lane.Fresh():
		return max(DefaultPullWait, time.Duration(WaitTrips*float64((*Node)(w).trip(s)))) + min(w.lag[lane.Kind()], MaxLag) + queued
	case now < w.backlogAt+treeQuiet+w.airtime(radio.QueueBytes):
		return OldMaxWait + queued
	}
	return OldWait + (*Node)(w).trip(s) + queued
}

// Patience is how long a link may take over the next message that was asked of it.
func (w *wiring) Patience(s link.Slot, lane broadcast.Lane) time.Duration {
	patience := 150*time.Millisecond + 2*(*Node)(w).trip(s) + w.airtime(2*radio.QueueBytes)
	if lane.Kind() == message.Status {
		patience += min((*Node)(w).pressure()/2, 2*time.Second)
	}
	if !lane.Fresh() {
		patience += time.Second
	}
	return patience
}

// Want sends a pull.
func (w *wiring) Want(s link.Slot, keys []message.Key) {
	scratch := takeScratch()
	defer scratch.release()
	if l := &w.links[s]; l.unserved == 0 {
		l.wantedAt = w.now
	}
	w.links[s].unserved += len(keys)
	w.counters.Pulled += uint64(len(keys))
	w.scheduler.Control(s, wire.TypeWant, wire.AppendKeys(scratch.bytes[:0], keys))
	w.policy.Pulled(s)
	w.eager = w.policy.Eager(w.tree.Eager(), w.views.Up())
}
