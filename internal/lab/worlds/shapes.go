package worlds

import (
	"math"
	"slices"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// shape places phones, and returns the pivots: those that others depend on, where faults hurt most.
type shape struct {
	name  string
	build func(*builder) (pivots []int)
}

func shapes() []shape {
	return []shape{
		{"chain", (*builder).chain},
		{"scatter", (*builder).scatter},
		{"grid", (*builder).grid},
		{"camps", (*builder).camps},
		{"rafts", (*builder).rafts},
		{"ferries", (*builder).ferries},
		{"wanderers", (*builder).wanderers},
		{"crowds", (*builder).crowds},
		{"hubs", (*builder).hubs},
		{"relays", (*builder).relays},
		{"tree", (*builder).tree},
		{"ring", (*builder).ring},
		{"shifting", (*builder).shifting},
	}
}

// earlyS is a time that leaves a minute of the run, so that what follows from it is judged.
func (b *builder) earlyS() float64 { return b.uniform(5, b.DurationS-62) }

// chain makes nearly every link a sole bridge, often at the lossy edge of the range.
func (b *builder) chain() []int {
	x, closest := 0.0, pick(b, 0.4, 0.6, 0.95)
	for range b.count(2, 45) {
		b.phone(x, 0)
		x += b.Radio.RangeM * b.uniform(closest, 0.99)
	}
	return b.everyone()
}

// scatter is near the density at which random phones only just hang together.
func (b *builder) scatter() []int {
	phones, neighbours, stretch := b.count(15, 90), b.scale(4, 14), b.scale(1, 3)
	side := b.Radio.RangeM * math.Sqrt(math.Pi*float64(phones)/neighbours)
	for range phones {
		b.phone(b.uniform(0, side*stretch), b.uniform(0, side/stretch))
	}
	return b.everyone()
}

func (b *builder) grid() []int {
	rows, columns, gap := b.count(2, 6), b.count(3, 12), b.Radio.RangeM*pick(b, 0.45, 0.7, 0.98)
	for i := range rows * columns {
		b.phone(float64(i/rows)*gap, float64(i%rows)*gap)
	}
	return b.everyone()
}

// huddle adds phones that are all close to a point.
func (b *builder) huddle(x, y float64, size int) []int {
	members := make([]int, size)
	for i := range members {
		members[i] = b.phone(b.around(x, y, 0.15*b.Radio.RangeM))
	}
	return members
}

// camps are out of each other's range, with one phone halfway between each two, which may come late.
func (b *builder) camps() (pivots []int) {
	gap := 1.6 * b.Radio.RangeM
	b.huddle(0, 0, b.count(5, 25))
	for i := range b.count(1, 4) {
		x := float64(i+1) * gap
		b.huddle(x, 0, b.count(5, 25))
		if pivots = append(pivots, b.phone(x-gap/2, pick(b, 0, 2*gap))); b.Phones[pivots[i]].Y > 0 {
			b.move(b.earlyS(), pivots[i], x-gap/2, 0)
		}
	}
	return pivots
}

// rafts fill their caps apart, and drift into a row whose ends barely touch. Some drift off again.
func (b *builder) rafts() []int {
	gap, arrival := b.Radio.RangeM*b.uniform(1, 1.2), b.earlyS()
	for i := range b.count(2, 7) {
		away, leaves := float64(i%2)*2*gap, b.chance(0.15)
		for _, boat := range b.huddle(float64(i)*gap, away, b.count(5, 16)) {
			p := &b.Phones[boat]
			p.Role = scenario.Boat
			b.move(arrival/2, boat, p.X, p.Y)
			b.move(arrival, boat, p.X, p.Y-away)
			if leaves {
				b.move(arrival+20, boat, p.X, p.Y-away)
				b.move(arrival+30, boat, p.X, p.Y-4*gap)
			}
		}
	}
	return b.everyone()
}

// ferries carry messages between islands that never touch, and then moor.
func (b *builder) ferries() (pivots []int) {
	islands, gap := b.count(2, 4), 4*b.Radio.RangeM
	for i := range islands {
		b.huddle(float64(i)*gap, 0, b.count(2, 14))
	}
	port := func() (float64, float64) { return b.around(float64(b.rng.IntN(islands))*gap, 0, 0.8*b.Radio.RangeM) }
	for range b.count(1, 5) {
		x, y := port()
		boat := b.phone(x, y)
		b.Phones[boat].Role, pivots = scenario.Boat, append(pivots, boat)
		for t, moored := b.uniform(0, 15), pick(b, b.earlyS(), b.DurationS); t < moored; t += b.scale(0.5, 15) {
			b.move(t, boat, x, y)
			x, y = port()
			t += b.scale(1, 12)
			b.move(t, boat, x, y)
		}
	}
	return pivots
}

// wanderers keep breaking links, and some of them settle where they happen to be.
func (b *builder) wanderers() []int {
	phones, restless := b.count(12, 60), b.uniform(0.2, 1)
	radius := b.Radio.RangeM * math.Sqrt(float64(phones)/b.scale(5, 15))
	for range phones {
		phone := b.phone(b.around(0, 0, radius))
		if !b.chance(restless) {
			continue
		}
		for t, settled := b.scale(2, 30), pick(b, b.earlyS(), b.earlyS(), b.DurationS); t < settled; t += b.scale(2, 30) {
			x, y := b.around(0, 0, radius)
			b.move(t, phone, x, y)
		}
	}
	return b.everyone()
}

func (b *builder) crowds() []int {
	together := b.earlyS()
	return b.crowdRow(b.count(2, 5), func() int { return b.count(5, 30) }, func() float64 { return pick(b, together, b.earlyS()) })
}

func (b *builder) hubs() []int {
	most, largest := b.count(5, 11), b.count(1, 6)
	return b.hubLine(b.count(1, 4), func() int { return b.count(most-2, most) }, func() int { return b.count(1, largest) })
}

// relays share the outposts, which hear nobody else. No single phone is a cut, but slots are scarce.
func (b *builder) relays() []int {
	relays := b.clique(b.count(2, 4))
	for range len(relays) * b.count(2, 7) {
		outpost := b.phone(0, 0)
		for _, i := range b.rng.Perm(len(relays))[:b.count(1, 2)] {
			b.join(relays[i], outpost)
		}
	}
	return relays
}

// tree has only sole bridges, and is anything from spindly to bushy.
func (b *builder) tree() (pivots []int) {
	reach := b.count(2, 20)
	b.phone(0, 0)
	for range b.count(5, 50) {
		child := b.phone(0, 0)
		parent := b.count(max(0, child-reach), child-1)
		b.contact(pick(b, 0, 0, 0, b.earlyS()), b.DurationS, parent, child)
		pivots = append(pivots, parent)
	}
	return pivots
}

// ring sends traffic the long way round when it is cut.
func (b *builder) ring() []int {
	phones := b.count(5, 50)
	for i := range phones {
		b.phone(0, 0)
		b.contact(0, pick(b, append(slices.Repeat([]float64{b.DurationS}, phones), b.uniform(20, b.DurationS))...), i, (i+1)%phones)
	}
	b.flickers(b.count(0, 6))
	return b.everyone()
}

// shifting swaps one sparse graph for another, amid passing contacts that are not worth a link.
func (b *builder) shifting() []int {
	phones, change := b.count(8, 45), b.earlyS()
	for range phones {
		b.phone(0, 0)
	}
	for _, period := range [][2]float64{{0, change}, {max(0, change+b.uniform(-10, 2)), b.DurationS}} {
		order := b.everyone()
		for i := 1; i < phones; i++ {
			for range b.count(1, 2) {
				b.contact(period[0], period[1], order[i], order[b.count(max(0, i-6), i-1)])
			}
		}
	}
	b.flickers(b.count(0, 6*phones))
	return b.everyone()
}

func (b *builder) flickers(count int) {
	for range count {
		from, pair := b.uniform(0, b.DurationS), b.everyone()
		b.contact(from, from+b.scale(0.5, 30), pair[0], pair[1])
	}
}
