package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestForgetfulNodeFetchesASlowClocksMessageFromARelay(t *testing.T) {
	t.Parallel()
	r, _, all := forgetfulRig(t)
	slow := storetest.From([]byte("slow"), storetest.Unsigned(1e6, message.Status, all[100].Key.UnixSeconds(), 50))
	r.link(0, slow)
	r.run(time.Minute)
	if !r.disk.Has(slow.Key) {
		t.Errorf("it never comes, since no search covers %v", r.disk.Outlook().Forgotten)
	}
}

func TestFastClockDoesNotMakeAFullPhoneForgetThePresent(t *testing.T) {
	longRun(t)
	r := newRig(t, wifi)
	r.limit(200e3)
	from, all := r.link(wire.Child), r.history(10_000)
	for i := 0; i < len(all); i += 2 {
		all[i] = storetest.From([]byte("fast"), storetest.Unsigned(1e6+uint64(i), message.Status, all[i].Key.UnixSeconds()+3600, 200))
	}
	r.pour(from, all)
	from.leave()
	missed := r.message(message.Status, 200)
	r.link(wire.Child, missed)
	r.run(time.Minute)
	if !r.disk.Has(missed.Key) {
		t.Errorf("a message with the right time never comes, since no search covers %v", r.disk.Outlook().Forgotten)
	}
}

// smallForgetfulRig is a quicker forgetfulRig, which can keep only about a hundred messages.
func smallForgetfulRig(t *testing.T) (r *rig, from *puppet, all []*message.Message) {
	r = newRig(t, wifi)
	r.limit(100e3)
	all, from = r.history(4000), r.link(wire.Child)
	if r.pour(from, all); !r.disk.Outlook().Forgotten.Has(slowClocks("slow", 1)[0].Key) {
		t.Fatal("it has not forgotten that time")
	}
	return r, from, all
}

// slowClocks makes messages of a sender whose clock is at the start of the rig's history.
func slowClocks(sender string, count uint64) (all []*message.Message) {
	for i := range count {
		all = append(all, storetest.From([]byte(sender), storetest.Unsigned(1e6+i, message.Status, puppetSeconds+1, 50)))
	}
	return all
}

func TestForgetfulNodeFetchesWhatIsNewInItsForgottenSpanAndNothingElse(t *testing.T) {
	t.Parallel()
	r, from, all := forgetfulRig(t)
	from.leave()
	slow, later, dropped := slowClocks("slow", 300), slowClocks("late", 1), slowClocks("drop", 1)
	relay := r.link(0, append(all[:200:200], slow...)...)
	r.run(step)
	for end := r.now + 5*time.Second; r.now < end; r.run(step) {
		if r.status().Received > 20_000 && r.status().Received < 20_300 && !r.status().CatchingUp {
			t.Fatalf("it says that it is current: %+v", r.status())
		}
	}
	if s := r.status(); s.Received != 20_300 || s.Duplicates > 0 || s.CatchingUp {
		t.Fatalf("of 300 new messages beside 200 that it has had, its status is %+v", s)
	}

	must(t, relay.disk.Append(later[0]))
	relay.say(wire.TypeHaveOld, wire.AppendKeys(nil, []message.Key{later[0].Key}))
	if r.run(3 * time.Second); !r.disk.Has(later[0].Key) {
		t.Error("it has not fetched one that was announced")
	}

	relay.withholds = true
	must(t, relay.disk.Append(dropped[0]))
	relay.say(wire.TypeHaveOld, wire.AppendKeys(nil, []message.Key{dropped[0].Key}))
	r.run(2 * time.Second)
	relay.withholds = false
	if r.run(10 * time.Second); !r.disk.Has(dropped[0].Key) {
		t.Error("it has not asked again for one that did not come")
	}
}

func TestForgetfulNodeFetchesAgainWhatItHadRecalledAndHasLost(t *testing.T) {
	t.Parallel()
	r, from, _ := smallForgetfulRig(t)
	from.leave()
	r.run(time.Second)
	slow := slowClocks("slow", 1)[0]
	r.holdSync = true
	r.link(0, slow)
	if r.run(5 * time.Second); !r.disk.Has(slow.Key) {
		t.Fatal("it has not fetched it at all")
	}
	r.endSync(errSync)
	if r.holdSync = false; r.disk.Has(slow.Key) {
		t.Fatal("it has not lost it")
	}
	if r.run(10 * time.Second); !r.disk.Has(slow.Key) || r.status().CatchingUp {
		t.Errorf("it has it: %t, and its status is %+v", r.disk.Has(slow.Key), r.status())
	}
}

func TestForgetfulNodeIsNotCurrentUntilANeighbourHasRecalledAll(t *testing.T) {
	t.Parallel()
	r, _, all := smallForgetfulRig(t)
	r.crash()
	relay, slow := r.link(0, all[:500]...), slowClocks("slow", 1)[0]
	must(t, relay.disk.Append(slow))
	for end := r.now + 5*time.Second; r.now < end; r.run(step) {
		if !r.disk.Has(slow.Key) && !r.status().CatchingUp {
			t.Fatal("it says that it is current")
		}
	}
	if !r.disk.Has(slow.Key) || r.status().CatchingUp {
		t.Errorf("it ends as %+v", r.status())
	}
}

func TestForgetfulNodeDoesNotWaitForANeighbourThatRecallsNothing(t *testing.T) {
	t.Parallel()
	r, _, _ := smallForgetfulRig(t)
	r.crash()
	r.mute = true
	earlier, questions := r.link(wire.Child), 0
	earlier.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall {
			questions++
		}
	}
	if r.run(2 * time.Second); r.status().CatchingUp {
		t.Error("it waits")
	}
	if r.run(time.Minute); earlier.closed || questions != 1 {
		t.Errorf("it has asked %d times, and has closed the link: %v", questions, earlier.closed)
	}
}

func TestBoatsSOSDoNotWaitForKeysThatNobodyHas(t *testing.T) {
	longRun(t)
	r := newRig(t, bluetooth)
	away := r.library.NewDisk()
	var keys []message.Key
	var brought []*message.Message
	for i := range 16_000 {
		m := r.message(message.SOS, 8)
		must(t, away.Append(m))
		if keys = append(keys, m.Key); i%100 == 0 {
			brought = append(brought, m)
		}
	}
	r.disk.Miss(keys)
	relay := r.link(wire.Child)
	relay.bytesPerSecond = bluetooth / 8
	relay.disk.Miss(keys)
	for _, m := range brought { // from a boat, under keys that both know already
		must(t, relay.disk.Append(m))
	}
	if r.run(time.Minute); r.countHeld(brought) == 0 {
		t.Fatal("none has come")
	}
	if r.countHeld(brought) < len(brought) {
		t.Errorf("after a minute it has %d of %d", r.countHeld(brought), len(brought))
	}
}

// recallsAtTurns has a hub with a long history give a node turns that end once it is level, and counts the questions of each.
func recallsAtTurns(t *testing.T, r *rig, turns int, last ...*message.Message) (questions []int) {
	hub := r.library.NewDisk()
	for range 25_000 {
		must(t, hub.Append(r.message(message.Status, 8)))
	}
	for _, m := range last {
		must(t, hub.Append(m))
	}
	r.peer = 200
	for range turns {
		p, asked, reconciled := r.link(wire.CaughtUp), 0, false
		p.log = hub
		for _, m := range last {
			must(t, p.disk.Append(m))
		}
		p.overhear = func(kind wire.Type, payload []byte) {
			if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall {
				asked++
			}
		}
		for end := r.now + 3*time.Second; r.now < end && !reconciled; {
			r.run(step)
			reconciled = p.heard.Flags&wire.CaughtUp != 0
		}
		p.leave()
		r.run(time.Second)
		questions = append(questions, asked)
	}
	return questions
}

func TestRecallGoesOnFromTheLastTurn(t *testing.T) {
	t.Parallel()
	r, from, _ := smallForgetfulRig(t)
	from.leave()
	r.limit(100e6) // so that it recalls far back
	boat := slowClocks("slow", 1)[0]
	questions := recallsAtTurns(t, r, 8, boat)
	if slices.Max(questions) > 10 || questions[7] > 2 || !r.disk.Has(boat.Key) {
		t.Errorf("its turns had %v questions, and it has the boat's message: %v", questions, r.disk.Has(boat.Key))
	}
}

func TestCursorOfANeighboursEarlierRunIsNotFollowed(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	r.peer = 200
	before := r.link(0, all[3000:]...)
	r.run(2 * time.Second)
	before.leave()
	slow := slowClocks("slow", 1)[0]
	r.link(0, slow).run++ // restored, so its log is shorter
	if r.run(2 * time.Second); !r.disk.Has(slow.Key) {
		t.Error("it has not got what the neighbour has had since")
	}
}

func TestWhatATurnWasTooShortToFetchIsRecalledAtTheNext(t *testing.T) {
	t.Parallel()
	r, from, _ := smallForgetfulRig(t)
	from.leave()
	r.peer = 200
	slow := slowClocks("slow", 1)[0]
	first := r.link(0, slow)
	first.withholds = true
	r.run(time.Second / 2)
	first.leave()
	r.link(0, slow)
	if r.run(2 * time.Second); !r.disk.Has(slow.Key) {
		t.Error("it has gone on past the message")
	}
}

// recallWhile has a mute puppet answer each question of a recall with no key, and say whether there is more.
func (p *puppet) recallWhile(more func() bool) {
	p.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil {
			p.say(wire.TypeFlow, wire.AppendArrivals(nil, wire.Arrivals{More: more(), Next: wire.Place{Run: 1, At: q.From.At + 1}}))
		}
	}
}

func TestNoTurnWaitsForARecallThoughTheNodeIsNotCurrentUntilItEnds(t *testing.T) {
	t.Parallel()
	r, _, _ := smallForgetfulRig(t)
	r.crash()
	r.mute = true // it is answered here
	hub, more := r.link(0), true
	hub.recallWhile(func() bool { return more })
	if r.run(time.Second); hub.heard.Flags&wire.CaughtUp == 0 || !r.status().CatchingUp {
		t.Errorf("its advert has the flags %b, and it is catching up: %v", hub.heard.Flags, r.status().CatchingUp)
	}
	more = false
	if r.run(time.Second); r.status().CatchingUp {
		t.Error("it is not current in the end")
	}
}

func TestSearchOfAForgetfulNodeDoesNotGoDownToTheEdgeOfWhatItRemembers(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	last := all[len(all)-1]
	asker := r.link(0, all[:len(all)-1]...)
	r.run(10 * time.Second)
	asker.session.Start()
	if r.run(5 * time.Second); !asker.disk.Has(last.Key) {
		t.Fatal("it has not found what was new")
	}
	parts := 0
	asker.overhear = func(t wire.Type, payload []byte) {
		if a, err := wire.ParseAnswer(payload); t == wire.TypeAnswer && err == nil {
			parts += len(a.Parts)
		}
	}
	asker.session.Start()
	if r.run(5 * time.Second); !asker.session.Idle() || parts > 2 {
		t.Errorf("a search that finds nothing has ended: %t, after %d parts", asker.session.Idle(), parts)
	}
}
