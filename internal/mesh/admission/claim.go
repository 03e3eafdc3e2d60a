package admission

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/trial"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// With the switch "credit", a status is saved against the purse of its pool, and waits only for the answer. That takes
// away the wait of up to 26 s. It is off until it passes the gate's tests; journal/design/credit.md has what is left.
var byCredit = trial.On("credit")

const (
	// Crowded air is guessed to carry crowdRadio, which may be twice too much, so less of its room is held as credit.
	crowdBurst, sureBurst = 3.0, 10.0
	// A place is just full at fullPrice or fullDelay.
	fullPrice, fullDelay = 1250 * time.Millisecond, 2 * time.Second
	// A claim that gets no answer counts as granted while status takes under trustUnder of the room.
	trustUnder = 0.9
	// A status waits answerWithin for credit, and its claim goes no farther than a round trip of longestTrip.
	answerWithin, longestTrip = time.Second, 800 * time.Millisecond
	// A relay that has passed a denial down denies claims that are no lighter for dryFor, which spares full air.
	dryFor = 500 * time.Millisecond
)

// pooling is the node's part in package credit.
type pooling struct {
	word        credit.Word
	gauge       credit.Gauge
	purse       credit.Purse
	sender      credit.Sender
	heard       float64 // bytes of fresh status, fading
	strain      float64
	usualPhones float64 // a piece that has just broken off does not have the whole room
	dryUntil    time.Duration
	dryWeight   uint8
}

// measureRoom stands in for the places' own reports. All nodes carry the same messages, so each runs the gauge of
// the narrowest place, from the tree's word of the dearest air and the longest delay.
func (a *Admission) measureRoom(elapsed time.Duration) {
	mesh, crowding := &a.gate.mesh, max(a.Medium.Crowding(), a.Tree.MeshCrowding(), a.afar)
	reading := credit.Reading{Guess: mesh.Sure, Least: mesh.Least, Carried: a.gate.status + a.gate.sos, SOS: a.gate.sos, Lag: mesh.Lag.Seconds() + crowding}
	burst := sureBurst
	if crowding > farCrowding {
		burst = crowdBurst
		reading.Guess, reading.Least = min(crowdRadio, mesh.Most), min(mesh.Least, leastShare*crowdRadio)
	}
	a.strain = max(mesh.Price.Seconds()/fullPrice.Seconds(), mesh.Delay.Seconds()/fullDelay.Seconds())
	reading.Strain = a.strain
	phones := float64(a.Tree.Phones())
	a.usualPhones += (phones - a.usualPhones) * (1 - math.Exp(-elapsed.Seconds()/partedMemory.Seconds()))
	a.word = credit.Word{Room: a.gauge.Room(elapsed.Seconds(), reading), Lag: reading.Lag, Burst: burst, Phones: uint32(max(phones, a.usualPhones))}
	a.heard *= math.Exp(-elapsed.Seconds() / a.word.Memory())
	a.word.Heard = a.heard / a.word.Memory()
	a.fillPurse()
}

func (a *Admission) fillPurse() {
	size, children := a.Tree.Sizes(make([]uint32, 0, 8))
	a.purse.Fill(a.Now.Seconds(), a.word, a.word.Part(size, children, a.atRoot()))
}

func (a *Admission) atRoot() bool { return a.Tree.Parent() == link.None && !a.Tree.Orphan() }

// offerForCredit is Offer. An answer goes to the oldest status that waits, so they are saved in order.
func (a *Admission) offerForCredit(send part.Send) error {
	answer := wire.FlowGrant
	if !a.presence.Alone() {
		answer = a.claim(wire.Claim{Bytes: uint16(a.cost(send.Message)), Weight: uint8(math.MaxUint8 * a.sender.Weight(a.Now.Seconds()))})
	}
	switch first := a.waiting.Len() == 0; {
	case first && answer == wire.FlowGrant:
		return a.spend(send)
	case first && answer == wire.FlowDeny:
		return a.refuse(reason.RefuseOverRate, 0)
	case answer != wire.FlowClaim:
		a.decideOldest(answer == wire.FlowGrant)
	}
	a.enqueue(send)
	return nil
}

// claim answers from the node's own purse, or passes the claim up and returns FlowClaim.
func (a *Admission) claim(c wire.Claim) wire.Flow {
	a.fillPurse()
	up := a.Tree.Parent()
	switch {
	case a.purse.Grant(float64(c.Bytes), float64(c.Weight)/math.MaxUint8):
		return wire.FlowGrant
	case a.atRoot(), a.Now < a.dryUntil && c.Weight >= a.dryWeight:
		return wire.FlowDeny
	case up == link.None:
		return wire.FlowClaim
	}
	if c.Trip += a.links.LeastTrip(up) + 2*a.Medium.Wait(); len(c.Way) > 0 && c.Trip > longestTrip || len(c.Way) >= wire.LongestWay {
		return wire.FlowDeny
	}
	a.Queue.Prompt(up, wire.TypeFlow, wire.AppendClaim(nil, wire.FlowClaim, c))
	return wire.FlowClaim
}

// OnClaim takes a FlowClaim, a FlowGrant or a FlowDeny.
func (a *Admission) OnClaim(s link.Slot, kind wire.Flow, payload []byte) error {
	c, err := wire.ParseClaim(payload)
	if err != nil {
		return err
	}
	if kind == wire.FlowClaim {
		c.Way = append(c.Way, byte(s))
		if kind = a.claim(c); kind == wire.FlowClaim {
			return nil
		}
	} else if kind == wire.FlowDeny && s == a.Tree.Parent() {
		a.dryUntil, a.dryWeight = a.Now+dryFor, c.Weight
	}
	if last := len(c.Way) - 1; last >= 0 {
		down := link.Slot(c.Way[last])
		if c.Way = c.Way[:last]; a.Up().Has(down) {
			a.Queue.Prompt(down, wire.TypeFlow, wire.AppendClaim(nil, kind, c))
		}
	} else if a.waiting.Len() > 0 {
		a.decideOldest(kind == wire.FlowGrant)
	}
	return nil
}

// unanswered reports whether a status is saved although its claim got no answer. Links break in a mesh with room too.
func (a *Admission) unanswered() bool {
	return a.gate.status < trustUnder*a.word.Room && a.strain < 1
}

// admitUnanswered is Admit.
func (a *Admission) admitUnanswered() time.Duration {
	for a.waiting.Len() > 0 {
		if due := a.oldest().At + answerWithin; a.Now < due {
			return due
		}
		a.decideOldest(a.unanswered())
	}
	return link.Never
}
