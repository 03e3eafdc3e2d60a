package store

import (
	"slices"

	"floodlight.example/floodlight/internal/store/ledger"
)

// Each new message costs a read of every run that has no filter, and a phone's kernel seldom has those in memory.
// A start reads none, and a large run is written without one. They are made later, once messages are seen to come.

const (
	// filterAfter is how many must have come since the start. They cost about as much as to read a large run through.
	filterAfter = 1000
	// mostFilterBytes is the memory for all filters, which is enough for 16 million messages.
	mostFilterBytes = 16 << 20
)

// beginFilter makes that of the smallest run which has none, since each spares the same reads.
func (s *merger) beginFilter() {
	if s.wake == nil || s.hurried || !s.idle(filtering) || s.next < uint64(s.head.Line[len(s.head.Line)-1].From)+filterAfter {
		return
	}
	room := mostFilterBytes
	var next *run
	var its *ledger.Run
	for _, r := range slices.Backward(s.runs) {
		layer, filed := r.layer.(*ledger.Run)
		if !filed {
			continue
		}
		room -= layer.FilterBytes()
		if layer.FilterBytes() == 0 && layer.Messages() > 0 && !r.filtered && !r.busy && r.bad == nil && r.failures == 0 &&
			(next == nil || layer.Messages() < its.Messages()) {
			next, its = r, layer
		}
	}
	if next == nil || its.Messages() > room {
		return
	}
	next.filtered = true
	next.users++
	var apply func()
	s.aside(filtering, func() error {
		apply, _ = its.FilterLater() // the next read of a bad page reports it
		return nil
	}, func(error) {
		if next.users--; apply != nil && next.bad == nil && next.failures == 0 {
			apply()
		}
	})
}
