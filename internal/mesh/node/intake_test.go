package node_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// burst is about 4 s of a Bluetooth radio, in messages of the largest size.
const burst = 320

// inBurst is a node with four neighbours that has just been given a burst of status.
func inBurst(t *testing.T, count int) (r *rig, refused int) {
	r = newRig(t, bluetooth)
	for range 4 {
		r.link(wire.Child)
	}
	r.run(3 * time.Second)
	for range count {
		if err := r.sendLarge(message.Status, ""); err != nil {
			if full, ok := errors.AsType[*node.MeshFullError](err); !ok || full.RetryAfter < time.Second {
				t.Fatal(err)
			}
			refused++
		}
	}
	return r, refused
}

func TestBurstOfStatusWaitsAndAnSOSDoesNot(t *testing.T) {
	r, refused := inBurst(t, burst)
	must(t, r.sendLarge(message.SOS, ""))
	r.run(100 * time.Millisecond)
	sos := 0
	for _, m := range r.saved {
		sos += int(m.Kind())
	}
	if sos != 1 || len(r.saved) > burst/4 || r.puppets[0].held() > len(r.saved) {
		t.Errorf("%d were saved at once, %d of them SOS, and %d went out", len(r.saved), sos, r.puppets[0].held())
	}
	if r.run(27 * time.Second); len(r.saved) != burst+1 || refused+r.failed > 0 || r.puppets[0].held() != burst+1 {
		t.Errorf("%d were saved, %d refused, and %d went out", len(r.saved), refused+r.failed, r.puppets[0].held())
	}
}

func TestBurstPastTheDeadlineIsRefusedAtOnce(t *testing.T) {
	r, refused := inBurst(t, 5*burst)
	if r.run(27 * time.Second); refused < 2*burst || len(r.saved)+r.failed+refused != 5*burst {
		t.Errorf("%d were refused at once and %d later, and %d saved", refused, r.failed, len(r.saved))
	}
}

func TestRetryOfAWaitingStatusIsTheSameMessage(t *testing.T) {
	r, _ := inBurst(t, burst)
	must(t, r.sendLarge(message.Status, "key"))
	must(t, r.sendLarge(message.Status, "key"))
	if r.run(27 * time.Second); len(r.saved) != burst+2 || r.disk.Below(message.EndKey).Count != burst+1 {
		t.Errorf("%d answers, and %d messages", len(r.saved), r.disk.Below(message.EndKey).Count)
	}
}

func TestWaitingStatusThatIsFailedIsNeverSaved(t *testing.T) {
	r, _ := inBurst(t, burst)
	r.node.WithdrawAll(errSync)
	if r.run(27 * time.Second); r.failed == 0 || len(r.saved)+r.failed != burst || r.puppets[0].held() != len(r.saved) {
		t.Errorf("%d failed, %d were saved, and %d went out", r.failed, len(r.saved), r.puppets[0].held())
	}
}

func TestOneStatusTooManyEndsTheWaitOfTheOldest(t *testing.T) {
	const most = 10
	r, _ := inBurst(t, burst/4)
	body := make([]byte, message.MaxBodyBytes)
	must(t, r.node.Send(r.now, node.SendRequest{Ticket: math.MaxUint64, Kind: message.Status, Body: body, MostWaiting: most}))
	if r.node.Withdraw(math.MaxUint64, errSync); r.failed != 1 {
		t.Errorf("%d were taken back", r.failed)
	}
	r.node.WithdrawAll(errSync)
	if r.run(27 * time.Second); r.failed != most || len(r.saved) != burst/4+1-most {
		t.Errorf("%d were still waiting, and %d were saved", r.failed, len(r.saved))
	}
}

func TestPhoneWithNoLinksSavesABurstAtOnce(t *testing.T) {
	r := newRig(t, bluetooth)
	for range burst {
		must(t, r.sendLarge(message.Status, ""))
	}
	if r.run(100 * time.Millisecond); len(r.saved) != burst {
		t.Errorf("%d of %d were saved", len(r.saved), burst)
	}
}

func TestRetryOfAWaitingStatusIsNotRefusedAheadOfIt(t *testing.T) {
	r, _ := inBurst(t, burst)
	must(t, r.sendLarge(message.Status, "key"))
	for range 5 * burst {
		_ = r.sendLarge(message.Status, "") // until no more may wait
	}
	if err := r.sendLarge(message.Status, "key"); err != nil || !r.status().MeshFull {
		t.Errorf("the retry got %v, and full is %v", err, r.status().MeshFull)
	}
}

func TestSteadyTrafficThatLeavesNoBacklogHoldsNoStatusBack(t *testing.T) {
	r, _ := inBurst(t, burst/8)
	for second := range 60 {
		for range 50 { // a third of the radio, to a node whose neighbours take all that it sends
			r.puppets[0].push(r.message(message.Status, 1000))
			r.run(20 * time.Millisecond)
		}
		before := len(r.saved)
		must(t, r.sendLarge(message.Status, ""))
		if r.run(20 * time.Millisecond); second >= 20 && len(r.saved) != before+1 || r.failed > 0 {
			t.Fatalf("after %d s, %d more were saved, and %d had failed", second, len(r.saved)-before, r.failed)
		}
	}
}

func TestBurstThatHasEndedIsSavedAsFarAsItCanStillBeInTime(t *testing.T) {
	for _, delayS := range []uint8{7, 9} {
		r := newRig(t, wifi)
		r.link(wire.Child).pressure = 4 * delayS // which counts twice among so few
		r.run(3 * time.Second)
		const count = 11_000
		for range count {
			must(t, r.sendLarge(message.Status, ""))
		}
		r.run(25 * time.Second)
		before := len(r.saved)
		if r.run(2 * time.Second); r.failed == 0 || len(r.saved)-before < count/20 {
			t.Errorf("at %d s, when their time was up, %d were refused, and %d saved", delayS, r.failed, len(r.saved)-before)
		}
	}
}

func TestWhatIsLeftOfAnOverloadIsNotSavedAllAtOnce(t *testing.T) {
	for _, delayS := range []uint8{5, 15} {
		r, refused := inBurst(t, 5*burst)
		r.puppets[0].pressure = 4 * delayS
		r.run(25 * time.Second)
		before := len(r.saved)
		if r.run(2 * time.Second); refused == 0 || r.failed == 0 || len(r.saved)-before > burst/8 {
			t.Errorf("at %d s, %d were refused at once and %d later, and %d were saved when their time was up", delayS, refused, r.failed, len(r.saved)-before)
		}
	}
}

func TestPhoneThatHasJustLostItsLinksDoesNotEmptyItsLine(t *testing.T) {
	r, _ := inBurst(t, burst)
	for _, p := range r.puppets {
		p.leave()
	}
	if r.run(20 * time.Second); len(r.saved) > burst/2 {
		t.Errorf("%d of %d were saved", len(r.saved), burst)
	}
}

func TestLastingOverloadIsRefusedWithoutAWait(t *testing.T) {
	r := newRig(t, bluetooth)
	r.link(wire.Child).pressure = math.MaxUint8
	r.swamp(28 * time.Second)
	if err := r.sendLarge(message.Status, ""); err == nil || r.failed == 0 || !r.status().MeshFull {
		t.Errorf("the last got %v, %d failed later, and full is %v", err, r.failed, r.status().MeshFull)
	}
}

func TestLastingOverloadIsAnsweredQuickly(t *testing.T) {
	t.Parallel()
	const most = 4 * time.Second
	// Under the node's own overload, and under others'.
	for _, own := range []bool{true, false} {
		r := newRig(t, bluetooth)
		p := r.link(wire.Child)
		if own {
			p.pressure = math.MaxUint8
			r.swamp(28 * time.Second)
		} else {
			p.pressure, p.amend = 12, func(a *wire.Advert) { a.Size = 200 }
			r.link(wire.Child).pressure = math.MaxUint8
			r.carry(p, bluetooth, 0.1, time.Minute)
		}
		before := len(r.saved) + int(r.status().Refused)
		_ = r.sendLarge(message.Status, "")
		full := r.status().MeshFull
		r.carry(p, bluetooth, 0.1, most)
		waiting := r.failed
		if r.node.WithdrawAll(errSync); r.failed > waiting || len(r.saved)+int(r.status().Refused) == before || !full {
			t.Errorf("own overload %t: %d still waited after %v, and full was %v", own, r.failed-waiting, most, full)
		}
	}
}

func TestWaitThatIsCutShortShowsNoLastingOverload(t *testing.T) {
	r, _ := inBurst(t, burst)
	r.puppets[0].pressure = math.MaxUint8
	r.run(2 * time.Second)
	body := make([]byte, message.MaxBodyBytes)
	must(t, r.node.Send(r.now, node.SendRequest{Ticket: math.MaxUint64, Kind: message.Status, Body: body, MostWaiting: burst / 2}))
	if err := r.sendLarge(message.Status, ""); r.failed == 0 || err != nil {
		t.Errorf("%d were refused to make room, and the next got %v", r.failed, err)
	}
}
