package membership_test

import (
	"crypto/ed25519"
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// prove has a neighbour claim one key, and sign with another.
func (r *rig) prove(e *end, claimed, signer ed25519.PrivateKey) error {
	mine, theirs := r.Hello(e.slot, ""), wire.Hello{Key: [32]byte(claimed[32:]), Nonce: r.random.Uint64()}
	r.want(ed25519.Verify(mine.Key[:], wire.Proven(mine, theirs), r.Greeted(e.slot, theirs)), "its own proof is bad")
	return r.Proven(r.now, e.slot, ed25519.Sign(signer, wire.Proven(theirs, mine)))
}

func TestProofsShowUpASecondLink(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		links := r.neighbours(asSpare, asSpare, asSpare)
		r.want(r.prove(links[0], keyOf(1), keyOf(1)) == nil, "a sound proof is refused")
		r.want(r.prove(links[1], keyOf(1), keyOf(2)) != nil && !links[0].closed, "an impostor is believed")
		r.want(r.prove(links[2], keyOf(1), keyOf(1)) == nil && links[0].closed != links[2].closed, "the pair has not got one link")
	})
}

func TestNeighbourUnderANewAddressIsNeitherDialledNorAccepted(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		p := r.kin(wire.SeveralSlots)
		r.scans(1, p)
		first := r.connect(r.wantDial(p, reason.DialFirstLinks), asParent)
		p.addr += 50
		r.scans(3, p)
		raw := p.Encode()
		r.want(r.dialling() == nil && r.callWith(p.addr, raw[:]).closed && !first.closed, "the pair has not kept its one link")
		r.scans(10, p) // by when the first has failed to prove that id
		r.wantDial(p, reason.DialFirstLinks)
	})
}

func TestWipedPhoneWaitsForItsGhostToGo(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		p := r.kin(wire.SeveralSlots)
		r.scans(1, p)
		ghost := r.connect(r.wantDial(p, reason.DialFirstLinks), asParent)
		ghost.mute, p.addr, p.ID = true, p.addr+50, p.ID+50
		r.scans(1, p)
		raw := p.Encode()
		r.want(r.dialling() == nil && r.callWith(p.addr, raw[:]).closed, "it has two links to one phone")
		ghost.mute = false // so it was another phone after all
		r.scans(1, p)
		r.wantDial(p, reason.DialFirstLinks)
	})
}

func TestOneOfTwoCrossedDialsSurvives(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		low, high := r.foreigner(wire.SeveralSlots), r.foreigner(wire.SeveralSlots)
		low.ID, high.ID = 1, 1<<32-1
		r.scans(1, low, high)
		r.want(!r.call(low).closed && r.call(high).closed, "the wrong dial has been refused")
		r.wantDial(high, reason.DialFirstLinks)
	})
}

// On a long path the dial that lost a crossing can come after the one that won is up.
func TestCrossingDialThatComesLateLeavesTheNewLinkAlone(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		p := r.kin(wire.SeveralSlots)
		r.scans(4, p)
		own := r.connect(r.wantDial(p, reason.DialFirstLinks), asParent)
		r.scans(2, p)
		r.want(r.call(p).closed && !own.closed, "a link has been closed for a dial that is older")
		r.scans(1, p)
		r.want(!r.call(p).closed && own.closed, "a caller that has restarted does not replace its ghost")
	})
}

func TestCallerBeatsAnOwnDialThatHasNotGotThrough(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		firewalled := r.foreigner(wire.SeveralSlots)
		firewalled.ID = 1<<32 - 1
		r.scans(1, firewalled)
		own := r.dialling()[0]
		caller := r.ask(radio.Event{Peer: firewalled.addr, Unreached: true})
		r.want(own.closed && !caller.closed, "the dial that got through has been refused, or both are kept")
	})
}

func TestBannedPhoneIsLeftAloneForAMinute(t *testing.T) {
	eachRig(t, 4, func(r *rig) {
		p := r.kin(wire.SeveralSlots)
		r.Ban(r.now, r.connect(r.call(p), asSpare).slot)
		r.scans(59, p)
		r.want(r.Dials() == 0 && r.call(p).closed, "the ban has not held")
		r.scans(1, p)
		r.want(r.Dials() == 1, "the ban has not ended")
	})
}

func TestCrowdOnWhatPhonesAllow(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed int64) {
		s := newStage(seed, 150)
		s.Radio.AddressRotationS, s.Radio.BeaconUpdateS, s.Radio.SoftwareFilter = 20, 4, true
		crowd := s.scatter(80, 4, 0, 400)
		s.fault(30, scenario.Crash, crowd[:8]...)
		s.fault(30.1, scenario.Wipe, crowd[:4]...)
		s.fault(30.2, scenario.Start, crowd[:8]...)
		s.chatter(5, 115, 2)
		f := s.run(t)
		if each := float64(f.at(150).dials()-f.at(60).dials()) / float64(len(crowd)); each > 1 || f.MostOwed == 0 {
			t.Errorf("%.1f dials a phone in the last 90 s, and %d owed", each, f.MostOwed)
		}
	})
}
