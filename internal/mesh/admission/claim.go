package admission

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// A claim goes no farther than a round trip of longestTrip, and counts as lost after lostAfter.
	longestTrip, lostAfter = 800 * time.Millisecond, time.Second
	// A node that has had a denial for an answer, or has passed one down, sends up no claim that is as heavy for dryFor.
	dryFor = 300 * time.Millisecond
	// Credit that comes after its status has gone is kept for grantKept.
	grantKept = 2 * time.Second
)

// claims is the purse that the node keeps for its pool, and its own claims on those above.
type claims struct {
	purse     credit.Purse
	dryUntil  time.Duration
	dryWeight uint8

	sender    credit.Sender
	granted   float64 // bytes that it has not yet spent
	grantedAt time.Duration
	lostAt    time.Duration // of the claim that is out, or zero
	wantedAt  time.Duration // since when the mesh has been idle, and the node has had no credit
}

func (a *Admission) fillPurse() {
	size, children := a.Tree.Sizes(make([]uint32, 0, 8))
	a.purse.Fill(a.Now.Seconds(), &a.word, a.word.Part(size, children, a.Tree.Parent() == link.None && !a.Tree.Orphan()))
}

// paid takes the credit for a status, if there is any. Otherwise it asks for that, and for the line behind it.
func (a *Admission) paid(send part.Send) bool {
	if a.presence.Alone() {
		return true
	}
	bytes, weight := a.cost(send.Message), a.sender.Weight(a.Now.Seconds())
	if a.Now > a.grantedAt+grantKept {
		a.granted = 0
	}
	if !a.word.Idle() {
		a.wantedAt = a.Now
	}
	switch a.fillPurse(); {
	case a.granted >= bytes:
		a.granted -= bytes
	case a.purse.Grant(bytes, weight):
	case a.sender.Free(a.Now.Seconds(), &a.word, bytes, float64(a.waitingBytes), luck(send)):
		a.purse.Count(bytes)
	case luck(send) < a.word.Chance(bytes, (a.Now-max(a.wantedAt, send.At)).Seconds()) && mark.On("credit-floor"):
	default:
		c := wire.Claim{Bytes: uint16(math.Ceil(bytes)), Weight: uint8(math.MaxUint8 * weight)}
		c.Count = uint8(min(max(a.waitingBytes/len(send.Raw), 1), math.MaxUint8))
		if a.Now >= a.lostAt && a.passUp(c) {
			a.lostAt = a.Now + lostAfter
		}
		return false
	}
	a.wantedAt = a.Now
	return true
}

// passUp sends a claim to the parent, unless that would be in vain. None takes up a narrow line.
func (a *Admission) passUp(c wire.Claim) bool {
	up := a.Tree.Parent()
	if up == link.None || a.oldLines.Has(up) || a.Now < a.dryUntil && c.Weight >= a.dryWeight || mark.Off("claims") {
		return false
	}
	if c.Trip += a.links.LeastTrip(up) + 2*a.Medium.Wait(); len(c.Way) > 0 && c.Trip > longestTrip || len(c.Way) > wire.LongestWay {
		return false
	}
	a.Queue.Prompt(up, wire.TypeFlow, wire.AppendClaim(nil, wire.FlowClaim, c))
	return true
}

// OnClaim pays what it can of a claim from below. If that is nothing, it passes the claim on, or denies it.
func (a *Admission) OnClaim(s link.Slot, payload []byte) error {
	c, err := wire.ParseClaim(payload)
	if err != nil {
		return err
	}
	a.fillPurse()
	count := uint8(0)
	for count < c.Count && a.purse.Grant(float64(c.Bytes), float64(c.Weight)/math.MaxUint8) {
		count++
	}
	if c.Way = append(c.Way, byte(s)); count > 0 || !a.passUp(c) {
		c.Count = count
		a.passDown(c)
	}
	return nil
}

// OnGrant takes the answer to a claim, which may be the node's own.
func (a *Admission) OnGrant(s link.Slot, payload []byte) error {
	c, err := wire.ParseClaim(payload)
	if err != nil {
		return err
	}
	if c.Count == 0 && s == a.Tree.Parent() {
		a.dryUntil, a.dryWeight = a.Now+dryFor, c.Weight
	}
	if len(c.Way) > 0 {
		a.passDown(c)
	} else if a.lostAt != 0 {
		if a.lostAt = 0; c.Count > 0 { // it takes no more than it has use for, whatever a liar grants
			a.granted, a.grantedAt = a.granted+float64(c.Bytes)*float64(min(int(c.Count), a.waiting.Len()+1)), a.Now
			a.WakeBy(a.Now)
		}
	}
	return nil
}

func (a *Admission) passDown(c wire.Claim) {
	down := link.Slot(c.Way[len(c.Way)-1])
	if c.Way = c.Way[:len(c.Way)-1]; a.Up().Has(down) {
		a.Queue.Prompt(down, wire.TypeFlow, wire.AppendClaim(nil, wire.FlowGrant, c))
	}
}
