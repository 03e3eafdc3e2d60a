package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

// forgetfulRig is a node that has forgotten the keys of the early part of a history.
func forgetfulRig(t *testing.T) (r *rig, from *puppet, all []*message.Message) {
	r = newRig(t, wifi)
	r.limit(300e3)
	all, from = r.history(20_000), r.link(wire.Child)
	r.pour(from, all)
	return r, from, all
}

func TestForgetfulNodeTakesAnOldMessageThatItCannotHaveHad(t *testing.T) {
	t.Parallel()
	r, from, all := forgetfulRig(t)
	next := r.link(wire.Child)
	r.run(time.Second)
	slow := storetest.From([]byte("slow"), storetest.Unsigned(1e6, message.Status, all[100].Key.UnixSeconds(), 50))
	if !r.disk.Outlook().Forgotten.Has(slow.Key) {
		t.Fatal("it has not forgotten that time")
	}
	from.out = wire.AppendMessage(from.out, wire.MaxAge, slow.Raw)
	if r.run(2 * time.Second); !r.disk.Has(slow.Key) || !next.disk.Has(slow.Key) {
		t.Errorf("it has the slow clock's message: %v, and so has the next phone: %v", r.disk.Has(slow.Key), next.disk.Has(slow.Key))
	}
}

func TestLiveMessageReachesASlowDiskAheadOfBacklog(t *testing.T) {
	r := newRig(t, wifi)
	r.disk.full = true
	from := r.link(wire.Child)
	thin := func(period time.Duration) { // room for 25 messages a second, which backlog that keeps coming could take
		for end := r.now + period; r.now < end; {
			r.disk.spare, r.disk.losses = 5, r.disk.losses+1
			for range 10 {
				from.out = wire.AppendMessage(from.out, wire.MaxAge, r.message(message.SOS, 50).Raw)
			}
			r.run(200 * time.Millisecond)
		}
	}
	for range 1000 {
		from.out = wire.AppendMessage(from.out, wire.MaxAge, r.message(message.SOS, 50).Raw)
	}
	thin(2 * time.Second)
	live := r.messages(4)
	for _, m := range live {
		from.push(m)
	}
	r.run(step)
	if thin(2 * time.Second); r.countHeld(live) != len(live) {
		t.Errorf("the disk has %d of %d live messages", r.countHeld(live), len(live))
	}
	r.disk.full = false
	r.disk.losses++
	if r.run(5 * time.Second); r.status().CatchingUp || r.disk.Below(message.EndKey).Count != int(r.status().Received) {
		t.Errorf("with room again it ends as %+v", r.status())
	}
}

func TestForgetfulNodeOffersWhatItStillHolds(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	must(t, r.send(message.Status))
	from := r.link(wire.Child)
	r.pour(from, r.history(20_000))
	if !r.disk.Outlook().Forgotten.Has(r.saved[0].Key) {
		t.Fatal("it has not forgotten that time")
	}
	town := r.link(0)
	town.session.Start()
	if r.run(5 * time.Second); !town.disk.Has(r.saved[0].Key) {
		t.Error("a newcomer with room does not get the node's own message")
	}
}

func TestNewlyMissedMessagesDoNotWaitForHopelessOnes(t *testing.T) {
	t.Parallel()
	r := newRig(t, bluetooth)
	relay, away := r.link(wire.Child), r.library.NewDisk()
	name := func(count uint64, seconds uint32) (first message.Key) {
		var keys []message.Key
		for i := range count {
			m := storetest.Unsigned(1e6+i+count, message.SOS, seconds, 8)
			must(t, away.Append(m))
			keys = append(keys, m.Key)
		}
		relay.disk.Miss(keys)
		relay.stand(wire.Short|wire.MissedMore, [2]uint64{})
		return keys[0]
	}
	boat := r.diskOf()
	relay.supply(nil, boat)
	name(10_000, puppetSeconds)
	r.run(15 * time.Second)
	older := name(100, puppetSeconds-3600)
	must(t, boat.Append(away.Get(older)))
	if r.run(30 * time.Second); !r.disk.Holds(older) {
		t.Errorf("it has not come, and the status is %+v", r.status())
	}
}

func TestBacklogThatWaitedForTheDiskIsNotWrittenOnceItIsTooOldToKeep(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(600e3) // so that it gives up SOS too
	from, old := r.link(wire.Child), r.history(100)
	r.pour(from, r.history(5000))
	r.disk.full = true
	for _, m := range old {
		must(t, from.disk.Append(m))
		r.disk.Miss([]message.Key{m.Key})
		from.out = wire.AppendMessage(from.out, wire.MaxAge, m.Raw)
	}
	r.run(time.Second)
	r.disk.full, r.disk.losses = false, r.disk.losses+1
	if r.run(3 * time.Second); slices.ContainsFunc(old, func(m *message.Message) bool { return r.disk.Has(m.Key) }) {
		t.Error("it has written what it had no use for")
	}
	if r.run(3 * time.Second); r.status().CatchingUp {
		t.Errorf("it ends as %+v", r.status())
	}
}

func TestNodeGoesOnAskingForWhatItLacks(t *testing.T) {
	r := newRig(t, wifi)
	m := r.message(message.SOS, 50)
	must(t, r.library.NewDisk().Append(m))
	relay := r.link(wire.Child) // which drops its errands
	relay.disk.Miss([]message.Key{m.Key})
	if r.run(time.Minute); r.status().Unavailable != 1 {
		t.Fatalf("the status is %+v", r.status())
	}
	must(t, relay.disk.Append(m))
	if r.run(30 * time.Second); !r.disk.Has(m.Key) {
		t.Error("it has stopped asking")
	}
}

func TestMissedKeysAllComeOverALinkThatIsTooSlowForTheOffers(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	var all []*message.Message
	for range 12_000 { // more than the puller notes
		all = append(all, r.message(message.SOS, 8))
	}
	near, keys := r.link(wire.Child), make([]message.Key, len(all))
	r.run(time.Second)
	near.withholds = true
	for i, m := range all {
		must(t, near.disk.Append(m))
		keys[i] = m.Key
	}
	r.disk.Miss(keys)
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		near.say(wire.TypeHaveOld, wire.AppendKeys(nil, some))
	}
	r.run(10 * step)
	near.withholds = false
	if r.run(30 * time.Second); r.countHeld(all) != len(all) {
		t.Errorf("it has %d of %d", r.countHeld(all), len(all))
	}
}

// The ban is for asking three times for everything, and a forgetful relay remembers little of what it has passed on.
func TestNeighbourMayAskOnceForAllThatPassesThroughAForgetfulRelay(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(200e3)
	from, asker := r.link(wire.Child), r.link(0)
	const batches, each = 300, 100
	for range batches {
		for _, m := range r.messages(each) {
			from.push(m)
		}
		r.run(time.Second)
	}
	if s := r.status(); len(s.Links) != 2 || asker.held() != batches*each {
		t.Errorf("it has %d of %d, after these links closed: %+v", asker.held(), batches*each, s.Closed)
	}
}

// A full relay fetches what it has given up once for each newcomer behind it.
func TestFullRelayMayAskForEverythingAnyNumberOfTimes(t *testing.T) {
	for flags, banned := range map[wire.StandingFlags]bool{0: true, wire.Short: false} {
		r := newRig(t, wifi)
		relay, all := r.link(wire.Child), r.messages(1000)
		r.pour(relay, all)
		relay.say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: flags}))
		keys := r.disk.KeysBelow(message.EndKey, len(all), nil)
		for range 10 {
			for some := range slices.Chunk(keys, wire.MaxKeys) {
				relay.say(wire.TypeWant, wire.AppendKeys(nil, some))
			}
			r.run(time.Second)
		}
		if relay.closed != banned || !banned && relay.copies != 10*len(all) {
			t.Errorf("with the flags %b it got %d copies, and its link is closed: %v", flags, relay.copies, relay.closed)
		}
	}
}

func TestRelayWhoseDiskHasFailedSaysThatItIsShortOnceItFetchesAgain(t *testing.T) {
	r := newRig(t, wifi)
	r.disk.full = true
	town, all := r.link(wire.Child), r.messages(3000)
	r.pour(town, all)
	r.link(0).want([]message.Key{all[0].Key})
	if r.run(2 * time.Second); town.standing.Flags&wire.Short == 0 {
		t.Errorf("it has said %+v", town.standing)
	}
}

func TestNodeAsksForWhatItAwaitsEvenOnceItsStoreHasForgottenTheKeys(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(100e3)
	m, relay := r.message(message.Status, 50), r.link(wire.Child)
	must(t, r.library.NewDisk().Append(m))
	relay.disk.Miss([]message.Key{m.Key})
	r.run(time.Second)
	if r.pour(relay, r.history(4000)); !r.disk.Outlook().Forgotten.Has(m.Key) || r.status().Unavailable != 1 {
		t.Fatalf("it has forgotten %v, and its status is %+v", r.disk.Outlook().Forgotten, r.status())
	}
	r.link(0, m)
	if r.run(10 * time.Second); r.status().CatchingUp {
		t.Errorf("beside a phone that has the message, its status is %+v", r.status())
	}
}

func TestOneMessageEndsTheWaitForAKeyThatTheStoreCouldNotNote(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(1e6)
	m := r.message(message.SOS, 50) // no disk has had it yet, so the rig's does not note it
	for range 2 {
		r.link(0).say(wire.TypeGone, wire.AppendGone(nil, wire.Gone{Listed: true, Keys: []message.Key{m.Key}}))
		r.node.Flush(r.now) // the search begins
		r.run(time.Second)
	}
	if r.status().Unavailable == 0 {
		t.Fatal("it does not await the message")
	}
	r.link(0, m)
	if r.run(10 * time.Second); !r.disk.Holds(m.Key) || r.status().CatchingUp {
		t.Errorf("beside a phone that has the message, its status is %+v", r.status())
	}
}
