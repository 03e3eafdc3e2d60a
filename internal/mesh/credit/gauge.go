package credit

import "math"

// journal/design/credit.md has the trials of these.
var (
	// Up to calmDelay the mesh has room. What it is sure to carry halves with each halvedBy beyond
	// that, and at shutAt it is offered no more than that.
	calmDelay, halvedBy, shutAt = 1.0, 3.0, 6.0
	// Status clears only in the room that SOS leave, so its delay counts up to mostSqueeze times.
	mostSqueeze = 3.0
	// Shared air carries less once it has a queue, so there its price takes the place of that: the room stops growing
	// when the dearest air costs steadyPrice. It grows from at least sosPart of what is carried in SOS.
	steadyPrice, sosPart = float64(2), float64(0.3)
	// What the mesh has delivered is a mean over at least shownMemory.
	shownMemory = float64(4)
	// waryMemory is how long a delay makes the room slow to grow.
	waryMemory = 20.0
	growthBy   = float64(1)
	dearMem    = float64(2)
	lagPart    = float64(0.5)
)

// Reading is what a node knows of the radios and the air, which cannot tell their room before it is tried.
type Reading struct {
	Sure   float64 // the traffic that they carry for certain
	Guess  float64 // the traffic that they probably carry, while air is cheap
	Most   float64 // the traffic that they could carry at best
	Least  float64 // the traffic that no word of a delay takes from them
	SOS    float64 // the present load of those
	Shared float64 // from 0 to 1: how surely an overload will show in Price
	Price  float64 // of the dearest air
	Delay  float64 // that queues add to a status
	Lag    float64 // see Word
}

// Gauge finds their room. While there is no delay that is twice the status that has been delivered, and it is less
// as the delay or the price rises. So it settles at what they carry. The zero Gauge is ready.
type Gauge struct {
	shown float64 // the status that the mesh has delivered
	wary  float64 // the worst delay of late, beyond calmDelay
	dear  float64 // the highest price of late
	lag   float64
}

func (g *Gauge) memory() float64 { return shownMemory + lagPart*g.lag + 2*g.wary + dearMem*g.dear }

// Hear counts a fresh status.
func (g *Gauge) Hear(bytes float64) { g.shown += bytes / g.memory() }

// Shown is the status that the mesh has lately delivered.
func (g *Gauge) Shown() float64 { return g.shown }

// Room takes a reading, and returns the room for status.
func (g *Gauge) Room(elapsed float64, r Reading) float64 {
	g.lag, g.wary = r.Lag, max(g.wary*math.Exp(-elapsed/waryMemory), min(r.Delay, shutAt)-calmDelay)
	g.dear = max(g.dear*math.Exp(-elapsed/waryMemory), min(r.Price, 2*steadyPrice))
	g.shown *= math.Exp(-elapsed / g.memory())

	open := max(1-r.Delay/shutAt*min(1+(1-r.Shared)*r.SOS/(g.shown+1), mostSqueeze), 0)
	growth := (1 + growthBy*2/(2+g.wary)) / (1 + growthBy*r.Price/steadyPrice)
	known := max(r.Sure, r.Guess*min(2*(1-g.dear/steadyPrice), 1))
	return max(
		open*min(max(growth*g.shown+max(growth-1, 0)*(1-r.Shared)*r.SOS/2, growth*r.Shared*sosPart*r.SOS), r.Most-r.SOS),
		math.Exp2(-max(r.Delay-calmDelay, 0)/halvedBy)*known-r.SOS,
		open*open*r.Sure/4, // something to grow from, where SOS take all that is sure
		r.Least-r.SOS, 1)
}
