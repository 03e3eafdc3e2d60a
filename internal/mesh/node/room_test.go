package node_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// largeCost is about what admission counts for a status of the largest size.
const largeCost = 2450

// beyondALine is a node whose parent tells of some room in a mesh of so many phones, and answers no claim.
func beyondALine(t *testing.T, room float64, phones uint32) (*rig, *puppet) {
	r := newRig(t, wifi)
	p := r.parent(0, 1)
	p.amend = func(a *wire.Advert) { a.Total, a.Room = phones, wire.Allow(room, uint8(credit.Line)) }
	r.run(3 * time.Second)
	return r, p
}

// answerClaims has a puppet grant up to so many status for each claim.
func (p *puppet) answerClaims(most uint8) {
	p.overhear = func(t wire.Type, payload []byte) {
		if t == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowClaim {
			c, err := wire.ParseClaim(payload)
			must(p.rig.t, err)
			c.Count = min(c.Count, most)
			p.say(wire.TypeFlow, wire.AppendClaim(nil, wire.FlowGrant, c))
		}
	}
}

func TestRoomOfALineCountsWhatComesTheOtherWayAndLessSOS(t *testing.T) {
	const carries = 20_000
	for kind, want := range map[message.Kind]float64{message.Status: carries + 11_500, message.SOS: carries} {
		r := newRig(t, wifi)
		far, near := r.link(wire.Child), r.link(wire.Child)
		for range 200 {
			far.push(r.message(kind, 850))
			r.node.Report(credit.Room{Cause: credit.Line, Link: 0, Bytes: carries})
			r.run(100 * time.Millisecond)
		}
		if told := near.heard.Room; math.Abs(told.Narrow().Rate()/want-1) > 0.2 || credit.Cause(told.Cause()) != credit.Line {
			t.Errorf("beside %v, the node tells of %.0f bytes a second, with cause %d", kind, told.Narrow().Rate(), told.Cause())
		}
		if r.run(10 * time.Second); near.heard.Room != 0 || r.status().Room != 0 {
			t.Errorf("long after the last report it tells of %v, and goes by %v", near.heard.Room, r.status().Room)
		}
	}
}

func TestChangeOfRoomIsPassedOnAtOnce(t *testing.T) {
	r := newRig(t, wifi)
	parent, child := r.parent(0, 1), r.link(wire.Child)
	r.run(3 * time.Second)
	parent.rests = true
	for _, room := range []float64{50_000, 30_000, 45_000} {
		child.amend = func(a *wire.Advert) { a.Room = wire.Allow(room, uint8(credit.Processor)) }
		child.advertise()
		if r.run(20 * time.Millisecond); parent.heard.Room != wire.Allow(room, uint8(credit.Processor)) {
			t.Errorf("of %v, the parent has heard %.0f", room, parent.heard.Room.Narrow().Rate())
		}
	}
}

func TestRoomOutlastsABreakOfTheWayToIt(t *testing.T) {
	r := newRig(t, wifi)
	r.link(wire.Child)
	far := r.link(wire.Child)
	far.amend = func(a *wire.Advert) { a.Size, a.Room = 8, wire.Allow(10_000, uint8(credit.Line)) }
	r.run(settled)
	far.leave()
	if saved := r.swamp(20 * time.Second); saved*largeCost > 30*10_000 {
		t.Errorf("%d were saved during the break", saved)
	}
	if r.run(15 * time.Second); r.status().Room != 0 {
		t.Errorf("it still goes by a room of %v", r.status().Room)
	}
}

func TestStatusWithNoCreditInAFullMeshIsRefusedWithinASecond(t *testing.T) {
	r, p := beyondALine(t, 17_500, 4000)
	p.answerClaims(0)
	r.carry(p, wifi, 0.007, 15*time.Second)
	must(t, r.sendLarge(message.Status, ""))
	must(t, r.sendLarge(message.SOS, ""))
	if r.carry(p, wifi, 0.007, 1100*time.Millisecond); r.failed != 1 || len(r.saved) != 1 || r.saved[0].Kind() != message.SOS || !r.status().MeshFull {
		t.Errorf("%d were refused and %d saved, and full is %v", r.failed, len(r.saved), r.status().MeshFull)
	}
}

func TestStatusIsSavedAsSoonAsItsClaimIsGranted(t *testing.T) {
	r, p := beyondALine(t, 17_500, 4000)
	p.answerClaims(math.MaxUint8)
	r.carry(p, wifi, 0.007, 15*time.Second)
	for range 5 {
		must(t, r.sendLarge(message.Status, ""))
	}
	if r.run(150 * time.Millisecond); len(r.saved) != 5 {
		t.Errorf("%d were saved", len(r.saved))
	}
}

func TestBurstWaitsInAFullMeshWhileItsLineMoves(t *testing.T) {
	r, p := beyondALine(t, 17_500, 4000)
	p.answerClaims(1)
	r.carry(p, wifi, 0.006, 15*time.Second)
	p.rests = true
	const count = 5
	for range count {
		must(t, r.send(message.Status))
	}
	for range count {
		p.silent = true
		r.run(700 * time.Millisecond)
		p.silent = false
		for range 14 {
			p.push(r.message(message.Status, 900))
		}
		r.run(step)
	}
	if r.run(time.Second); len(r.saved) != count {
		t.Errorf("%d were saved, and %d refused", len(r.saved), r.failed)
	}
}

func TestRelayThatDeniesAllStopsNoStatusInAMeshWithRoom(t *testing.T) {
	r, p := beyondALine(t, 20_000, 40_000)
	p.answerClaims(0)
	for sent := range 10 {
		must(t, r.sendLarge(message.Status, ""))
		if r.run(6 * time.Second); len(r.saved) != sent+1 {
			t.Fatalf("of %d, %d were saved and %d refused", sent+1, len(r.saved), r.failed)
		}
	}
}

func TestFalseWordOfNoRoomLeavesTheFloor(t *testing.T) {
	r, p := beyondALine(t, 0, 2)
	p.answerClaims(0)
	const seconds = 200
	if rate := float64(r.swamp(seconds*time.Second)) * largeCost / seconds; rate < credit.LeastRoom/2 || rate > 2*credit.LeastRoom {
		t.Errorf("%.0f bytes a second were saved", rate)
	}
}

func TestLineThatKeepsGrowingIsRefusedWithoutAWait(t *testing.T) {
	r, _ := beyondALine(t, 60_000, 2)
	r.swamp(10 * time.Second)
	answered := len(r.saved) + int(r.status().Refused)
	if waiting := int(10*time.Second/(20*time.Millisecond)) - answered; waiting > 50 || !r.status().MeshFull {
		t.Errorf("%d wait, and full is %v", waiting, r.status().MeshFull)
	}
	for range 100 {
		if full, ok := errors.AsType[*node.MeshFullError](r.sendLarge(message.Status, "")); ok && full.RetryAfter >= time.Second {
			return
		}
	}
	t.Error("none was refused with a time to retry")
}

func TestBurstOverTheLimitOfWaitersIsSavedWhileItCanBeInTime(t *testing.T) {
	const room, most = 25_000, 10
	for count, fits := range map[int]bool{8 * room / largeCost: true, 40 * room / largeCost: false} {
		r, _ := beyondALine(t, room, 16)
		for ticket := range uint64(count) {
			_ = r.node.Send(r.now, node.SendRequest{Ticket: ticket, Kind: message.Status, Body: make([]byte, message.MaxBodyBytes), MostWaiting: most})
		}
		if r.run(27 * time.Second); len(r.saved) == count != fits || len(r.saved)*largeCost > 15*room {
			t.Errorf("%d of %d were saved", len(r.saved), count)
		}
	}
}

func TestOneOfThousandsOnTheirOwnRadiosSavesWithoutAsking(t *testing.T) {
	r := newRig(t, bluetooth)
	p := r.parent(0, 20)
	p.amend = func(a *wire.Advert) { a.Total = 4000 }
	p.answerClaims(0)
	r.carry(p, bluetooth, 0.2, settled)
	must(t, r.send(message.Status))
	if r.run(50 * time.Millisecond); len(r.saved) != 1 {
		t.Error("it waited")
	}
}

// inACrowd is a node among 4,000 that share their air, whose parent denies every claim.
func inACrowd(t *testing.T) (*rig, *puppet) {
	r := newRig(t, wifi)
	p := r.parent(0, 20)
	p.amend = crowdOf(4000, 4000, new(uint8))
	p.answerClaims(0)
	r.run(settled)
	return r, p
}

func TestOneOfACrowdSavesNothingUnaskedWhenAllMayBeStarting(t *testing.T) {
	r, _ := inACrowd(t)
	must(t, r.send(message.Status))
	if r.run(300 * time.Millisecond); len(r.saved) > 0 {
		t.Error("it was saved")
	}
	if r.run(10 * time.Second); len(r.saved) != 1 {
		t.Error("it was not saved once the mesh had proved idle")
	}
}

func TestBurstFromOneOfACrowdIsSavedInAnIdleMesh(t *testing.T) {
	r, _ := inACrowd(t)
	const count = 400
	for range count {
		must(t, r.node.Send(r.now, node.SendRequest{Kind: message.Status, Body: make([]byte, 300)}))
	}
	if r.run(20 * time.Second); len(r.saved) != count {
		t.Errorf("%d were saved, and %d refused", len(r.saved), r.failed)
	}
}

func TestPhoneThatIsCutOffFromACrowdDoesNotTakeAllItsRoom(t *testing.T) {
	r, p := inACrowd(t)
	r.link(wire.Child)
	p.leave()
	r.run(30 * time.Second)
	if saved := r.swamp(10 * time.Second); saved*largeCost > 50_000 {
		t.Errorf("%d were saved", saved)
	}
}

// narrowPlace is a node whose processor has some room.
type narrowPlace struct {
	*node.Node
	room float64
}

func (p narrowPlace) Flush(now time.Duration) time.Duration {
	p.Report(credit.Room{Cause: credit.Processor, Bytes: p.room})
	return p.Node.Flush(now)
}

func TestMeshSharesTheRoomOfItsNarrowestPlace(t *testing.T) {
	t.Parallel()
	const phones, seconds, room, bodyBytes = 48, 40, 20.0, 300 // room is in status a second
	for name, load := range map[string]struct {
		even, corner, burst float64 // multiples of the room: from everywhere, from one phone, and from that at once
		least, most         float64 // the same, of what is saved
		evenSaved           float64
	}{
		"fits":     {even: 0.6, least: 0.6, most: 0.6, evenSaved: 1},
		"overload": {even: 5, least: 0.8, most: 1.2},
		"burst":    {even: 0.1, burst: 8, least: 0.3, most: 0.3, evenSaved: 1},
		"runaway":  {even: 0.3, corner: 5, least: 0.7, most: 1.2, evenSaved: 0.95},
	} {
		s, random := row(phones, seconds+50), rand.New(rand.NewPCG(1, 1))
		for i := range s.Phones {
			s.Phones[i].X, s.Phones[i].Y = float64(i%8)*60, float64(i/8)*60
		}
		offer := func(times, over float64, phone func() int) {
			for range int(times * room) {
				at := scenario.Seconds(20 + over*random.Float64())
				s.Sends = append(s.Sends, scenario.Send{At: at, Phone: phone(), Kind: message.Status, Bytes: bodyBytes})
			}
		}
		offer(load.even*seconds, seconds, func() int { return 1 + random.IntN(phones-1) })
		offer(load.corner*seconds, seconds, func() int { return 0 })
		offer(load.burst, 0, func() int { return 0 })
		slices.SortFunc(s.Sends, func(a, b scenario.Send) int { return int((a.At - b.At) / time.Microsecond) })
		nodes := make([]*node.Node, phones)
		report := simulate(t, s, sim.Options{Factory: func(phone int, now time.Duration, cfg node.Config) (_ sim.Node, err error) {
			if nodes[phone], err = node.New(now, cfg); phone == phones-1 {
				return narrowPlace{nodes[phone], room * (1.1*float64(bodyBytes+message.OverheadBytes+30) + 60)}, err
			}
			return nodes[phone], err
		}})
		saved := float64(report.Saved) / room / seconds
		evenSaved := 1 - float64(report.Refused-int(nodes[0].Status(0).Refused))/(load.even*room*seconds)
		t.Logf("%s: %.2f of the room saved, %.2f of the even load; p99 to save %.1f s", name, saved, evenSaved, report.SaveP99S)
		if !report.Kept || saved < load.least-0.01 || saved > load.most+0.01 || evenSaved < load.evenSaved {
			t.Errorf("%s: that is too little or too much, or it broke %v", name, report.Broken)
		}
	}
}
