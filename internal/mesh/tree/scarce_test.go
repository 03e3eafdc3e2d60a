package tree_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

var fullRadio = tree.Load{Interval: 2 * time.Second, Fullness: 0.8}

func (m *mesh) setLoad(load tree.Load) {
	for _, p := range m.phones {
		p.SetLoad(m.now, load)
	}
}

func (m *mesh) eager(a, b int) bool { return m.phones[a].Eager(tree.Main).Has(m.end(a, b).slot) }

// The larger piece's label enters at b, and would reach c soonest by the lazy link.
func TestAMergeKeepsTheTreeOnAFullMedium(t *testing.T) {
	m := meshLedByFirst(t, 12)
	m.perform([]string{"link", "a-b-c-a", "d-e-f-g-h-i-j-k-l"})
	m.run(10 * time.Second)
	m.setLoad(fullRadio)
	m.perform([]string{"link", "b-d"})
	m.check = func() {
		if m.eager(2, 1) {
			t.Fatalf("the lazy link has joined the tree:\n%v", m)
		}
	}
	m.run(20 * time.Second)
	m.checkSpanning()
}

func TestALabelThatTheTreeDoesNotBringIsTakenInTheEnd(t *testing.T) {
	m := meshLedByFirst(t, 12)
	m.perform([]string{"link", "a-b-c-a", "d-e-f-g-h-i-j-k-l"})
	m.run(10 * time.Second)
	m.setLoad(fullRadio)
	m.perform([]string{"die", "a-b"})
	m.perform([]string{"link", "b-d"})
	if m.run(10 * time.Second); m.label(m.phones[0]) != m.label(m.phones[3]) {
		t.Errorf("the pieces have not merged:\n%v", m)
	}
}

func TestAnOrphanOnAFullMediumAsksForNoCopies(t *testing.T) {
	for _, load := range []tree.Load{{}, fullRadio} {
		m := meshLedByFirst(t, 4)
		m.perform([]string{"link", "a-c-d"})
		m.run(5 * time.Second)
		m.perform([]string{"link", "a-b-d"})
		m.run(5500 * time.Millisecond)
		m.setLoad(load)
		m.perform([]string{"cut", "a-b"})
		if m.run(3 * step); !m.phones[1].Orphan() || m.eager(3, 1) == load.Thrifty() {
			t.Errorf("with a load of %+v:\n%v", load, m)
		}
	}
}

// Phone c is half of its range from the root, and near b.
func TestLeavesTakeShortLinksAndTheTrunkLongOnes(t *testing.T) {
	for _, c := range []struct {
		below   int
		density float64
		parent  int
	}{{0, 0, 1}, {400, 0.5, 0}, {400, 3, 1}} {
		m := meshLedByFirst(t, 3)
		m.perform([]string{"link", "a-b-c-a"})
		for i := 3; i < 3+c.below; i++ { // one at a time, so that none takes over as the root
			m.phones = append(m.phones, &phone{number: i})
			for m.boot(i); m.label(m.phones[i]) > m.label(m.phones[0]); { // nor by lot
				m.boot(i)
			}
			m.link((i+1)/2, i, step)
			m.run(2 * time.Second / time.Duration(i-2))
		}
		for _, e := range []*end{m.end(1, 0), m.end(2, 1)} {
			e.at.SetSignal(e.slot, link.Signal{DBm: -50, Readings: 10})
		}
		m.phones[2].SetSignal(m.end(2, 0).slot, link.Signal{DBm: -79, Readings: 10})
		m.setLoad(tree.Load{Scarcity: 1, Density: c.density})
		if m.run(5 * time.Second); m.parent(m.phones[2]) != m.phones[c.parent] {
			t.Errorf("with %d phones below it at a density of %v, the parent of c is %v", c.below, c.density, m.parent(m.phones[2]))
		}
	}
}

// Otherwise each change of a fare upstream looks like a short cut to everyone below.
func TestBeaconsNameTheirHeartbeatInADeepTreeWithoutLanes(t *testing.T) {
	m := newMesh(t, 130, 1)
	for i := range len(m.phones) - 1 {
		m.link(i, i+1, step)
	}
	// Word of the depth gains a hop a heartbeat, so it takes longer where the root is near an end.
	for m.run(20 * time.Second); !scale.Hops(m.phones[0].Depth()).Long() && m.now < 2*time.Minute; {
		m.run(time.Second)
	}
	if end := m.phones[0]; end.Wide() || end.Place(m.now).Beacon.Beat == 0 {
		t.Errorf("%d hops deep, the beacon is %+v", end.Depth(), end.Place(m.now).Beacon)
	}
}

// way is a neighbour's offer to a leaf.
type way struct {
	hops uint32
	dBm  float32
}

// leafBetween is a node on two links, of which the first has had a jam since the fourth of eight heartbeats.
func leafBetween(t *testing.T, scarcity float64, ways [2]way, wait time.Duration, traffic float64) *phone {
	node := newMesh(t, 1, 1).phones[0]
	node.SetLoad(0, tree.Load{Scarcity: scarcity})
	for s, w := range ways {
		node.Linked(0, link.Slot(s))
		node.SetSignal(link.Slot(s), link.Signal{DBm: w.dBm, Readings: 10})
	}
	for beat := uint32(1); beat <= 8; beat++ {
		for s, w := range ways {
			node.Heard(time.Duration(beat)*tree.Heartbeat, link.Slot(s), &wire.Advert{
				Label: wire.Label{Rank: 9, Root: 1}, Beat: beat, Distance: w.hops * tree.Hop,
			}, step)
		}
		if beat == 4 {
			node.SetJam(0, wait, traffic)
		}
	}
	return node
}

func TestTreeOnScarceAirGoesRoundAJammedRelay(t *testing.T) {
	for name, c := range map[string]struct {
		scarcity float64
		wait     time.Duration
		parent   link.Slot
	}{"free air": {0, 400 * time.Millisecond, 0}, "full air alone": {1, 50 * time.Millisecond, 0}, "a jam": {1, 400 * time.Millisecond, 1}} {
		if node := leafBetween(t, c.scarcity, [2]way{{20, -40}, {23, -40}}, c.wait, 0); node.Parent() != c.parent {
			t.Errorf("%s: the parent is %d", name, node.Parent())
		}
	}
}

// A wait of 190 ms lets a link bring 86 KB a second. The second neighbour is 40 m away.
func TestLeafLeavesAShortLinkOnlyIfItCannotKeepUp(t *testing.T) {
	for name, c := range map[string]struct {
		scarcity, traffic float64
		parent            link.Slot
	}{"free air": {0, 100_000, 0}, "light traffic": {1, 30_000, 0}, "too much": {1, 100_000, 1}} {
		node := leafBetween(t, c.scarcity, [2]way{{20, -55}, {23, -80}}, 190*time.Millisecond, c.traffic)
		if node.Parent() != c.parent {
			t.Errorf("%s: the parent is %d", name, node.Parent())
		}
	}
}

// Phone b is 30 m from the root. Phone c is beside b, and 32 m from the root.
func TestLeafHangsOnANearLeafWhoseAirIsSpentAnyway(t *testing.T) {
	m := meshLedByFirst(t, 3)
	m.perform([]string{"link", "a-b-c-a"})
	for e, dBm := range map[*end]float32{m.end(1, 0): -77, m.end(2, 0): -77.5, m.end(2, 1): -50} {
		e.at.SetSignal(e.slot, link.Signal{DBm: dBm, Readings: 10})
	}
	m.setLoad(tree.Load{Scarcity: 1})
	if m.run(10 * time.Second); m.parent(m.phones[2]) != m.phones[1] {
		t.Errorf("the parent of c is %v", m.parent(m.phones[2]))
	}
}

// Phone c hangs on the root, and could go by b.
func TestChildLeavesALinkThatCannotKeepUpAndIsSlowToComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		scarcity float64
		wait     time.Duration
		parent   int
	}{"free air": {0, 2 * time.Second, 0}, "a wave's wait": {1, 400 * time.Millisecond, 0}, "a growing queue": {1, 2 * time.Second, 1}} {
		m := meshLedByFirst(t, 3)
		m.perform([]string{"link", "a-b-c-a"})
		for _, e := range []*end{m.end(1, 0), m.end(2, 0), m.end(2, 1)} {
			e.at.SetSignal(e.slot, link.Signal{DBm: -50, Readings: 10})
		}
		m.setLoad(tree.Load{Scarcity: c.scarcity})
		m.run(5 * time.Second)
		root, slot := m.phones[0], m.end(0, 2).slot
		root.SetQueue(slot, c.wait, time.Second)
		for range 10 {
			m.run(time.Second)
			root.SetQueue(slot, 0, time.Second)
		}
		if m.parent(m.phones[2]) != m.phones[c.parent] {
			t.Errorf("%s: the parent of c is %v", name, m.parent(m.phones[2]))
		}
	}
}

func TestWordOfFullAirCountsOnlyIfMuchOfALargeClusterBearsItOut(t *testing.T) {
	for name, c := range map[string]struct {
		phones, thrifty uint32
		flags           wire.AdvertFlags
		want            float64
	}{
		"small": {200, 200, 0, 0}, "a few of a middling one": {1000, 100, 0, 0}, "much of that": {1000, 300, 0, 1},
		"with side lanes": {4000, 0, wire.Wide, 0}, "too thrifty for them": {4000, 0, 0, 1},
	} {
		node := newMesh(t, 1, 1).phones[0]
		node.Linked(0, 0)
		node.Heard(time.Second, 0, &wire.Advert{
			Label: wire.Label{Rank: 9, Root: 1}, Beat: 1, Total: c.phones, Thrifty: c.thrifty, Flags: c.flags, Side: wire.Side{Crowding: 255},
		}, step)
		if node.MeshCrowding() != 1 || node.CommonCrowding() != c.want {
			t.Errorf("%s: it hears %v, and believes %v", name, node.MeshCrowding(), node.CommonCrowding())
		}
	}
}

func TestEachStepOfTheDearestPriceCrossesTheTreeAtOnce(t *testing.T) {
	m := newMesh(t, 20, 1)
	for i := range len(m.phones) - 1 {
		m.link(i, i+1, step)
	}
	m.run(20 * time.Second)
	for _, from := range []int{0, 19} { // one of them is up the tree
		for _, price := range []time.Duration{2 * time.Second, 2*time.Second - wire.PriceStep, wire.PriceStep, 0} {
			m.phones[from].SetLoad(m.now, tree.Load{Price: price})
			if m.run(40 * step); m.phones[19-from].MeshPrice() != price {
				t.Errorf("a price of %v at phone %d is %v at the far end", price, from, m.phones[19-from].MeshPrice())
			}
		}
	}
}

func TestPriceFarBelowTheDearestWaitsForAHeartbeat(t *testing.T) {
	m := meshLedByFirst(t, 2)
	m.perform([]string{"link", "a-b"})
	m.phones[0].SetLoad(m.now, tree.Load{Price: 2 * time.Second})
	m.run(5 * time.Second)
	for price, want := range map[time.Duration]bool{time.Second / 2: false, 3 * time.Second: true} {
		if m.phones[1].SetLoad(m.now, tree.Load{Price: price}); m.phones[1].Pressing(m.end(1, 0).slot) != want {
			t.Errorf("beside 2 s, whether %v is pressing is not %v", price, want)
		}
	}
}
