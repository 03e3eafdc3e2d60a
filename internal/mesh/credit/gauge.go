package credit

import (
	"math"

	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// Up to calmDelay the air has room. Its guess halves with each halvedBy beyond that, and at shutAt nothing grows.
	calmDelay, halvedBy, shutAt = 1.0, 3.0, 6.0
	// Shared air carries less once it has a queue, so the room stops growing when the dearest air costs steadyPrice.
	steadyPrice = 2.0
	// The room grows from at least sosPart of what the air carries in SOS, or leastPart of the guess.
	sosPart, leastPart = 0.5, 0.07
	// What the air has delivered is a mean over at least shownMemory. A delay or a price lengthens that for waryMemory.
	shownMemory, waryMemory = 4.0, 20.0
	// Air that has proved full is guessed to carry fullPart of what it did then, and at least lowestGuess of the first guess.
	// That gives way to the first over guessMemory.
	fullPart, lowestGuess, guessMemory = 0.7, 0.4, 120.0
)

// Reading is what a node knows of shared air, which cannot tell its room before that is tried.
type Reading struct {
	Guess float64 // the traffic that it probably carries
	Most  float64 // the traffic that the radios could carry at best
	Least float64 // the traffic that no word of a price or a delay takes from it
	SOS   float64 // the load of those, over some seconds
	Surge float64 // what they take beyond that just now
	Price float64 // of the dearest air
	Delay float64 // that queues add to a status
	Lag   float64 // see Word
}

// Gauge finds that room. While air is cheap it is the guess, or twice the status that has been delivered. It is less
// as the price or the delay rises, and so settles at what the air carries. The zero Gauge is ready.
type Gauge struct {
	shown      float64 // the status that has been delivered
	wary, dear float64 // the worst of late: of the delay beyond calmDelay, and of the price
	short      float64 // by how much the guess has proved too high, as a part of it
	lag        float64
}

func (g *Gauge) memory() float64 { return shownMemory + g.lag/2 + 2*(g.wary+g.dear) }

// Hear counts a fresh status.
func (g *Gauge) Hear(bytes float64) { g.shown += bytes / g.memory() }

// Untried is 1 while the air has shown no sign of filling, and 0 once it has lately been about full.
func (g *Gauge) Untried() float64 { return min(max(2-2.5*g.dear/steadyPrice-g.wary, 0), 1) }

// Room takes a reading, and returns the room for status.
func (g *Gauge) Room(elapsed float64, r Reading) float64 {
	kept := math.Exp(-elapsed / waryMemory)
	g.lag, g.wary, g.dear = r.Lag, max(kept*g.wary, min(r.Delay, shutAt)-calmDelay), max(kept*g.dear, min(r.Price, 2*steadyPrice))
	g.shown *= math.Exp(-elapsed / g.memory())
	if g.short *= math.Exp(-elapsed / guessMemory); r.Price > steadyPrice && mark.On("guess-learns") {
		g.short = max(g.short, 1-max(fullPart*(g.shown+r.SOS)/r.Guess, lowestGuess))
	}

	growth := max(1-r.Delay/shutAt, 0) * (1 + 2/(2+g.wary)) / (1 + mark.Or("air-price", r.Price, 0)/steadyPrice)
	grown := max(growth*g.shown-r.Surge, growth*max(mark.Or("air-sos-part", sosPart*r.SOS, 0), leastPart*r.Guess))
	guess := r.Guess * (1 - g.short) * min(2*(1-g.dear/steadyPrice), 1) * math.Exp2(-max(r.Delay-calmDelay, 0)/halvedBy)
	return max(min(grown, r.Most-r.SOS), guess-r.SOS-r.Surge, r.Least-r.SOS, 1)
}
