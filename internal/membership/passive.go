package membership

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

const (
	maxPassive = 48

	// A phone that the node needs is tried again quickly, since one dial in ten fails for no reason.
	// After this many failures in a row it is probably not going to answer.
	maxQuickFailures = 12
	quickRetry       = 2 * time.Second
	slowRetry        = 20 * time.Second

	// apartBeats is how far the heartbeats of two neighbours may differ before they count as separate pieces.
	apartBeats = 3
	// memoryScans is how many scans a phone may be missing from and still be taken to be in range.
	memoryScans = 5
	// waiterScans is the same for a phone that waits for a turn, which one scan in a crowd may well miss.
	waiterScans = 16
)

// peer is an entry of the passive view.
type peer struct {
	addr radio.Addr
	wire.Beacon
	scan       int // the last one that it was in
	signalDBm  float32
	stirredAt  time.Duration // when the pieces were last seen merging, or about to, by themselves
	heardAt    time.Duration
	shared     bool  // when last apart, it heard other phones of this node's piece
	choices    uint8 // and this many phones of other pieces in all
	failures   uint8
	apartSince time.Duration // since when it has been in another piece without a turn, or Never
	retryAt    time.Duration
}

func (v *Views) find(addr radio.Addr) *peer {
	for i := range v.passive {
		if v.passive[i].addr == addr {
			return &v.passive[i]
		}
	}
	return nil
}

// Scanned takes a scan's result, and acts on it.
func (v *Views) Scanned(now time.Duration, sightings []radio.Sighting) {
	v.scans++
	v.place = v.tree.Place(now)
	for _, seen := range sightings {
		if b, ok := wire.ParseBeacon(seen.Beacon); ok && seen.Peer != v.addr {
			v.note(now, seen, b)
		}
	}
	for s := range (v.taken &^ v.up).All() {
		if now > v.slots[s].since+dialTimeout {
			v.Close(now, s)
		}
	}
	const restlessFor = 30 * time.Second
	elapsed := now - v.allowedAt
	v.restless *= math.Exp(-float64(elapsed) / float64(restlessFor))
	v.allowance, v.allowedAt = min(v.allowance+float64(elapsed)/float64(allowanceEvery), MaxAllowance), now

	v.weighLinks(now)
	v.Review(now)
	if !v.filtered {
		v.improve(now)
	}
	// Every other scan listens only for other clusters, so that one foreign beacon is found in a crowd.
	switch v.filtered = !v.filtered && v.up != 0; {
	case v.filtered:
		v.port.SetFilter(wire.Foreigners(v.place.Beacon.Root))
	case v.scans%4 >= 2 && v.free() > 0 && !v.dialling() && v.anyApart():
		v.port.SetFilter(wire.Vacancies())
	default:
		v.port.SetFilter(radio.Filter{})
	}
	v.several, v.choices = v.exposure()
	v.hubBits = v.hubs(now)
}

func (v *Views) note(now time.Duration, seen radio.Sighting, b wire.Beacon) {
	p := v.find(seen.Peer)
	if p == nil {
		p = v.vacancy()
		*p = peer{addr: seen.Peer, signalDBm: seen.SignalDBm, apartSince: link.Never, shared: true, choices: 1}
	}
	if v.scans-p.scan > waiterScans {
		p.apartSince = link.Never
	}
	if b.Hopeful || b.Root != p.Root || v.place.Beacon.Flags&wire.Settled == 0 {
		p.stirredAt = now
	}
	p.Beacon, p.scan, p.heardAt = b, v.scans, now
	p.signalDBm += (seen.SignalDBm - p.signalDBm) / 3
	if !v.apart(p) || v.up.Has(v.slotOf(p.addr)) {
		p.apartSince = link.Never
	} else {
		p.apartSince = min(p.apartSince, now)
		// A piece that has only just been cut off does not know yet who else is out of its reach.
		shared := b.Several&wire.RootBit(v.place.Beacon.Root) != 0
		if b.Flags&(wire.Settled|wire.Unrooted) == wire.Settled && b.Root != v.place.Beacon.Root {
			p.shared, p.choices = shared, b.Choices
		} else {
			p.shared, p.choices = p.shared || shared, max(p.choices, b.Choices)
		}
	}
}

// vacancy makes room in the passive view. Phones that wait for a link are the last to go.
func (v *Views) vacancy() *peer {
	if len(v.passive) < maxPassive {
		v.passive = append(v.passive, peer{})
		return &v.passive[len(v.passive)-1]
	}
	worth := func(p *peer) int {
		if p.apartSince != link.Never {
			return p.scan + memoryScans
		}
		return p.scan
	}
	least := &v.passive[0]
	for i := range v.passive {
		if worth(&v.passive[i]) < worth(least) {
			least = &v.passive[i]
		}
	}
	return least
}

// ahead is how many heartbeats a beacon with this node's root is ahead of it.
func (v *Views) ahead(p *peer) int { return int(int16(p.Beat - v.place.Beacon.Beat)) }

// apart reports whether a beacon that has just been heard comes from another piece of the mesh.
func (v *Views) apart(p *peer) bool {
	return p.Root != v.place.Beacon.Root || v.ahead(p) >= apartBeats-1 || v.ahead(p) <= -apartBeats
}

// callable reports whether the node may dial a phone now.
func (v *Views) callable(now time.Duration, p *peer) bool {
	memory := memoryScans
	if p.apartSince != link.Never && p.failures < 3 {
		memory = waiterScans
	}
	return v.scans-p.scan < memory && !v.banned(now, p.addr) && now >= p.retryAt && v.slotOf(p.addr) == link.None
}

// roomy reports whether a phone will probably accept a dial.
func (p *peer) roomy() bool {
	return p.Free > 0 || p.Flags&(wire.CanMakeRoom|wire.Crowded) == wire.CanMakeRoom
}

func (v *Views) backOff(now time.Duration, p *peer) {
	wait := slowRetry
	if p.failures < maxQuickFailures {
		wait = min(time.Duration(p.failures/2)*quickRetry/3, quickRetry)
		p.failures++
	}
	p.retryAt = now + wait/2 + time.Duration(v.rand.Int64N(int64(wait)+1))
}

// served restarts the wait of every phone in the piece that has just got a link.
func (v *Views) served(now time.Duration, addr radio.Addr) {
	first := v.find(addr)
	if first == nil || first.apartSince == link.Never {
		return
	}
	for i := range v.passive {
		if p := &v.passive[i]; p.samePiece(first) {
			p.apartSince = link.Never
		}
	}
}

func (p *peer) samePiece(other *peer) bool {
	return p == other || p.Root == other.Root && p.Flags&other.Flags&wire.Settled != 0 && (p.Flags|other.Flags)&wire.Unrooted == 0
}
