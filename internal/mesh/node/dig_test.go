package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

func TestSlowClocksMessageIsFoundUnderAnyAmountOfLaterOnes(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	slow := slowClocks("slow", 1)[0]
	r.link(0, append([]*message.Message{slow}, all...)...)
	r.run(time.Minute)
	if !r.disk.Has(slow.Key) {
		t.Error("it never comes, since it is not among the relay's latest arrivals")
	}
}

func TestFindsOfADigComeThoughACatchUpHasNoRoomJustThen(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	slow := slowClocks("slow", 1)[0]
	relay, offers := r.link(0, append([]*message.Message{slow}, all...)...), 0
	relay.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil && q.Deep && offers < 3 {
			offers++
			var keys []message.Key
			for range 400 {
				m := r.message(message.Status, 200)
				must(t, relay.disk.Append(m))
				keys = append(keys, m.Key)
			}
			for some := range slices.Chunk(keys, wire.MaxKeys) {
				relay.say(wire.TypeHaveOld, wire.AppendKeys(nil, some))
			}
		}
	}
	remembered := func() bool { return r.disk.Has(slow.Key) || r.disk.Outlook().MayRepeat(slow) }
	if remembered() {
		t.Fatal("it would take the message for a repeat")
	}
	came := false // so small a disk soon gives it up again for the offered ones, and forgets its key
	for end := r.now + time.Minute; r.now < end; r.run(step) {
		came = came || r.disk.Holds(slow.Key)
	}
	if !came || !remembered() || r.status().CatchingUp {
		t.Errorf("after %d offers the message has come: %t, is remembered: %t, and its status is %+v", offers, came, remembered(), r.status())
	}
}

func TestDiggingEndsAndFetchesNoHistoryThatWouldPushOutTheNew(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	before, questions := r.status().Received, 0
	relay := r.link(0, append(slowClocks("slow", 300), all...)...)
	relay.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil && q.Deep {
			questions++
		}
	}
	if r.run(3 * time.Second); questions == 0 || r.status().CatchingUp {
		t.Errorf("in three seconds it has asked %d questions, and its status is %+v", questions, r.status())
	}
	if r.run(2 * time.Minute); questions > 10 || r.status().Received != before {
		t.Errorf("it has asked %d questions, and has fetched %d", questions, r.status().Received-before)
	}
}

func TestDeepRecallsOfALinkLeaveOutWhatItsNeighbourHasGivenUp(t *testing.T) {
	r, slow := newRig(t, wifi), slowClocks("slow", 1)[0]
	from, all := r.link(wire.Child), r.history(4000)
	r.pour(from, append(all, slow))
	r.run(time.Second)
	var listed []message.Key
	q := wire.Recall{Deep: true, Spans: [2]keyset.Span{keyset.OfKind(message.Status, 0), keyset.OfKind(message.SOS, 0)}}
	questions := 1
	from.overhear = func(kind wire.Type, payload []byte) {
		if a, err := wire.ParseArrivals(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowArrivals && err == nil {
			if listed, q.From, q.GivenUp = append(listed, a.Keys...), a.Next, nil; a.More {
				from.say(wire.TypeFlow, wire.AppendRecall(nil, q))
				questions++
			}
		}
	}
	q.GivenUp = []retention.Sent{retention.SentOf(all[len(all)-1])}
	from.say(wire.TypeFlow, wire.AppendRecall(nil, q))
	if r.run(time.Second); questions < 2 || len(listed) != 1 || listed[0] != slow.Key {
		t.Errorf("%d questions have listed %d messages", questions, len(listed))
	}
}

// deepRelay links a neighbour whose history has one new message for the node, between long stretches that it has had.
func deepRelay(t *testing.T, r *rig, had []*message.Message) (relay *puppet, slow *message.Message) {
	relay, slow = r.link(0, had...), slowClocks("slow", 1)[0]
	relay.log = r.library.NewDisk()
	must(t, relay.disk.Append(slow))
	for i := range 5000 {
		must(t, relay.log.Append(storetest.Unsigned(2e6+uint64(i), message.Status, puppetSeconds, 2000)))
		if i == 2500 {
			must(t, relay.log.Append(slow))
		}
	}
	return relay, slow
}

func TestForgetfulNodeIsNotCurrentAfterAnAbsenceUntilItHasDug(t *testing.T) {
	longRun(t)
	for name, leave := range map[string]func(*rig){"restart": (*rig).crash, "cut off": func(r *rig) { r.run(time.Minute) }} {
		t.Run(name, func(t *testing.T) {
			r, from, all := smallForgetfulRig(t)
			from.leave()
			leave(r)
			_, slow := deepRelay(t, r, all)
			r.run(20 * step)
			for end := r.now + 10*time.Second; r.now < end; r.run(step) {
				if !r.disk.Has(slow.Key) && !r.status().CatchingUp {
					t.Fatal("it says that it is current")
				}
			}
			if !r.disk.Has(slow.Key) || r.status().CatchingUp {
				t.Errorf("it ends as %+v", r.status())
			}
		})
	}
}

// wantCatchingUpUntil runs a rig until its node has a message, and then until it is current.
func wantCatchingUpUntil(r *rig, m *message.Message, run func(time.Duration)) {
	r.t.Helper()
	for end := r.now + 10*time.Minute; !r.disk.Has(m.Key) || r.status().CatchingUp; run(step) {
		if r.now > end || !r.status().CatchingUp {
			r.t.Fatalf("at %v it has the message: %v, and its status is %+v", r.now, r.disk.Has(m.Key), r.status())
		}
	}
}

func TestForgetfulNodeIsNotCurrentUntilItHasDugAtALaterLink(t *testing.T) {
	t.Parallel()
	r, _, all := smallForgetfulRig(t)
	r.run(time.Minute)
	_, slow := deepRelay(t, r, all)
	wantCatchingUpUntil(r, slow, r.run)
}

func TestForgetfulNodeIsNotCurrentBetweenTheTurnsOfADig(t *testing.T) {
	t.Parallel()
	r, _, all := smallForgetfulRig(t)
	relay, slow := deepRelay(t, r, all)
	relay.leave()
	h := &atHub{rig: r, longer: 450 * time.Millisecond, log: relay.log, holds: []*message.Message{slow}}
	h.peer, h.callable = hubAddr, hubAddr
	for h.turns == 0 {
		h.run(step)
	}
	wantCatchingUpUntil(r, slow, func(period time.Duration) {
		h.holds = []*message.Message{slow}
		h.run(period)
	})
}

func TestRestoredFullNodeIsNotCurrentUntilItHasItsOwnCallBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	backup := r.disk.Backup()
	must(t, r.send(message.SOS))
	r.run(time.Second)
	r.disk.Restore(backup)
	r.crash()
	r.made = 100 // the call is older than all that follows
	r.link(wire.Child, append(r.saved[:1:1], r.history(3000)...)...)
	if wantCatchingUpUntil(r, r.saved[0], r.run); !r.disk.Holds(r.saved[0].Key) || r.now > 3*time.Minute {
		t.Errorf("after %v it holds its call: %v", r.now, r.disk.Holds(r.saved[0].Key))
	}
}

func TestDigEndsThoughTheNeighboursLogGrowsFasterThanItIsRead(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	r.crash()
	relay, made := r.link(0, all...), uint64(0)
	relay.log = r.library.NewDisk()
	relay.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil && (q.Deep || made == 0) {
			for range 300 {
				made++
				must(t, relay.log.Append(storetest.Unsigned(2e6+made, message.Status, puppetSeconds+1e6+uint32(made), 2000)))
			}
		}
	}
	if r.run(5 * time.Second); made < 600 || r.status().CatchingUp {
		t.Errorf("after %d more messages its status is %+v", made, r.status())
	}
}

func TestAwaitedDigDoesNotHoldUpThatOfALaterLink(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	r.crash()
	r.mute = true // it is answered here, and its history has no end
	long := r.link(0)
	long.tellKeys(wire.FlowKept, nil)
	long.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil {
			next := wire.Place{Run: 1, At: 1 << 40}
			if q.Deep {
				next.At = q.From.At + 1
			}
			long.say(wire.TypeFlow, wire.AppendArrivals(nil, wire.Arrivals{More: q.Deep, Next: next}))
		}
	}
	r.run(5 * time.Second)
	r.mute = false
	slow := slowClocks("slow", 1)[0]
	r.link(0, append([]*message.Message{slow}, all...)...)
	if r.run(10 * time.Second); !r.disk.Has(slow.Key) || !r.status().CatchingUp {
		t.Errorf("it has the boat's message: %t, and is catching up: %t", r.disk.Has(slow.Key), r.status().CatchingUp)
	}
}

func TestManyMessagesDeepInAForgottenSpanCome(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	slow := slowClocks("slow", 50)
	r.link(0, slices.Concat(slow, all)...)
	if r.run(time.Minute); r.status().Received != uint64(len(all)+len(slow)) || r.countHeld(slow) == 0 {
		t.Errorf("its status is %+v", r.status())
	}
}

func TestEndlessHistoryIsDugSlowly(t *testing.T) {
	t.Parallel()
	r, _, _ := smallForgetfulRig(t)
	r.run(time.Minute)
	r.mute = true // it is answered here
	long, questions := r.link(0), 0
	onFlow(long, wire.FlowRecall, wire.ParseRecall, func(q wire.Recall) {
		next := wire.Place{Run: 1, At: 1 << 40}
		if q.Deep {
			next.At, questions = q.From.At+1, questions+1
		}
		long.say(wire.TypeFlow, wire.AppendArrivals(nil, wire.Arrivals{More: q.Deep, Next: next}))
	})
	r.run(10 * time.Second)
	first := questions
	if r.run(time.Minute); first > 45 || questions-first < 30 || questions-first > 61 {
		t.Errorf("it has asked %d questions in 10 s, and %d in the next minute", first, questions-first)
	}
}
