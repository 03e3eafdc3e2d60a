package admission

import (
	"floodlight.example/floodlight/internal/support/knob"
)

// origins counts the origins that share the status which a node hears, each by how much it sends:
// two runaways among a hundred modest phones count as little over two. That is the square of the
// sum of their bytes, over the sum of the squares, which is Alon, Matias and Szegedy's sketch.
type origins struct {
	bytes float32
	alone float32     // the squares of single messages, which say nothing of who sends how much
	sums  [64]float32 // each origin adds to one of them, or takes from it
}

func (o *origins) add(origin byte, bytes float64) {
	o.bytes, o.alone = o.bytes+float32(bytes), o.alone+float32(bytes*bytes)
	if origin >= 128 {
		bytes = -bytes
	}
	o.sums[int(origin)%len(o.sums)] += float32(bytes)
}

func (o *origins) fade(kept float64) {
	o.bytes, o.alone = o.bytes*float32(kept), o.alone*float32(kept*kept)
	for i := range o.sums {
		o.sums[i] *= float32(kept)
	}
	if o.bytes < 1 {
		*o = origins{}
	}
}

func (o *origins) count() float64 {
	squares := float32(0)
	for _, sum := range o.sums {
		squares += sum * sum
	}
	if knob.On['n'] {
return max(float64((o.bytes*o.bytes-o.alone)/max(squares-o.alone, o.alone, 1)), 1)
}
	return max(float64((o.bytes*o.bytes-o.alone)/max(squares-o.alone, o.alone/4, 1)), 1)
}
