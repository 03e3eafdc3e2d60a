//go:build unix

package rig

import (
	"net/http"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Acts are independent of each other, and can run side by side.
var Acts = []Act{
	{"storm", storm}, {"full-mesh", fullMesh}, {"burst", burst}, {"slow", slowLink}, {"crowd", crowd},
	{"full-disk", fullDisk}, {"long-flood", longFlood}, {"copies", copies},
	{"boat", boat}, {"forgetful", forgetful}, {"county", county},
}

// calm is long enough for the promise of reach to bind for messages sent during it.
const calm = 75 * time.Second

// storm puts every kind of fault, several at a time, on a row of nodes under everyday load.
func storm(m *mesh) {
	nodes, lanes, sendsPerS, longestWait := 7, 2, 60, 2*time.Second
	if m.long {
		nodes, lanes, sendsPerS, longestWait = 12, 3, 200, 6*time.Second
	}
	m.line(nodes, 2, 0)
	for i := 1; i < nodes; i += 2 {
		m.nodes[i].maxLinks = 3 // of four in range, so that the cap binds
	}
	m.expect("batches on a line")
	m.open()
	for _, n := range m.nodes {
		m.senders.Go(func() { n.chatter(time.Duration(nodes) * time.Second / time.Duration(sendsPerS)) })
	}
	var strikers []striker
	for lane := range lanes {
		strikers = append(strikers, striker{m.writer('f', lane), longestWait})
	}
	m.strike(strikers)
	m.blackout()
	if !m.long {
		return
	}
	// Two islands, and a dead node, for long enough that each island must be whole in itself.
	dice := m.dice('i', 0)
	shore, dead := 4+dice.IntN(nodes-7), m.nodes[dice.IntN(nodes)]
	heal := m.cut(func(n *node) bool { return n.index < shore })
	dead.stop(syscall.SIGKILL)
	sleep(m.ctx, calm)
	heal()
	dead.start()
	m.strike(strikers)
}

// strike has each striker do every fault once, to nodes that are its own.
func (m *mesh) strike(strikers []striker) {
	var all sync.WaitGroup
	for lane, s := range strikers {
		var own []*node
		for i := lane; i < len(m.nodes); i += len(strikers) {
			own = append(own, m.nodes[i])
		}
		all.Go(func() {
			for _, fault := range s.dice.Perm(len(faults)) {
				n := own[s.dice.IntN(len(own))]
				sleep(m.ctx, s.longest/4)
				faults[fault](s, n)
			}
		})
	}
	all.Wait()
}

// blackout kills every node at once.
func (m *mesh) blackout() {
	each(m.nodes, func(n *node) { n.stop(syscall.SIGKILL) })
	each(m.nodes, (*node).start)
}

// fullMesh offers a chain of slow links far more than they carry, and kills a relay while they are full.
func fullMesh(m *mesh) {
	const refusals = 50
	m.line(4, 1, 1_000_000/8)
	for _, n := range m.nodes {
		n.flags = append(n.flags, "--mbit", "1")
	}
	m.expect("send 429")
	m.open()
	m.await(m.formed)
	for i, n := range m.nodes[:2] {
		m.senders.Go(func() { n.overload(m.writer('s', i), 10*time.Millisecond) })
		m.senders.Go(func() { n.press(m.writer('e', i), "sos", 250*time.Millisecond, never) })
	}
	m.senders.Go(func() { m.nodes[3].chatter(500 * time.Millisecond) })
	m.await(func() bool { return m.answered(http.StatusTooManyRequests) >= refusals })
	if m.long {
		sleep(m.ctx, calm)
	}
	striker{m.writer('f', 0), time.Second}.crash(m.nodes[1])
	sleep(m.ctx, 2*time.Second)
}

// burst makes statuses wait at one node, and meanwhile sends SOS, stops the node, and has the clients hang up.
func burst(m *mesh) {
	m.line(4, 1, 500_000/8)
	for _, n := range m.nodes {
		n.flags = append(n.flags, "--mbit", "0.5")
	}
	m.expect("send 201 after a wait", "send 503 after a wait")
	m.open()
	n, w := m.nodes[0], m.writer('s', 0)
	callForHelp := func() { n.callForHelp(w) }
	restart := func(signal syscall.Signal) func() {
		return func() {
			n.stop(signal)
			n.start()
		}
	}
	impatient := func(d draft) {
		d.giveUpAfter = 2 * time.Second
		n.send(d)
	}
	for _, round := range []struct {
		send      func(draft)
		meanwhile func()
	}{
		{n.deliver, restart(syscall.SIGTERM)},
		{impatient, callForHelp}, // the next round gives these the time to be saved, if they were not taken back
		{n.deliver, callForHelp},
		{n.deliver, restart(syscall.SIGKILL)},
	} {
		m.await(m.formed)
		answered := n.swamp(w, round.send)
		sleep(m.ctx, 1500*time.Millisecond) // so that the last of them are known to be waiting
		round.meanwhile()
		answered()
	}
}

// slowLink leaves a node far behind on a slow link, first by new messages and then after a crash.
// No rate lasts a minute, since the link is too slow for the promise of reach.
func slowLink(m *mesh) {
	const bytesPerS, size = 20_000, 300
	hold, count := 15*time.Second, 4000
	if m.long {
		hold, count = 45*time.Second, 12_000
	}
	m.line(2, 1, 0)
	m.expect("statuses far behind")
	m.open()
	m.level()
	m.slow(m.wires[0], 2*bytesPerS)
	near, far, w := m.nodes[0], m.nodes[1], m.writer('s', 0)
	shortfall := func() int { return count/2 - w.count + far.said().Messages }
	near.pour(w, count, size, 10, 0)
	m.await(func() bool { // on a busy machine the link may have kept up with the senders
		m.slow(m.wires[0], bytesPerS)
		behind := shortfall() <= 0
		if !behind {
			near.pour(w, count/4, size, 10, 0)
		}
		return behind
	})
	sleep(m.ctx, hold)
	more := shortfall()
	far.stop(syscall.SIGKILL)
	near.pour(w, more, size, 10, 0)
	far.start()
	m.await(m.linked) // the verdict goes by the age of the link
	sleep(m.ctx, hold)
	m.slow(m.wires[0], 0)
}

// crowd sends SOS while stalled clients of each kind in turn hold more connections than the API has.
func crowd(m *mesh) {
	m.line(2, 1, 0)
	m.open()
	n, w := m.nodes[0], m.writer('s', 0)
	n.pour(w, 100, 2048, 10, 0)
	m.level()
	const post = "POST /v1/messages HTTP/1.1\r\nHost: localhost\r\n"
	for _, said := range []string{
		"", post, post + "Content-Length: 100\r\n\r\n{",
		strings.Repeat("GET /v1/messages?limit=1000 HTTP/1.1\r\nHost: localhost\r\n\r\n", 30), // and never read
	} {
		disperse := n.stall(said)
		n.callForHelp(w)
		disperse()
	}
}

func (n *node) callForHelp(w *writer) {
	for range 4 {
		n.send(w.draft("sos", 100))
		sleep(n.mesh.ctx, 100*time.Millisecond)
	}
}
