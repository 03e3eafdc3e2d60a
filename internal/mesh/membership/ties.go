package membership

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Where phones are few, a group can have all the links that it wants among itself, and hang on one. A slow radio takes
// 10 s or more to find that this has broken and to dial, and as long again to catch up. So under traffic neighbours tell
// each other their ties, and a node links to the phones in range that its neighbours do not reach.
// journal/design/thin-places.md has the figures.

// TellTies returns the phones that the node is linked to, and the links that have yet to hear of them. The caller sends that.
func (v *Views) TellTies(now time.Duration) (ties wire.Ties, owed link.Set) {
	if !v.underTraffic(now) {
		return ties, 0
	}
	live := v.up &^ v.place.Silent
	for s := range live.All() {
		ties.Add(v.slots[s].id)
	}
	for s := range live.All() {
		owed.Put(s, v.slots[s].toldTies != ties)
		v.slots[s].toldTies = ties
	}
	return ties, owed
}

// OnTies takes the same from a neighbour.
func (v *Views) OnTies(s link.Slot, ties wire.Ties) {
	if v.slots[s].ties = ties; v.thin() {
		v.Wake()
	}
}

func (v *Views) underTraffic(now time.Duration) bool { return now < v.news.born+freshFor }

// thin reports whether few phones are in range.
func (v *Views) thin() bool { return v.whole && v.lastSeen < crowdPhones }

// shared counts the neighbours that are linked to a phone, and reports whether that is too few.
// It cannot tell while one of them has not told its ties.
func (v *Views) shared(now time.Duration, id link.ID) (count int, few bool) {
	if !v.thin() || !v.underTraffic(now) || len(v.slots) <= 2 {
		return 0, false
	}
	for s := range (v.up &^ v.place.Silent).All() {
		if ties := &v.slots[s].ties; *ties == (wire.Ties{}) {
			return 0, false
		} else if ties.Has(id) {
			count++
		}
	}
	return count, count < len(tiePoints)
}

// tieValue is the value of a phone as another way round a break, in a slot of some worth.
func (v *Views) tieValue(now time.Duration, p *peer, worth float64) float64 {
	const full = 0.6
	count, few := v.shared(now, p.ID)
	switch load := v.cfg.Tree.Load(); {
	case !few, p.hub(), v.Hub(now), worth >= tiePoints[count].worth:
	case load.Toll > 0, p.Toll > 0: // one that is catching up makes no way round
	case count > 0 && load.Fullness >= full: // the radio has no room for the search that a third way would begin with
	case (worth > 0 || p.Room == wire.SpareLink) && !v.moving(): // or phones that stand still would take each other's slots for ever
	case v.moving(), now < p.metAt+restlessFor: // where nothing moves, more links only add announcements
		return tiePoints[count].value
	}
	return 0
}

// tieWorth is what that adds to the worth of a spare link.
func (v *Views) tieWorth(now time.Duration, s link.Slot) float64 {
	if count, few := v.shared(now, v.slots[s].id); few {
		return tiePoints[count].worth
	}
	return 0
}
