package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestPipeSendsAFullRelayOfAnEarlierReleaseForWhatItsCallerWants(t *testing.T) {
	t.Parallel()
	r, desk, _ := fullRig(t)
	r.mute = true
	old, relay := slowClocks("boat", 3), r.link(0).stand(wire.Short, [2]uint64{})
	boat := r.diskOf(old...)
	relay.disk.Miss(keysOf(old))
	r.disk.Miss(keysOf(old))
	relay.overhear = func(kind wire.Type, payload []byte) {
		if errand, _ := wire.ParseErrand(payload); kind == wire.TypeErrand && errand.Ways > 0 {
			for _, key := range errand.Keys {
				relay.out = wire.AppendMessage(relay.out, wire.MaxAge, boat.Get(key).Raw)
			}
		}
	}
	var source wire.Source
	put := func(kind wire.Type, body []byte) {
		desk.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: kind, Source: source.ID, Ahead: source.Way, Body: body}))
	}
	onFlow(desk, wire.FlowEcho, wire.ParseEcho, func(e wire.Echo) {
		source = e.Sources[0]
		put(wire.TypeAsk, wire.AppendAsk(nil, wire.Part{Range: wire.RangeOf(everything[message.Status]), Had: true}))
	})
	onFlow(desk, wire.FlowPiped, wire.ParsePiped, func(reply wire.Piped) {
		if reply.Type == wire.TypeGone {
			put(wire.TypeWant, reply.Body)
		}
	})
	r.run(2 * time.Second)
	desk.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: 1, Room: true}))
	if r.run(2 * time.Second); desk.copies != len(old) {
		t.Errorf("the desk has got %d of the boat's %d", desk.copies, len(old))
	}
}

// The newest of them are not to be had, and nobody says so.
func TestCallerSendsForWhatASourceOnlyNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	relay, all := r.link(wire.Child).stand(wire.Short|wire.TakesCalls, [2]uint64{}), r.messages(6000)
	named, boat := r.diskOf(all...), r.diskOf(all[:3000]...)
	relay.disk.Miss(keysOf(all))
	onFlow(relay, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
		relay.say(wire.TypeFlow, wire.AppendEcho(nil, wire.Echo{Number: q.Number, Sources: []wire.Source{{ID: 1, Edition: 1, Way: []byte{0}}}}))
	})
	onFlow(relay, wire.FlowPiped, wire.ParsePiped, func(q wire.Piped) {
		reply := func(kind wire.Type, body []byte) {
			relay.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: kind, Number: q.Number, Body: body}))
		}
		if q.Type == wire.TypeAsk {
			ask, _ := wire.ParseAsk(q.Body)
			answer := reconcile.Answer(named, ask)
			reply(wire.TypeGone, wire.AppendKeys(nil, answer.Keys))
			reply(wire.TypeAnswer, wire.AppendAnswer(nil, wire.Answer{Parts: answer.Parts}))
			return
		}
		keys, _ := wire.ParseKeys(q.Body, nil)
		for _, key := range keys {
			if m := boat.Get(key); m != nil {
				relay.out = wire.AppendMessage(relay.out, wire.MaxAge, m.Raw)
			}
		}
	})
	if r.run(30 * time.Second); r.countHeld(all) != 3000 || r.status().Duplicates > 0 {
		t.Errorf("it has %d of 3,000, and its status is %+v", r.countHeld(all), r.status())
	}
}
