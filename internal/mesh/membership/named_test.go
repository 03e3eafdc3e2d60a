package membership_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestNamedPeerGetsASlotAndKeepsIt(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare)
		peer := r.kin(wire.OneSlot)
		r.scans(5, peer)
		r.want(r.dialling() == nil, "it has dialled a phone that it has no use for")
		peer.named = true
		r.scans(1, peer)
		line := r.connect(r.wantDial(peer, reason.DialShortCut), asSpare)
		for range 6 {
			r.scans(20, peer)
			if caller := r.call(r.kin(wire.NoRoom)); !caller.closed {
				r.connect(caller, asSpare)
			}
		}
		r.want(!line.closed, "a caller has taken its slot")
	})
}
