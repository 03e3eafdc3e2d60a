package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// restingPort is a radio that leaves its resting links to the system, as the real ones do.
type restingPort struct{ *rig }

func (restingPort) Rest(radio.Link, bool) {}

// restingRig is a node at rest, with two neighbours on batteries. Their next heartbeats are far off.
func restingRig(t *testing.T, battery bool) (r *rig, neighbours [2]*puppet) {
	r = newRig(t, wifi)
	r.port = restingPort{r}
	r.start(wifi)
	r.node.SetBattery(battery)
	for i := range neighbours {
		neighbours[i] = r.link(wire.Child | wire.CaughtUp)
		neighbours[i].amend = func(a *wire.Advert) { a.Period = wire.MaxPeriod }
	}
	r.run(time.Second)
	for _, p := range neighbours {
		p.say(wire.TypePulse, []byte{wire.Pulse(link.Unwatched)})
	}
	r.run(40 * time.Second)
	for _, p := range neighbours {
		p.rests = true
	}
	return r, neighbours
}

func TestMessageEndsTheRestingLinkOfAFrozenProgram(t *testing.T) {
	for name, wake := range map[string]func(*rig, *puppet){
		"its own":  func(r *rig, _ *puppet) { must(t, r.send(message.SOS)) },
		"a fresh":  func(r *rig, from *puppet) { from.push(r.message(message.Status, 10)) },
		"an older": func(_ *rig, from *puppet) { from.pushAged(1, wire.MaxAge) },
	} {
		for _, battery := range []bool{true, false} {
			r, neighbours := restingRig(t, battery)
			frozen, live := neighbours[0], neighbours[1]
			frozen.silent = true
			if r.run(10 * time.Second); frozen.closed {
				t.Fatal("it has closed a link that was only quiet, at rest")
			}
			wake(r, live)
			if r.run(12 * time.Second); !frozen.closed {
				t.Errorf("with battery %t, the link is up 12 s after %s message", battery, name)
			}
			if r.run(time.Minute); live.closed {
				t.Errorf("with battery %t, %s message has ended the link of a neighbour that answers", battery, name)
			}
		}
	}
}

func TestRestingNodeSoonTakesANewcomerThatLooksLikeANeighboursGhost(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		r, neighbours := restingRig(t, true)
		neighbours[0].silent = wiped
		if r.welcomesLookalike() {
			t.Fatal("it does not take the neighbours for the caller's ghosts")
		}
		if r.run(time.Second); r.welcomesLookalike() == wiped {
			t.Errorf("with wiped %t, the second dial got the wrong answer", wiped)
		}
	}
}
