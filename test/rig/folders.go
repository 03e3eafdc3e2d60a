//go:build unix

package rig

import (
	"crypto/ed25519"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"floodlight.example/floodlight/test/record"
)

// fullDisk fills the relay of a chain up to its quota, crashes it, and then gives it room.
func fullDisk(m *mesh) {
	m.line(3, 1, 0)
	relay, w := m.nodes[1], m.writer('s', 0)
	relay.quota = 2_000_000
	m.expect("send 507")
	m.open()
	m.await(m.formed)
	for _, kind := range []string{"status", "sos"} {
		// 2,000 of the longest bodies are twice the quota.
		before, first := m.answered(http.StatusInsufficientStorage), w.count
		relay.press(w, kind, 0, func() bool {
			return m.answered(http.StatusInsufficientStorage) >= before+5 || w.count > first+2000
		})
	}
	for _, n := range m.nodes {
		m.senders.Go(func() { n.chatter(50 * time.Millisecond) })
	}
	s := striker{m.writer('f', 0), 2 * time.Second}
	s.wait(relay)
	s.crashAlone(relay)
	sleep(m.ctx, 3*time.Second)
	relay.stop(syscall.SIGTERM)
	relay.quota = 0
	relay.start()
}

// longFlood puts many times their limit through two small disks. One is the only way to a node that has room.
func longFlood(m *mesh) {
	const size = 2048
	m.line(4, 1, 0)
	leaf, origin, relay, behind := m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3]
	leaf.quota, relay.quota = 1_000_000, 2_000_000
	m.join(origin, behind, 0)
	meetOrigin := m.cutWires(m.wires[len(m.wires)-1])
	m.expect("batches with given_up", "stream events with given_up", "feeds with missed", "statuses far behind")
	m.open()
	m.level()
	for _, n := range []*node{leaf, relay} {
		m.senders.Go(func() { n.chatter(time.Second) })
	}
	w := m.writer('s', 0)
	pour := func(limits float64) {
		origin.pour(w, int(limits*float64(relay.quota)/size), size, 1, 20*time.Millisecond)
	}

	// The relay passes on more than it can hold, while its application is away.
	relay.dozing.Store(true)
	pour(1.5)
	relay.dozing.Store(false)
	if m.long {
		origin.pour(w, 15_000, 100, 1, 40*time.Millisecond) // so many that the memory of them matters too
	}
	m.await(m.agreed)

	// The node with room and the leaf's clients miss more than is kept for them.
	behind.stop(syscall.SIGKILL)
	leaf.dozing.Store(true)
	leaf.blind.Store(true)
	leaf.stop(syscall.SIGTERM)
	leaf.start()
	pour(2)
	m.await(func() bool { // the verdict knows only of those that the relay's viewer was in time for
		enough := relay.shown()-behind.shown() >= 1800
		if !enough {
			pour(0.25)
		}
		return enough
	})
	m.await(func() bool { return !relay.said().CatchingUp }) // until then it can still pass them on from memory
	leaf.dozing.Store(false)
	leaf.blind.Store(false)
	healOrigin := m.cut(func(n *node) bool { return n == leaf || n == origin }) // or the relay would fetch it all again at once
	behind.start()
	m.await(func() bool { return behind.linkedFor(relay, 13*time.Second) }) // the verdict goes by the age of the link
	healOrigin()

	// Faults strike the small disks while they are giving up messages.
	kinds := []func(striker, *node){striker.crash, striker.stutter, striker.dropIndex, striker.restore, striker.restoreWhole, striker.corrupt}
	if m.long {
		kinds = append(kinds, faults...)
	}
	m.strikeEach([]*node{leaf, relay}, kinds, func() { pour(0.25) })
	sleep(m.ctx, 13*time.Second)
	meetOrigin()
	m.level()
	pour(0.25)
	if !m.long {
		return
	}

	// The full nodes miss less than they can keep, so the promise of reach binds for their catch-up.
	m.expect("messages fetched under a limit")
	m.level()
	each([]*node{leaf, relay}, func(n *node) { n.stop(syscall.SIGKILL) })
	sleep(m.ctx, 3*time.Second) // messages are dated in whole seconds
	pour(0.04)
	each([]*node{leaf, relay}, (*node).start)
	sleep(m.ctx, calm)
}

// strikeEach does every kind of fault to each of some nodes, side by side, and repeats something until that is over.
func (m *mesh) strikeEach(nodes []*node, kinds []func(striker, *node), meanwhile func()) {
	var strikers sync.WaitGroup
	var struck atomic.Bool
	for _, n := range nodes {
		s := striker{m.writer('f', m.lanes), time.Second}
		m.lanes++
		strikers.Go(func() {
			for _, fault := range s.dice.Perm(len(kinds)) {
				s.wait(n)
				kinds[fault](s, n)
			}
		})
	}
	go func() {
		strikers.Wait()
		struck.Store(true)
	}()
	for !struck.Load() {
		meanwhile()
	}
}

// boat brings five times what the relays can keep.
func boat(m *mesh) { m.voyage(1_000_000, 2500, 2048) }

// forgetful brings more than they can even remember.
func forgetful(m *mesh) {
	count := 8000
	if m.long {
		count = 16_000
	}
	m.voyage(300_000, count, 40)
}

// voyage brings a boat's messages to a town behind two small relays, while those fail. The town is then wiped, and needs
// it all again from the boat, over a link on which that takes some time.
func (m *mesh) voyage(limit, count, size int) {
	m.line(5, 1, 4_000_000/8)
	boat, relays, town := m.nodes[0], m.nodes[1:3], m.nodes[3:]
	for _, n := range relays {
		n.quota = limit
	}
	m.expect("statuses far behind")
	land := m.cut(func(n *node) bool { return n == boat })
	m.open()
	for _, n := range m.nodes[1:] {
		m.senders.Go(func() { n.chatter(2 * time.Second) })
	}
	boat.pour(m.writer('s', 0), count, size, 8, 0)
	land()
	kinds := []func(striker, *node){striker.crash, striker.pause, striker.split, striker.restoreWhole}
	if m.long {
		kinds = append(kinds, faults...)
	}
	m.strikeEach(relays, kinds, func() { sleep(m.ctx, time.Second/10) })
	m.level()

	// For a while the boat is away, and nobody can give the town what it lacks.
	land = m.cut(func(n *node) bool { return n == boat })
	each(m.nodes[1:], func(n *node) { n.stop(syscall.SIGKILL) }) // the relays too, which still have in memory what they carried
	each(relays, (*node).start)
	each(town, func(n *node) { n.tamper(record.Wipe, n.loseFolder()) })
	sleep(m.ctx, 15*time.Second)
	// The verdict looks only at links that are 10 s old, so bodies and signatures alone must take longer.
	m.slow(m.wires[0], min(160_000, int64(count*(size+ed25519.SignatureSize)/20)))
	if land(); m.long {
		sleep(m.ctx, calm)
	}
}

// copies runs two copies of a folder beside the original. One only listens at first, and one has sent while cut off.
func copies(m *mesh) {
	m.line(3, 1, 0)
	listener, original, sender := m.nodes[0], m.nodes[1], m.nodes[2]
	w := m.writer('s', 0)
	m.expect("copies that took a new identity", "statuses with shared_key")
	heal := m.cut(func(n *node) bool { return n == sender })
	original.open()
	original.callForHelp(w)
	for _, n := range []*node{listener, sender} {
		m.note(record.Event{Op: record.Clone, Node: n.index, Peer: original.index})
		if err := copyFolder(n.dir, original.dir); err != nil {
			m.fail(err)
		}
		n.forget.Store(true)
		n.open()
	}
	sender.callForHelp(w)
	heal()
	m.level()
	for _, n := range []*node{original, sender} {
		sleep(m.ctx, 3*time.Second) // messages are dated in whole seconds
		n.callForHelp(w)
	}
	sleep(m.ctx, 3*time.Second)
	listener.stop(syscall.SIGKILL)
	listener.start()
	for _, n := range m.nodes {
		m.senders.Go(func() { n.chatter(50 * time.Millisecond) })
	}
	sleep(m.ctx, 3*time.Second)
}
