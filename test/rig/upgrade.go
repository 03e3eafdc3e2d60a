//go:build unix

package rig

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"floodlight.example/floodlight/test/record"
)

// Upgrade is the act that needs Config.Earlier.
var Upgrade = Act{"upgrade", upgrade}

// upgrade takes a busy county from an earlier release to this one, a node at a time. Two full relays are the only way
// from the town to the boats. Every client keeps its receipt, cursors, tokens and retry keys.
//
// Releases of different link protocols cannot link. The record then has a wire between them as cut, though it goes on passing
// all that they send. So every promise is owed among nodes of one release, and among all once the last is upgraded.
func upgrade(m *mesh) {
	m.line(8, 1, 0)
	desk, shelter, town, relays, boat, phone := m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3:5], m.nodes[5], m.nodes[7]
	m.join(desk, town, 0)
	m.join(boat, phone, 0)
	relays[0].quota, relays[1].quota, phone.quota = 4_000_000, 8_000_000, 2_000_000
	shelter.flags = append(shelter.flags, "--https", "127.0.0.1:0")
	for _, n := range m.nodes {
		n.earlier = true
	}
	m.expect("withdrawn notices", "messages with a deadline", "stream events with given_up", "gaps")
	m.found(desk, shelter)
	if !desk.converted() {
		m.expect(string(record.Halfway))
	}
	if !m.mixed {
		m.expect("other versions named by the earlier release", "other versions named by this release")
	}
	m.open()
	m.level()

	residents, herald, w := shelter.admit(), m.writer('n', 0), m.writer('s', 0)
	for i := range 40 {
		m.announce(herald, fmt.Sprint("old ", i%10))
	}
	firstCalls := map[*node]draft{}
	for _, n := range m.nodes {
		firstCalls[n] = w.say(nil, record.Word{})
		n.deliver(firstCalls[n])
		gap := 100 * time.Millisecond
		if n.quota > 0 {
			gap = 2 * time.Second // or its own messages would fill it
		}
		m.senders.Go(func() { n.chatter(gap) })
	}
	town.pour(w, 5000, 2048, 2, 20*time.Millisecond)
	m.tally()

	meanwhile := func() {
		m.announce(herald, fmt.Sprint("new ", herald.dice.IntN(5)))
		sleep(m.ctx, time.Second)
	}
	s, order := striker{m.writer('u', 0), 2 * time.Second}, slices.Clone(m.nodes)
	s.dice.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	ways := []func(striker, *node){striker.upgrade, striker.upgradeAlone, striker.upgradeTwice, striker.upgradeAndGoBack}
	for i, n := range order {
		if i == len(order)/2 {
			if m.mixed {
				m.tally()
			}
			sleep(m.ctx, calm)
		}
		bystander := order[(i+1+s.dice.IntN(len(order)-1))%len(order)]
		each([]*node{n, bystander}, func(struck *node) {
			if struck == n {
				ways[i%len(ways)](s, n)
			} else {
				m.strikeEach([]*node{struck}, []func(striker, *node){striker.crash, striker.pause, striker.split}, meanwhile)
			}
		})
	}
	m.tally()
	for _, n := range m.nodes {
		n.deliver(w.say(nil, record.Word{Act: "cancel", Call: n.save(firstCalls[n])}))
	}
	shelter.cancelCalls(w, residents)

	// A converted folder must stand all that a new one does.
	kinds := []func(striker, *node){striker.crashAlone, striker.dropIndex, striker.restore, striker.corrupt}
	for half := range slices.Chunk(order, len(order)/2) {
		m.strikeEach(half, kinds, meanwhile)
	}
}

// upgrade changes the program while the application is behind, kills its first starts, and retries the latest sends.
func (s striker) upgrade(n *node) {
	n.dozing.Store(s.dice.IntN(2) == 0)
	s.wait(n)
	s.stopBusy(n, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[s.dice.IntN(2)])
	answered := n.latestKeyed()
	n.oldData = !n.converted()
	n.changeRelease()
	n.note(record.Upgrade)
	for life := range 5 {
		n.killConverting(life > 0, 1+s.dice.IntN(1<<life))
	}
	n.start()
	n.dozing.Store(false)
	for _, d := range answered {
		n.send(d)
	}
}

// changeRelease gives a stopped node the other program.
func (n *node) changeRelease() {
	n.earlier = !n.earlier
	for _, w := range n.mesh.wires {
		switch a, b := w.ends[0].node, w.ends[1].node; {
		case n.mesh.mixed || a != n && b != n:
		case a.earlier == b.earlier:
			n.mesh.noteWire(record.Heal, w)
		default:
			n.mesh.noteWire(record.Cut, w)
		}
	}
}

// upgradeAlone leaves no neighbour to give back what the conversion may have lost.
func (s striker) upgradeAlone(n *node) { s.alone(n, s.upgrade) }

// upgradeTwice puts a copy of the earlier release's folder back under the new program.
func (s striker) upgradeTwice(n *node) {
	n.stop(syscall.SIGTERM)
	s.rollBack(n, func(n *node) {
		n.start()
		s.upgrade(n)
	})
}

// upgradeAndGoBack returns to the earlier release as the manual says, and then upgrades for good.
func (s striker) upgradeAndGoBack(n *node) {
	m, file := n.mesh, n.dir+".zip"
	n.stop(syscall.SIGTERM)
	n.note(record.Backup)
	err := m.command(m.binary, "backup", "--data", n.dir, file)
	n.start()
	s.upgrade(n)
	s.stopBusy(n, syscall.SIGTERM)
	n.changeRelease()
	n.tamper(record.Restore, errors.Join(err, n.loseFolder(), m.command(m.binary, "restore", "--data", n.dir, file)))
	s.upgrade(n)
}

// The file that only a folder of the present format has, and the one that it has while it is being converted.
const headFile, planFile = "head", "upgrade"

func (n *node) converted() bool {
	return len(filesLike(n.dir, headFile)) > 0 && len(filesLike(n.dir, planFile)) == 0
}

// killConverting starts the node, and kills it once the names in its folder have been seen to change so many times.
func (n *node) killConverting(afterPlan bool, changes int) {
	if n.converted() {
		return
	}
	n.noteStart()
	p, output, err := n.spawn()
	if err != nil {
		n.mesh.fail(err)
		return
	}
	go func() { _, _ = io.Copy(io.Discard, output) }() // the log has it
	names := filesLike(n.dir, "*")
	for until := n.mesh.now() + patience; changes > 0 && !n.converted() && n.mesh.now() < until && sleep(n.mesh.ctx, 100*time.Microsecond); {
		before := names
		if names = filesLike(n.dir, "*"); !slices.Equal(names, before) && (!afterPlan || slices.Contains(names, planFile)) {
			changes--
		}
	}
	n.end(p, syscall.SIGKILL)
	if len(filesLike(n.dir, planFile)) > 0 {
		n.note(record.Halfway)
	}
}
