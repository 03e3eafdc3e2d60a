package flow

import (
	"cmp"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/trial"
	"floodlight.example/floodlight/internal/mesh/wire"
)

type fullness struct {
	full                bool
	toldFull, fullPeers link.Set
}

func (f *Flow) reviewFull() {
	at := cmp.Or(trial.V["full"], 0.75)
	if f.full {
		at -= 0.15
	}
	f.full = f.Medium.Slow() && f.Medium.Use() > at && f.oldRate >= 1
	for s := range f.Up().All() {
		if f.toldFull.Has(s) != f.full {
			f.toldFull.Put(s, f.full)
			v := byte(0)
			if f.full {
				v = 1
			}
			f.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowFull), v})
		}
	}
}

func (f *Flow) Full() bool          { return f.full }
func (f *Flow) FullPeers() link.Set { return f.fullPeers }

func (f *Flow) Yields(from link.Slot) bool {
	if !trial.On("yield") || !f.Medium.Slow() || f.Medium.Use() < trial.V["yield"] || !f.catchUp.Lacking().Has(from) {
		return false
	}
	to := f.Tree.Bridges()
	if trial.On("yany") {
		to = f.Tree.Branches() &^ f.catchUp.Lacking() &^ f.presence.Fellows()
	}
	for s := range (to &^ link.Only(from)).All() {
		if f.Queue.Queued(s) > int(cmp.Or(trial.V["yq"], 24)) {
			return true
		}
	}
	return false
}
