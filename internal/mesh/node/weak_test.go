package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
)

// withNeighbours is a node with a parent and two other neighbours. charges reports whether it asks the toll of a leaf.
func withNeighbours(t *testing.T) (r *rig, peers [3]*puppet, charges func() bool) {
	r = newRig(t, wifi)
	peers = [3]*puppet{r.parent(wire.CaughtUp, 2), r.link(wire.CaughtUp), r.link(wire.CaughtUp)}
	r.run(3 * time.Second)
	return r, peers, func() bool { return peers[2].heard.Toll >= 20*tree.Hop }
}

func TestSlowDiskChargesAToll(t *testing.T) {
	r, peers, charges := withNeighbours(t)
	if r.runLate(peers[0], 5*time.Second, 0); charges() {
		t.Error("it charges with a quick disk")
	}
	r.holdSync = true
	if r.runLate(peers[0], 2*time.Second, 0); !charges() {
		t.Error("it does not charge after a sync of 2 s")
	}
	r.holdSync = false
	if r.runLate(peers[0], 35*time.Second, 0); charges() {
		t.Error("it still charges")
	}
}

func TestSecondFreezeChargesAToll(t *testing.T) {
	r, _, charges := withNeighbours(t)
	for i, want := range []bool{false, true} {
		r.now += 2500 * time.Millisecond
		if r.run(3 * time.Second); charges() != want {
			t.Errorf("after %d freezes, it charges: %t", i+1, !want)
		}
	}
	if r.run(35 * time.Second); charges() {
		t.Error("it still charges")
	}
}

func TestWeakNodeChargesNoTollAmongItsLike(t *testing.T) {
	r, peers, charges := withNeighbours(t)
	r.node.SetLowBattery(true)
	for i, want := range []bool{true, false} {
		peers[i].say(wire.TypeFlow, wire.AppendWeak(nil, true))
		if r.run(3 * time.Second); charges() != want {
			t.Errorf("with %d weak neighbours of 3, it charges: %t", i+1, !want)
		}
	}
	told, late := false, r.link(0)
	late.overhear = func(kind wire.Type, payload []byte) {
		told = told || kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowWeak && payload[1] == 0
	}
	r.run(time.Second)
	r.node.SetLowBattery(false)
	if r.run(2 * time.Second); !told {
		t.Error("it has not said that it is sound again")
	}
}

// branchesWhenLow flattens the battery of whichever phone has the most links on the tree, and returns how many it keeps.
func branchesWhenLow(t *testing.T, apartM float64, draw int64) (branches int) {
	s, low := busyRow(0, apartM), -1
	s.Seed, s.Sends = draw, s.Sends[:2000]
	must(t, s.Prepare())
	r, err := sim.Run(t.Context(), s, sim.Options{Observe: func(view sim.View) {
		count := func(phone int) (eager int) {
			n, now := view.Node(phone)
			for _, l := range n.Status(now).Links {
				if l.Eager {
					eager++
				}
			}
			return eager
		}
		if low < 0 && view.Now >= 18*time.Second {
			for phone := range s.Phones {
				if low < 0 || count(phone) > count(low) {
					low = phone
				}
			}
			n, _ := view.Node(low)
			n.(*node.Node).SetLowBattery(true)
		}
		if low >= 0 && view.Now <= 24*time.Second {
			branches = count(low)
		}
	}})
	must(t, err)
	must(t, r.Err())
	return branches
}

func TestTreeGoesRoundALowBatteryUnlessItIsTheOnlyWay(t *testing.T) {
	t.Parallel()
	draws.AtMost(t, 1, 6, func(t *testing.T, draw int64) error {
		if branches := branchesWhenLow(t, 25, draw); branches != 1 {
			return fmt.Errorf("it has %d links on the tree", branches)
		}
		return nil
	})
	if branches := branchesWhenLow(t, 90, 0); branches != 2 {
		t.Errorf("in a chain it has %d links on the tree", branches)
	}
}
