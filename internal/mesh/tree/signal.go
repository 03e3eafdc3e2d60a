package tree

import (
	"cmp"
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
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

// fare is what a link of some length would cost the node, as a distance.
func (t *Tree) fare(length float64) uint32 {
	return uint32(length * (t.share() + t.load.Scarcity*length*(trunkFare*t.load.Density+edgeFare*length*length)))
}

// share is the node's part in the fare of the longest link.
func (t *Tree) share() float64 {
	return t.load.Scarcity * (fullFare/float64(t.size) + branchFare*t.load.Density/math.Sqrt(float64(t.size)))
}

// sunk is the part of a link's fare that the node leaves out of its distance. That air is spent whether or not
// another phone hangs on the node, which would otherwise pass over a near leaf for a far relay.
func (t *Tree) sunk(s link.Slot) uint32 {
	return uint32(mark.Or("sunk-fares", sunkPart, 0) * t.load.Scarcity * t.Length(s) * fullFare / float64(t.size))
}

// SetJam gives the time that a neighbour's frames wait beyond others', and the bytes a second of fresh
// messages. Where air is scarce that counts as the hops that it would pay for. A link brings one burst in each such
// wait, and a long one's bursts are small. So as it nears what it can carry, even a leaf leaves it for a longer one.
func (t *Tree) SetJam(s link.Slot, wait time.Duration, traffic float64) {
	n := &t.neighbours[s]
	use := wait.Seconds() * traffic / radio.QueueBytes * max(1, (1+9*n.length)/2)
	strain := mark.Or("strain", t.load.Scarcity, 0) * min(max(use-safeUse, 0), 1)
	hops := float64(min(max(wait-usualWait, 0), worstJam)) / float64(hopTime)
	n.jam = uint32(t.load.Scarcity*Hop*hops + strainLength*strain*strain*t.share())
}

// SetQueue gives the time that fresh messages wait for a link, some time after the last call. Only the sender sees that
// a link cannot keep up. So it charges a toll, for which the neighbour takes another parent, or dials one.
func (t *Tree) SetQueue(s link.Slot, wait, elapsed time.Duration) {
	n := &t.neighbours[s]
	toll := mark.Or("queue-toll", t.load.Scarcity, 0) * queueToll * min(max(wait-usualQueue, 0), worstQueue).Seconds()
	if toll > 2*n.queueToll+Hop {
		t.Owe(link.Only(s))
	}
	n.queueToll = max(toll, n.queueToll*(1-min(float64(elapsed)/float64(queueMemory), 1)))
}

// SetFar names the links that leave the node's own network. They may all share one line, so a node takes a near parent
// if it can. That is no part of its distance, or the one that crosses would be no better a parent than its own far one.
func (t *Tree) SetFar(links link.Set) { t.far = links }

// SetThin names the links that carry no status. So no trouble beyond one holds any back.
func (t *Tree) SetThin(links link.Set) { t.thin = links }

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
