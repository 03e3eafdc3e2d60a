package link

import "time"

// A thin path carries SOS alone, which includes the acts and orders that travel as SOS. To fit status to it would stop
// everybody's. journal/design/thin-lines.md has the trials.

const (
	// A path is thin under thinRate, which is what 5 kbit/s leaves of a frame, and until it is found to have wideRate.
	thinRate, wideRate = 550, 700
	// No probe crosses such a path in under thinTrip.
	thinTrip = 100 * time.Millisecond
	// thinCost is the hops by which a thin path loses to any other.
	thinCost = 64
)

// Thinness says why a path is thin. Its number is on the wire, and the greater of the two ends' holds.
type Thinness uint8

// The causes.
const (
	NotThin Thinness = iota
	ThinByRate
	ThinByMark // the operator's
)

// OwnThinness is this end's word.
func (p *Path) OwnThinness() Thinness {
	switch {
	case p.Marked:
		return ThinByMark
	case p.tooThin && p.Narrow():
		return ThinByRate
	}
	return NotThin
}

// Thinness is that of the link.
func (p *Path) Thinness() Thinness { return max(p.OwnThinness(), p.TheirThinness) }

// Thin reports whether the link carries SOS alone.
func (p *Path) Thin() bool { return p.Thinness() != NotThin }

// reviewThinness takes a survey's result. A busy radio can make one of those seem thin, but not two, nor the least round trip.
func (p *Path) reviewThinness(rate float64) {
	p.tooThin = p.tooThin || rate < thinRate && (p.Trips.Floor() >= thinTrip || p.found > 0 && p.found < wideRate)
}
