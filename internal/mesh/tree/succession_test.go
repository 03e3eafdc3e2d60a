package tree_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// bereft is a settled mesh whose root, a, has just lost its child h, and has named b, which has most below it.
func bereft(t *testing.T, period uint8, links ...string) (m *mesh, label uint32) {
	t.Helper()
	m = meshLedByFirst(t, 8)
	m.perform(append([]string{"link", "a-b-c-d", "b-e", "a-f-g", "a-h"}, links...))
	for _, p := range m.phones {
		p.SetPeriod(m.now, period)
	}
	m.run(2 * time.Minute)
	root := m.phones[0]
	if m.parent(root) != nil || root.NameSuccessor() != link.None {
		t.Fatalf("a is not a root that means to stay: %v", m)
	}
	m.lose(m.end(0, 7))
	if root.NameSuccessor() != m.end(0, 1).slot || root.NameSuccessor() != link.None {
		t.Fatal("it has not named b, once")
	}
	return m, m.label(root)
}

func (m *mesh) wantRoot(root int, label uint32) {
	m.t.Helper()
	for _, p := range m.phones[:7] {
		if m.label(p) != label || (m.parent(p) == nil) != (p.number == root) {
			m.t.Fatalf("%v has label %d for %d, in %v", p, m.label(p), label, m)
		}
	}
}

func TestSuccessorKeepsTheLabel(t *testing.T) {
	for _, period := range []uint8{1, 4, wire.MaxPeriod} {
		m, label := bereft(t, period, "g-d")
		m.phones[1].Succeed(m.now, m.end(1, 0).slot)
		m.run(time.Second)
		m.wantRoot(1, label)
		m.run(3 * time.Minute)
		m.wantRoot(1, label)
	}
}

// An earlier release ignores the word.
func TestRootStaysUntilItsSuccessorBeats(t *testing.T) {
	m, label := bereft(t, 4, "g-d")
	m.phones[2].Succeed(m.now, m.end(2, 1).slot) // its parent is no root
	m.run(time.Minute)
	m.wantRoot(0, label)
}

func TestLinkThatBreaksDuringASuccessionLeavesEachLabelOneRoot(t *testing.T) {
	for _, ways := range [][]string{nil, {"g-d"}} {
		m, _ := bereft(t, 4, ways...)
		down, up := m.end(0, 1), m.end(1, 0)
		m.phones[1].Succeed(m.now, up.slot)
		m.lose(down)
		m.lose(up)
		m.run(time.Minute)
		roots, labels := 0, map[uint32]bool{}
		for _, p := range m.phones[:7] {
			if labels[m.label(p)] = true; m.parent(p) == nil {
				roots++
			}
		}
		if pieces := 2 - len(ways); roots != pieces || len(labels) != pieces {
			t.Errorf("%d pieces have %d roots and %d labels", pieces, roots, len(labels))
		}
	}
}

func TestRootWithRareHeartbeatsWaitsForItsSubtreeToBeCountedAgain(t *testing.T) {
	m := newMesh(t, 1, 1)
	root := m.phones[0]
	root.SetPeriod(0, 4)
	root.Linked(0, 0)
	report := func(size uint32, seconds int) uint32 {
		for range seconds {
			m.now += time.Second
			a := root.Advert(0)
			a.Flags, a.Size, a.Distance = wire.Child, size, 16
			root.Heard(m.now, 0, &a, step)
			root.Tick(m.now)
		}
		return m.label(root)
	}
	label := report(2000, 20)
	if report(100, 12) != label {
		t.Error("it has given up its label within three heartbeats")
	}
	if report(100, 8) == label {
		t.Error("it has kept a rank that it is far too small for")
	}
}

// The root's piece loses both of its links, that of the successor first.
func TestTwoLinksThatBreakDuringASuccessionLeaveTwoLabels(t *testing.T) {
	m, _ := bereft(t, 4, "a-e")
	down, up, second := m.end(0, 1), m.end(1, 0), m.end(0, 4)
	m.phones[1].Succeed(m.now, up.slot)
	for _, e := range []*end{down, up, second, second.far} {
		m.lose(e)
	}
	m.run(10 * time.Minute)
	if a, b := m.phones[0], m.phones[1]; m.label(a) == m.label(b) {
		t.Errorf("two pieces have one label after ten minutes: %v", m)
	}
}

// naming is a mesh whose roots name successors, as slow radios do. The word takes as long as an advert.
type naming struct {
	*mesh
	words   map[*end]time.Duration
	earlier func(*phone) bool // runs an earlier release
}

func (m *naming) run(period time.Duration) {
	for until := m.now + period; m.now < until; {
		m.now += step
		for _, p := range m.phones {
			m.act(p)
			if m.earlier(p) {
				continue
			}
			for _, e := range p.ends {
				if due, ok := m.words[e]; ok && !e.dead && due <= m.now {
					delete(m.words, e)
					p.Succeed(m.now, e.slot)
					m.check()
				}
			}
			if s := p.NameSuccessor(); s != link.None {
				m.words[p.ends[s].far] = m.now + p.ends[s].delay
			}
		}
	}
}

func TestSuccessionsMakeNoLoopAndLeaveEachLabelOneRoot(t *testing.T) {
	seeds := uint64(300)
	if testing.Short() {
		seeds = 20
	}
	for name, earlier := range map[string]func(*phone) bool{
		"one release": func(*phone) bool { return false }, "two releases": func(p *phone) bool { return p.number%2 == 0 },
	} {
		for seed := range seeds {
			t.Run(name, func(t *testing.T) {
				m := &naming{newMesh(t, 3+int(seed%14), seed), map[*end]time.Duration{}, earlier}
				m.check = m.checkNoLoop
				for range 300 {
					m.stir()
					m.run(step << m.random.IntN(6))
				}
				m.calm()
				m.checkSpanning()
			})
		}
	}
}

// With the rank of the whole piece, its new label would beat the successor's one time in two.
func TestRootThatIsCutOffFromItsSuccessorComesBackUnderTheOldLabel(t *testing.T) {
	for draws := range 8 {
		m := meshLedByFirst(t, 20)
		m.perform([]string{"link", "a-t", "a-b-c-d-e-f-g-h-i-j-k-l-m-n-o-p-q-r-s"})
		m.run(time.Minute)
		root, label := m.phones[0], m.label(m.phones[0])
		if m.perform([]string{"cut", "a-t"}); root.NameSuccessor() != m.end(0, 1).slot {
			t.Fatal("it has not named b")
		}
		for range draws {
			m.random.Uint32()
		}
		m.phones[1].Succeed(m.now, m.end(1, 0).slot)
		m.perform([]string{"cut", "a-b"})
		m.run(time.Second)
		m.perform([]string{"link", "a-c"})
		m.run(10 * time.Second)
		m.wantRoot(1, label)
	}
}
