package core

import (
	"errors"
	"time"

	"floodlight.example/floodlight/internal/broadcast"
	"floodlight.example/floodlight/internal/fifo"
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/wire"
)

const (
	// shortBatch is the size of an announcement to a neighbour that is waiting to pull.
	shortBatch = 16
	// maxPushedBacklog is far enough below the scheduler's limit that a flood never costs a link.
	maxPushedBacklog = 8192
)

var (
	errForged = errors.New("a message with a bad signature")
	errGreedy = errors.New("asked for everything three times over")
)

// relay is the state of the way forward.
type relay struct {
	freshNews, oldNews broadcast.Announcer
	births             fifo.Queue[birth]
	lag                [2]time.Duration // by kind: how long the tree's fresh messages have waited lately
	backlogAt          time.Duration    // when the tree last brought an old message
	backlogSince       time.Duration    // since when it has been bringing them
}

func (n *Node) onMessage(s link.Slot, payload []byte) error {
	age, raw, err := wire.ParseMessage(payload)
	if err != nil {
		return err
	}
	m, err := n.cfg.Checker.Parse(raw)
	if err != nil {
		n.counters.Invalid++
		return err
	}
	n.links[s].sent[0]++
	n.links[s].sentBytes[0] += len(raw)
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
	if n.eager.Has(s) {
		n.noteLag(m.Kind(), age)
	}
	if age < schedule.FreshFor {
		n.noteFirst(s)
	} else if age >= schedule.LongAgo && n.pushingOld.Has(s) {
		n.scheduler.Pace(n.now, s, len(raw))
	}
	n.forward(m, n.now-age, s)
	return nil
}

// forward pushes a new message on the eager links that take pushes, and announces it to the other neighbours that lack it.
func (n *Node) forward(m *message.Message, born time.Duration, from link.Slot) {
	n.views.Got(m.Key)
	holders, searchedFor := n.puller.Arrived(n.now, from, m.Key)
	lacking, fresh := n.views.Up()&^link.Only(from)&^holders, n.now-born < schedule.FreshFor
	push := lacking & n.eager
	if m.Kind() == message.Status {
		push &^= n.relief(fresh).pullingPeers
	}
	if n.noteBirth(m.Key, born); !fresh {
		// An old message is probably not news to a neighbour whose keys this node has yet to search.
		push &= n.level
		for s := range push.All() { // a link that is far behind fetches at its own pace
			push.Put(s, n.scheduler.Queued(s) < maxPushedBacklog)
		}
	}
	n.scheduler.Push(n.now, push, m, born, from)
	if lacking != push {
		n.announceLater(m.Key, fresh, lacking&^push)
	}
	if n.noteTraffic(m, fresh, searchedFor); searchedFor {
		n.puller.Weigh(len(m.Raw))
	}
}

func (n *Node) announceLater(key message.Key, fresh bool, to link.Set) {
	news := &n.oldNews
	if fresh {
		news = &n.freshNews
	}
	// A neighbour that pulls is waiting for the announcement, so it gets smaller batches.
	if batched := news.Add(key, to); batched == wire.MaxKeys || batched >= shortBatch && to&n.relief(fresh).pullingPeers != 0 {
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
	if l := &n.links[s]; l.served/greedSlack != (l.served+len(keys))/greedSlack && l.served > 3*n.everHeld()+greedSlack {
		return errGreedy
	}
	for _, key := range keys {
		if !n.holds(key) {
			n.missed(key)
		} else if !n.putOff(s, key) {
			n.links[s].served++
			n.scheduler.Serve(n.now, s, key, n.born(key))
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
		} else if fresh || n.spill.wants(key) {
			n.lacking.Put(s, n.lacking.Has(s) || in == wire.TypeAnswer)
			n.puller.Offer(n.now, s, key, fresh, in == wire.TypeAnswer)
		}
	}
}
