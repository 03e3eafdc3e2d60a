package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/radio"
)

var allHidden = [2]uint64{keyset.OfKind(message.Status, 0).To, keyset.OfKind(message.SOS, 0).To}

var everything = [2]keyset.Span{keyset.OfKind(message.Status, 0), keyset.OfKind(message.SOS, 0)}

func (p *puppet) stand(flags wire.StandingFlags, hidden [2]uint64) *puppet {
	p.say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: flags, Hidden: hidden}))
	return p
}

// onFlow adds to what a puppet does with one kind of flow record.
func onFlow[T any](p *puppet, kind wire.Flow, parse func([]byte) (T, error), act func(T)) {
	before := p.overhear
	p.overhear = func(t wire.Type, payload []byte) {
		if before != nil {
			before(t, payload)
		}
		if t == wire.TypeFlow && wire.Flow(payload[0]) == kind {
			record, err := parse(payload)
			must(p.rig.t, err)
			act(record)
		}
	}
}

// wantThrough asks for messages of the puppet in one of the node's slots.
func (p *puppet) wantThrough(slot byte, keys ...message.Key) {
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		p.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: wire.TypeWant, Ahead: []byte{slot}, Body: wire.AppendKeys(nil, some)}))
	}
}

// supply has a puppet speak for the sources beyond it, but for the questions that it loses.
func (p *puppet) supply(loses func(wire.Piped) bool, sources ...*simdisk.Disk) {
	onFlow(p, wire.FlowCall, wire.ParseCall, func(q wire.Call) {
		e := wire.Echo{Number: q.Number}
		for i, d := range sources {
			had := d.Below(message.EndKey)
			e.Sources = append(e.Sources, wire.Source{ID: uint32(i), Edition: uint32(had.Sum), Room: true, Stock: had.Count, Way: []byte{0}})
		}
		p.say(wire.TypeFlow, wire.AppendEcho(nil, e))
	})
	onFlow(p, wire.FlowPiped, wire.ParsePiped, func(q wire.Piped) {
		switch {
		case loses != nil && loses(q):
		case q.Type == wire.TypeWant:
			keys, _ := wire.ParseKeys(q.Body, nil)
			for _, key := range keys {
				p.out = wire.AppendMessage(p.out, wire.MaxAge, sources[q.Source].Get(key).Raw)
			}
		default:
			ask, _ := wire.ParseAsk(q.Body)
			answer := wire.AppendAnswer(nil, reconcile.Answer(sources[q.Source], ask))
			p.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: wire.TypeAnswer, Number: q.Number, Ahead: q.Behind, Body: answer}))
		}
	})
}

func (r *rig) diskOf(all ...*message.Message) *simdisk.Disk {
	d := r.library.NewDisk()
	for _, m := range all {
		must(r.t, d.Append(m))
	}
	return d
}

// fullRig is a node that has given up some of what its first link has brought.
func fullRig(t *testing.T) (r *rig, from *puppet, all []*message.Message) {
	r = newRig(t, wifi)
	r.limit(1e6)
	from, all = r.link(wire.Child), r.history(4000)
	r.pour(from, all)
	return r, from, all
}

func TestRecordsOfPipesGetATenthOfALinkAndPassOnlyFullPhones(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		r := newRig(t, wifi)
		asker := r.link(wire.Child)
		if full {
			r, asker, _ = fullRig(t)
		}
		r.link(0)
		r.run(10 * time.Second)
		const period = 10 * time.Second
		before := r.status().BytesSent
		for end := r.now + period; r.now < end; r.run(step) {
			asker.say(wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: wire.TypeAsk, Ahead: []byte{1}, Body: make([]byte, 4000)}))
		}
		share := 8 * float64(r.status().BytesSent-before) / (wifi * period.Seconds())
		if share > 0.12 || share > 0.05 != full {
			t.Errorf("a phone that is full (%v) gave them %.3f of its radio", full, share)
		}
	}
}

func TestNodeWithRoomIsNotCurrentUntilItHasLookedBeyondAForgetfulNeighbour(t *testing.T) {
	r := newRig(t, wifi)
	r.link(wire.Child).stand(wire.Short, [2]uint64{1000, 0}) // and it passes nothing on
	if r.run(wire.BacklogFor - time.Second); !r.status().CatchingUp {
		t.Error("it has not waited for an echo for as long as old messages may take")
	}
	if r.run(11 * time.Second); r.status().CatchingUp { // the last call waits for 10 s
		t.Error("it waits for ever")
	}
}

// A real store notes no missed keys while its syncs, or its forgetting, are behind.
func TestRelayHidesTheKeysThatItsDiskHasNotNoted(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(1e6)
	r.disk.tight = true
	town, all := r.link(wire.Child), r.history(8000)
	r.link(0, all...)
	for range 60 {
		r.run(3 * time.Second)
		for _, m := range all {
			if !keyset.Has(&r.disk, m.Key) && m.Key.Stamp >= town.standing.Hidden[m.Kind()] {
				t.Fatalf("at %v no search shows %v, and the town has been told %+v", r.now, m.Key, town.standing)
			}
		}
	}
	if got := r.status().Received; got > 6000 {
		t.Errorf("each search has brought it more that it has no use for: %d in all", got)
	}
	r.disk.tight = false
	if r.run(3 * time.Minute); r.disk.Below(message.EndKey).Count != len(all) || town.standing.Hidden != [2]uint64{} {
		t.Errorf("with room to note them, it has %d keys and says %+v", r.disk.Below(message.EndKey).Count, town.standing)
	}
}

// Two phones lie beyond the relay. What the first has comes in, and a crash loses questions for the second.
func TestLostQuestionDoesNotEndACatchUp(t *testing.T) {
	for _, lost := range []wire.Type{wire.TypeAsk, wire.TypeWant} {
		r, losses := newRig(t, wifi), 3
		relay, all := r.link(wire.Child).stand(wire.Short, allHidden), r.messages(10)
		far := []*simdisk.Disk{r.diskOf(), r.diskOf()}
		relay.supply(func(q wire.Piped) bool {
			if q.Type == lost && far[q.Source].Has(all[9].Key) {
				losses--
				return losses >= 0
			}
			return false
		}, far...)
		if r.run(2 * time.Second); r.status().CatchingUp {
			t.Fatal("it is not current, with nothing to find")
		}
		for i, m := range all {
			must(t, far[i/5].Append(m))
		}
		for end := r.now + time.Minute; r.now < end; r.run(step) {
			if has := r.countHeld(all); has > 0 && has < len(all) && !r.status().CatchingUp {
				t.Fatalf("with records of type %d lost, it is current with %d messages of %d", lost, has, len(all))
			}
		}
		if r.status().CatchingUp || r.countHeld(all) != len(all) {
			t.Errorf("with records of type %d lost, it ends as %+v", lost, r.status())
		}
	}
}

func TestSourceThatHadNothingIsSearchedAgainOnlyAfterAChange(t *testing.T) {
	r, asks := newRig(t, wifi), 0
	all := r.messages(10)
	relay, far := r.link(wire.Child, all...).stand(wire.Short, allHidden), r.diskOf(all[0])
	relay.supply(func(wire.Piped) bool { asks++; return false }, far)
	for i, change := range []func(){func() {}, func() { must(t, far.Append(all[1])) }, func() { r.disk.losses++ }} {
		change()
		asks = 0
		r.run(25 * time.Second)
		soon := asks
		if r.run(time.Minute); soon == 0 || asks != soon {
			t.Fatalf("after %d changes it has asked %d questions, and then %d more", i, soon, asks-soon)
		}
	}
}

func TestFullNodeLooksBeyondANeighbourThatHidesWhatItWouldKeep(t *testing.T) {
	t.Parallel()
	r, relay, _ := fullRig(t)
	calls := 0
	onFlow(relay, wire.FlowCall, wire.ParseCall, func(wire.Call) { calls++ })
	for _, hides := range []uint32{puppetSeconds + 1, puppetSeconds + 39} {
		relay.stand(wire.Short, [2]uint64{keyset.OfKind(message.Status, hides).From, 0})
		if r.run(3 * time.Second); calls > 0 != (hides > r.disk.Outlook().WantedFrom) {
			t.Errorf("it made %d calls through one that hides the first %d s", calls, hides-puppetSeconds)
		}
	}
}

func TestSlowCallerDoesNotPaceAnother(t *testing.T) {
	t.Parallel()
	r, _, _ := fullRig(t)
	boat, town, slow := r.link(0), r.link(0), r.link(0)
	r.run(5 * time.Second)
	var old []*message.Message
	for i := range uint64(3000) {
		old = append(old, storetest.Unsigned(1e6+i, message.Status, puppetSeconds-3600, 300))
	}
	boat.supply(nil, r.diskOf(old...))
	slow.bytesPerSecond = 10_000
	slow.wantThrough(1, keysOf(old[:1000])...)
	r.run(2 * time.Second)
	town.wantThrough(1, keysOf(old[1000:])...)
	if r.run(2 * time.Second); town.copies != 2000 || r.countHeld(old) > 0 {
		t.Errorf("the town has got %d of its 2,000, and the relay has stored %d", town.copies, r.countHeld(old))
	}
}

func TestCallerCannotHoldBackALiveMessage(t *testing.T) {
	t.Parallel()
	r, hostile, _ := fullRig(t)
	from, to, m := r.link(wire.Child), r.link(wire.Child), r.message(message.SOS, 50)
	r.run(5 * time.Second)
	hostile.wantThrough(1, m.Key)
	r.run(step)
	from.push(m)
	if r.run(10 * step); to.copies != 1 || hostile.copies != 1 || !r.disk.Holds(m.Key) {
		t.Errorf("they got %d and %d copies, and the node holds it: %v", to.copies, hostile.copies, r.disk.Holds(m.Key))
	}
}

func TestLiveSOSOvertakesWhatIsInAPipe(t *testing.T) {
	t.Parallel()
	r, from, _ := fullRig(t)
	boat, town := r.link(0), r.link(wire.Child)
	town.bytesPerSecond = 50_000
	r.run(5 * time.Second)
	var old []*message.Message
	for i := range uint64(1000) {
		old = append(old, storetest.Unsigned(1e6+i, message.SOS, puppetSeconds-3600, 1000))
	}
	boat.supply(nil, r.diskOf(old...))
	town.wantThrough(1, keysOf(old)...)
	r.run(2 * time.Second)
	live := r.message(message.SOS, 50)
	from.push(live)
	if r.run(time.Second); !town.disk.Has(live.Key) || town.held() > 500 {
		t.Errorf("of %d that have come, the live one is: %v", town.held(), town.disk.Has(live.Key))
	}
}

func TestNodeKeepsWhatItHasOnlyCarriedOnceItHasAUseForIt(t *testing.T) {
	t.Parallel()
	r, asker, _ := fullRig(t)
	m := slowClocks("slow", 1)[0]
	r.link(0).supply(nil, r.diskOf(m))
	r.disk.Miss([]message.Key{m.Key})
	r.run(time.Second)
	asker.wantThrough(1, m.Key)
	if r.run(3 * time.Second); !asker.disk.Holds(m.Key) || r.disk.Has(m.Key) {
		t.Fatal("it has not just carried the message")
	}
	if r.limit(100e6); r.status().Unavailable != 1 {
		t.Fatalf("with room, its status is %+v", r.status())
	}
	r.link(0, m)
	if r.run(5 * time.Second); !r.disk.Holds(m.Key) || r.status().CatchingUp {
		t.Errorf("beside phones that have the message, its status is %+v", r.status())
	}
}

func TestRelayThatHasBeenGivenRoomIsAPipeForWhatItGaveUp(t *testing.T) {
	t.Parallel()
	r, _, all := fullRig(t)
	r.limit(100e6)
	r.crash()
	town, newcomer := r.link(wire.Child, all...), r.link(0)
	town.supply(nil, town.disk)
	if r.run(2 * time.Second); newcomer.standing.Flags&wire.Short != 0 {
		t.Fatal("it is still full")
	}
	newcomer.session.Start()
	r.run(3 * time.Second)
	newcomer.wantThrough(0, newcomer.gone[0])
	if r.run(time.Second); !newcomer.disk.Has(newcomer.gone[0]) || newcomer.standing.Flags != wire.Short {
		t.Errorf("it has said %+v", newcomer.standing)
	}
}

func TestCallStandsForAPhoneThatLinksLater(t *testing.T) {
	t.Parallel()
	r, desk, _ := fullRig(t)
	var echoes []wire.Echo
	onFlow(desk, wire.FlowEcho, wire.ParseEcho, func(e wire.Echo) { echoes = append(echoes, e) })
	r.link(0).supply(nil) // which has nothing
	desk.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: 9, Room: true, Spans: everything}))
	if r.run(time.Second); len(echoes) != 1 || echoes[0].Partial {
		t.Fatalf("the echoes are %+v", echoes)
	}
	r.link(0).supply(nil, r.diskOf())
	if r.run(time.Second); len(echoes) != 2 || !slices.Equal(echoes[1].Sources[0].Way, []byte{0, 2}) {
		t.Errorf("the echoes are %+v", echoes)
	}
}

// Each new mark in its beacon has all of a hub's dependants dial it again.
func TestFullHubCallsARoundOfTurnsOnlyWhenItsAnchorHasNews(t *testing.T) {
	t.Parallel()
	r, desk, _ := fullRig(t)
	waiting := (&wire.Beacon{ID: 200, Root: 200, Piece: 1, Rivals: 1, Mark: 1, Flags: wire.Settled}).Encode()
	for i, news := range []bool{true, false, false, false, true, false} {
		was := r.beacon.Mark
		for second := range 20 {
			r.node.Radio(r.now, &radio.Event{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: 200, Beacon: waiting[:]}}})
			if r.run(time.Second); second == 10 {
				was = r.beacon.Mark
				desk.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: uint32(i), Room: true, News: news, Spans: everything}))
			}
		}
		if r.beacon.Mark != was != news {
			t.Errorf("call %d, with news %v, was followed by a round: %v", i, news, !news)
		}
	}
}

// A new anchor has the others called in to meet it, which shows in the hub's beacon.
func TestAnchorThatHasFilledUpMakesWayForACallerWithRoom(t *testing.T) {
	t.Parallel()
	waiting := (&wire.Beacon{ID: 200, Root: 200, Piece: 1, Rivals: 1, Mark: 1, Flags: wire.Settled}).Encode()
	for _, fills := range []bool{false, true} {
		r, small, _ := fullRig(t)
		desk := r.link(wire.Child)
		call := func(from *puppet, number uint32) (summons bool) {
			was := r.beacon.Mark
			for second := range 20 {
				r.node.Radio(r.now, &radio.Event{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: 200, Beacon: waiting[:]}}})
				if r.run(time.Second); second == 10 {
					was = r.beacon.Mark
					from.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: number, Room: true, Spans: everything}))
				}
			}
			return r.beacon.Mark != was
		}
		if call(small, 1); fills {
			small.stand(wire.Short, [2]uint64{})
		}
		if call(desk, 2) != fills {
			t.Errorf("the first anchor is full: %v, and the desk has taken its place: %v", fills, !fills)
		}
	}
}
