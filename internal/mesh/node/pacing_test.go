package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/radio"
)

func TestCreditGivesWayToANeighbourInAHurry(t *testing.T) {
	r := newRig(t, wifi)
	from, to := r.link(wire.Child|wire.CaughtUp), r.link(wire.Child|wire.CaughtUp)
	r.carry(from, wifi, 0.2, 5*time.Second)
	usual := wire.DecodeRate(to.heard.Credit)
	to.flags |= wire.Hurry
	if r.carry(from, wifi, 0.2, 3*time.Second); usual == 1 || wire.DecodeRate(to.heard.Credit) < 2*usual {
		t.Errorf("backlog gets %.0f bytes a second, and %.0f in a hurry", usual, wire.DecodeRate(to.heard.Credit))
	}
}

func TestLightTrafficLimitsBacklogOnlyInADeepMesh(t *testing.T) {
	for depth, want := range map[uint32]bool{10: false, 200: true} {
		r := newRig(t, wifi)
		parent := r.parent(0, depth)
		if r.carry(parent, wifi, 0.03, 5*time.Second); parent.heard.Credit != 0 != want {
			t.Errorf("%d hops deep, the credit is %d", depth, parent.heard.Credit)
		}
	}
}

// wave has a puppet push light fresh traffic, and a little backlog.
func (r *rig) wave(p *puppet, period time.Duration) {
	for end := r.now + period; r.now < end; r.carry(p, wifi, 0.03, 100*time.Millisecond) {
		p.pushAged(1, justOld)
	}
}

func TestLargeShallowMeshLimitsOnlyALongWave(t *testing.T) {
	r := newRig(t, wifi)
	parent := r.parent(wire.Wide, 10)
	r.carry(parent, wifi, 0.03, 10*time.Second)
	r.wave(parent, 2*time.Second)
	short := parent.heard.Credit
	if r.wave(parent, 5*time.Second); short != 0 || parent.heard.Credit == 0 {
		t.Errorf("the credit was %d after 2 s, and %d after 7 s", short, parent.heard.Credit)
	}
}

func TestLinkWithBacklogMayUseTheRoomThatOthersLeave(t *testing.T) {
	r := newRig(t, wifi)
	parent := r.parent(wire.Wide, 10)
	for range 4 {
		r.link(wire.Child)
	}
	if r.wave(parent, 15*time.Second); wire.DecodeRate(parent.heard.Credit) < wifi/8/2 {
		t.Errorf("the only link with backlog is held to %.0f bytes a second", wire.DecodeRate(parent.heard.Credit))
	}
}

func TestOnlyHeavyStatusTakesTheSideLanes(t *testing.T) {
	for share, want := range map[float64]bool{0.03: false, 0.15: true} {
		r := newRig(t, wifi)
		parent, aside := r.parent(wire.Wide, 10), false
		parent.overhear = func(kind wire.Type, payload []byte) { aside = aside || kind == wire.TypeAside && len(payload) > 0 }
		r.carry(parent, wifi, share, 5*time.Second)
		must(t, r.send(message.Status))
		if r.run(time.Second); aside != want || parent.copies != 1 {
			t.Errorf("at %v of the radio, %d came, and aside is %v", share, parent.copies, aside)
		}
	}
}

func TestAdvertsDoNotPileUpOnAVerySlowRadio(t *testing.T) {
	const changes = 300
	r := newRig(t, 50_000)
	fickle, stuck := r.link(wire.Child), r.link(wire.Child)
	r.run(200 * time.Millisecond) // all before the first train, which would find the puppets fast
	told := stuck.watch()
	stuck.bytesPerSecond, stuck.credit = 0, 0
	for range changes {
		fickle.pressure ^= 100
		fickle.advertise()
		r.run(2 * step)
	}
	stuck.bytesPerSecond = anyRate
	if r.run(100 * time.Millisecond); told.count == 0 || told.count > changes/4 {
		t.Errorf("%d changes queued %d adverts", changes, told.count)
	}
}

func TestLinkThatFallsBehindIsToldThatItIsOverrun(t *testing.T) {
	for _, c := range []struct {
		count   int
		age     time.Duration
		overrun bool
	}{{20, 0, false}, {1000, 0, true}, {500, justOld, false}, {4000, justOld, true}} {
		r := newRig(t, wifi)
		from, slow := r.link(wire.Child), r.link(wire.Child)
		r.run(3 * time.Second)
		told := slow.watch()
		slow.bytesPerSecond = 50_000
		from.feed(c.count, c.age)
		if r.run(3 * time.Second); told.flags&wire.Overrun != 0 != c.overrun {
			t.Errorf("%+v gave the flags %b", c, told.flags)
		}
	}
}

func TestHeavyTrafficMakesALastChildDearer(t *testing.T) {
	r := newRig(t, wifi)
	from, _, _, last := r.link(wire.Child), r.link(wire.Child), r.link(wire.Child), r.link(wire.Child)
	r.carry(from, wifi, 0.02, 30*time.Second)
	light := last.heard.Toll
	if r.carry(from, wifi, 0.18, 5*time.Second); last.heard.Toll <= light {
		t.Errorf("its toll is %d, and %d under heavy traffic", light, last.heard.Toll)
	}
}

func TestBurstOfSOSIsAnnouncedToALinkThatItHasSwamped(t *testing.T) {
	const count = 100
	r := newRig(t, bluetooth)
	child, bridge := r.link(wire.Child), r.bridge(0)
	child.deaf, bridge.deaf = true, true
	r.run(3 * time.Second)
	child.bytesPerSecond, bridge.bytesPerSecond = bluetooth/8/3, bluetooth/8/3
	announced := 0
	child.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeHaveFresh {
			keys, err := wire.ParseKeys(payload, nil)
			must(t, err)
			announced += len(keys)
		}
	}
	for range count {
		must(t, r.sendLarge(message.SOS, ""))
	}
	if r.run(6 * time.Second); announced < count/2 || announced+child.copies != count || bridge.copies != count {
		t.Errorf("%d were pushed and %d announced, and %d were pushed over a bridge", child.copies, announced, bridge.copies)
	}
}

func TestNodeTellsItsNeighboursHowMuchItLacks(t *testing.T) {
	const count = 800
	r := newRig(t, bluetooth)
	holder, other := r.link(0), r.link(wire.Child)
	r.run(settled)
	holder.withholds = true
	holder.offer(wire.TypeHaveOld, count)
	if r.run(1500 * time.Millisecond); int(other.heard.Missing)*wire.MissingStep != count {
		t.Errorf("it says that it lacks %d of %d", int(other.heard.Missing)*wire.MissingStep, count)
	}
}

func TestOldSOSIsNotPushedToANeighbourThatPulls(t *testing.T) {
	r := newRig(t, bluetooth)
	from, pulls, takes := r.link(wire.Child), r.link(wire.Child|wire.Pulling), r.link(wire.Child)
	r.run(settled)
	pulls.deaf, takes.deaf = true, true
	from.out = wire.AppendMessage(from.out, justOld, storetest.Unsigned(1, message.SOS, puppetSeconds-3600, 100).Raw)
	if r.run(300 * time.Millisecond); pulls.copies != 0 || takes.copies != 1 {
		t.Errorf("%d went to the one that pulls, and %d to the other", pulls.copies, takes.copies)
	}
}

func TestCopyForTheLongestPathOfItsLaneGoesFirst(t *testing.T) {
	r := newRig(t, wifi)
	parent := r.parent(wire.Wide, 10)
	child := func(mainHeight, sideHeight uint32) *puppet {
		p := r.link(wire.Child | wire.Wide)
		p.amend = func(a *wire.Advert) {
			a.Height = mainHeight
			for i := range a.Sides {
				a.Sides[i] = wire.Way{Beat: a.Beat, Distance: 64, Height: sideHeight, Flags: wire.Child}
			}
		}
		return p
	}
	inMain, inSides := child(40, 20), child(20, 40)
	r.run(5 * time.Second)
	for aside, wantLast := range map[bool]*puppet{false: inSides, true: inMain} {
		frame := wire.AppendMessage(wire.AppendAside(nil, aside), 0, r.message(message.Status, 100).Raw)
		r.node.Radio(r.now, &radio.Event{Kind: radio.Received, Link: parent.id, Frame: frame})
		if r.node.Flush(r.now); r.lastServed != wantLast {
			t.Errorf("with aside %v, link %d was served last", aside, r.lastServed.id)
		}
		r.run(time.Second)
	}
}

// inEveryLane has a puppet be in the side lanes what it is in the main one.
func (p *puppet) inEveryLane() *puppet {
	p.amend = func(a *wire.Advert) {
		for i := range a.Sides {
			a.Sides[i] = wire.Way{Beat: a.Beat, Distance: a.Distance, Flags: a.Flags & wire.Child}
		}
	}
	return p
}

func TestBacklogFromOutsideItsLaneIsOnlyAnnouncedUnderHeavyTraffic(t *testing.T) {
	for name, c := range map[string]struct {
		share          float64
		inLane, pushed bool
	}{"light": {0.03, false, true}, "heavy": {0.15, false, false}, "heavy, by its lane": {0.15, true, true}} {
		r := newRig(t, wifi)
		parent, child, from := r.parent(wire.Wide, 10).inEveryLane(), r.link(wire.Child|wire.Wide).inEveryLane(), r.link(wire.Wide)
		if c.inLane {
			from = parent
		}
		child.deaf = true
		r.carry(parent, wifi, c.share, 5*time.Second)
		old, announced := from.pushAged(1, justOld), false
		child.overhear = func(kind wire.Type, _ []byte) { announced = announced || kind == wire.TypeHaveOld }
		r.carry(parent, wifi, c.share, 500*time.Millisecond)
		if pushed := child.disk.Holds(old.Key); pushed != c.pushed || announced == pushed {
			t.Errorf("%s: pushed is %v, and announced %v", name, pushed, announced)
		}
	}
}

func TestSideLanesMayShareTheSpineBeforeStatusTakesThem(t *testing.T) {
	toll := func(share float64) uint32 {
		r := newRig(t, wifi)
		parent, other := r.link(wire.Wide|wire.Spine), r.link(wire.Wide)
		parent.leads, parent.span, parent.reach = true, 200, 150
		r.carry(parent, wifi, share, 5*time.Second)
		return other.heard.Sides[0].Toll
	}
	if light, heavy := toll(0.03), toll(0.065); light < heavy+8*tree.Hop {
		t.Errorf("a child in a side lane pays %d under light traffic, and %d under heavier", light, heavy)
	}
}
