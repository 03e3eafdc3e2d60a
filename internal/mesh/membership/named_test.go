package membership_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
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

func TestEachOfManyNamedPeersIsTriedNowAndThen(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		r.neighbours(asParent, asSpare, asSpare, asSpare, asSpare)
		peers := several(3, wire.OneSlot, r.kin)
		for _, p := range peers {
			p.named = true
		}
		tried := func(seconds int) int {
			called := map[radio.Addr]int{}
			for range seconds {
				r.scans(1, peers...)
				for _, e := range r.dialling() {
					called[e.addr]++
					r.end(r.connect(e, asSpare))
				}
			}
			r.want(len(called) == 0 || len(called) == len(peers), "some have been tried, and others not")
			return called[peers[0].addr]
		}
		r.want(tried(60) == 1 && tried(480) == 0 && tried(120) == 1, "each has not been tried once in ten minutes")
	})
}
