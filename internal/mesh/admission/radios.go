package admission

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// A tree is sure to carry sureShare of a typical radio, at three copies with room for upkeep.
	// No one phone, slow or lying, can take the last leastShare.
	sureShare, leastShare = 0.28, 0.024
	// Upkeep takes more of a slow radio: half, at slowRadio bytes a second.
	slowRadio = 10000.0
	// Shared air is guessed to carry airGuess, which is three quarters of what three channels do in a town.
	// There the floor is that of a radio of crowdRadio, and a slower one runs short before the air does.
	crowdRadio = 36000.0
	// Word of shared air, and a delay that the node has felt itself, count for feltMemory.
	feltMemory = 60 * time.Second
	// SOS that have risen within surgeMemory take their room from status at once.
	surgeMemory = 1500 * time.Millisecond
)

var airGuess = mark.K("guess", 28000)

// radios is what the node knows of the room of the phones' radios, and of the air between them.
type radios struct {
	gauge   credit.Gauge
	reading credit.Reading
	copies  float64 // a typical radio over what the narrowest phone carries
	shared  float64 // from 0 to 1: how surely some air is shared, which outlasts a break
}

// sharesAir reports whether some air is what runs short, and not the radios.
func (a *Admission) sharesAir() bool { return a.shared > 0.5 && a.flow.TypicalRate() > crowdRadio }

// gaugedRoom is the room of both. Every message passes every node, so each gauges that for itself.
func (a *Admission) gaugedRoom(elapsed time.Duration) float64 {
	const (
		chain    = 2   // copies cross a radio where the tree does not branch
		ownPrice = 1.5 // a price that the node shares with its neighbours is no one phone's bad luck
	)
	typical, own := a.flow.TypicalRate(), a.Medium.Crowding()
	copies := min(max(typical/a.Tree.Narrowest().Rate(), 1), 1/leastShare)
	a.copies = max(chain*math.Pow(copies/chain, a.Tree.Phones().OnesWeight()), mark.Or("parted-narrow", fade(elapsed, partedMemory)*a.copies, 0))
	// A slow phone's neighbours can take its delays for the air's, and among thousands some always do.
	if a.shared *= fade(elapsed, feltMemory); !a.Tree.Wide() {
		a.shared = max(a.shared, own)
	}
	if a.Tree.Phones().BorneOutBy(a.Tree.Thrifty()) && mark.On("far-crowd") {
		a.shared = max(a.shared, a.Tree.MeshCrowding())
	}

	left := typical / (typical + slowRadio)
	a.reading = credit.Reading{
		Guess: left * sureShare * typical * min(2/a.copies, 1), Most: left * typical / a.copies, Least: mark.Or("least-share", leastShare*typical, 0),
		SOS: a.sos, Surge: max(a.quickSOS-1.2*a.sos, 0), Delay: a.delay.Seconds(), Lag: a.word.Lag,
	}
	if r := &a.reading; a.sharesAir() {
		r.Guess, r.Shared = min(airGuess, r.Most), true
		r.Least = leastShare * crowdRadio
		r.Price = max(a.Tree.MeshPrice(), times(a.Medium.Spacing(), ownPrice)).Seconds() * a.telling()
	}
	return a.gauge.Room(elapsed.Seconds(), a.reading)
}

// telling is from 0 to 1: how surely dear air means that too much status is being saved.
func (a *Admission) telling() float64 { return mark.Or("wave-price", a.flow.Freshness(), 1) }
