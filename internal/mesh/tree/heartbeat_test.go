package tree_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
)

// The half minute of calm is less than the longest period, so a few meshes need another heartbeat, or are in the middle of one.
func TestNoLoopAndOneTreeWhateverThePeriods(t *testing.T) {
	most, count := 10, 1000
	if testing.Short() {
		most, count = 1, 10
	}
	draws.AtMost(t, most, count, func(t *testing.T, draw int64) error {
		seed := uint64(draw)
		m := newMesh(t, 3+int(seed%14), seed)
		m.check = m.checkNoLoop
		for range 300 {
			m.phones[m.random.IntN(len(m.phones))].SetPeriod(m.now, wire.MaxPeriod>>m.random.Uint64N(1+seed%6))
			m.stir()
			m.run(step << m.random.IntN(6))
		}
		m.calm()
		late := m.unsettled()
		for until := m.now + tree.RestPeriod; m.unsettled() != nil && m.now < until; {
			m.run(10 * step)
		}
		m.checkSpanning()
		return late
	})
}

// restingRing has just had a heartbeat, and returns its root.
func restingRing(t *testing.T, phones int, seed uint64) (m *mesh, root int) {
	m = newMesh(t, phones, seed)
	for i := range phones {
		m.link(i, (i+1)%phones, step)
	}
	m.run(10 * time.Second)
	for i, p := range m.phones {
		if p.SetPeriod(m.now, wire.MaxPeriod); m.parent(p) == nil {
			root = i
		}
	}
	m.run(m.phones[root].Due() - m.now + tree.Heartbeat)
	return m, root
}

// The draws put the root at every place in the ring, and so the spare link at every depth below the orphan.
func TestOrphanNeedNotWaitForThePeriod(t *testing.T) {
	draws.AtMost(t, 0, 100, func(t *testing.T, draw int64) error {
		m, root := restingRing(t, 9, uint64(draw+1))
		label := m.label(m.phones[root])
		e := m.end(root, (root+1)%9)
		m.lose(e)
		m.lose(e.far)
		m.check = func() {
			if m.label(e.far.at) != label {
				t.Fatal("the orphan has founded a cluster, though it has a way round")
			}
		}
		m.run(time.Second)
		m.checkSpanning()
		return nil
	})
}

func TestDeadRootIsReplacedLongBeforeThePeriodEnds(t *testing.T) {
	m, root := restingRing(t, 9, 1)
	label := m.label(m.phones[root])
	for _, e := range m.phones[root].ends[:2] {
		m.lose(e.far)
		m.lose(e)
	}
	if m.run(4 * time.Second); m.label(m.phones[(root+4)%9]) == label {
		t.Error("the ring still follows a root that has gone")
	}
	m.checkSpanning()
}

func TestRestingLeafSlowsNobodyElse(t *testing.T) {
	m, root := restingRing(t, 9, 1)
	leaf := m.phones[(root+4)%9]
	for _, p := range m.phones {
		if p != leaf {
			p.SetPeriod(m.now, 1)
		}
	}
	m.run(time.Second)
	for range 20 * time.Second / step {
		if m.run(step); len(leaf.ends[0].coming)+len(leaf.ends[1].coming) > 0 {
			t.Fatalf("at %v the leaf is sent an advert", m.now)
		}
	}
	for _, p := range m.phones {
		if p != leaf && p.Period() != tree.Heartbeat {
			t.Errorf("%v has a period of %v", p, p.Period())
		}
	}
}
