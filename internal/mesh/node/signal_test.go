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
	if turns := saved(func(a *wire.Advert) { a.Size, a.Hubs = 20, wire.Hub(7) }, time.Second); 2*turns > steady {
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

// crowdOf has a parent tell of shared air, which some of the phones are short of.
func crowdOf(phones, short uint32, price *uint8) func(*wire.Advert) {
	return func(a *wire.Advert) { a.Total, a.Thrifty, a.Crowding, a.Price = phones, short, math.MaxUint8, *price }
}

func TestWordOfACrowdCountsOnlyWhereManyPhonesBearItOut(t *testing.T) {
	t.Parallel()
	saved := func(phones, short uint32, price uint8) int {
		r := newRig(t, wifi)
		p := r.link(0)
		p.leads, p.amend = true, func(a *wire.Advert) {
			if crowdOf(phones, short, &price)(a); phones > 1500 {
				a.Flags |= wire.Wide
			}
		}
		r.run(settled)
		return r.swamp(5 * time.Second)
	}
	for phones, few := range map[uint32]uint32{100: 1, 500: 20, 4000: 100} {
		if lie, crowd := saved(phones, few, math.MaxUint8), saved(phones, phones/3, 0); lie < 245 || 5*crowd > lie {
			t.Errorf("among %d phones, %d were saved on the word of %d, and %d on that of a third", phones, lie, few, crowd)
		}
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

func TestEachRiseOfThePriceSlowsStatusInACrowd(t *testing.T) {
	t.Parallel()
	last := math.MaxInt
	for _, price := range []uint8{0, 2, 4, 6, 8} {
		r := newRig(t, wifi)
		p := r.link(0)
		p.leads, p.amend = true, crowdOf(400, 300, &price)
		p.answerClaims(0)
		r.run(settled)
		saved := r.swamp(25 * time.Second)
		if saved >= last {
			t.Errorf("%d were saved at a price of %d, and %d at the one below", saved, price, last)
		}
		last = saved
	}
}

func TestPriceHoldsNoStatusWhileBacklogIsItsCause(t *testing.T) {
	saved := func(old int, dearest uint8) int {
		r := newRig(t, wifi)
		p, price := r.link(0), uint8(0)
		p.leads, p.amend = true, crowdOf(4000, 4000, &price)
		for r.run(settled); r.now < settled+5*time.Second; r.run(100 * time.Millisecond) {
			p.pushAged(old, wire.FreshFor+time.Second)
		}
		price = dearest
		r.run(500 * time.Millisecond)
		return r.swamp(2 * time.Second)
	}
	if without, with, cheap := saved(0, 6), saved(5, 6), saved(5, 0); with < cheap || 3*without > 2*with {
		t.Errorf("%d were saved beside backlog, %d without, and %d on cheap air", with, without, cheap)
	}
	if without, with := saved(0, 8), saved(5, 8); with < 2*without {
		t.Errorf("at the price that stops the room growing, %d were saved beside backlog, and %d without", with, without)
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

// besideACrowd is a root on free air, one of whose branches is a crowd.
func besideACrowd(t *testing.T, crowding uint8) (*rig, *puppet) {
	r := newRig(t, wifi)
	r.link(wire.Child)
	crowd := r.link(wire.Child)
	crowd.amend = func(a *wire.Advert) { a.Size, a.Thrifty, a.Crowding = 500, 300, crowding }
	r.run(settled)
	return r, crowd
}

func TestStatusGrowsSlowlyOnWordOfAFarCrowd(t *testing.T) {
	r, _ := besideACrowd(t, 0)
	free := r.swamp(5 * time.Second)
	r, _ = besideACrowd(t, math.MaxUint8)
	if first, later := r.swamp(5*time.Second), r.swamp(20*time.Second); first == 0 || 3*first > 2*free || later < 5*first {
		t.Errorf("%d were saved in 5 s and %d in the next 20, against %d in 5 s with no crowd", first, later, free)
	}
}

// The crowd must pass all of it on when it returns, and carries about the first guess.
func TestPieceThatHasLostAFarCrowdSavesLittleUntilItIsForgotten(t *testing.T) {
	r, crowd := besideACrowd(t, math.MaxUint8)
	crowd.leave()
	if saved := r.swamp(25 * time.Second); saved == 0 || saved*largeCost > 10*28_000 {
		t.Errorf("%d were saved just after the break", saved)
	}
	r.run(2 * time.Minute)
	if saved := r.swamp(5 * time.Second); saved < 245 {
		t.Errorf("%d were saved two minutes later", saved)
	}
}
