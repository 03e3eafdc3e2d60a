//go:build full

package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugKeysThatANeighbourOnlyNamesPushOutRealOnes(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(100e3)
	all := r.history(500)
	if r.pour(r.link(wire.Child), all); r.disk.Outlook().Forgotten.Has(all[0].Key) {
		t.Fatal("it has forgotten without the liar")
	}
	named := r.history(6000)
	r.diskOf(named...)
	r.link(0).disk.Miss(keysOf(named))
	r.run(time.Minute)
	r.pour(r.link(wire.Child), r.history(100))
	knownbug.Shows(t, symptomIf(r.disk.Outlook().Forgotten.Has(all[0].Key), "it has forgotten the keys of real messages"))
}

// beyond is the phones beyond a full relay. The relay names many messages, and only one of those is to be had.
type beyond struct {
	phones int // the last of them has it
}

// wait is how long a node with room takes to get that message, or most.
func (b beyond) wait(t *testing.T, most time.Duration) time.Duration {
	r := newRig(t, wifi)
	relay, named := r.link(wire.Child).stand(wire.Short, [2]uint64{}), r.messages(40_000)
	only, holder := named[2], uint32(b.phones)
	r.diskOf(named...) // a simulated disk can miss only what some disk has had
	held, none := r.diskOf(only), r.diskOf()
	relay.disk.Miss(keysOf(named))
	var left wire.Echo
	onFlow(relay, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
		if q.Number != left.Number {
			left = wire.Echo{Number: q.Number}
			if slices.Contains(q.Sample, only.Key) {
				left.Sources = []wire.Source{{ID: holder, Edition: 1, Hits: 1, Way: []byte{0}}}
			}
			for id := range holder {
				left.Sources = append(left.Sources, wire.Source{ID: id + 1, Edition: 1, Way: []byte{0}})
			}
		}
		page, rest := left.Page()
		left.Sources = rest
		relay.say(wire.TypeFlow, page)
	})
	onFlow(relay, wire.FlowPiped, wire.ParsePiped, func(q wire.Piped) {
		reply := func(kind wire.Type, body []byte) {
			relay.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: kind, Number: q.Number, Body: body}))
		}
		switch ask, _ := wire.ParseAsk(q.Body); {
		case q.Type == wire.TypeWant:
			if keys, _ := wire.ParseKeys(q.Body, nil); q.Source == holder && slices.Contains(keys, only.Key) {
				relay.out = wire.AppendMessage(relay.out, wire.MaxAge, only.Raw)
			}
		case q.Source == holder:
			reply(wire.TypeAnswer, wire.AppendAnswer(nil, reconcile.Answer(held, ask)))
		default:
			reply(wire.TypeAnswer, wire.AppendAnswer(nil, reconcile.Answer(none, ask)))
		}
	})
	for r.now < most && !r.disk.Holds(only.Key) {
		r.run(time.Second)
	}
	return r.now
}

func TestKnownBugLoneHolderAmongHundredsOfFullPhonesIsFoundLate(t *testing.T) {
	t.Parallel()
	const most = 30 * time.Minute
	took := beyond{phones: 900}.wait(t, most)
	if took >= most {
		t.Fatal("it is never found")
	}
	knownbug.Shows(t, symptomIf(took > wire.BacklogFor, "it took %v", took))
}
