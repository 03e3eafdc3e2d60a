package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// sideBranch has a parent in a long cluster, and a lazy neighbour.
func sideBranch(t *testing.T, spareHops uint32) (r *rig, parent, lazy *puppet) {
	r = newRig(t, wifi)
	parent, lazy = r.link(wire.Wide), r.link(0)
	parent.leads, parent.span, parent.reach = true, 200, 200-spareHops
	r.run(4 * time.Second)
	return r, parent, lazy
}

// offerOne has a neighbour announce a new message.
func (p *puppet) offerOne(kind message.Kind) message.Key {
	m := p.rig.message(kind, 100)
	must(p.rig.t, p.disk.Append(m))
	p.say(wire.TypeHaveFresh, wire.AppendKeys(nil, []message.Key{m.Key}))
	return m.Key
}

func TestOnlyStatusWaitsForAWorkingTreeWhereThereIsTimeToSpare(t *testing.T) {
	for name, test := range map[string]struct {
		spareHops    uint32
		kind         message.Kind
		brings, soon bool
	}{
		"status":               {100, message.Status, true, false},
		"an SOS":               {100, message.SOS, true, true},
		"with no time":         {0, message.Status, true, true},
		"behind a mute parent": {100, message.Status, false, true},
	} {
		r, parent, lazy := sideBranch(t, test.spareHops)
		if test.brings {
			r.stream(parent, time.Second)
		}
		key := lazy.offerOne(test.kind)
		r.run(400 * time.Millisecond)
		soon := r.disk.Has(key)
		if r.run(600 * time.Millisecond); soon != test.soon || !r.disk.Has(key) {
			t.Errorf("%s: pulled soon %v, and in the end %v", name, soon, r.disk.Has(key))
		}
	}
}

func TestALinkThatIsOftenFirstIsGraftedOnlyWhereTimeIsShort(t *testing.T) {
	for spareHops, want := range map[uint32]bool{0: true, 100: false} {
		r, parent, lazy := sideBranch(t, spareHops)
		for range 200 {
			lazy.offerOne(message.SOS)
			r.stream(parent, 2*step)
			r.run(8 * step)
		}
		if grafted := lazy.heard.Flags&wire.Graft != 0; grafted != want {
			t.Errorf("with %d hops to spare, grafted is %v", spareHops, grafted)
		}
	}
}

func TestParentThatStallsOnCrowdedAirIsGivenTheUsualWait(t *testing.T) {
	r := newRig(t, wifi)
	parent, other := r.link(0), r.link(0)
	parent.leads, parent.amend = true, func(a *wire.Advert) { a.Total, a.Depth, a.Crowding = 4000, 40, math.MaxUint8 }
	other.amend = func(a *wire.Advert) { a.Distance = 1000 }
	r.run(settled)
	r.stream(parent, 10*time.Second)
	if took := r.timeToGet(other.offer(wire.TypeHaveFresh, 1), func() { r.run(step) }); took < time.Second || took > 2500*time.Millisecond {
		t.Errorf("it was pulled after %v", took)
	}
}

// A phone searches when it decides to take status again, but its advert may follow that search by seconds.
func TestNeighbourThatTakesStatusAgainIsToldToSearchForWhatWasWithheld(t *testing.T) {
	for kind, want := range map[message.Kind]int{message.Status: 1, message.SOS: 0} {
		r := newRig(t, wifi)
		source, slow := r.link(wire.Child), r.link(wire.Child|wire.SOSOnly)
		told := 0
		slow.overhear = func(t wire.Type, payload []byte) {
			if standing, _ := wire.ParseStanding(payload); t == wire.TypeStanding && standing.Flags&wire.MissedMore != 0 {
				told++
				slow.session.Start()
			}
		}
		r.run(time.Second)
		m := r.message(kind, 100)
		source.push(m)
		if r.run(2 * time.Second); told != 0 || slow.disk.Has(m.Key) != (kind == message.SOS) {
			t.Errorf("%v: while it took only SOS it was told to search %d times, and has %d messages", kind, told, slow.held())
		}
		slow.flags &^= wire.SOSOnly
		if r.run(4 * time.Second); told != want || !slow.disk.Has(m.Key) {
			t.Errorf("%v: afterwards it was told to search %d times, and has %d messages", kind, told, slow.held())
		}
	}
}

func TestPhoneThatSeemsSlowOnCrowdedAirStillTakesStatusBesideBacklog(t *testing.T) {
	for crowding, want := range map[uint8]bool{0: true, math.MaxUint8: false} {
		r := newRig(t, wifi/30)
		parent := r.link(0)
		parent.leads, parent.amend = true, func(a *wire.Advert) { a.Total, a.Crowding = 4000, crowding }
		parent.say(wire.TypeFlow, []byte{byte(wire.FlowRate), wire.EncodeRate(10 * wifi)})
		r.run(settled)
		parent.withholds = true
		parent.offer(wire.TypeHaveOld, 8000)
		r.run(4 * time.Second)
		if got := parent.heard.Flags&wire.SOSOnly != 0; got != want {
			t.Errorf("at a crowding of %d it asks for SOS alone: %v", crowding, got)
		}
	}
}
