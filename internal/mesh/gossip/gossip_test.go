package gossip_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	slots         = 4
	bitsPerSecond = 20_000_000
	trip          = 20 * time.Millisecond
	patience      = time.Second
)

type pull struct {
	on  link.Slot
	key message.Key
}

// rig is a puller, and the rest of its node.
type rig struct {
	*gossip.Puller
	t            *testing.T
	now          time.Duration
	wait         time.Duration
	pulls        []pull
	dropped      link.Set
	rate, credit float64
}

func newRig(t *testing.T) *rig { return newRigOn(t, bitsPerSecond, 0) }

func newRigOn(t *testing.T, bitsPerSecond int, seed uint64) *rig {
	r := &rig{t: t, now: time.Minute, wait: 100 * time.Millisecond, rate: float64(bitsPerSecond) / 8}
	r.Puller = gossip.NewPuller(r, slots, rand.New(rand.NewPCG(seed, uint64(mark.Shift))))
	return r
}

func (r *rig) PullWait(time.Duration, link.Slot, gossip.Lane) time.Duration { return r.wait }
func (r *rig) Patience(link.Slot, gossip.Lane) time.Duration                { return patience }
func (r *rig) LeastTrip(link.Slot) time.Duration                            { return trip }
func (r *rig) Credit(link.Slot) float64                                     { return r.credit }
func (r *rig) PathRate(link.Slot) float64                                   { return 0 }
func (r *rig) Hurried(link.Slot) bool                                       { return false }
func (r *rig) Rate() float64                                                { return r.rate }
func (r *rig) Dropped(s link.Slot)                                          { r.dropped.Put(s, true) }
func (r *rig) Unserved(s link.Slot, _ int)                                  { r.dropped.Put(s, true) }

func (r *rig) Want(s link.Slot, keys []message.Key, _ int) {
	if len(keys) == 0 || len(keys) > wire.MaxKeys {
		r.t.Fatalf("a pull of %d keys", len(keys))
	}
	for _, key := range keys {
		r.pulls = append(r.pulls, pull{s, key})
	}
}

// run lets time pass, and returns the pulls that were sent.
func (r *rig) run(period time.Duration) (pulls []pull) {
	end := r.now + period
	for r.Due() <= end {
		r.now = max(r.now, r.Due())
		if r.Run(r.now); r.Due() <= r.now {
			r.t.Fatal("the puller asks to be run again at once")
		}
	}
	pulls, r.pulls, r.now = r.pulls, nil, end
	return pulls
}

func (r *rig) want(period time.Duration, want ...pull) {
	r.t.Helper()
	if got := r.run(period); !slices.Equal(got, want) {
		r.t.Fatalf("pulled %v, want %v", got, want)
	}
}

func (r *rig) arrive(s link.Slot, key message.Key) (holders link.Set, searched bool) {
	return r.Arrived(r.now, s, &message.Message{Key: key, Raw: make([]byte, message.TypicalBytes)})
}

func key(n int) message.Key { return message.NewKey(message.Status, 0, uint64(n)) }

func TestMessageThatTheTreeBringsIsNotPulled(t *testing.T) {
	r := newRig(t)
	r.Offer(r.now, 1, key(1), gossip.AnnouncedFresh)
	r.Offer(r.now, 2, key(1), gossip.AnnouncedFresh)
	r.want(r.wait / 2)
	if holders, searched := r.arrive(0, key(1)); holders != link.Only(1)|link.Only(2) || searched {
		t.Errorf("the holders are %b, and searched is %v", holders, searched)
	}
	if r.want(time.Minute); r.Missing() != 0 || r.Due() != link.Never {
		t.Errorf("%d are missing, and the puller is due at %v", r.Missing(), r.Due())
	}
}

func TestPullsFromOneHolderAndFailsOver(t *testing.T) {
	r := newRig(t)
	for s := range link.Slot(3) {
		r.Offer(r.now, s, key(1), gossip.Found)
	}
	r.want(patience, pull{0, key(1)})
	if r.want(patience/2, pull{1, key(1)}); r.dropped != link.Only(0) {
		t.Errorf("the links to search again are %b", r.dropped)
	}
	r.Lost(1)
	if r.want(0, pull{2, key(1)}); !r.Behind(2) {
		t.Error("the node is not behind the link that it waits for")
	}
	r.arrive(2, key(1))
	if r.want(time.Minute); r.Behind(2) || r.Missing() != 0 {
		t.Error("the node is still behind")
	}
}

func TestLinkThatFailedToServeGoesLast(t *testing.T) {
	r := newRig(t)
	r.Offer(r.now, 0, key(1), gossip.AnnouncedFresh)
	r.want(2*patience, pull{0, key(1)})
	r.Offer(r.now, 0, key(2), gossip.AnnouncedFresh)
	r.Offer(r.now+time.Millisecond, 1, key(2), gossip.AnnouncedFresh)
	r.want(patience, pull{1, key(2)})
}

func TestLinkThatDripsCannotSitOnAMessage(t *testing.T) {
	r := newRig(t)
	for n := range 100 {
		r.Offer(r.now, 0, key(n), gossip.AnnouncedFresh)
	}
	r.Offer(r.now, 1, key(0), gossip.AnnouncedFresh)
	for n := 1; !slices.Contains(r.run(patience/2), pull{1, key(0)}); n++ {
		if r.arrive(0, key(n)); n == 20 {
			t.Fatal("the other holder was never asked")
		}
	}
}

func TestLongWaitThatShortensIsCutShort(t *testing.T) {
	r := newRig(t)
	r.wait = 15 * time.Second
	r.Offer(r.now, 0, key(1), gossip.Found)
	r.wait = 0
	r.want(time.Second, pull{0, key(1)})
}

func TestEndlessOffersAreBounded(t *testing.T) {
	const offers = 100_000
	r := newRig(t)
	for n := range offers {
		r.Offer(r.now, 0, key(n), gossip.AnnouncedOld)
	}
	if r.Missing() > offers/4 || !r.dropped.Has(0) || r.Room(0, message.Status) || !r.Room(0, message.SOS) || !r.Room(1, message.Status) {
		t.Errorf("%d are noted, and the links to search again are %b", r.Missing(), r.dropped)
	}
	const window = 91 // 0.3 of the radio over a round trip and the time to answer, and one long message
	if asked := len(r.run(patience)); asked != window {
		t.Errorf("%d were asked for at once, want %d", asked, window)
	}
	if r.Offer(r.now, 0, key(offers), gossip.AnnouncedFresh); r.Owed(r.now, gossip.AnnouncedFresh) != 1 {
		t.Errorf("%d are news, after one fresh offer", r.Owed(r.now, gossip.AnnouncedFresh))
	}
	if r.Lost(0); r.Missing() != 0 || r.Owed(r.now, gossip.AnnouncedFresh) != 0 {
		t.Errorf("%d are missing, %d of them news, after the link has gone", r.Missing(), r.Owed(r.now, gossip.AnnouncedFresh))
	}
}

func TestOverdueFindsAreAskedForOldestFirst(t *testing.T) {
	r := newRig(t)
	for n, word := range []gossip.Word{gossip.FoundFresh, gossip.FoundFresh, gossip.Found, gossip.Found} {
		r.Offer(r.now, 0, key(9-n), word)
	}
	r.want(patience/2, pull{0, key(8)}, pull{0, key(9)}, pull{0, key(7)}, pull{0, key(6)})
}

// serve has link 0 answer each round of pulls after a delay, and returns the rounds.
func (r *rig) serve(count int, delay time.Duration) (rounds [][]pull) {
	for asked := r.run(r.wait); len(asked) > 0 && len(rounds) < count; asked = r.run(0) {
		rounds, r.now = append(rounds, asked), r.now+delay
		for _, p := range asked {
			r.arrive(p.on, p.key)
		}
	}
	return rounds
}

func TestFreshFindsAreNotHeldToTheCreditOfOldOnes(t *testing.T) {
	const finds = 50
	r := newRig(t)
	r.credit = 2000
	for i := range finds {
		r.Offer(r.now, 0, key(i), gossip.AnnouncedFresh)
		r.Offer(r.now, 1, key(i), gossip.FoundFresh)
	}
	r.Lost(0)
	if pulls := r.run(2 * r.wait); len(pulls) != finds {
		t.Errorf("%d of %d were asked for", len(pulls), finds)
	}
}

func TestWindowGrowsOnlyOnALinkThatServesPromptly(t *testing.T) {
	for delay, grows := range map[time.Duration]bool{trip: true, patience / 2: false} {
		r := newRigOn(t, 200_000, 0)
		for n := range 1000 {
			r.Offer(r.now, 0, key(n), gossip.AnnouncedFresh)
		}
		if rounds := r.serve(5, delay); len(rounds[0]) > 8 || len(rounds[4]) > 2*len(rounds[0]) != grows {
			t.Errorf("served after %v, it asked for %d and then for %d", delay, len(rounds[0]), len(rounds[4]))
		}
	}
}

func TestNeighboursAskForABurstInOrdersOfTheirOwn(t *testing.T) {
	const burst, phones = 200, 4
	asks, distinct := 0, map[message.Key]bool{}
	for seed := range uint64(phones) {
		r := newRigOn(t, 200_000, seed)
		for n := range burst {
			r.Offer(r.now, 0, key(n), gossip.AnnouncedFresh)
		}
		r.now += 5 * time.Second
		r.Offer(r.now, 0, key(burst), gossip.AnnouncedFresh)
		all := slices.Concat(r.serve(burst, patience/2)...)
		if len(all) != burst+1 || all[burst].key != key(burst) {
			t.Fatalf("of %d pulls, the last was not for the latest offer", len(all))
		}
		for _, p := range all[:10] {
			asks, distinct[p.key] = asks+1, true
		}
	}
	if len(distinct) < asks*3/4 {
		t.Errorf("their first %d pulls were for %d messages", asks, len(distinct))
	}
}

// Link 0 serves what it is asked for, and has everything. The others offer, and then stall or vanish at random.
func TestEveryMessageComesOnceWhateverOthersDo(t *testing.T) {
	for seed := range uint64(40) {
		const count = 1500
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		have := map[message.Key]bool{}
		for n := 0; len(have) < count; n++ {
			if r.now > 10*time.Minute {
				t.Fatalf("seed %d: only %d messages came, and %d are noted as missing", seed, len(have), r.Missing())
			}
			for _, s := range random.Perm(slots) {
				if n < count && (s == 0 || random.IntN(2) == 0) {
					r.Offer(r.now, link.Slot(s), message.NewKey(message.Kind(n%2), 0, uint64(n)), gossip.Word(random.IntN(4)))
				}
			}
			for _, p := range r.run(5 * time.Millisecond) {
				if have[p.key] {
					t.Fatalf("seed %d: %v was pulled after it came", seed, p.key)
				}
				if p.on == 0 || random.IntN(10) > 0 {
					have[p.key] = true
					r.arrive(p.on, p.key)
				}
			}
			if random.IntN(300) == 0 {
				r.Lost(link.Slot(1 + random.IntN(slots-1)))
			}
		}
		if r.want(time.Minute); r.Missing() != 0 || r.Owed(r.now, gossip.AnnouncedFresh) != 0 || r.Due() != link.Never {
			t.Fatalf("seed %d: %d are still noted as missing, %d as news", seed, r.Missing(), r.Owed(r.now, gossip.AnnouncedFresh))
		}
	}
}

func TestAnnouncer(t *testing.T) {
	var a gossip.Announcer
	a.Add(key(1), link.Only(0)|link.Only(1))
	if size := a.Add(key(2), link.Only(1)|link.Only(2)); size != 2 {
		t.Errorf("the batch has %d keys", size)
	}
	a.Clear(link.Only(2))
	for s, want := range [][]message.Key{{key(1)}, {key(1), key(2)}, nil} {
		if got := a.Keys(link.Slot(s), nil); !slices.Equal(got, want) {
			t.Errorf("link %d is told of %v, want %v", s, got, want)
		}
	}
	a.Cancel(1, key(1))
	if a.Clear(link.Only(0)); !slices.Equal(a.Keys(1, nil), []message.Key{key(2)}) || len(a.Keys(0, nil)) > 0 {
		t.Errorf("link 1 is left with %v, and link 0 with %v", a.Keys(1, nil), a.Keys(0, nil))
	}
	if a.Clear(link.Only(1)); !a.Empty() {
		t.Error("the batch outlives Clear")
	}
}

func TestWhatALaneMissedIsPulledWithoutWaiting(t *testing.T) {
	r := newRig(t)
	for n := range 3 {
		r.Offer(r.now, 1, key(n), gossip.AnnouncedFresh)
	}
	r.Hasten(1, func(k message.Key, fresh bool) bool { return fresh && k == key(1) })
	r.want(0, pull{1, key(1)})
	r.Rush(1, key(2), true)
	r.want(0, pull{1, key(2)})
	r.want(r.wait, pull{1, key(0)})
}

func TestAFreshMessageDoesNotWaitInLineWithOldOnes(t *testing.T) {
	r := newRig(t)
	r.Offer(r.now, 1, key(1), gossip.Found)
	r.want(r.wait, pull{1, key(1)})
	r.Offer(r.now, 2, key(1), gossip.AnnouncedFresh)
	r.want(r.wait, pull{2, key(1)})
	if r.arrive(2, key(1)); r.Outstanding(1)+r.Outstanding(2) != 0 {
		t.Errorf("%d and %d are still outstanding", r.Outstanding(1), r.Outstanding(2))
	}
}

func TestALinkWithLittleCreditIsAskedForLittleAndWaitedFor(t *testing.T) {
	r := newRig(t)
	r.credit = 6000
	for n := range 500 {
		r.Offer(r.now, 1, key(n), gossip.Found)
	}
	if asked := len(r.run(r.wait + patience*5/4)); asked == 0 || asked > 10 || r.dropped != 0 {
		t.Errorf("it was asked for %d, and %b were given up on", asked, r.dropped)
	}
}

func TestASoleHolderIsAskedAgainWhileItServesMoreThanItFails(t *testing.T) {
	r := newRig(t)
	for i := range 2 {
		r.Offer(r.now, 0, key(i), gossip.AnnouncedFresh)
		r.want(r.wait, pull{0, key(i)})
		r.arrive(0, key(i))
	}
	r.Offer(r.now, 0, key(2), gossip.AnnouncedFresh)
	if r.want(time.Minute, pull{0, key(2)}, pull{0, key(2)}); r.Missing() != 0 || r.dropped != link.Only(0) {
		t.Errorf("%d are missing, and the links to search again are %b", r.Missing(), r.dropped)
	}
}

// longTrip is a node whose links have shown only their round trips under load.
type longTrip struct{ *rig }

func (longTrip) LeastTrip(link.Slot) time.Duration { return 3 * time.Second }

func TestSlowRadioAsksForLittleHoweverLongTheRoundTripSeems(t *testing.T) {
	r := newRigOn(t, 100_000, 0)
	r.Puller = gossip.NewPuller(longTrip{r}, slots, rand.New(rand.NewPCG(0, uint64(mark.Shift))))
	for n := range 1000 {
		r.Offer(r.now, 0, key(n), gossip.Found)
	}
	if asked := len(r.run(patience / 2)); asked == 0 || float64(asked*message.TypicalBytes) > r.rate {
		t.Errorf("it has asked for %d, which is not within a second of its radio", asked)
	}
}
