package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The town searches again and again, so that its asks meet those of the relay's own searches.
func TestBoatOfAnEarlierReleaseIsSearchedBehindAForgetfulRelay(t *testing.T) {
	t.Parallel()
	for _, callsFirst := range []bool{false, true} {
		r, town, all := smallForgetfulRig(t)
		var (
			old      = slowClocks("boat", 3)
			source   wire.Source
			session  reconcile.Session
			found    = map[message.Key]int{}
			searches int
		)
		search := func() {
			if session.Idle() {
				session.Start()
				searches++
			}
			session.Ask(town.disk, func(message.Kind) bool { return true }, math.MaxInt, func(ask wire.Part) {
				q := wire.Piped{Type: wire.TypeAsk, Source: source.ID, Ahead: source.Way, Body: wire.AppendAsk(nil, ask)}
				town.say(wire.TypeFlow, wire.AppendPiped(nil, q))
			})
		}
		onFlow(town, wire.FlowEcho, wire.ParseEcho, func(e wire.Echo) {
			if len(e.Sources) > 0 {
				source = e.Sources[len(e.Sources)-1]
				search()
			}
		})
		onFlow(town, wire.FlowPiped, wire.ParsePiped, func(reply wire.Piped) {
			answer, err := wire.ParseAnswer(reply.Body)
			must(t, err)
			must(t, session.Answered(town.disk, answer))
			for _, key := range answer.Keys {
				found[key]++
			}
			search()
		})
		callIf := func(due bool) {
			if due {
				town.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: 1, Room: true}))
			}
			r.run(2 * time.Second)
		}
		callIf(callsFirst)
		r.mute = true
		boat := r.link(0, append(old, all[:2000]...)...)
		callIf(!callsFirst)
		if r.run(time.Minute); len(source.Way) != 1 {
			t.Fatal("the relay offers no way to the boat")
		}
		want := wire.Piped{Type: wire.TypeWant, Source: source.ID, Ahead: source.Way, Body: wire.AppendKeys(nil, keysOf(old))}
		town.say(wire.TypeFlow, wire.AppendPiped(nil, want))
		before := searches
		r.run(time.Second)
		for _, m := range old {
			if before < 100 || found[m.Key] < before-1 || boat.closed || !town.disk.Holds(m.Key) {
				t.Fatalf("%d searches have found a message %d times. It has come: %v, and the boat's link is closed: %v",
					before, found[m.Key], town.disk.Holds(m.Key), boat.closed)
			}
		}
	}
}

func TestErrandOfAnEarlierReleaseCrossesAFullRelay(t *testing.T) {
	t.Parallel()
	r, desk, all := fullRig(t)
	boat, far, held, ways := r.link(wire.Child), r.diskOf(slowClocks("boat", 1)...), all[len(all)-1].Key, uint8(0)
	boat.overhear = func(kind wire.Type, payload []byte) {
		if errand, _ := wire.ParseErrand(payload); kind == wire.TypeErrand {
			for _, key := range errand.Keys {
				boat.out, ways = wire.AppendMessage(boat.out, wire.MaxAge, far.Get(key).Raw), errand.Ways
			}
		}
	}
	r.run(5 * time.Second)
	for _, given := range []uint8{1, 9} {
		desk.copies = 0
		desk.say(wire.TypeErrand, wire.AppendErrand(nil, wire.Errand{Ways: given, Keys: []message.Key{held, far.KeyAt(0)}}))
		if r.run(time.Second); ways != given-1 || desk.copies != int(min(given, 2)) {
			t.Errorf("given %d ways, it passed on %d, and the desk got %d messages", given, ways, desk.copies)
		}
	}
}

// That relay answers no tour.
func TestNodeIsNotCurrentBehindAForgetfulRelayOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, wifi)
	relay := r.link(wire.Child)
	relay.stand(wire.Short, allHidden)
	if r.run(5 * time.Minute); !r.status().CatchingUp {
		t.Error("it says that it is current, and has not looked beyond the relay")
	}
	relay.stand(wire.Short, [2]uint64{})
	if r.run(time.Second); r.status().CatchingUp {
		t.Error("it is not current once nothing is hidden")
	}
}
