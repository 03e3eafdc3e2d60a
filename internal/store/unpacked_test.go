package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// checkKeptSince wants each message that is later than the time which the store gives, and that some are not.
func checkKeptSince(t *testing.T, s *Store, all []*message.Message) {
	t.Helper()
	lacking, since := slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return s.Holds(m.Key) }), s.Stats().Since
	if len(lacking) == 0 {
		t.Fatal("there was room for all")
	}
	for _, m := range lacking {
		if at := int64(m.Key.UnixSeconds()); at >= since[m.Kind()].Unix() {
			t.Fatalf("the %v of %d is gone, and all are said to be kept since %d", m.Kind(), at, since[m.Kind()].Unix())
		}
	}
}

func TestKeptSinceAllowsForWhatARestoreHadNoRoomFor(t *testing.T) {
	const limit = 100 << 10
	var own []*message.Message
	for i := range 160 {
		own = append(own, ownMessage(uint64(i), message.SOS, floodStart, 380))
	}
	backup, later := goOn(t, flooded(), 0, own), slices.DeleteFunc(course(1, 200), isOwn)
	ahead := storetest.Unsigned(1<<30, message.SOS, 2*floodStart, 100)
	folder := goOn(t, backup, 0, slices.Insert(slices.Clone(later), 100, ahead)).Unpack(backup)
	folder.Put(format.RestoredName, nil)
	checkKeptSince(t, openLimited(t, folder, limit), later)
	s := openLimited(t, folder.Killed(), limit)
	if checkKeptSince(t, s, later); s.Stats().Since[message.SOS].Unix() >= 2*floodStart {
		t.Error("one wrong clock has set the time")
	}
}

func TestKeptSinceAllowsForAForeignFileThatHasGoneForAnSOS(t *testing.T) {
	backup, later := goOn(t, flooded(), 0, nil), course(1, 8)[1:]
	setReserve(backup, 0)
	folder := goOn(t, backup, 0, later).Unpack(backup)
	folder.Fault = noRoomToWrite
	s := mustOpen(t, folder)
	newPhone(t, s).save(ownSOS(0, 1)[0])
	checkKeptSince(t, s, later)
}

func TestUnpackingWithRoomKeepsAnotherHistorysMessagesFromTheForgottenSpan(t *testing.T) {
	backup := goOn(t, flooded(), 200<<10, slices.DeleteFunc(flood(20000, 20, 200), isOwn))
	late := slices.DeleteFunc(course(1, 10), isOwn)
	s := mustOpen(t, goOn(t, backup, 0, late).Unpack(backup))
	for _, m := range late {
		if !s.forgotten.Has(m.Key) || !s.Holds(m.Key) {
			t.Fatalf("forgotten: %v; held: %v", s.forgotten.Has(m.Key), s.Holds(m.Key))
		}
	}
}

// Each of two futures has noted the same keys as new, in a file of its own.
func TestSumsAreRightOnceAnotherHistoryHasBeenUnpackedOverTheFolder(t *testing.T) {
	all := someMessages(30)
	earlier := goOn(t, flooded(), 0, all[:20])
	folder, other := earlier.Copy(), goOn(t, earlier, 0, all[20:])
	s := mustOpen(t, folder)
	value, _ := s.ledger.Find(ledger.Keys, all[0].Key)
	s.change(ledger.Add(ledger.Keys, all[0].Key, value))
	s.restless = true
	upkeep(s, 1)
	must(t, s.Close())
	s = mustOpen(t, other.Unpack(folder))
	upkeep(s, briefRounds)
	if count := s.Below(message.EndKey).Count; count != len(all) {
		t.Errorf("%d keys count as %d", len(all), count)
	}
}

func TestUnpackedLogShowsNoForgottenMessageBesideItsTwin(t *testing.T) {
	const limit = 200 << 10
	first := slices.DeleteFunc(course(1, 10), isOwn)
	earlier := goOn(t, flooded(), limit, append(ownSOS(0, 1), first...)) // whose file keeps the segment in its place
	folder := goOn(t, earlier, limit, slices.DeleteFunc(flood(20000, 20, 200), isOwn))
	for _, log := range filesOn(earlier, format.Log) {
		folder.Put(log, earlier.Bytes(log))
	}
	p := newPhone(t, mustOpen(t, folder))
	for _, twin := range twinsOf(1, course(1, 10)) {
		if !p.store.Has(twin.Key) {
			p.receive(twin)
		}
	}
	p.flush()
	entries, _ := p.store.History(0, 1<<20)
	ids := map[message.ID]bool{}
	for _, e := range entries {
		ids[e.Message.ID] = true
	}
	if len(entries) != len(ids) {
		t.Errorf("%d messages are in history twice", len(entries)-len(ids))
	}
}

func TestOwnMessagesStayOwnInAHistoryThatHadOnlyHeardThem(t *testing.T) {
	own := ownSOS(0, 20)
	for name, limit := range map[string]int64{"and has them": 0, "and has given them up": 400 << 10} {
		t.Run(name, func(t *testing.T) {
			other := memfs.New()
			p := newPhone(t, openLimited(t, other, limit))
			for _, m := range own {
				p.receive(m)
			}
			p.endure(slices.DeleteFunc(flood(int(limit/50), 20, 200), isOwn), 7)
			if p.flush(); p.store.Holds(own[0].Key) != (limit == 0) || !p.store.Has(own[0].Key) {
				t.Fatal("the other node does not")
			}
			must(t, p.store.Close())
			folder := goOn(t, flooded(), 0, own).Unpack(other)
			for range 2 {
				s := openLimited(t, folder, limit)
				entries, _ := s.History(0, 1<<20)
				for _, m := range own {
					shown := len(slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Message.ID != m.ID }))
					if _, sentHere := s.FindSent(m.ID); !sentHere || shown != 1 {
						t.Fatalf("sent here: %v; in history %d times", sentHere, shown)
					}
				}
				folder = folder.Killed()
			}
		})
	}
}

func TestRunningCopyHasOwnMessagesThatAreTakenBackMeanwhile(t *testing.T) {
	own, backup := ownSOS(0, 5), goOn(t, flooded(), 0, nil)
	folder := goOn(t, backup, 0, own).Unpack(backup)
	folder.Fault = noRoomToWrite
	s := mustOpen(t, folder)
	listed, foreign := folder.Names(), filesOn(folder, format.Own)
	folder.Fault = nil
	upkeep(s, copyRounds/2)
	copied := memfs.New()
	for _, name := range listed {
		if there, _ := folder.Exists(name); there {
			copied.Put(name, folder.Bytes(name))
		}
	}
	if !s.Holds(own[0].Key) || !mustOpen(t, copied).Holds(own[0].Key) {
		t.Error("the folder or its copy lacks them")
	}
	if upkeep(s, copyRounds); slices.Contains(folder.Names(), foreign[0]) {
		t.Error("the other history's file stays")
	}
}

func TestRestoreBringsNothingBackThatFollowersMayHaveHadSinceItsStart(t *testing.T) {
	all := slices.DeleteFunc(course(1, 400), isOwn)
	p := newPhone(t, mustOpen(t, flooded()))
	p.endure(all, 7)
	s := p.store
	first := s.get(all[0].Key)
	g := s.segmentOf(first.Number)
	s.giveUp(g.part(format.Log))
	if s.Holds(all[0].Key) || !s.makeWay([]segment.Stored{first}, &stray{foreign: true}, true) || !s.Has(all[0].Key) {
		t.Error("it can come a second time")
	}
}

// Or the call, which is never given up, would be open again.
func TestRepliesToOwnCallsOutliveAHistoryThatHadGivenThemUp(t *testing.T) {
	const limit = 400 << 10
	call, reply := ownSOS(0, 1)[0], storetest.Unsigned(1e6, message.Status, floodStart, orderBytes)
	for _, heard := range []int{8000, 30000} { // which it remembers, and which it does not
		through := func(folder *memfs.Folder, all ...*message.Message) *Store {
			s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: repliesTo{call: call.ID}})
			must(t, err)
			newPhone(t, s).receiveUnread(all)
			return s
		}
		other, folder := memfs.New(), flooded()
		s := through(other, append([]*message.Message{call, reply}, slices.DeleteFunc(flood(heard, 20, 50), isOwn)...)...)
		if must(t, s.Close()); s.forgotten.Has(reply.Key) != (heard > 8000) {
			t.Fatalf("after %d, it has forgotten %v", heard, s.forgotten)
		}
		must(t, through(folder, call, reply).Close())
		if s = through(folder.Unpack(other)); s.get(reply.Key).Flags.Copies() != 1<<format.Own {
			t.Errorf("after %d, the reply is held: %v", heard, s.Holds(reply.Key))
		}
	}
}

func TestOwnMessageStaysSentHereInAHistoryThatHadFetchedIt(t *testing.T) {
	earlier, call := goOn(t, flooded(), 0, nil), ownSOS(0, 1)[0]
	spare := earlier.Copy()
	p := newPhone(t, mustOpen(t, spare))
	must(t, p.keeper.AppendLate(call))
	p.flush()
	must(t, p.store.Close())
	if _, sentHere := mustOpen(t, goOn(t, earlier, 0, []*message.Message{call}).Unpack(spare)).FindSent(call.ID); !sentHere {
		t.Error("it passes for a copy's")
	}
}

func TestFollowersStartOverOnceARestoreHasPutMessagesBackInTheirPlaces(t *testing.T) {
	all := slices.DeleteFunc(flood(4000, 200, 200), isOwn)
	for _, heard := range []int{1500, len(all)} { // so that the first segments keep some files, or none
		backup := goOn(t, flooded(), 500<<10, all[:400])
		folder := goOn(t, backup, 500<<10, all[400:heard])
		s := openLimited(t, folder, 500<<10)
		end, held := s.End(), s.Stats().Messages
		before, _ := s.Starts().Before(end)
		must(t, s.Close())
		for _, shelf := range []format.Shelf{format.Log, format.SOS} {
			for _, name := range filesOn(backup, shelf) {
				folder.Put(name, backup.Bytes(name))
			}
		}
		folder.Put(format.RestoredName, []byte("messages\n"))
		s = mustOpen(t, folder)
		if after, _ := s.Starts().Before(end); s.Stats().Messages <= held || s.End() != end || after == before {
			t.Errorf("after %d it has %d messages and had %d, and the cursor is good: %v", heard, s.Stats().Messages, held, after == before)
		}
	}
}

func TestOwnMessageThatTwoOtherHistoriesHaveComesBackOnce(t *testing.T) {
	earlier, call := goOn(t, flooded(), 0, nil), ownSOS(0, 1)[0]
	fetcher := earlier.Copy()
	p := newPhone(t, mustOpen(t, fetcher))
	must(t, p.keeper.AppendLate(call))
	p.flush()
	must(t, p.store.Close())
	sender := goOn(t, goOn(t, earlier, 0, othersOf(course(1, 4))), 0, []*message.Message{call}) // whose file is read second
	s := mustOpen(t, fetcher.Unpack(sender).Unpack(earlier))
	if checkHolds(t, s, append(othersOf(course(1, 4)), call)); s.End() != 5 {
		t.Errorf("history ends at %d", s.End())
	}
}

// A kill can leave another history's files for a second start, which must not take their replies for news.
func TestRepliesWithNoRoomToStayDoNotComeAgainAtASecondStart(t *testing.T) {
	call := ownSOS(0, 1)[0]
	open := func(folder *memfs.Folder, limit int64) *Store {
		s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: repliesTo{call: call.ID}})
		must(t, err)
		return s
	}
	all, backup := []*message.Message{call}, goOn(t, flooded(), 0, nil)
	for i := range uint64(80) {
		all = append(all, storetest.Unsigned(1e6+i, message.Status, floodStart, orderBytes))
	}
	folder := backup.Copy()
	s := open(folder, 0)
	newPhone(t, s).receiveUnread(all)
	must(t, s.Close())
	folder = folder.Unpack(backup)
	left := folder.Copy()

	s = open(folder, 200<<10)
	last, end := s.get(all[len(all)-1].Key), s.End()
	if last.Message == nil || last.Flags.Copies().Has(format.Own) {
		t.Fatal("the last reply is not held as any other message")
	}
	given, _ := s.Starts().Before(end)
	folder = folder.Killed()
	for _, name := range filesOn(left, format.Own) {
		folder.Put(name, left.Bytes(name))
	}
	s = open(folder, 200<<10)
	if check, _ := s.Starts().Before(end); check != given || s.End() != end {
		t.Errorf("the cursor %d is accepted: %v, and history ends at %d", end, check == given, s.End())
	}
}
