package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

// By the time that the neighbour is back, the node has given up a later message of the same sender.
func TestForgetfulNodeKeepsWhatAFailedSyncDropsFromItsForgottenSpan(t *testing.T) {
	t.Parallel()
	for _, duringAGoodSync := range []bool{false, true} {
		r, from, _ := smallForgetfulRig(t)
		lost := slowClocks("slow", 1)[0]
		if r.holdSync = true; duringAGoodSync {
			from.push(r.history(1)[0])
			r.run(2 * time.Second)
		}
		boat := r.link(0, lost)
		if r.run(5 * time.Second); !r.disk.Has(lost.Key) {
			t.Fatal("it has not fetched it at all")
		}
		from.leave()
		if boat.leave(); duringAGoodSync {
			r.endSync(nil)
			r.run(2 * time.Second)
		}
		if r.endSync(errSync); r.disk.Has(lost.Key) {
			t.Fatal("the disk has not lost it")
		}
		r.holdSync = false
		later := storetest.From([]byte("slow"), storetest.Unsigned(2e6, message.Status, puppetSeconds+2, 50))
		from = r.link(wire.Child)
		from.push(later)
		if r.run(2 * time.Second); !r.disk.Has(lost.Key) {
			t.Errorf("it is not back, with no neighbour that has it (written during a good sync: %v)", duringAGoodSync)
		}
		r.disk.lastLate = message.Key{}
		r.pour(from, r.history(1000))
		r.link(0, lost)
		if r.run(time.Minute); r.disk.lastLate == lost.Key {
			t.Error("it has been stored again")
		}
	}
}

func TestForgetfulNodeIsNotCurrentWhileANeighbourIsSlowToRecall(t *testing.T) {
	t.Parallel()
	r, _, all := smallForgetfulRig(t)
	r.crash()
	relay := r.link(0, all[:500]...)
	onFlow(relay, wire.FlowRecall, wire.ParseRecall, func(q wire.Recall) { relay.mute = q.Deep })
	if r.run(10 * time.Second); !relay.mute || !r.status().CatchingUp {
		t.Errorf("it has asked for the start of history: %v. Before any reply it says %+v", relay.mute, r.status())
	}
}
