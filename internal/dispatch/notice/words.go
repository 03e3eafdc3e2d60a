package notice

import (
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// outdatedS is when the words of a long cancellation gave way to a later order, or zero. A short one's are never in
// force, so no order is lost if that is about something else, and they can still be read.
func (r *reading) outdatedS(s *said) (atS int64) {
	stem, isWords := strings.CutSuffix(s.name, WordsMark)
	cancel := r.alerts.byTopic[topic{s.office, stem}]
	if !isWords || !strings.HasPrefix(stem, AlertPrefix) || s.withdrawn() || s.expired(r.nowS) {
		return 0
	}
	for _, other := range r.official {
		if other.office != s.office || other.text.parts == nil || other.text.first().priority == call.Low {
			continue
		}
		later := other.text.seq > s.text.seq || other.when > s.when && !other.withdrawn() // one desk's clock may be behind the issuer's
		if n := r.alerts.notices[other]; n != nil {
			later = !n.Clear && !n.alert.Cancel && other.text.seq >= s.text.seq && !elsewhere(n, cancel)
		}
		if whenS := max(min(int64(other.when), r.nowS)-1, 1); later && (atS == 0 || whenS < atS) {
			atS = whenS
		}
	}
	return atS
}

// elsewhere reports whether an order is plainly for other places than a cancellation.
func elsewhere(order *relayed, cancel *alert) bool {
	return cancel != nil && cancel.Coded && order.alert.Coded &&
		!slices.ContainsFunc(cancel.Sections, func(s Section) bool { return places{}.add(s.Places).hasAny(order.Places) })
}
