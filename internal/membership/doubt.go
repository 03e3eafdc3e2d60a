package membership

import (
	"time"

	"floodlight.example/floodlight/internal/link"
)

// Anyone can put a foreign label in a beacon. These limits keep such a lie from costing a node its links.
const (
	// A node that is in a crowd answers this many beacons at once, and then one each spacing.
	mergeBurst   = 3
	mergeSpacing = 6 * time.Second
	// mergeTrial is how long a link made for a merge counts as that one slot.
	mergeTrial = 4 * time.Second
	// crowdPhones is how many phones of its own piece a node hears in a crowd.
	crowdPhones = 12
	// refusalsBelieved is how many dials in a row may fail at a phone that says it has a free slot.
	refusalsBelieved = 4
)

// mayMerge reports whether the node can afford another dial to another piece.
func (v *Views) mayMerge(now time.Duration) bool {
	if !v.inCrowd() || len(v.slots) <= 2 {
		return true
	}
	for s := range v.taken.All() {
		if sl := &v.slots[s]; sl.merging && (!v.up.Has(s) || now < sl.since+mergeTrial) {
			return false
		}
	}
	return now >= v.mergeAt-(mergeBurst-1)*mergeSpacing && (v.free() > 0 || v.up.Len() > 2)
}

// inCrowd reports whether many phones of the node's own piece are in range. Such a node is seldom another
// piece's only way in, and can always be joined to its own, so it gives one slot at a time to merging.
func (v *Views) inCrowd() bool {
	kin := 0
	for i := range v.passive {
		if p := &v.passive[i]; v.scans-p.scan < memoryScans && (p.apartSince == link.Never || v.up == 0) {
			kin++
		}
	}
	return kin >= crowdPhones
}

func (v *Views) dialToMerge(now time.Duration, p *peer) {
	v.dial(now, p)
	v.slots[v.slotOf(p.addr)].merging = true
	v.mergeAt = min(max(v.mergeAt, now)+mergeSpacing, now+mergeBurst*mergeSpacing)
}

// doubtful reports whether a phone keeps refusing dials that it says it has room for. No link is cut for it.
// Away from crowds it may only be unlucky, and have no other way in.
func (v *Views) doubtful(p *peer) bool {
	return p.failures >= refusalsBelieved && p.Free > 0 && v.inCrowd()
}
