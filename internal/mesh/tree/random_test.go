package tree_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
)

// checkNoLoop follows parents for as long as they share a label.
func (m *mesh) checkNoLoop() {
	labels := make([]uint32, len(m.phones))
	for i, p := range m.phones {
		labels[i] = m.label(p)
	}
	for _, start := range m.phones {
		hops := 0
		for p := start; p != nil && labels[p.number] == labels[start.number]; p = m.parent(p) {
			if hops++; hops > len(m.phones) {
				m.t.Fatalf("at %v the parents of %v go round in a loop:\n%v", m.now, start, m)
			}
			if m.parent(p) != nil && p.ends[p.Parent()].dead {
				break
			}
		}
	}
}

func (m *mesh) stir() {
	a, b := m.random.IntN(len(m.phones)), m.random.IntN(len(m.phones))
	p := m.phones[a]
	switch e, n := p.ends[m.random.IntN(3)], m.random.IntN(20); {
	case n < 6:
		m.link(a, b, step<<m.random.IntN(7))
	case n == 6:
		p.SetLoad(m.now, tree.Load{Toll: m.random.Uint32N(5 * tree.Hop), Strained: b%3 == 0})
	case n == 7:
		for _, e := range p.ends {
			if e != nil {
				m.lose(e)
			}
		}
		m.boot(a)
	case e == nil:
	case n < 12 || e.dead:
		m.lose(e)
	case n < 14:
		e.kill()
	default:
		p.Silent(m.now, e.slot, n < 17)
	}
	m.check()
}

// calm lets every phone learn the truth about its links.
func (m *mesh) calm() {
	for _, p := range m.phones {
		for _, e := range p.ends {
			if e != nil && e.dead {
				m.lose(e)
			} else if e != nil {
				p.Silent(m.now, e.slot, false)
			}
		}
	}
	m.run(30 * time.Second)
}

func (m *mesh) checkSpanning() {
	m.t.Helper()
	if err := m.unsettled(); err != nil {
		m.t.Fatal(err)
	}
}

// With no loops, neighbours that all share a label and agree on their links make one spanning tree a piece.
func (m *mesh) unsettled() error {
	roots := map[uint32]int{}
	for _, p := range m.phones {
		if m.parent(p) == nil {
			roots[m.label(p)]++
		}
		for _, e := range p.ends {
			if e == nil {
				continue
			}
			far := e.far.at
			branch := m.parent(p) == far || m.parent(far) == p
			if p.Eager(tree.Main).Has(e.slot) != branch || m.label(p) != m.label(far) {
				return fmt.Errorf("%v and %v have not settled:\n%v", p, far, m)
			}
		}
		if p.Orphan() || roots[m.label(p)] > 1 {
			return fmt.Errorf("%v is an orphan, or its label has two roots:\n%v", p, m)
		}
	}
	return nil
}

func TestNoLoopEverAndOneTreeInTheEnd(t *testing.T) {
	seeds := uint64(300)
	if testing.Short() {
		seeds = 20
	}
	for seed := range seeds {
		t.Run("", func(t *testing.T) {
			m := newMesh(t, 3+int(seed%14), seed)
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
