package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knob"
)

// TellTies calls tell for each link that has yet to hear whom the node is linked to.
func (v *Views) TellTies(now time.Duration, tell func(link.Slot, *wire.Ties)) {
	if !v.knitting(now) {
		return
	}
	var ties wire.Ties
	live := v.up &^ v.place.Silent
	for s := range live.All() {
		ties.Add(v.slots[s].id)
	}
	for s := range live.All() {
		if sl := &v.slots[s]; sl.toldTies != ties {
			sl.toldTies = ties
			tell(s, &sl.toldTies)
		}
	}
}

// OnTies takes the same from a neighbour.
func (v *Views) OnTies(s link.Slot, ties wire.Ties) {
	if v.slots[s].ties = ties; v.thin() {
		v.Wake()
	}
}

func (v *Views) knitting(now time.Duration) bool {
	return v.cfg.Node.Slow() && now < v.news.born+freshFor
}

func (v *Views) thin() bool { return v.sparse && (v.lastSeen < crowdPhones || knob.On['w'] && v.lastSeen < 17) }

func (v *Views) shared(now time.Duration, id link.ID) (count int, known bool) {
	if !v.thin() || !v.knitting(now) || len(v.slots) <= 2 {
		return 0, false
	}
	for s := range (v.up &^ v.place.Silent).All() {
		if sl := &v.slots[s]; sl.ties == (wire.Ties{}) {
			return 0, false
		} else if sl.ties.Has(id) {
			count++
		}
	}
	return count, true
}

var _ = slices.Contains[[]int]
