package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func heldShare(s *Store, all []*message.Message, kind message.Kind) float64 {
	var held, count float64
	for _, m := range all {
		if m.Kind() == kind && !isOwn(m) {
			if count++; s.Holds(m.Key) {
				held++
			}
		}
	}
	return held / count
}

func TestFullFolderKeepsTheNewestTheSOSItsOwnAndALot(t *testing.T) {
	t.Parallel()
	all, folder := flood(20_000, 200, 400), flooded() // five times the limit
	limit := int64(2 << 20)
	for _, m := range ownOf(all) { // and room for their second copies
		limit += retention.MessageBytes(m)
	}
	p := newPhone(t, openLimited(t, folder, limit))
	p.endure(all[:2500], 20)
	if stats := p.store.Stats(); stats.Messages != 2500 || stats.Full || !stats.Since[0].IsZero() {
		t.Fatalf("a folder with room has not kept everything: %+v", stats)
	}
	early, _ := p.store.History(0, 2500)
	if refused := p.endure(all[2500:], 20); refused > 0 || folder.Peak > limit || len(p.handed) != len(all) || p.givenUp > 0 {
		t.Fatalf("%d refused, %d handed over and %d given up before that, with a peak of %d bytes", refused, len(p.handed), p.givenUp, folder.Peak)
	}
	must(t, p.store.Close())
	s := openLimited(t, folder, limit)
	checkKnown(t, s, keysOf(all))
	checkHistory(t, s, all)

	for _, m := range all {
		if !s.Has(m.Key) || isOwn(m) && s.Find(m.ID) == nil {
			t.Fatal("a message is not remembered, or an own one is gone")
		}
	}
	latest, older, oldest := all[len(all)-800:], all[len(all)-5000:len(all)-2200], all[11_000:12_800]
	if status, sos := heldShare(s, latest, message.Status), heldShare(s, latest, message.SOS); status < 1 || sos < 1 {
		t.Errorf("of the latest, it holds %.2f of status and %.2f of SOS", status, sos)
	}
	if status, sos := heldShare(s, older, message.Status), heldShare(s, older, message.SOS); status > 0.02 || status < 0.004 || sos < 1 {
		t.Errorf("of older ones, it holds %.2f of status and %.2f of SOS", status, sos)
	}
	if status, sos := heldShare(s, oldest, message.Status), heldShare(s, oldest, message.SOS); sos < 0.03 || sos < 4*status || sos > 0.3 {
		t.Errorf("of the oldest, it holds %.3f of status and %.3f of SOS", status, sos)
	}
	for _, m := range slices.Concat(older, oldest) { // which says exactly what those shares only bound
		sos := m.Kind() == message.SOS
		if right := m.Key.UnixSeconds()-floodStart < 200; right && retention.Lot(s.head.Secret).Draws(s.steady, m.Key.Tag, sos) && !s.Holds(m.Key) {
			t.Fatal("a message that it drew by lot is gone")
		}
	}

	stats := s.Stats()
	if perMessage := float64(s.ledgerBytes) / float64(len(all)); perMessage > 21 || !stats.Full || stats.Refusing || stats.GivenUp+stats.Messages != len(all) {
		t.Errorf("it spends %.1f bytes on remembering each message: %+v", perMessage, stats)
	}
	for kind, since := range stats.Since {
		from := int(since.Unix()-floodStart+1) * 200
		if heldShare(s, all[from:], message.Kind(kind)) < 1 || heldShare(s, all[from-1000:from], message.Kind(kind)) == 1 {
			t.Errorf("it says that it has every %v from message %d", message.Kind(kind), from)
		}
	}
	for _, e := range early { // a cursor still stands for its place
		got, _ := s.History(e.At, 1)
		if s.Holds(e.Message.Key) != (got[0].At == e.At) || got[0].At < e.At || got[0].At == e.At && got[0].Next != e.Next {
			t.Fatalf("cursor %d now leads to %d", e.At, got[0].At)
		}
	}

	p.start(s)
	for i := 0; i < len(all); i += 10 {
		if m := all[i]; !isOwn(m) {
			p.receive(storetest.Unsigned(uint64(i), m.Kind(), floodStart+1000, len(m.Body()))) // a twin, which must not be handed over
			p.drain()
		}
	}
}

func TestTwentyTimesTheLimitIsFlat(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]int64{"small": 1 << 20, "larger": 1700 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all, folder := flood(int(seeds(80_000))+30_000, 200, 100), flooded()
			p := newPhone(t, openLimited(t, folder, limit))
			refused := p.endure(all, 20)
			s, forgotten := p.store, p.store.Outlook().Forgotten
			if refused > 0 || folder.Peak > limit || len(p.handed) != len(all) || len(folder.Names())-len(filesOn(folder, format.Own)) > 500 {
				t.Errorf("%d refused and %d handed over, with a peak of %d bytes and %d files",
					refused, len(p.handed), folder.Peak, len(folder.Names()))
			}
			if forgotten[message.Status] == (keyset.Span{}) || forgotten[message.SOS].To >= keyset.OfKind(message.SOS, uint32(forgotten[message.Status].To)).From {
				t.Errorf("it has forgotten %v, and status should go first", forgotten)
			}
			if forgotten.Has(message.NewKey(message.Status, 0, 0)) || forgotten.Has(all[len(all)-2000].Key) {
				t.Errorf("it has forgotten %v, which takes in a clock that was never set, or the present", forgotten)
			}
			must(t, s.Close())
			s = openLimited(t, folder, limit)
			if s.Outlook().Forgotten != forgotten {
				t.Errorf("after a restart it has forgotten %v, and before it %v", s.Outlook().Forgotten, forgotten)
			}
			checkKnown(t, s, keysOf(all))
			checkHistory(t, s, all)
		})
	}
}

func TestApplicationThatFellBehindIsToldByHowMuch(t *testing.T) {
	all, folder := flood(6000, 200, 200), flooded()
	p := newPhone(t, openLimited(t, folder, 500<<10))
	p.endure(all[:333], 20)
	for some := range slices.Chunk(all[333:], 20) {
		p.receive(some...)
		p.flush()
	}
	if p.drain(); p.givenUp == 0 || len(p.handed)+p.givenUp != len(all) {
		t.Errorf("of %d messages, %d were handed over and %d were said to be given up", len(all), len(p.handed), p.givenUp)
	}
}

func TestOwnMessagesFillTheFolderAndAreAllHandedOver(t *testing.T) {
	const limit = 400 << 10
	folder := flooded()
	p := newPhone(t, openLimited(t, folder, limit))
	var count uint64
	fill := func(kind message.Kind) (saved int) {
		for ; ; saved++ {
			count++
			if err := p.append(ownMessage(count, kind, floodStart, 20)); errors.Is(err, inbox.ErrDiskFull) {
				return saved
			} else if err != nil || saved > 100_000 {
				t.Fatalf("after %d messages: %v", saved, err)
			}
			p.flush()
		}
	}
	status := fill(message.Status)
	others := flood(2000, 200, 100)[8:207]
	for range 20 {
		if refused := p.endure(others, 5); refused > 0 || !p.store.Stats().Refusing {
			t.Fatalf("the phone's own status has left no room for %d of others' messages: %+v", refused, p.store.Stats())
		}
	}
	handed, sos := len(p.handed), fill(message.SOS)
	for more := true; more; { // one at a time, which takes the most marks
		more = p.take(1)
	}
	if status < 1000 || sos < 200 || len(p.handed)-handed != sos || folder.Peak > limit {
		t.Errorf("%d status and %d SOS were saved, and %d SOS handed over, with a peak of %d bytes", status, sos, len(p.handed)-handed, folder.Peak)
	}
}

// Bodies and keys come far faster than they are thinned, as in a catch-up.
func TestOwnerIsNeverRefusedForOthersMessages(t *testing.T) {
	const limit = 1e6
	folder := flooded()
	s, err := OpenFolder(folder, Options{MaxBytes: limit})
	must(t, err)
	p := newPhone(t, s)
	for i, some := range slices.Collect(slices.Chunk(flood(60_000, 200, 500), 600)) {
		p.receive(slices.DeleteFunc(slices.Clone(some[:100]), isOwn)...)
		s.Miss(keysOf(some[100:]))
		for range 10 {
			s.Maintain()
			must(t, p.append(ownMessage(1e6+s.next, message.Kind(i%2), floodStart, 20)))
			p.flush()
		}
	}
	if folder.Peak > limit {
		t.Errorf("the folder has reached %d bytes", folder.Peak)
	}
}

// Each step of giving up space has other calls before it, and some syncs fail.
func TestSetStaysRightBetweenSteps(t *testing.T) {
	t.Parallel()
	for seed := range seeds(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, all, folder := rand.New(rand.NewPCG(seed, 0)), flood(8000+int(seed), 200, 200), flooded()
			s, err := OpenFolder(folder, Options{MaxBytes: 2 << 20})
			must(t, err)
			p, known, missed := newPhone(t, s), map[message.Key]bool{}, []*message.Message{}
			var sum message.Summary
			for some := range slices.Chunk(all, 10) {
				switch random.IntN(12) {
				case 0:
					s.Miss(keysOf(some))
					upkeep(s, 1)
					missed = append(missed, some...)
				case 1:
					found := random.IntN(min(len(missed), 20) + 1)
					some, missed = append(slices.Clone(some), missed[:found]...), missed[found:]
					fallthrough
				default:
					if random.IntN(40) == 0 {
						folder.FailSyncs = 1
					}
					p.insist(some)
				}
				for _, m := range some {
					if !known[m.Key] {
						known[m.Key], sum = true, sum.Plus(m.Key.Summary())
					}
				}
				for range 6 {
					if s.Tidy(); s.Below(message.EndKey) != sum {
						t.Fatalf("the keys come to %v, want %v", s.Below(message.EndKey), sum)
					}
				}
			}
			p.drain()
			must(t, s.Close())
			s = openLimited(t, folder, 2<<20)
			checkKnown(t, s, keysOf(all))
			if lacking := s.Lacking(keyset.Span{To: message.EndKey.Stamp}); lacking != len(missed) || len(p.handed) != len(all)-len(missed) || s.Stats().GivenUp == 0 {
				t.Errorf("it lacks %d of %d missed, and has handed over %d of %d: %+v", lacking, len(missed), len(p.handed), len(all), s.Stats())
			}
		})
	}
}

// ownThenOthers is a closed folder with no limit.
func ownThenOthers(t *testing.T, last *message.Message) *memfs.Folder {
	folder := flooded()
	p := newPhone(t, openLimited(t, folder, 0))
	p.endure(slices.Concat(ownSOS(0, 1000), slices.DeleteFunc(flood(300, 200, 200), isOwn), []*message.Message{last}), 200)
	must(t, p.store.Close())
	return folder
}

func TestNoForgottenMessagePassesForNew(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	for _, senders := range []int{20, 2000} { // which is more than it has room for
		all, folder := flood(20_000, 200, 100), flooded()
		for i, m := range all {
			all[i] = storetest.From(binary.LittleEndian.AppendUint32(nil, uint32(i%senders)), m)
		}
		p := newPhone(t, openLimited(t, folder, limit))
		p.endure(all[:5000], 20)
		early := folder.Bytes(format.SendersName)
		p.endure(all[5000:], 20)
		slow := storetest.From([]byte("slow"), all[slices.IndexFunc(all, func(m *message.Message) bool { return p.store.Outlook().Forgotten.Has(m.Key) })])
		for story, change := range map[string]func(*memfs.Folder){
			"whole":   func(*memfs.Folder) {},
			"missing": func(f *memfs.Folder) { must(t, f.Remove(format.SendersName)) },
			"damaged": func(f *memfs.Folder) { flip(f, format.SendersName, 60, 61) },
			"older":   func(f *memfs.Folder) { f.Put(format.SendersName, early) },
		} {
			copied := folder.Copy()
			change(copied)
			s := openLimited(t, copied, limit)
			if i := slices.IndexFunc(all, func(m *message.Message) bool { return !s.Has(m.Key) && !s.Outlook().MayRepeat(m) }); i >= 0 {
				t.Errorf("with %d senders and their file %s, message %d passes for new", senders, story, i)
			}
			if story == "whole" && senders == 20 && s.Outlook().MayRepeat(slow) || folder.Peak > limit {
				t.Errorf("another sender's slow clock is taken for a repeat, or the folder has reached %d bytes", folder.Peak)
			}
		}
	}
}

func TestKeysNamedFromTheFutureDoNotMakeAFolderForgetThePresent(t *testing.T) {
	const limit = 300 << 10
	s, err := OpenFolder(flooded(), Options{MaxBytes: limit, Clock: func() time.Time { return time.Unix(floodStart+100, 0) }})
	must(t, err)
	p, made := newPhone(t, s), uint64(0)
	for some := range slices.Chunk(flood(3000, 100, 200), 100) {
		var named []message.Key
		for range 2000 {
			made++
			named = append(named, message.NewKey(message.Kind(made%2), floodStart+1e6+uint32(made), format.Mix(made)))
		}
		s.Miss(named)
		s.Maintain()
		p.endure(some, 10)
	}
	if forgotten := s.Outlook().Forgotten; forgotten.Has(message.NewKey(message.Status, floodStart, 0)) || forgotten.Has(message.NewKey(message.SOS, floodStart, 0)) {
		t.Errorf("it has forgotten %v", forgotten)
	}
}

func TestFolderThatIsMeetingALoweredLimitTakesNewMessages(t *testing.T) {
	folder := flooded()
	s := openLimited(t, folder, 0)
	newPhone(t, s).endure(flood(5000, 200, 500), 100)
	must(t, s.Close())
	s, err := OpenFolder(folder.Copy(), Options{MaxBytes: 200 << 10})
	must(t, err)
	for kind := range message.Kind(2) {
		if err := s.Append(storetest.Unsigned(1e6, kind, floodStart+100, 50)); err != nil {
			t.Error(err)
		}
	}
}

// sinceAfter passes an SOS a second through a full folder, and returns the time that Stats gives, and the later stamps
// of those that are given up. One in ten is from a clock that is ahead.
func sinceAfter(t *testing.T, ahead uint32) (since uint32, wrong []uint32) {
	now := uint32(floodStart)
	s, err := OpenFolder(flooded(), Options{MaxBytes: 400 << 10, Clock: func() time.Time { return time.Unix(int64(now), 0) }})
	must(t, err)
	p := newPhone(t, s)
	var all []*message.Message
	for i := range uint64(1500) {
		now++
		all = append(all, storetest.Unsigned(i, message.SOS, now+ahead*uint32(i%10/9), 200))
		p.insist(all[i:])
	}
	for _, m := range all {
		if sent := m.Key.UnixSeconds(); !s.Holds(m.Key) && int64(sent) >= s.Stats().Since[message.SOS].Unix() {
			wrong = append(wrong, sent)
		}
	}
	return uint32(s.Stats().Since[message.SOS].Unix()), wrong
}

func TestNothingIsGivenUpSinceTheTimeThatStatsGives(t *testing.T) {
	if _, wrong := sinceAfter(t, 100); len(wrong) > 0 {
		t.Errorf("it has given up %d that are later", len(wrong))
	}
}

// Or one phone could make every node say that it keeps nothing.
func TestAMessageFromAClockFarAheadCountsByItsArrival(t *testing.T) {
	const ahead = 3600
	since, later := sinceAfter(t, ahead)
	for _, stamp := range later {
		if stamp < floodStart+ahead || stamp-ahead >= since {
			t.Errorf("it keeps all since %d, and has given up one that came at %d", since, stamp-ahead)
		}
	}
}

func TestLiveStatusThatGoesWithABacklogMovesTheTimeThatStatsGives(t *testing.T) {
	const now = floodStart + 10_000
	s, err := OpenFolder(flooded(), Options{MaxBytes: 400 << 10, Clock: func() time.Time { return time.Unix(now, 0) }})
	must(t, err)
	p := newPhone(t, s)
	var live []*message.Message
	for i := range uint64(1500) {
		must(t, p.keeper.AppendLate(storetest.Unsigned(i, message.Status, floodStart+1500-uint32(i), 200)))
		if i%10 == 0 {
			live = append(live, storetest.Unsigned(1e6+i, message.Status, now, 200))
			p.receive(live[len(live)-1])
		}
		p.flush()
	}
	if !slices.ContainsFunc(live, func(m *message.Message) bool { return !s.Holds(m.Key) }) {
		t.Fatal("no live status was given up")
	}
	if since := s.Stats().Since[message.Status]; since.Unix() <= now {
		t.Errorf("it says that it has every status since %v", since)
	}
}

// What it took would be thinned away at once, and never fetched again.
func TestFolderThatCannotMeetALoweredLimitRefusesNewMessages(t *testing.T) {
	t.Parallel()
	folder := goOn(t, flooded(), 0, slices.Concat(ownSOS(0, 1000), slices.DeleteFunc(course(1, 2000), isOwn)))
	for limit := int64(300 << 10); limit < 700<<10; limit += 40 << 10 {
		p := newPhone(t, openLimited(t, folder.Copy(), limit))
		upkeep(p.store, 3)
		over, all := p.store.usedBytes() > limit, slices.DeleteFunc(course(2, 100), isOwn)
		p.endure(all, 5)
		if over && slices.ContainsFunc(all, func(m *message.Message) bool { return p.store.Has(m.Key) && !p.store.Holds(m.Key) }) {
			t.Errorf("under %d bytes it has given up new messages: %+v", limit, p.store.Stats())
		}
	}
}

func TestBacklogLeavesOwnMessagesRoomBehindASlowSync(t *testing.T) {
	s := mustOpen(t, flooded())
	sync, number := s.BeginSync(), uint64(0)
	for s.Append(storetest.Unsigned(number, message.SOS, 0, 2000)) == nil {
		number++
	}
	for _, kind := range []message.Kind{message.Status, message.SOS} {
		for range 200 {
			number++
			must(t, s.Append(ownMessage(number, kind, 0, 2000)))
		}
	}
	s.EndSync(sync())
}

// The key was missed in a run that has forgotten it, and found in one that has not yet.
func TestSumsAgreeWithTheKeysWhileAFoundKeyIsForgotten(t *testing.T) {
	all, folder := flood(100, 200, 20), flooded()
	s := mustOpen(t, folder)
	s.Miss(keysOf(all))
	must(t, s.Close())
	s = mustOpen(t, folder)
	newPhone(t, s).endure(all[:10], 20)
	s.forgotten = retention.Forgotten{keyset.OfKind(message.Status, 0)}
	upkeep(s, 1)
	if got, want := s.Below(message.EndKey), keyset.Summarise(s.KeysBelow(message.EndKey, len(all), nil)); got != want {
		t.Fatalf("the keys come to %v, and it says %v", want, got)
	}
}

// untold counts the given-up messages that a follower of history hears nothing of.
func untold(s *Store) int {
	page := s.After(0, 1<<20, false)
	count := s.Stats().GivenUp - page.GivenUp
	for _, e := range page.Entries {
		count -= e.GivenUp
	}
	return count
}

func TestFollowerIsToldOfMessagesThatWereGivenUpAtTheEndOfHistory(t *testing.T) {
	s := openLimited(t, ownThenOthers(t, storetest.Unsigned(1e6, message.SOS, floodStart, 20)), 300<<10)
	if upkeep(s, 10); untold(s) != 0 || s.After(0, 1<<20, false).GivenUp == 0 {
		t.Errorf("it hears nothing of %d: %+v", untold(s), s.Stats())
	}
}

func TestFollowerIsToldOfAllThatALowerLimitTakes(t *testing.T) {
	all := slices.Concat(ownSOS(0, 1000), slices.DeleteFunc(flood(3000, 200, 1000), isOwn))
	s := openLimited(t, goOn(t, flooded(), 0, all), 1<<20)
	upkeep(s, 10)
	if checkHistory(t, s, all); untold(s) > 0 {
		t.Errorf("it hears nothing of %d", untold(s))
	}
}

// A catch-up goes from the newest to the oldest, so a call that has been ended can be the last to arrive.
func TestNoCallIsSparedForBeingTheLatest(t *testing.T) {
	call := storetest.Unsigned(1e6, message.SOS, floodStart, 20)
	s := openLimited(t, ownThenOthers(t, call), 300<<10)
	if upkeep(s, 10); s.Holds(call.Key) {
		t.Error("it stays, though own messages fill the limit")
	}
}

// While seals fail, SOS take the room that is kept for those. So the next start has room for only one at a time.
func TestStartAfterFailedSealsKeepsToATinyLimit(t *testing.T) {
	const limit = 100 << 10
	all, folder := flood(1000, 200, 200), flooded()
	p := newPhone(t, openLimited(t, folder, limit))
	p.endure(all[:800], 5)
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && strings.HasPrefix(name, "keys.") {
			return syscall.EIO
		}
		return nil
	}
	for some := range slices.Chunk(all[800:], 20) {
		p.receive(some...)
		p.flush()
	}
	for i := 0; folder.Used() < limit-3000; i++ {
		if !p.save(ownSOS(i, 1)[0]) {
			t.Fatalf("an SOS is refused at %d bytes: %v", folder.Used(), p.failed)
		}
	}
	after := folder.Copy()
	if checkHolds(t, openLimited(t, after, limit), p.saved); after.Peak > limit {
		t.Errorf("the folder took %d bytes before the start, and %d in it", folder.Used(), after.Peak)
	}
}

// No log is ever cut, so it keeps that write for as long as it stays.
func TestWriteThatACrashHasTornCountsAgainstTheLimit(t *testing.T) {
	const limit = 200 << 10
	all := flood(1500, 200, 200)
	for _, sealed := range []bool{false, true} {
		folder := flooded()
		newPhone(t, openLimited(t, folder, limit)).endure(all[:3], 3)
		folder = folder.Copy()
		log := filesOn(folder, format.Log)[0]
		if folder.Put(log, append(folder.Bytes(log), make([]byte, limit/3)...)); sealed {
			must(t, openLimited(t, folder, limit).Close())
		}
		p := newPhone(t, openLimited(t, folder, limit))
		if p.endure(all[3:], 5); folder.Peak > limit {
			t.Errorf("the folder has taken %d bytes; an earlier start had sealed the log: %v", folder.Peak, sealed)
		}
		checkHolds(t, p.store, all[len(all)-20:])
	}
}
