package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

// phoneBluetooth is what phones get between each other.
const phoneBluetooth = 100_000

// slowLink adds a neighbour that can do without pulses.
func (r *rig) slowLink(flags wire.AdvertFlags, holds ...*message.Message) *puppet {
	p := r.link(flags, holds...)
	p.amend, p.bytesPerSecond = func(a *wire.Advert) { a.Period = 4 }, phoneBluetooth/8
	return p
}

// crawl is run, where no puppet saves up its radio's time and takes a whole train at once.
func (r *rig) crawl(period time.Duration) {
	for range period / step {
		for _, p := range r.puppets {
			p.credit = 0
		}
		r.run(step)
	}
}

// chatter has the node send four SOS a second.
func (r *rig) chatter(period time.Duration) {
	for end := r.now + period; r.now < end; r.crawl(250 * time.Millisecond) {
		must(r.t, r.send(message.SOS))
	}
}

// promises follows the gap that the node last promised a neighbour.
func (p *puppet) promises() *time.Duration {
	gap := new(time.Duration)
	p.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypePulse {
			*gap, _ = wire.ParsePulse(payload)
		}
	}
	return gap
}

func (p *puppet) promise(gap time.Duration) { p.say(wire.TypePulse, []byte{wire.Pulse(gap)}) }

func TestSlowRadioPromisesFramesOnlyUnderTraffic(t *testing.T) {
	r := newRig(t, phoneBluetooth)
	r.crawl(5 * time.Second)
	gap := r.slowLink(wire.Child | wire.CaughtUp).promises()
	if r.crawl(5 * time.Second); *gap != link.Unwatched {
		t.Errorf("it promises %v when idle", *gap)
	}
	if r.chatter(3 * time.Second); *gap > link.MaxGap {
		t.Errorf("it promises %v under traffic", *gap)
	}
	gap = r.slowLink(wire.CaughtUp).promises()
	if r.crawl(50 * time.Millisecond); *gap == 0 || *gap > link.MaxGap {
		t.Errorf("it promises a new link %v", *gap)
	}
}

// The neighbour ignored the first promise, and a link that carries every message gets no pulse to repeat it.
func TestPromiseIsMadeAgainToANeighbourThatBeginsToWatch(t *testing.T) {
	r := newRig(t, phoneBluetooth)
	p := r.slowLink(wire.Child | wire.CaughtUp)
	gap := p.promises()
	p.promise(link.Unwatched)
	for r.crawl(10 * time.Second); *gap == link.Unwatched && r.now < time.Minute; {
		r.chatter(250 * time.Millisecond)
	}
	p.promise(link.MaxGap)
	*gap = link.Unwatched
	if r.chatter(3 * time.Second); *gap == link.Unwatched {
		t.Error("it has not promised again")
	}
}

func TestOnlyTheRadioClosesASlowLinkThatIsSilent(t *testing.T) {
	r := newRig(t, phoneBluetooth)
	p := r.slowLink(wire.Child | wire.CaughtUp)
	r.chatter(5 * time.Second)
	p.promise(time.Second)
	r.chatter(time.Second)
	p.silent = true
	if r.chatter(15 * time.Second); p.closed {
		t.Error("it has closed the link")
	}
}

func TestSilentBridgeBetweenIdleSlowRadiosIsClosedBeforeTheRadioWould(t *testing.T) {
	outlasts := func(pressure uint8, silence time.Duration) bool {
		r := newRig(t, phoneBluetooth)
		p := r.slowLink(wire.Child | wire.CaughtUp)
		p.amend = func(a *wire.Advert) { a.Period, a.Exits, a.Pressure = 4, 0, pressure }
		r.chatter(5 * time.Second)
		p.promise(time.Second)
		r.chatter(time.Second)
		p.silent = true
		r.chatter(silence)
		return !p.closed
	}
	if !outlasts(0, 750*time.Millisecond) || outlasts(0, 4*time.Second) {
		t.Error("it has closed it at once, or not at all")
	}
	if !outlasts(12, 3*time.Second) {
		t.Error("it has closed one to a neighbour that has a queue")
	}
}

func TestSlowRadioChargesMoreForAThirdChildAndWhileItCatchesUp(t *testing.T) {
	tolls := func(bitsPerSecond int) (returning, third uint32) {
		r := newRig(t, bitsPerSecond)
		for range 3 {
			r.link(wire.Child | wire.CaughtUp)
		}
		other := r.link(wire.CaughtUp)
		for _, p := range r.puppets {
			p.bytesPerSecond = bitsPerSecond / 8
		}
		r.crawl(3 * time.Second)
		returning = uint32(r.beacon.Toll)
		r.crawl(20 * time.Second)
		return returning, other.heard.Toll
	}
	slowReturning, slowThird := tolls(phoneBluetooth)
	if returning, third := tolls(bluetooth); slowReturning <= returning || slowThird < 2*third {
		t.Errorf("its tolls are %d and %d, and those of a faster radio %d and %d", slowReturning, slowThird, returning, third)
	}
}

func TestSlowRadioOnlyAnnouncesOldMessagesToALinkThatIsBehind(t *testing.T) {
	const count = 150
	r := newRig(t, phoneBluetooth)
	from, to := r.slowLink(wire.Child|wire.CaughtUp), r.slowLink(wire.Child|wire.CaughtUp)
	to.deaf = true
	r.crawl(10 * time.Second)
	for range count {
		from.out = wire.AppendMessage(from.out, wire.MaxAge, r.message(message.Status, 50).Raw)
	}
	announced := 0
	to.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeHaveOld {
			keys, err := wire.ParseKeys(payload, nil)
			must(t, err)
			announced += len(keys)
		}
	}
	if r.crawl(5 * time.Second); announced < count/2 || announced+to.copies != count {
		t.Errorf("%d were pushed and %d announced", to.copies, announced)
	}
}

func TestSlowRadioThatIsBackAsksAFellowLast(t *testing.T) {
	r := newRig(t, phoneBluetooth)
	r.crawl(time.Second)
	history := r.messages(200)
	stayed := r.slowLink(wire.Child, history...)
	stayed.withholds = true
	r.crawl(500 * time.Millisecond)
	fellow, asked := r.slowLink(wire.Child, history...), false
	fellow.say(wire.TypeFlow, []byte{byte(wire.FlowBack), 0})
	fellow.overhear = func(kind wire.Type, _ []byte) { asked = asked || kind == wire.TypeWant }
	if r.crawl(2 * time.Second); asked || r.status().Missing < len(history) {
		t.Errorf("asked is %t, and it lacks %d", asked, r.status().Missing)
	}
}

func TestLinksToAnotherPieceDoNotMakeANodeNarrow(t *testing.T) {
	r := newRig(t, wifi)
	child := r.link(wire.Child)
	r.link(wire.Child)
	for range 4 {
		r.link(0).amend = func(a *wire.Advert) { a.Label = wire.Label{Root: 1} }
	}
	if r.run(3 * time.Second); child.heard.Narrow.Rate() < 0.4*wifi/8 {
		t.Errorf("it says that it carries %.0f bytes a second", child.heard.Narrow.Rate())
	}
}

func TestAFewPhonesThatHaveLeftALargeMeshAreNotAllTakenForOrigins(t *testing.T) {
	saved := func(size uint32) int {
		r := newRig(t, bluetooth)
		gone, stays := r.link(wire.Child), r.link(wire.Child)
		gone.amend, stays.amend = func(a *wire.Advert) { a.Size = size }, func(a *wire.Advert) { a.Size = 200 }
		r.run(3 * time.Second)
		gone.leave()
		r.run(3 * time.Second)
		for i := range byte(16) {
			stays.push(storetest.From([]byte{i % 8}, r.message(message.Status, 500)))
		}
		r.run(step)
		return r.swamp(2 * time.Second)
	}
	if usual, parted := saved(1), saved(150); 4*parted < 3*usual {
		t.Errorf("%d were saved after 150 phones of 350 had left, and %d after one", parted, usual)
	}
}
