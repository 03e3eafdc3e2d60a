package membership

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/support/mark"
)

// On the Bluetooth between phones, scans are seconds apart, and a dial takes as long to fail as to succeed. A phone that
// moves loses its links together, and would spend that time on those that it has just left behind.
// journal/design/slow-breaks.md has the figures.

// gone reports whether the last scan had room for a phone, and did not show it.
func (v *Views) gone(p *peer) bool {
	return p.missed > 0 && v.lastSeen < v.mostSeen && mark.On("vain-dials") && v.cfg.Node.Slow()
}

// takeRoll follows a scan, of whose phones some were in the one before too. A scan that had room, or showed much the same
// few phones, has shown all in range. The others have left: a boat would go on counting a town for a minute, and leave its calls to that.
func (v *Views) takeRoll(again int) {
	v.whole = v.cfg.Node.Slow() && !v.filtering && (v.lastSeen <= v.mostSeen*2/3 || v.lastSeen < crowdPhones && 3*again >= 2*v.lastSeen)
	for i := 0; v.whole && i < len(v.passive); i++ {
		v.passive[i].away = v.passive[i].missed > 0
	}
}

// vain reports whether a slot's phone has gone.
func (v *Views) vain(s link.Slot) bool {
	p := v.peerOf(s)
	return p != nil && v.gone(p)
}

// givesWay reports whether the node gives up its own dial for one that has crossed it, whatever their ids. A dial takes
// seconds, and its own has not got as far, and may never do. Both ends may give way in one instant, so each does so once.
func (v *Views) givesWay(caller *peer) bool {
	gives := !caller.gaveWay && v.cfg.Node.Slow() && mark.On("first-dial-wins")
	caller.gaveWay = caller.gaveWay || gives
	return gives
}

// doubt is the points by which a phone ranks lower, for the scans that have not shown it. A node that stands still adds
// some by lot. Phones that come back together see the same beacons, and would all fetch from the same few.
func (v *Views) doubt(p *peer) float64 {
	switch {
	case !v.cfg.Node.Slow():
		return 0
	case v.moving():
		return missedCost * float64(p.missed)
	}
	return missedCost*float64(p.missed) + mark.Or("dials-by-lot", lotCost*v.cfg.Rand.Float64(), 0)
}

// deadEnd reports whether a link leads only to phones that hang on the node, and so is no way round a break.
func (v *Views) deadEnd(s link.Slot) bool {
	t := v.cfg.Tree
	return s != t.Parent() && (t.Bridges() & t.Branches()).Has(s) && v.cfg.Node.Slow()
}

// leaveFellows closes the spare links to phones that are catching up too, once the node has another to fetch from.
// Each would be told of all that the node fetches (journal/design/return.md).
func (v *Views) leaveFellows(now time.Duration) {
	fellows, t := v.up.Where(v.cfg.Node.Fellow), v.cfg.Tree
	if v.up&^fellows&^v.place.Silent == 0 {
		return
	}
	for s := range (fellows &^ t.Branches() &^ t.Bridges()).All() {
		v.Close(now, s, reason.CloseSwapped)
	}
}
