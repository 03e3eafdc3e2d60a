package tree_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	slots = 8
	step  = 10 * time.Millisecond
)

type phone struct {
	*tree.Tree
	number int
	ends   [slots]*end
}

// end is one end of a link, with the adverts that are on their way to it.
type end struct {
	at     *phone
	slot   link.Slot
	far    *end
	delay  time.Duration
	dead   bool // nothing arrives any more, and the phone may not know
	coming []timedAdvert
}

type timedAdvert struct {
	wire.Advert
	due time.Duration
}

// mesh is trees joined by ordered links.
type mesh struct {
	t      *testing.T
	now    time.Duration
	phones []*phone
	random *rand.Rand
	check  func() // after every event
	median bool   // see typicalTrip
}

func newMesh(t *testing.T, phones int, seed uint64) *mesh {
	m := &mesh{t: t, random: rand.New(rand.NewPCG(seed, uint64(mark.Shift))), check: func() {}}
	for i := range phones {
		m.phones = append(m.phones, &phone{number: i})
		m.boot(i)
	}
	return m
}

func (m *mesh) boot(i int) { m.phones[i].Tree = tree.New(m.now, link.ID(i+1), slots, m.random) }

func (m *mesh) end(a, b int) *end {
	for _, e := range m.phones[a].ends {
		if e != nil && e.far.at.number == b {
			return e
		}
	}
	return nil
}

func (m *mesh) link(a, b int, delay time.Duration) {
	ends := [2]*end{{at: m.phones[a], delay: delay}, {at: m.phones[b], delay: delay}}
	for i, e := range ends {
		e.slot, e.far = link.Slot(slices.Index(e.at.ends[:], nil)), ends[1-i]
		if e.slot == link.None || a == b || m.end(e.at.number, e.far.at.number) != nil {
			return
		}
	}
	for _, e := range ends {
		e.at.ends[e.slot] = e
		e.at.Linked(m.now, e.slot)
		e.at.Identify(e.slot, link.ID(e.far.at.number+1))
	}
}

func (e *end) kill() { e.dead, e.far.dead = true, true }

// lose tells one end that its link has gone.
func (m *mesh) lose(e *end) {
	if e.kill(); e.at.ends[e.slot] == e {
		e.at.ends[e.slot] = nil
		e.at.Lost(m.now, e.slot)
		m.check()
	}
}

func (m *mesh) run(period time.Duration) {
	for until := m.now + period; m.now < until; {
		m.now += step
		for _, p := range m.phones {
			m.act(p)
		}
	}
}

func (m *mesh) act(p *phone) {
	for _, e := range p.ends {
		for ; e != nil && !e.dead && len(e.coming) > 0 && e.coming[0].due <= m.now; e.coming = e.coming[1:] {
			p.SetTrip(e.slot, 2*e.delay, 2*e.delay)
			p.Heard(m.now, e.slot, &e.coming[0].Advert, m.typicalTrip(e))
			m.check()
		}
	}
	if m.now >= p.Due() {
		p.Tick(m.now)
		if m.check(); p.Due() <= m.now {
			m.t.Fatalf("at %v phone %d asks for another tick at once", m.now, p.number)
		}
	}
	for s := range p.Owed().All() {
		advert := p.Advert(s)
		parsed, err := wire.ParseAdvert(wire.AppendAdvert(nil, &advert))
		if err != nil {
			m.t.Fatalf("phone %d made an advert that cannot be read: %+v", p.number, advert)
		}
		far := p.ends[s].far
		far.coming = append(far.coming, timedAdvert{parsed, m.now + far.delay})
	}
}

// typicalTrip is the round trip that comes with an advert: its own link's, or the median, which a node gives.
func (m *mesh) typicalTrip(by *end) time.Duration {
	if !m.median {
		return 2 * by.delay
	}
	var trips []time.Duration
	for _, e := range by.at.ends {
		if e != nil {
			trips = append(trips, 2*e.delay)
		}
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}

// parent is nil for a root or an orphan.
func (m *mesh) parent(p *phone) *phone {
	if p.Parent() == link.None || p.Orphan() {
		return nil
	}
	return p.ends[p.Parent()].far.at
}

func (m *mesh) label(p *phone) uint32 { return p.Place(m.now).Beacon.Root }
