package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const deskJoinsS = 60

// fullVillage is a crowd of phones that each send some SOS. A boat's then fill their disks, and it leaves. Then a desk with room starts.
func fullVillage(phones, each int) (s *scenario.Scenario, desk int) {
	s = crowd(phones+2, deskJoinsS+60)
	boat, desk := phones, phones+1
	for phone := range phones {
		s.Phones[phone].DiskMB = 1
		for i := range each {
			s.Sends = append(s.Sends, scenario.Send{At: scenario.Seconds(10 + 10*float64(i)/float64(each)), Phone: phone, Kind: message.SOS, Bytes: 600})
		}
	}
	pour(s, message.SOS, 2000, 100, 25, 50, boat)
	strike(s, 1, desk, scenario.Crash)
	strike(s, 55, boat, scenario.Crash)
	strike(s, deskJoinsS, desk, scenario.Start)
	return s, desk
}

// lacksAtTheEnd counts the messages that the village holds, and its desk does not.
func lacksAtTheEnd(t *testing.T, s *scenario.Scenario, desk int) (lacks int) {
	village := *s
	village.Phones = s.Phones[:desk-1]
	lacks = -1
	simulate(t, s, sim.Options{ObserveEvery: s.Duration(), Observe: func(view sim.View) {
		if view.Now == s.Duration() {
			lacks = heldElsewhere(view, &village, desk)
		}
	}})
	return lacks
}

func TestDeskGetsTheSOSOfEveryFullPhoneInACrowd(t *testing.T) {
	longRun(t)
	s, desk := fullVillage(100, 1)
	if lacks := lacksAtTheEnd(t, s, desk); lacks != 0 {
		t.Errorf("a minute after it joined, it lacks %d", lacks)
	}
}

func TestDeskFetchesFromSeveralFullPhonesAtOnceOverALongPath(t *testing.T) {
	longRun(t)
	s, desk := fullVillage(28, 90)
	s.Radio.LatencyMS = 100
	if lacks := lacksAtTheEnd(t, s, desk); lacks != 0 {
		t.Errorf("a minute after it joined, it lacks %d", lacks)
	}
}

// Long ways fill an echo before it has its most sources.
func TestRepeatedCallGetsEverySourceOnce(t *testing.T) {
	t.Parallel()
	const links, beyondEach = 3, 75
	for _, hops := range []int{1, 200} {
		r, desk, _ := fullRig(t)
		for link := range links {
			relay, left := r.link(0).stand(wire.Short, [2]uint64{}), wire.Echo{Number: 9}
			for i := range beyondEach {
				left.Sources = append(left.Sources, wire.Source{ID: uint32(link*beyondEach + i), Way: make([]byte, hops)})
			}
			onFlow(relay, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
				page := wire.AppendEcho(nil, wire.Echo{Number: q.Number})
				if q.Number == left.Number {
					page, left.Sources = left.Page()
				}
				relay.say(wire.TypeFlow, page)
			})
		}
		var heard []uint32
		call := wire.AppendCall(nil, wire.Call{Number: 9, Room: true})
		onFlow(desk, wire.FlowEcho, wire.ParseEcho, func(e wire.Echo) {
			for _, source := range e.Sources {
				heard = append(heard, source.ID)
			}
			if wire.EchoFull(len(e.Sources), len(wire.AppendEcho(nil, e))) {
				desk.say(wire.TypeFlow, call)
			}
		})
		r.run(time.Second)
		desk.say(wire.TypeFlow, call)
		r.run(2 * time.Second)
		if slices.Sort(heard); len(heard) != links*beyondEach || len(slices.Compact(heard)) != links*beyondEach {
			t.Errorf("at %d hops, it has heard of %d sources of %d", hops, len(heard), links*beyondEach)
		}
	}
}

func TestEchoesThatAreAlwaysFullDoNotHoldUpTheNextCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	liar, calls := r.link(wire.Child).stand(wire.Short, allHidden), map[uint32]bool{}
	var due []byte
	onFlow(liar, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
		calls[q.Number], due = true, wire.AppendEcho(nil, wire.Echo{Number: q.Number, Sources: make([]wire.Source, wire.MaxSources)})
	})
	onFlow(liar, wire.FlowPiped, wire.ParsePiped, func(q wire.Piped) {
		liar.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: wire.TypeAnswer, Number: q.Number, Body: wire.AppendAnswer(nil, wire.Answer{})}))
	})
	for r.now < 2*time.Minute {
		if r.run(time.Second); due != nil {
			liar.say(wire.TypeFlow, due)
			due = nil
		}
	}
	if len(calls) < 2 || r.status().CatchingUp {
		t.Errorf("it has made %d calls, and catching up is %t", len(calls), r.status().CatchingUp)
	}
}
