package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

// carry has a puppet push status at a share of the radio.
func (r *rig) carry(p *puppet, bitsPerSecond int, share float64, period time.Duration) {
	const bodyBytes = 900
	spacing := time.Duration(float64(8*(bodyBytes+message.OverheadBytes)) / (share * float64(bitsPerSecond)) * float64(time.Second))
	for end, next := r.now+period, r.now; r.now < end; r.run(step) {
		for ; next <= r.now; next += spacing {
			p.push(r.message(message.Status, bodyBytes))
		}
	}
}

func TestLateMessagesOnIdleRadiosHoldNoStatusBack(t *testing.T) {
	t.Parallel()
	// One of these at each step is a fifth of the radio. So much fresh traffic could be the cause of its own delay.
	for age, spacing := range map[time.Duration]time.Duration{12 * time.Second: 10 * step, 20 * time.Second: 2 * step, wire.FreshFor: step} {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		r.run(15 * time.Second)
		for end := r.now + 10*time.Second; r.now < end; r.run(spacing) {
			m := r.message(message.Status, 900)
			must(t, p.disk.Append(m))
			p.out = wire.AppendMessage(p.out, age, m.Raw)
		}
		full, err := r.status().MeshFull, r.sendLarge(message.Status, "")
		if r.run(100 * time.Millisecond); full || err != nil || len(r.saved) != 1 {
			t.Errorf("at an age of %v, full is %v, and a status got %v with %d saved", age, full, err, len(r.saved))
		}
	}
}

func TestLiarLeavesStatusAFiftiethOfTheRadio(t *testing.T) {
	const seconds, offeredShare = 90, 0.3
	r := newRig(t, bluetooth)
	r.link(wire.Child).pressure = math.MaxUint8
	spacing := time.Duration(8*message.MaxBytes) * time.Second / (offeredShare * bluetooth)
	for r.now < seconds*time.Second {
		_ = r.sendLarge(message.Status, "") // most are refused
		r.run(spacing)
	}
	share := float64(8*len(r.saved)*message.MaxBytes) / (seconds * bluetooth)
	if share < 0.02 || share > 0.04 {
		t.Errorf("saved status took %.3f of the radio", share)
	}
}

// swamp offers status at over half of a Bluetooth radio, and returns how many are saved meanwhile.
func (r *rig) swamp(period time.Duration) int {
	before := len(r.saved)
	for end := r.now + period; r.now < end; r.run(20 * time.Millisecond) {
		_ = r.sendLarge(message.Status, "") // many are refused
	}
	return len(r.saved) - before
}

func TestWordOfAFullMeshHoldsStatusOnlyUnderTrafficThatCouldFillIt(t *testing.T) {
	t.Parallel()
	for share, held := range map[float64]bool{0.3: true, 0.014: false} {
		r := newRig(t, bluetooth)
		p := r.link(wire.Child)
		p.pressure = math.MaxUint8
		r.carry(p, bluetooth, share, 6*time.Second)
		const count = 5
		for range count {
			must(t, r.sendLarge(message.Status, ""))
		}
		if r.carry(p, bluetooth, share, 27*time.Second); len(r.saved)+r.failed != count || r.failed > 0 != held || r.status().MeshFull != held {
			t.Errorf("with %v of the radio in use, %d were saved and %d refused, and full is %v", share, len(r.saved), r.failed, r.status().MeshFull)
		}
	}
}

func TestPhonesThatHaveGoneCountForAWhile(t *testing.T) {
	saved := func(branch func(*wire.Advert), after time.Duration) int {
		r := newRig(t, bluetooth)
		gone, stays := r.link(wire.Child), r.link(wire.Child)
		gone.amend = branch
		r.run(3 * time.Second)
		gone.leave()
		r.run(after)
		for i := range byte(16) {
			stays.push(storetest.From([]byte{i % 8}, r.message(message.Status, 500)))
		}
		r.run(step)
		return r.swamp(2 * time.Second)
	}
	for name, branch := range map[string]func(*wire.Advert){
		"narrow": func(a *wire.Advert) { a.Narrow = wire.NarrowTo(10_000) },
		"many":   func(a *wire.Advert) { a.Size = 80 },
	} {
		usual := saved(nil, 3*time.Second)
		if soon, later := saved(branch, 3*time.Second), saved(branch, 2*time.Minute); 4*soon > 3*usual || later < usual {
			t.Errorf("%s: %d were saved soon after, %d later, and %d with no such branch", name, soon, later, usual)
		}
	}
	steady := saved(func(a *wire.Advert) { a.Size = 20 }, time.Second)
	if turns := saved(func(a *wire.Advert) { a.Size, a.Hubs = 20, wire.Hub(7) }, time.Second); 4*turns > 3*steady {
		t.Errorf("%d were saved where links took turns, and %d elsewhere", turns, steady)
	}
}

func TestMessagesThatABreakHeldUpAreNoLoad(t *testing.T) {
	saved := func(count int) int {
		r := newRig(t, bluetooth)
		p := r.link(wire.Child)
		r.run(settled)
		p.pushAged(count, 20*time.Second)
		r.run(step)
		return r.swamp(2 * time.Second)
	}
	if calm, mended := saved(0), saved(20_000); 2*mended < calm {
		t.Errorf("%d were saved just after a break was mended, and %d otherwise", mended, calm)
	}
}

func TestWordOfACrowdCountsOnlyOnceTheNodeHasFeltADelay(t *testing.T) {
	saved := func(age time.Duration) int {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		p.pressure, p.amend = math.MaxUint8, func(a *wire.Advert) { a.Crowding = math.MaxUint8 }
		for r.run(settled); r.now < settled+3*time.Second; r.run(100 * time.Millisecond) {
			p.pushAged(1, age)
		}
		return r.swamp(5 * time.Second)
	}
	if lie, felt := saved(0), saved(3*time.Second); 5*felt > lie {
		t.Errorf("%d were saved on its word alone, and %d after late messages", lie, felt)
	}
}

func TestWordOfDearAirCountsForACrowdOnlyWhereTheNodeHasSomeSignOfOne(t *testing.T) {
	saved := func(phones uint32, price uint8) int {
		r := newRig(t, wifi)
		p := r.link(0)
		p.leads, p.amend = true, func(a *wire.Advert) { a.Total, a.Crowding, a.Price = phones, math.MaxUint8, price }
		r.run(settled)
		return r.swamp(5 * time.Second)
	}
	lie, cheap, dear := saved(10, math.MaxUint8), saved(4000, 0), saved(4000, 8)
	if 3*dear > cheap || lie < cheap {
		t.Errorf("%d were saved on one phone's word, and in a crowd %d on cheap air and %d on dear", lie, cheap, dear)
	}
}

func TestPriceHoldsNoStatusWhileBacklogIsItsCause(t *testing.T) {
	saved := func(old int) int {
		r := newRig(t, wifi)
		p, price := r.link(0), uint8(0)
		p.leads, p.amend = true, func(a *wire.Advert) { a.Total, a.Crowding, a.Price = 4000, math.MaxUint8, price }
		for r.run(settled); r.now < settled+5*time.Second; r.run(100 * time.Millisecond) {
			p.pushAged(old, wire.FreshFor+time.Second)
		}
		price = 8 // at which the room stops growing
		r.run(500 * time.Millisecond)
		return r.swamp(2 * time.Second)
	}
	if without, with := saved(0), saved(5); with < 2*without {
		t.Errorf("%d were saved beside backlog, and %d without", with, without)
	}
}

func TestLateTurnHoldsStatusUntilTheNext(t *testing.T) {
	saved := func(age time.Duration) int {
		r := newRig(t, bluetooth)
		p := r.link(wire.Child)
		p.amend = func(a *wire.Advert) { a.Size, a.Hubs = 140, wire.Hub(7) } // as four hubs count themselves
		r.run(settled)
		p.pushAged(40, age)
		r.run(15 * time.Second)
		return r.swamp(10 * time.Second)
	}
	if timely, late := saved(0), saved(20*time.Second); 3*late > timely {
		t.Errorf("%d were saved after a late turn, and %d after a timely one", late, timely)
	}
}

func TestStatusGrowsSlowlyOnWordOfAFarCrowd(t *testing.T) {
	saved := func(crowding uint8, breaks bool) (first, later int) {
		r := newRig(t, wifi)
		r.link(wire.Child)
		crowd := r.link(wire.Child)
		crowd.amend = func(a *wire.Advert) { a.Size, a.Crowding = 500, crowding }
		if r.run(settled); breaks {
			crowd.leave()
		}
		return r.swamp(5 * time.Second), r.swamp(20 * time.Second)
	}
	free, _ := saved(0, false)
	for _, breaks := range []bool{false, true} {
		if first, later := saved(math.MaxUint8, breaks); first == 0 || later < first || 3*first > 2*free || later < 5*first != breaks { // a piece owes all that it saves
			t.Errorf("%d were saved in 5 s and %d in the next 20, against %d in 5 s with no crowd. It has broken off: %t", first, later, free, breaks)
		}
	}
}
