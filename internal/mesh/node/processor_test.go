package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// runLate brings a fresh message each time that the node gets the CPU, and counts its syncs.
func (r *rig) runLate(from *puppet, period, wait time.Duration) (syncs int) {
	for end := r.now + period; r.now < end; {
		r.now += wait
		from.push(r.message(message.Status, 20))
		for _, p := range r.puppets {
			p.advertise()
		}
		if r.run(step); r.syncing {
			syncs++
		}
	}
	return syncs
}

func TestANodeShortOfCPUSyncsLessOftenAndHoldsNothingUp(t *testing.T) {
	const backlog, onTime, late = 1000, 8 * time.Millisecond, 13 * time.Millisecond // only the first fits the tick
	r := newRig(t, wifi)
	from, to := r.link(wire.Child), r.link(wire.Child)
	r.run(time.Second)
	for _, phase := range []struct {
		pause, wait time.Duration
		short       bool
	}{{0, onTime, false}, {0, late, true}, {0, onTime, false}, {500 * time.Millisecond, onTime, false}} {
		r.runLate(from, 3*time.Second, phase.wait)
		r.now += phase.pause
		for range backlog {
			m := r.message(message.Status, 300)
			must(t, from.disk.Append(m))
			from.out = wire.AppendMessage(from.out, wire.MaxAge, m.Raw)
		}
		syncs := r.runLate(from, 2*time.Second, phase.wait)
		if behind := from.held() - to.held(); behind > 2 || (syncs < 10) != phase.short {
			t.Errorf("%+v: %d messages behind, after %d syncs", phase, behind, syncs)
		}
		fresh := r.message(message.Status, 20)
		from.push(fresh)
		if r.runLate(from, 50*time.Millisecond, phase.wait); !to.disk.Has(fresh.Key) {
			t.Errorf("%+v: a fresh message was held up", phase)
		}
		if r.runLate(from, 10*time.Second, phase.wait); from.held()-to.held() > 2 {
			t.Errorf("%+v: %d messages never came", phase, from.held()-to.held())
		}
	}
}

func TestALateTimerDoesNotHoldUpBacklogOnASlowRadio(t *testing.T) {
	const backlog, late = 300, 13 * time.Millisecond
	r := newRig(t, bluetooth)
	from, to := r.link(wire.Child), r.link(wire.Child)
	r.runLate(from, 4*time.Second, late)
	for range backlog {
		m := r.message(message.Status, 300)
		must(t, from.disk.Append(m))
		from.out = wire.AppendMessage(from.out, wire.MaxAge, m.Raw)
	}
	if r.runLate(from, 6*time.Second, late); from.held()-to.held() > 2 {
		t.Errorf("%d messages are still behind", from.held()-to.held())
	}
}

func TestANodeShortOfCPUPutsOffTimingItsRadio(t *testing.T) {
	const late = 37 * time.Millisecond
	r := newRig(t, wifi)
	for r.now < 10*time.Second {
		r.now += late
		r.run(step)
	}
	p, padding := r.link(wire.Child), 0
	p.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowPadding {
			padding++
		}
	}
	if r.runLate(p, 50*time.Second, late); padding != 0 {
		t.Error("it timed its radio while it was starved")
	}
	if r.runLate(p, 20*time.Second, late); padding == 0 {
		t.Error("it has still not timed its radio, after a minute")
	}
}

func TestAStarvedNodeGrantsBacklogTheLeastCredit(t *testing.T) {
	r := newRig(t, wifi)
	from, to := r.link(wire.Child|wire.CaughtUp), r.link(wire.Child|wire.CaughtUp)
	granted := func(period, apart time.Duration) float64 {
		for end := r.now + period; r.now < end; r.run(step) {
			r.now += apart - step
			for range apart / (2 * step) { // heavy traffic, so that links have credits
				from.push(r.message(message.Status, 1000))
			}
			from.advertise()
			to.advertise()
		}
		return wire.DecodeRate(to.heard.Credit)
	}
	const onTime, late = 2 * step, 16 * step // only the first fits the tick
	before, starved, after := granted(5*time.Second, onTime), granted(8*time.Second, late), granted(20*time.Second, onTime)
	if starved > before/3 || after < before*2/3 {
		t.Errorf("backlog got %.0f bytes a second, %.0f while the node was starved, and then %.0f", before, starved, after)
	}
}

func TestStarvedNodeGrantsMoreTheLessItWaits(t *testing.T) {
	granted := func(apart time.Duration) float64 {
		r := newRig(t, wifi)
		from, to := r.link(wire.Child|wire.CaughtUp), r.link(wire.Child|wire.CaughtUp)
		for ; r.now < 10*time.Second; r.run(step) {
			r.now += apart - step
			for range apart / (2 * step) {
				from.push(r.message(message.Status, 1000))
			}
			from.advertise()
			to.advertise()
		}
		return wire.DecodeRate(to.heard.Credit)
	}
	// The tick of 100 ms is then 4 and 28 ms late.
	if little, much := granted(26*time.Millisecond), granted(32*time.Millisecond); little < 2*much {
		t.Errorf("backlog gets %.0f bytes a second after a short wait, and %.0f after a long one", little, much)
	}
}

func TestNodeThatWaitsAtAllForACoreLimitsAWaveFromItsStart(t *testing.T) {
	granted := func(apart time.Duration) float64 {
		r := newRig(t, wifi)
		parent, from := r.parent(wire.Wide|wire.CaughtUp, 100), r.link(wire.CaughtUp)
		for ; r.now < 5*time.Second; r.run(step) {
			r.now += apart - step
			from.push(r.message(message.Status, 100))
			from.advertise()
			parent.advertise()
		}
		if r.node.ShortOfCPU() {
			t.Error("it is short of CPU already")
		}
		return wire.DecodeRate(parent.heard.Credit)
	}
	// The tick of 100 ms is then on time, and 2 ms late.
	if prompt, late := granted(2*step), granted(3*step); late > prompt/2 {
		t.Errorf("backlog gets %.0f bytes a second, and %.0f if the node's timers are a little late", prompt, late)
	}
}
