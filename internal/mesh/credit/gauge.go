package credit

import (
	"math"

	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// Up to calmDelay the mesh has room. The guess halves with each halvedBy beyond that, and at shutAt nothing grows.
	calmDelay, halvedBy, shutAt = 1.0, 3.0, 6.0
	// Shared air carries less once it has a queue, so the room stops growing when the dearest air costs steadyPrice.
	steadyPrice = 2.0
	// On the radios status clears only in the room that SOS leave, so its delay counts up to mostSqueeze times.
	mostSqueeze = 3.0
	// The room grows from at least sosPart of what the air carries in SOS, radioSOSPart of what radios do, or leastPart of the guess.
	sosPart, radioSOSPart, leastPart = 0.5, 0.4, 0.07
	// What has been delivered is a mean over at least shownMemory. A delay or a price lengthens that for waryMemory.
	shownMemory, waryMemory = 4.0, 20.0
	// Untried air has untriedRoom times more of that, for a step in the load. But the mean is over untriedMemory more,
	// since a price comes seconds after its cause.
	untriedRoom, untriedMemory = 0.75, 8.0
	// A radio that was measured too low is found out only under load. So status may try probe more, where SOS are few.
	probe = 0.25
	// Air that has proved full is guessed to carry fullPart of what it did then, and at least lowestGuess of the first guess.
	// That gives way to the first over guessMemory.
	fullPart, lowestGuess, guessMemory = 0.7, 0.4, 120.0
)

// Reading is what a node knows of the radios and the air, which cannot tell their room before that is tried.
type Reading struct {
	Shared bool    // the air is what runs short
	Guess  float64 // the traffic that shared air probably carries, or that the radios are sure to
	Most   float64 // the traffic that the radios could carry at best
	Least  float64 // the traffic that no word of a price or a delay takes from them
	SOS    float64 // the load of those, over some seconds
	Surge  float64 // what they take beyond that just now
	Price  float64 // of the dearest air
	Delay  float64 // that queues add to a status
	Lag    float64 // see Word
}

// Gauge finds that room. While all is calm it is the guess, or twice the status that has been delivered. It is less
// as the price or the delay rises, and so settles at what the mesh carries. The zero Gauge is ready.
type Gauge struct {
	shown      float64 // the status that has been delivered
	wary, dear float64 // the worst of late: of the delay beyond calmDelay, and of the price
	short      float64 // by how much the guess has proved too high, as a part of it
	untried    float64 // see Untried; zero on the radios
	lag        float64
}

func (g *Gauge) memory() float64 {
	return shownMemory + g.lag/2 + untriedMemory*g.untried + 2*(g.wary+g.dear)
}

// Hear counts a fresh status.
func (g *Gauge) Hear(bytes float64) { g.shown += bytes / g.memory() }

// Untried is 1 while the air has shown no sign of filling, and 0 once it has lately been about full.
func (g *Gauge) Untried() float64 { return min(max(2-2.5*g.dear/steadyPrice-g.wary, 0), 1) }

// Room takes a reading, and returns the room for status.
func (g *Gauge) Room(elapsed float64, r Reading) float64 {
	kept := math.Exp(-elapsed / waryMemory)
	// A crowd that makes its links fills the air too. That says nothing of what it carries, and is not remembered.
	earned := r.Price * mark.Or("idle-price", min((g.shown+r.SOS)/(leastPart*r.Guess+1), 1), 1)
	g.lag, g.wary, g.dear = r.Lag, max(kept*g.wary, min(r.Delay, shutAt)-calmDelay), max(kept*g.dear, min(earned, 2*steadyPrice))
	g.shown *= math.Exp(-elapsed / g.memory())
	if g.short *= math.Exp(-elapsed / guessMemory); earned > steadyPrice && mark.On("guess-learns") {
		g.short = max(g.short, 1-max(fullPart*(g.shown+r.SOS)/r.Guess, lowestGuess))
	}

	squeeze, base := min(1+mark.Or("squeeze", r.SOS/(g.shown+1), 0), mostSqueeze), radioSOSPart*r.SOS
	if g.untried = 0; r.Shared {
		squeeze, base, g.untried = 1, sosPart*r.SOS, mark.Or("untried-air", g.Untried(), 0)
	}
	price, more := mark.Or("air-price", r.Price, 0)/steadyPrice, untriedRoom*g.untried
	growth := max(1-squeeze*r.Delay/shutAt, 0) * (1 + 2/(2+g.wary) + more) / (1 + price*min(price, 1))
	grown := max(growth*g.shown-r.Surge, growth*2/(2+more)*max(mark.Or("air-sos-part", base, 0), leastPart*r.Guess))
	guess := r.Guess * (1 - g.short) * min(2*(1-max(g.dear, r.Price)/steadyPrice), 1) * math.Exp2(-max(r.Delay-calmDelay, 0)/halvedBy)
	most := max(r.Most-r.SOS, (1+mark.Or("probe", probe, 0)*g.Untried())*(r.Most-2*r.SOS))
	return max(min(grown, most), guess-r.SOS-r.Surge, r.Least-r.SOS, 1)
}
