//go:build unix

// Package rig runs real nodes on loopback, puts clients and faults on them, and records both.
// It knows the product only as a binary and an HTTP API, and it judges nothing.
package rig

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/test/record"
)

// patience bounds every wait. It is past the 60 s that the promise of reach allows after a fault, so
// that it is the verdict, and not a timeout, that finds a node late.
const patience = 90 * time.Second

// Config is what an act needs.
type Config struct {
	Binary  string // floodlight
	Earlier string // a floodlight of an earlier release, for Upgrade
	Mixed   bool   // that release speaks the same version of the link protocol
	Dir     string // for the nodes' folders and logs
	Seed    uint64
	Long    bool
	Only    string // the name of one act, or empty for all
}

// An Act is a mesh, its load and its faults.
type Act struct {
	Name string
	play func(*mesh)
}

// Run plays the act. An error means that it could not go on; the events up to then are returned too.
func (a Act) Run(ctx context.Context, c Config) ([]record.Event, error) {
	m := &mesh{
		binary: c.Binary, earlier: c.Earlier, mixed: c.Mixed, dir: filepath.Join(c.Dir, a.Name), seed: c.Seed, long: c.Long, began: time.Now(),
		web: &http.Client{Transport: &http.Transport{
			MaxIdleConnsPerHost: 32, ResponseHeaderTimeout: patience,
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, // as a resident does, at a shelter with its own certificate
		}},
	}
	if err := os.Mkdir(m.dir, 0o700); err != nil {
		return nil, err
	}
	m.ctx, m.fail = context.WithCancelCause(ctx)
	m.loading, m.stopLoad = context.WithCancel(m.ctx)
	a.play(m)
	m.settle()
	err := context.Cause(m.ctx)
	m.fail(nil)
	m.tasks.Wait()
	m.web.CloseIdleConnections()
	return m.events, err
}

type mesh struct {
	binary, dir string
	earlier     string
	seed        uint64
	long, mixed bool
	web         *http.Client
	nodes       []*node
	wires       []*wire
	lanes       int      // of faults so far, in strikeEach
	office      []string // the keys that every node trusts
	announced   int      // notices and withdrawals so far

	ctx      context.Context // its end kills every process
	fail     context.CancelCauseFunc
	tasks    sync.WaitGroup
	loading  context.Context
	stopLoad context.CancelFunc
	senders  sync.WaitGroup

	mu     sync.Mutex
	began  time.Time
	events []record.Event
	codes  map[int]int // of sends
	ended  bool        // nothing is recorded after the end
	lost   []string    // folders as they were before each restore, wipe or damage
}

func (m *mesh) now() time.Duration { return time.Since(m.began) }

func (m *mesh) note(e record.Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ended || m.ctx.Err() != nil {
		return // the rig is killing the nodes, so what fails now is not their doing
	}
	e.At, m.ended = m.now(), e.Op == record.End
	m.events = append(m.events, e)
	if e.Op == record.Send {
		m.codes[e.Code]++
	}
}

// answered counts the sends that got an HTTP status.
func (m *mesh) answered(code int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.codes[code]
}

// dice gives each user its own stream of the seed, so that timing does not change the choices.
func (m *mesh) dice(purpose byte, index int) *rand.Rand {
	return rand.New(rand.NewPCG(m.seed, uint64(purpose)<<32|uint64(index)))
}

// line lays out nodes in a row, each in range of those up to reach places away.
func (m *mesh) line(count, reach, bytesPerS int) {
	m.codes = map[int]int{}
	for i := range count {
		m.nodes = append(m.nodes, &node{
			mesh: m, index: i, dir: filepath.Join(m.dir, fmt.Sprint("node", i)), maxLinks: 7,
			streamed: map[string]bool{}, have: map[string]bool{},
		})
	}
	for i, a := range m.nodes {
		for _, b := range m.nodes[i+1 : min(i+1+reach, count)] {
			m.join(a, b, bytesPerS)
		}
	}
}

// join puts two nodes in range of each other, from their next start.
func (m *mesh) join(a, b *node, bytesPerS int) {
	w, err := newWire(m.ctx, a, b, bytesPerS)
	if err != nil {
		m.fail(err)
		return
	}
	m.wires = append(m.wires, w)
	m.note(record.Event{Op: record.Wire, Node: a.index, Peer: b.index})
	// One side is said to be enough, and both sides make for crossing dials.
	for _, e := range w.ends[:1+len(m.wires)%2] {
		e.node.flags = append(e.node.flags, "--peer", e.tcp.Addr().String())
	}
}

// expect names things that the verdict must count, or the act has missed its point.
func (m *mesh) expect(counts ...string) {
	for _, count := range counts {
		m.note(record.Event{Op: record.Expect, Count: count})
	}
}

// level gives the mesh time to link and agree.
func (m *mesh) level() {
	m.await(m.formed)
	m.note(record.Event{Op: record.Level})
}

// formed asks for links too, since islands that have no messages agree.
func (m *mesh) formed() bool { return m.agreed() && m.linked() }

// linked says whether the links that both ends report join all nodes.
func (m *mesh) linked() bool {
	joined := []*node{m.nodes[0]}
	for i := 0; i < len(joined); i++ {
		for _, n := range m.nodes {
			if !slices.Contains(joined, n) && joined[i].linkedFor(n, 0) && n.linkedFor(joined[i], 0) {
				joined = append(joined, n)
			}
		}
	}
	return len(joined) == len(m.nodes)
}

// linkedFor says whether the node's latest status has a link to another, of at least some age.
func (n *node) linkedFor(other *node, age time.Duration) bool {
	addr := other.said().Addr
	return slices.ContainsFunc(n.said().Links, func(l record.Link) bool { return l.Peer == addr && l.AgeS >= age.Seconds() })
}

// open starts every node with its clients.
func (m *mesh) open() { each(m.nodes, (*node).open) }

func (n *node) open() {
	n.start()
	for _, client := range []func(){n.view, n.witness, n.consume, n.watch, n.dispatch} {
		n.mesh.tasks.Go(client)
	}
}

// settle stops the load, gives the mesh time to agree, and reads every history for the last time.
func (m *mesh) settle() {
	m.stopLoad()
	m.senders.Wait()
	read := func() {
		for _, n := range m.nodes {
			n.call(n.readHistory)
		}
		m.readDesks()
	}
	settled := false
	m.await(func() bool {
		if m.agreed() {
			read()
			settled = m.agreed() // or a node has found more to fetch during the reading
		}
		return settled
	})
	if !settled {
		read()
	}
	m.note(record.Event{Op: record.End})
	if stuck := m.returnLost(); m.ended {
		m.events[len(m.events)-1].Stuck = stuck
	}
}

func (m *mesh) readDesks() {
	for _, n := range m.nodes {
		n.call(n.readFeed)
		n.call(n.readNotices)
	}
}

// agreed says whether every client has everything. It only saves waiting: the verdict does not use it.
func (m *mesh) agreed() bool {
	all, latest := map[string]bool{}, map[*node]string{}
	for _, n := range m.nodes {
		n.call(func(p *process) {
			_, _ = n.readStatus(p) // a failure is recorded
			var page struct{ Messages []entry }
			n.ask(p, record.History, request{method: http.MethodGet, path: "/v1/messages?order=newest&limit=1"}, &page)
			for _, newest := range page.Messages {
				all[newest.ID], latest[n] = true, newest.ID
			}
		})
	}
	for pass := range 2 {
		for _, n := range m.nodes {
			if !n.hasAll(all, latest[n]) && pass == 1 {
				return false
			}
		}
	}
	return true
}

// hasAll adds the node's messages to all, and says whether its clients have the whole of that.
// The clients of a node that has given up messages need only the latest that it has.
func (n *node) hasAll(all map[string]bool, latest string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	kept := true
	for id := range n.streamed {
		all[id] = true
		kept = kept && n.have[id]
	}
	kept = kept && len(n.streamed) == len(all) || n.state.GivenUp > 0 && n.streamed[latest] && n.have[latest]
	return kept && !n.forget.Load() && !n.state.CatchingUp
}

func (m *mesh) await(done func() bool) {
	for until := m.now() + patience; m.now() < until && m.ctx.Err() == nil && !done(); {
		sleep(m.ctx, 100*time.Millisecond)
	}
}

func each(nodes []*node, do func(*node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

// sleep returns false if the context ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
