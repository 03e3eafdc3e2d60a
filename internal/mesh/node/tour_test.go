package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// wall adds a forgetful relay of b099ad5, with another behind it, and then a phone with this disk.
func (r *rig) wall(far *simdisk.Disk) *puppet {
	p := r.link(wire.Child).stand(wire.Short, allHidden)
	p.overhear = func(kind wire.Type, payload []byte) {
		if errand, _ := wire.ParseErrand(payload); kind == wire.TypeErrand && errand.Ways > 1 {
			for _, key := range errand.Keys {
				if m := far.Get(key); m != nil {
					p.out = wire.AppendMessage(p.out, wire.MaxAge, m.Raw)
				}
			}
		}
	}
	ways := map[string]wire.Who{"": {ID: 1, Links: 1 << 2}, "\x02": {ID: 2, Links: 1 << 5}, "\x05\x02": {ID: 3}}
	onFlow(p, wire.FlowTour, wire.ParseTour, func(q wire.Tour) {
		reply := wire.Tour{Reply: true, Number: q.Number, Ahead: q.Behind}
		ask, _ := wire.ParseAsk(q.Body)
		switch who, there := ways[string(q.Ahead)]; {
		case !there:
		case len(q.Body) == 0:
			reply.Body = wire.AppendWho(nil, who)
		case who.Links == 0:
			reply.Body = wire.AppendAnswer(nil, reconcile.Answer(far, ask))
		default:
			reply.Body = wire.AppendAnswer(nil, wire.Answer{})
		}
		p.say(wire.TypeFlow, wire.AppendTour(nil, reply))
	})
	return p
}

// tour has a puppet search beyond the node as a phone of b099ad5 does, and send for what it finds.
func (p *puppet) tour() {
	var (
		session reconcile.Session
		links   uint64
		way     = -1
		number  uint32
	)
	put := func(ahead, body []byte) {
		number++
		p.say(wire.TypeFlow, wire.AppendTour(nil, wire.Tour{Number: number, Ahead: ahead, Body: body}))
	}
	onFlow(p, wire.FlowTour, wire.ParseTour, func(reply wire.Tour) {
		if way < 0 {
			who, err := wire.ParseWho(reply.Body)
			must(p.rig.t, err)
			links = who.Links
		} else {
			answer, err := wire.ParseAnswer(reply.Body)
			must(p.rig.t, err)
			must(p.rig.t, session.Answered(p.disk, answer))
			p.say(wire.TypeErrand, wire.AppendErrand(nil, wire.Errand{Ways: wire.MaxWays, Keys: answer.Keys}))
		}
		if session.Idle() {
			if way++; links>>way&1 == 0 {
				return
			}
			session.Start()
		}
		session.Ask(p.disk, func(message.Kind) bool { return true }, math.MaxInt, func(ask wire.Part) {
			put([]byte{byte(way)}, wire.AppendAsk(nil, ask))
		})
	})
	put(nil, nil)
}

func TestNodeLooksBeyondAForgetfulRelayOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, vain := range []int{0, 100} { // keys whose messages nobody has
		r := newRig(t, wifi)
		held, named := r.messages(3000), r.messages(vain)
		far := r.diskOf(held...)
		r.diskOf(named...)
		far.Miss(keysOf(named))
		r.wall(far)
		for r.run(step); r.now < wire.BacklogFor; r.run(step) {
			if r.disk.Had().Below(message.EndKey).Count < len(held) && !r.status().CatchingUp {
				t.Fatalf("it says that it is current at %v", r.now)
			}
		}
		if got, status := r.disk.Had().Below(message.EndKey).Count, r.status(); got != len(held) || status.CatchingUp != (vain > 0) {
			t.Errorf("beside %d vain keys it has got %d, and says %+v", vain, got, status)
		}
	}
}

func TestTourOfAnEarlierReleaseCrossesAForgetfulRelay(t *testing.T) {
	t.Parallel()
	for _, thenAWall := range []bool{false, true} {
		r, town, _ := smallForgetfulRig(t)
		old := slowClocks("boat", 300)
		if far := r.diskOf(old...); thenAWall {
			r.wall(far)
		} else {
			pipe := r.link(wire.Child).stand(wire.Short|wire.TakesCalls, allHidden)
			pipe.overhear = func(kind wire.Type, payload []byte) {
				if errand, _ := wire.ParseErrand(payload); kind == wire.TypeErrand {
					for _, key := range errand.Keys {
						pipe.out = wire.AppendMessage(pipe.out, wire.MaxAge, far.Get(key).Raw)
					}
				}
			}
			pipe.supply(nil, far)
		}
		r.run(5 * time.Second)
		town.tour()
		r.run(10 * time.Second)
		for _, m := range old {
			if !town.disk.Holds(m.Key) {
				t.Fatalf("the town lacks a message (behind a relay of its own release too: %v)", thenAWall)
			}
		}
		if town.standing.Queued != 0 {
			t.Errorf("it is still told %+v", town.standing)
		}
	}
}

func TestForgetfulRelayTellsATourThatMoreIsToComeWhileSomePhoneIsUnheard(t *testing.T) {
	r, town, _ := smallForgetfulRig(t)
	r.link(wire.Child).stand(wire.Short|wire.TakesCalls, allHidden) // and it echoes nothing
	r.run(time.Second)
	town.tour()
	if r.run(time.Minute); town.standing.Queued == 0 {
		t.Errorf("it was last told %+v", town.standing)
	}
}
