package tree

import (
	"cmp"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/scale"
)

// Long links make short paths, but take the most air and lose the most frames. A link's air is
// spent once, while the hops that it saves count for every phone below it. So where air is scarce,
// those phones share its fare: a leaf goes far round for a short link, and a trunk does not.
// journal/design/shape.md has the figures.

// SetSignal gives the node's own readings of a linked phone.
func (t *Tree) SetSignal(s link.Slot, own link.Signal) {
	n := &t.neighbours[s]
	n.signal, n.length = own, own.With(n.Signal).Length()
}

// Length is that of a link, by the readings of both its ends.
func (t *Tree) Length(s link.Slot) float64 { return t.neighbours[s].length }

// fare is what a link of some length would add to the node's distance.
func (t *Tree) fare(length float64) uint32 {
	shared := fullFare / float64(t.size)
	return uint32(t.load.Scarcity * length * (shared + length*(trunkFare*t.load.Density+edgeFare*length*length)))
}

// SetJam gives the time that a neighbour's frames wait for its own radio. Where air is scarce that counts
// as the hops that it would pay for, so the tree goes round a relay that has too much to send.
// That takes dials, and is worth them only where jams add up.
func (t *Tree) SetJam(s link.Slot, jam time.Duration) {
	if !scale.Hops(t.Depth()).Long() {
		jam = 0
	}
	t.neighbours[s].jam = uint32(t.load.Scarcity * Hop * float64(jam) / float64(hopTime))
}

// SetFar names the links that leave the node's own network. They may all share one line, so a node takes a near parent
// if it can. That is no part of its distance, or the one that crosses would be no better a parent than its own far one.
func (t *Tree) SetFar(links link.Set) { t.far = links }

// inertia is what the duplicates of a change of parent cost, where the medium is scarce and in use.
// As with a fare, the phones below share it.
func (t *Tree) inertia() uint32 {
	return t.fare(moveLength) + uint32(t.load.busy().Seconds()*moveToll*moveSize/float64(moveSize+t.size))
}

// aversion is the distance that a node with hops to spare would add, to be rid of a link's retries.
// It is no part of the distance that others go by. The children of a long path have none, since the
// spine finds its second parents among them. Nor is there any in a side lane, whose long paths it
// would lengthen by a tenth. journal/design/bytes.md has the figures.
func (t *Tree) aversion(l *lane, s link.Slot) uint32 {
	n := &t.neighbours[s]
	if l.number != Main || t.height > thriftHeight || t.SpareHops() < batchSlack || n.Height >= strandHeight {
		return 0
	}
	return uint32(min(max((strongDBm-cmp.Or(n.signal.DBm, unheardDBm))*aversionPerDB, 0), mostAversion))
}
