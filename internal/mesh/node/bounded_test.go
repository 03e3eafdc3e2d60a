package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/support/draws"
)

func (r *rig) limit(maxBytes int64) { r.disk.Serve(r.origin, maxBytes) }

// history is messages of about 400 bytes on disk, a fifth of them SOS, at 100 a second.
func (r *rig) history(count int) (all []*message.Message) {
	for i := range count {
		all = append(all, r.message(message.Kind(i%5/4), 200))
	}
	return all
}

// pour has a neighbour push messages at 250 a second.
func (r *rig) pour(from *puppet, all []*message.Message) {
	for i, m := range all {
		if from.push(m); i%10 == 0 {
			r.run(40 * time.Millisecond)
		}
	}
	r.run(time.Second)
}

func (r *rig) countHeld(all []*message.Message) (held int) {
	for _, m := range all {
		if r.disk.Holds(m.Key) {
			held++
		}
	}
	return held
}

func TestBoundedNodeTellsWhatItGaveUpAndFetchesNothingTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(1e6)
	all, from := r.history(10_000), r.link(wire.Child)
	r.pour(from, all)
	r.link(0, all...)
	if r.run(time.Minute); r.status().Received != 10_000 || r.status().Pulled > 0 || r.status().CatchingUp {
		t.Errorf("the status is %+v", r.status())
	}
	held, late := r.countHeld(all), r.link(0)
	late.session.Start()
	if r.run(3 * time.Second); late.held() != held || len(late.gone) != len(all)-held || held > len(all)/4 {
		t.Errorf("the node holds %d; a newcomer got %d, and was told that %d are gone", held, late.held(), len(late.gone))
	}
	asked := late.gone[:100]
	late.gone = nil
	late.want(asked)
	if r.run(10 * step); len(late.gone) != 100 || late.closed {
		t.Errorf("of 100 that were asked for, %d were said to be gone", len(late.gone))
	}
}

func TestBoundedNewcomerStopsAtWhatItCanKeep(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(2e6)
	all := r.history(24_000) // five times that
	from := r.link(wire.Child, all...)
	r.run(30 * time.Second)
	settled := r.status()
	if settled.Received > 7000 || r.countHeld(all[len(all)-1000:]) != 1000 || settled.CatchingUp || settled.Missing > 0 {
		t.Errorf("it holds %d of the newest 1,000, and its status is %+v", r.countHeld(all[len(all)-1000:]), settled)
	}
	if from.standing.Flags&wire.Declining == 0 {
		t.Error("its neighbour takes it to have everything")
	}

	// A boat brings a few more, stamped by clocks that are an hour and fifty years slow.
	slow := []*message.Message{storetest.Unsigned(1e6, message.Status, puppetSeconds+20, 50), storetest.Unsigned(1e6, message.SOS, 0, 50)}
	r.link(0, append(slow, all...)...)
	if r.run(time.Minute); r.countHeld(slow) != 2 || r.status().Received != settled.Received+2 {
		t.Errorf("it holds %d of the boat's 2, and has fetched %d", r.countHeld(slow), r.status().Received-settled.Received)
	}
}

func TestBoundedNodeWithRoomSaysHowMuchIsToCome(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.link(0, r.history(25_000)...).withholds = true
	if r.run(200 * time.Millisecond); r.status().Missing != 25_000 {
		t.Errorf("of 25,000 it expects %d", r.status().Missing)
	}
}

// linkBounded adds a neighbour that has had some messages, and has room for few.
func (r *rig) linkBounded(all []*message.Message) *puppet {
	p := r.link(0)
	p.disk.Serve(make([]byte, 32), 500e3)
	for _, m := range all {
		must(r.t, p.disk.Append(m))
		p.disk.BeginSync()
		p.disk.EndSync()
	}
	return p
}

func TestBoundedNeighbourHidesNothingThatAnotherHas(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]int64{"with room": 0, "full": 4e6} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, wifi)
			r.limit(limit)
			first := r.link(wire.Child)
			missed, had := r.history(2000), r.history(12_000) // the clocks say that what it has missed is the oldest
			r.pour(first, had)
			first.leave()
			poor := r.linkBounded(missed)
			r.run(20 * time.Second)
			s := r.status()
			if held := int(s.Received) - len(had); held > 1200 || s.Unavailable != 2000-held || !s.CatchingUp || poor.closed {
				t.Fatalf("it holds %d of 2,000, and its status is %+v", held, s)
			}
			r.link(0, missed...)
			if r.run(5 * time.Second); r.status().Received != 14_000 || r.status().CatchingUp {
				t.Errorf("the status is %+v", r.status())
			}
		})
	}
}

func TestNamedOrderCannotHoldBackALiveMessage(t *testing.T) {
	r := newRig(t, wifi)
	hostile, from, to, m := r.link(0), r.link(wire.Child), r.link(wire.Child), r.message(message.SOS, 50)
	r.run(5 * time.Second)
	hostile.withholds, from.withholds = true, true
	must(t, errors.Join(hostile.disk.Append(m), from.disk.Append(m)))
	hostile.tellKeys(wire.FlowOrders, []message.Key{m.Key})
	r.run(step)
	from.push(m)
	if r.run(10 * step); to.copies != 1 || !r.disk.Holds(m.Key) {
		t.Errorf("the next phone got %d copies, and the node holds it: %v", to.copies, r.disk.Holds(m.Key))
	}
}

// Once even the keys outgrow the disk, a live message still arrives whatever its time, and an old one is not repeated.
func TestBoundedNodeThatHasForgottenStillTakesNewCalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	all, from := r.history(20_000), r.link(wire.Child)
	r.pour(from, all)
	forgotten := r.disk.Outlook().Forgotten
	slow := storetest.From([]byte("slow"), storetest.Unsigned(1e6, message.Status, all[100].Key.UnixSeconds(), 50))
	if !forgotten.Has(slow.Key) {
		t.Fatalf("it has forgotten only %v", forgotten)
	}
	from.push(slow)
	for _, m := range all[:200] {
		from.out = wire.AppendMessage(from.out, wire.MaxAge, m.Raw)
	}
	must(t, r.send(message.SOS))
	r.link(0, all...)
	r.run(5 * time.Second)
	before := r.status().BytesReceived
	if r.run(time.Minute); !r.disk.Has(slow.Key) || len(r.saved) != 1 || r.status().Received != 20_001 || r.status().CatchingUp {
		t.Errorf("it has the slow clock's message: %v; it saved %d; its status is %+v", r.disk.Has(slow.Key), len(r.saved), r.status())
	}
	if heard := r.status().BytesReceived - before; heard > 20_000 {
		t.Errorf("a minute of searches that find nothing has brought %d bytes", heard)
	}
}

// A neighbour that was paused passes on old messages as if they had just been sent.
func TestBoundedNodeThatHasForgottenRelaysWhatItMayHaveHadAndDoesNotStoreIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	all := r.history(20_000)
	r.pour(r.link(wire.Child), all)
	stale := slices.DeleteFunc(slices.Clone(all[:500]), func(m *message.Message) bool { return r.disk.Has(m.Key) })
	paused, also, behind := r.link(wire.Child), r.link(wire.Child), r.link(wire.Child)
	r.run(time.Second)
	r.pour(paused, stale)
	r.pour(also, stale)
	if len(stale) < 300 || r.countHeld(stale) > 0 || behind.held() != len(stale) || behind.copies != len(stale) {
		t.Errorf("of %d that it has forgotten, it stored %d again, and relayed %d in %d copies", len(stale), r.countHeld(stale), behind.held(), behind.copies)
	}
}

func TestFailedDiskKeepsSOSThroughStatusAndTakesABoatsAfterAnyAmount(t *testing.T) {
	r := newRig(t, wifi)
	r.disk.full = true
	from, sos := r.link(wire.Child), r.message(message.SOS, 50)
	from.push(sos)
	for i := range 70_000 {
		if from.out = wire.AppendMessage(from.out, 0, r.message(message.Status, 8).Raw); i%50 == 0 {
			r.run(step)
		}
	}
	r.run(time.Second)
	from.leave()
	old := storetest.Unsigned(1e6, message.SOS, puppetSeconds-3600, 50)
	r.link(0, old)
	behind := r.link(wire.Child)
	behind.session.Start()
	r.run(5 * time.Second)
	if !behind.disk.Has(sos.Key) || !behind.disk.Has(old.Key) || len(behind.gone) < 50_000 || behind.standing.Flags&wire.Doubtful == 0 {
		t.Errorf("the phone behind has the SOS: %v, and the boat's: %v; it was told of %d gone, and %+v",
			behind.disk.Has(sos.Key), behind.disk.Has(old.Key), len(behind.gone), behind.standing)
	}
}

func TestPhoneFullOfItsOwnMessagesRelaysABoatsSOS(t *testing.T) {
	r := newRig(t, wifi)
	r.limit(300e3)
	for r.sendLarge(message.SOS, "") == nil {
		r.run(step)
	}
	var boat []*message.Message
	for i := range uint64(1500) {
		boat = append(boat, storetest.Unsigned(i, message.SOS, puppetSeconds-3600, 300))
	}
	behind := r.link(wire.Child)
	r.run(time.Second)
	r.link(0, boat...)
	if r.run(25 * time.Second); slices.ContainsFunc(boat, func(m *message.Message) bool { return !behind.disk.Has(m.Key) }) {
		t.Errorf("the phone behind has %d messages, and the relay's status is %+v", behind.held(), r.status())
	}
}

func TestNotCurrentBehindAFailedDiskUntilASoundNeighbourVouches(t *testing.T) {
	r := newRig(t, wifi)
	failed, sibling := r.link(wire.Child), r.link(wire.Child)
	failed.say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Doubtful}))
	if r.run(2 * time.Minute); !r.status().CatchingUp || sibling.standing.Flags != wire.Doubtful {
		t.Fatalf("it claims to be current: %v, and has told the next phone %+v", !r.status().CatchingUp, sibling.standing)
	}
	sibling.say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Vouching}))
	if r.run(2 * time.Second); r.status().CatchingUp || sibling.standing.Flags != 0 || failed.standing.Flags != wire.Vouching {
		t.Errorf("it is catching up: %v, and has said %+v and %+v", r.status().CatchingUp, sibling.standing, failed.standing)
	}
}

func TestPhoneBeyondABridgeIsToldOfWhatASearchHasFoundForItsRelay(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	source, beyond := r.link(wire.Child), r.link(wire.Child)
	beyond.amend = func(a *wire.Advert) { a.Exits = 0 }
	r.run(5 * time.Second)
	for _, m := range r.messages(1500) {
		must(t, source.disk.Append(m))
	}
	source.withholds = true
	for end := r.now + time.Minute; r.status().Missing < 1500 && r.now < end; {
		r.run(100 * time.Millisecond)
	}
	if r.run(time.Second); beyond.standing.Queued < 1000 {
		t.Errorf("the relay awaits %d messages, and has said %+v", r.status().Missing, beyond.standing)
	}
	source.withholds = false
	if r.run(time.Minute); beyond.held() != 1500 || beyond.standing.Queued > 0 {
		t.Errorf("with %d messages, the phone has been told %+v", beyond.held(), beyond.standing)
	}
}

// unsaidBehindASlowRelay has a phone whose radio takes a tenth of a burst's rate, and another that gets everything
// through it. It returns the most messages that either has lacked while it claimed to be current, and the
// longest that such a claim has lasted with over a thousand lacking.
func unsaidBehindASlowRelay(t *testing.T, draw int64) (most int, longest time.Duration) {
	s := row(3, 120)
	s.Seed, s.Phones[1].MbitS = s.Seed+draw, 0.5
	pour(s, message.SOS, 300, 400, 10, 18, 0)
	sawBehind, rightAt := false, [3]time.Duration{}
	simulate(t, s, sim.Options{ObserveEvery: 250 * time.Millisecond, Observe: func(view sim.View) {
		for phone := 1; phone < 3; phone++ {
			node, now := view.Node(phone)
			lacks := view.Store(0).Below(message.EndKey).Count - view.Store(phone).Below(message.EndKey).Count
			status := node.Status(now)
			if sawBehind = sawBehind || lacks > 2000; !status.CatchingUp {
				most = max(most, lacks)
			}
			if lacks <= 1000 || status.CatchingUp {
				rightAt[phone] = view.Now
			}
			longest = max(longest, view.Now-rightAt[phone])
			if view.Now > 115*time.Second && status.CatchingUp {
				t.Fatalf("phone %d lacks %d messages, and is still catching up", phone, lacks)
			}
		}
	}})
	if !sawBehind {
		t.Error("nobody fell behind")
	}
	return most, longest
}

func TestSlowPhoneSaysThatItIsBehind(t *testing.T) {
	t.Parallel()
	draws.Usually(t, 4, 16, func(t *testing.T, draw int64) (miss error) {
		lacks, longest := unsaidBehindASlowRelay(t, draw)
		if lacks > 1000 {
			miss = fmt.Errorf("a phone lacked %d messages, and claimed to be current for %v", lacks, longest)
		}
		if lacks > 2000 || longest > 3*time.Second {
			t.Error(miss)
		}
		return miss
	})
}

// A crowd goes through three times what its disks hold, and the origin's copies are not counted.
func TestBoundedMeshStillHasWhatADrownedOriginSent(t *testing.T) {
	t.Parallel()
	const phones, limit = 300, 200e3
	if testing.Short() {
		t.Skip("it takes 300 phones")
	}
	s, random := row(phones, 110), rand.New(rand.NewPCG(1, 1))
	for i := range s.Phones {
		s.Phones[i].X, s.Phones[i].Y, s.Phones[i].DiskMB = 300*random.Float64(), 300*random.Float64(), limit/1e6
	}
	s.Phones[0].DiskMB = 0
	pour(s, message.Status, 200, 16, 10, 70, 0)
	pour(s, message.SOS, 200, 4, 10, 70, 0)
	var keys []message.Key
	copies, most := map[message.Key]int{}, 0
	report := simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
		keys = view.Store(0).KeysBelow(message.EndKey, len(s.Sends), nil)
		clear(copies)
		for phone := 1; phone < phones; phone++ {
			disk, held := view.Store(phone).(*simdisk.Disk), 0
			for _, key := range keys {
				if disk.Holds(key) {
					copies[key]++
					held++
				}
			}
			if most = max(most, held); disk.Bytes() > limit {
				t.Fatalf("phone %d has %d bytes", phone, disk.Bytes())
			}
		}
	}})
	must(t, report.Err())
	// The thinnest lots here are one SOS in 8 and one status in 64, which 299 phones all fail to draw once in a hundred.
	var nowhere [2]int
	for _, key := range keys {
		if copies[key] == 0 {
			nowhere[key.Kind()]++
		}
	}
	if len(keys) != len(s.Sends) || nowhere[message.SOS] > 0 || nowhere[message.Status] > len(keys)/100 || most > len(keys)/3 {
		t.Errorf("of %d messages, the others have at most %d each, and none has %v status and SOS", len(keys), most, nowhere)
	}
}

// street is a crowd of small phones, 2 km long, between two phones with room. The first sends three times what
// the others can keep, and one of the two is away until that is over.
func street(t *testing.T, away int) (sent, lacks int, carried uint64) {
	const phones, backAt = 200, 80
	s, random := row(phones, backAt+60), rand.New(rand.NewPCG(1, 1))
	for i := range s.Phones {
		s.Phones[i].X, s.Phones[i].Y, s.Phones[i].DiskMB = float64(10*i), 60*random.Float64(), 0.2
	}
	s.Phones[0].DiskMB, s.Phones[phones-1].DiskMB = 0, 0
	pour(s, message.SOS, 200, 25, 10, 60, 0)
	strike(s, 0, away*(phones-1), scenario.RadioOff)
	strike(s, backAt, away*(phones-1), scenario.RadioOn)
	var before uint64
	simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
		carried, lacks = 0, 0
		for phone := range phones {
			node, now := view.Node(phone)
			status := node.Status(now)
			carried += status.Received + status.Duplicates
		}
		if view.Now <= backAt*time.Second {
			before = carried
		}
		for _, key := range view.Store(0).KeysBelow(message.EndKey, len(s.Sends), nil) {
			if !view.Store(phones - 1).Holds(key) {
				lacks++
			}
		}
	}})
	t.Logf("of %d it lacks %d, and each phone has carried %d", len(s.Sends), lacks, (carried-before)/phones)
	return len(s.Sends), lacks, (carried - before) / phones
}

func TestBoatsBacklogCrossesACrowdOfFullPhones(t *testing.T) {
	t.Parallel()
	if sent, lacks, carried := street(t, 0); lacks > 0 || carried > 3*uint64(sent) {
		t.Error("some are stranded, or were carried many times over")
	}
}

func TestNewcomerWithRoomDoesNotMakeTheMeshCarryItsHistoryAgain(t *testing.T) {
	t.Parallel()
	if sent, _, carried := street(t, 1); carried > uint64(sent)/10 {
		t.Error("the mesh has carried it again")
	}
}

// The boat has had its turn before the desk comes, and nothing new is sent after that.
func TestFullHubCallsABoatBackForADesk(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		const hub, boat, desk, phones, deskAt = 0, 1, 2, 17, 70
		s := crowd(phones, deskAt+60)
		s.Seed, s.Phones[hub].Cap = seed, 7
		for i := range s.Phones {
			if i != boat && i != desk {
				s.Phones[i].DiskMB = 0.3
			}
			if i != hub {
				from := map[int]float64{boat: 15, desk: deskAt}[i]
				if i > desk {
					from = 35
				}
				s.Contacts = append(s.Contacts, scenario.Contact{Span: scenario.Span{From: scenario.Seconds(from), To: scenario.Seconds(s.DurationS)}, A: hub, B: i})
			}
		}
		pour(s, message.SOS, 400, 100, 1, 11, boat)
		pour(s, message.Status, 400, 100, 22, 30, boat)
		lacks := 0
		simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
			lacks = len(slices.DeleteFunc(view.Store(boat).KeysBelow(message.EndKey, len(s.Sends), nil), view.Store(desk).Holds))
		}})
		if lacks > 0 {
			t.Errorf("after a minute the desk lacks %d of %d", lacks, len(s.Sends))
		}
	})
}

func TestPhoneFullOfStatusStillWantsTheSOSThatItMissedAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(2e6)
	var calls, chatter []*message.Message
	var keys []message.Key
	for range 200 {
		m := r.message(message.SOS, 200)
		must(t, r.library.NewDisk().Append(m))
		calls, keys = append(calls, m), append(keys, m.Key)
	}
	for range 2000 {
		chatter = append(chatter, r.message(message.Status, 1900))
	}
	relay := r.link(wire.Child)
	r.pour(relay, chatter)
	relay.disk.Miss(keys)
	r.run(30 * time.Second)
	must(t, r.send(message.Status)) // which syncs the keys
	r.run(time.Second)
	if r.crash(); r.disk.Outlook().WantedFrom == 0 || r.status().Unavailable != len(calls) {
		t.Errorf("its outlook is %+v, and %d are unavailable", r.disk.Outlook(), r.status().Unavailable)
	}
	r.link(0, calls...)
	if r.run(10 * time.Second); r.countHeld(calls) != len(calls) {
		t.Errorf("it has %d of the boat's %d", r.countHeld(calls), len(calls))
	}
}

func TestPhoneThatHasGivenUpSomeSOSStillWantsThoseThatItWouldKeepAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(1.4e6)
	var traffic, calls []*message.Message
	var keys []message.Key
	for i := range 12_000 { // one in twenty is an SOS, so those are kept much further back than status
		traffic = append(traffic, r.message(message.Kind(i%20/19), 1000))
		if i >= 10_000 && i < 10_500 && i%10 == 0 || i == 100 {
			m := r.message(message.SOS, 200)
			must(t, r.library.NewDisk().Append(m))
			calls, keys = append(calls, m), append(keys, m.Key)
		}
	}
	r.pour(r.link(wire.Child), traffic)
	r.disk.Miss(keys)
	r.crash()
	if o := r.disk.Outlook(); keys[len(keys)-1].UnixSeconds() >= o.WantedFrom || !o.TooOld(keys[0]) {
		t.Fatalf("its outlook is %+v", o)
	}
	r.link(0, calls...)
	if r.run(10 * time.Second); r.countHeld(calls[1:]) != len(calls)-1 || r.disk.Has(keys[0]) || r.status().CatchingUp {
		t.Errorf("it has %d of the boat's %d, of which the first is too old, and its status is %+v", r.countHeld(calls), len(calls), r.status())
	}
}
