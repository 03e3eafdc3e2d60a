package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestKeysThatNobodyHoldsDoNotHoldUpAnotherSource(t *testing.T) {
	t.Parallel()
	const oldPhone, boat = 1, 2
	r := newRig(t, wifi)
	relay, held, lost := r.link(wire.Child).stand(wire.Short|wire.TakesCalls, [2]uint64{}), r.messages(100), r.messages(20_000)
	names, bodies := r.diskOf(lost...), r.diskOf(held...)
	relay.disk.Miss(keysOf(slices.Concat(held, lost)))
	onFlow(relay, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
		sources := []wire.Source{{ID: oldPhone, Edition: 1, Way: []byte{0}}, {ID: boat, Edition: 1, Way: []byte{1}}}
		relay.say(wire.TypeFlow, wire.AppendEcho(nil, wire.Echo{Number: q.Number, Sources: sources}))
	})
	onFlow(relay, wire.FlowPiped, wire.ParsePiped, func(q wire.Piped) {
		reply := func(kind wire.Type, body []byte) {
			relay.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: kind, Number: q.Number, Body: body}))
		}
		var wanted []message.Key
		switch ask, _ := wire.ParseAsk(q.Body); {
		case q.Type == wire.TypeAsk && q.Source == boat:
			reply(wire.TypeAnswer, wire.AppendAnswer(nil, reconcile.Answer(bodies, ask)))
		case q.Type == wire.TypeAsk:
			answer := reconcile.Answer(names, ask)
			reply(wire.TypeGone, wire.AppendKeys(nil, answer.Keys))
			reply(wire.TypeAnswer, wire.AppendAnswer(nil, wire.Answer{Parts: answer.Parts}))
		case q.Source == boat:
			wanted, _ = wire.ParseKeys(q.Body, nil)
		}
		for _, key := range wanted {
			relay.out = wire.AppendMessage(relay.out, wire.MaxAge, bodies.Get(key).Raw)
		}
	})
	if r.run(30 * time.Second); r.countHeld(held) != len(held) {
		t.Errorf("it has %d of the boat's %d", r.countHeld(held), len(held))
	}
}
