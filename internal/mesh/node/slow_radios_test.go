package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// runSlowly keeps the puppet from saving up its airtime, or the node would measure a fast radio.
func (p *puppet) runSlowly(period time.Duration) {
	for end := p.rig.now + period; p.rig.now < end; p.rig.run(step) {
		p.credit = min(p.credit, 1)
	}
}

// savedBeside counts the short status that a node saves in 5 s, while a branch goes on bringing others' that have waited.
func savedBeside(t *testing.T, bitsPerSecond int, branch func(*puppet), age, apart, since time.Duration) int {
	r := newRig(t, bitsPerSecond)
	p := r.link(wire.Child)
	p.bytesPerSecond = bitsPerSecond / 8
	branch(p)
	p.runSlowly(30 * time.Second)
	for next, from := r.now, r.now+since; r.now < from+5*time.Second; p.runSlowly(50 * time.Millisecond) {
		for ; next <= r.now; next += apart {
			p.out = wire.AppendMessage(p.out, age, r.message(message.Status, 100).Raw)
		}
		if r.now >= from {
			_ = r.send(message.Status) // many are refused
		}
	}
	return len(r.saved)
}

// Word takes 3 s to cross this mesh, and none of that is in an age.
func TestEveryAgeIsADelayOnlyInASmallMeshOfSlowRadios(t *testing.T) {
	t.Parallel()
	for phones, held := range map[uint32]bool{200: true, 4000: false} {
		branch := func(p *puppet) { p.lateMs, p.amend = 200, func(a *wire.Advert) { a.Size, a.Height = phones, 14 } }
		saved := func(age time.Duration) int {
			return savedBeside(t, 100_000, branch, age, 200*time.Millisecond, 10*time.Second)
		}
		if prompt, waited := saved(0), saved(2700*time.Millisecond); prompt == 0 || 4*waited < 3*prompt != held {
			t.Errorf("among %d phones, %d were saved beside messages that had waited, and %d beside prompt ones", phones, waited, prompt)
		}
	}
}

func TestAFewLateMessagesHoldStatusOnAVerySlowRadio(t *testing.T) {
	t.Parallel()
	saved := func(age time.Duration) int {
		return savedBeside(t, 20_000, func(*puppet) {}, age, 500*time.Millisecond, 3*time.Second)
	}
	if prompt, late := saved(0), saved(10*time.Second); 2*late >= prompt {
		t.Errorf("%d were saved after six late messages, and %d after prompt ones", late, prompt)
	}
}

// The node's pool is too small to pay, and the others may all be denied too.
func TestDeniedStatusWaitsForWordOfOtherTurns(t *testing.T) {
	t.Parallel()
	waits := func(hubs wire.Hubs) time.Duration {
		r := newRig(t, 100_000)
		p := r.link(0)
		p.leads, p.bytesPerSecond, p.amend = true, 100_000/8, func(a *wire.Advert) { a.Total, a.Hubs = 100, hubs }
		p.runSlowly(30 * time.Second)
		from := r.now
		for must(t, r.sendLarge(message.Status, "")); len(r.saved)+r.failed == 0; {
			p.runSlowly(step)
		}
		if r.failed > 0 {
			t.Error("it was refused in an idle mesh")
		}
		return r.now - from
	}
	if steady, turns := waits(0), waits(wire.Hub(7)); steady > 4*time.Second || turns < 8*time.Second {
		t.Errorf("it waited %v where links took turns, and %v elsewhere", turns, steady)
	}
}

func TestTownThatCountsFewForAMomentKeepsItsRoom(t *testing.T) {
	t.Parallel()
	saved := func(dip uint32) int {
		return savedBeside(t, 100_000, func(p *puppet) {
			p.amend = func(a *wire.Advert) {
				if a.Size, a.Hubs = 2000, wire.Hub(7); p.rig.now/time.Second == 29 {
					a.Size = dip
				}
			}
		}, 0, time.Second, 10*time.Second)
	}
	if steady, dipped := saved(2000), saved(100); 4*dipped < 3*steady {
		t.Errorf("%d were saved after the count had dipped, and %d otherwise", dipped, steady)
	}
}
