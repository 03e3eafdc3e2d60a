package credit

import "math"

const (
	// A place that is over full is believed to carry what it does carry, within learnIn seconds.
	learnIn = 4.0
	// One that is not, and is used to over testedAt of what is known, is tried with growth more in each Word.Memory.
	testedAt, growth = 0.6, 0.3
	// What was learnt gives way to the guess over forgetIn seconds.
	forgetIn = 120.0
	// At a strain of shutAt no status is let in.
	shutAt = 4.0
)

// Reading is what a place sees of itself.
type Reading struct {
	Guess   float64 // what such a place carries, before any traffic
	Least   float64 // what no strain takes from it
	Carried float64 // fresh messages of late
	SOS     float64 // of those
	Lag     float64 // see Word
	Strain  float64 // its queue, as a multiple of that of a place which is just full
}

// Gauge finds the room of a place that cannot read its rate off, such as shared air. The zero Gauge is ready.
type Gauge struct{ factor float64 } // the logarithm of what is known, over the guess

// Room takes a reading, and returns the room for status.
func (g *Gauge) Room(elapsed float64, r Reading) float64 {
	step, used := min(elapsed, 1), r.Carried/(r.Guess*math.Exp(g.factor))
	switch {
	case r.Strain > 1 && used < 1:
		g.factor += math.Log(max(used, 0.5)) * min(r.Strain-1, 1) * step / learnIn
	case r.Strain < 1 && used > testedAt:
		g.factor += growth * (1 - r.Strain) * step / Word{Lag: r.Lag}.Memory()
	}
	g.factor = max(g.factor*math.Exp(-elapsed/forgetIn), math.Log(r.Least/r.Guess))
	open := min(max((shutAt-r.Strain)/(shutAt-1), 0), 1)
	return max(open*(r.Guess*math.Exp(g.factor)-r.SOS), r.Least-r.SOS, 0)
}
