package store

import (
	"maps"
	"slices"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// pinchedPhone has had its disk full for twenty seconds of a flood.
func pinchedPhone(t *testing.T) (p *phone, folder *memfs.Folder, all []*message.Message) {
	t.Helper()
	all, folder = flood(4000, 200, 300), flooded()
	p = newPhone(t, mustOpen(t, folder))
	p.endure(all[:3000], 7)
	folder.Capacity = folder.Used()
	for some := range slices.Chunk(all[3000:], 50) {
		p.endure(some, 7)
		upkeep(p.store, 1)
	}
	if p.store.Stats().GivenUp < 500 {
		t.Fatalf("the full disk has cost little: %+v", p.store.Stats())
	}
	return p, folder, all
}

func TestWhatAFullDiskCostIsFetchedAgainToItsOldPlace(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p, folder, all := pinchedPhone(t)
		if folder.Capacity = 0; restarts {
			folder = folder.Killed()
			p.start(mustOpen(t, folder))
		}
		known, end := slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return !p.store.Has(m.Key) }), p.store.End()
		sum, losses := p.store.Below(message.EndKey), p.store.Losses()
		upkeep(p.store, askSeconds)

		gone := p.store.MissedBelow(message.EndKey, len(all), nil)
		had := p.store.Had().KeysBelow(message.EndKey, len(all), nil)
		if len(gone) != p.store.Stats().GivenUp || p.store.Losses() == losses || p.store.Below(message.EndKey) != sum ||
			keyset.Summarise(had) != p.store.Had().Below(message.EndKey) || keyset.Summarise(slices.Concat(had, gone)) != sum {
			t.Fatalf("it asks for %d, with %+v", len(gone), p.store.Stats())
		}
		p.insist(known)
		if upkeep(p.store, 2); p.store.End() != end {
			t.Fatal("a follower gets some again")
		}
		p.insist(all)
		p.drain()
		must(t, p.store.Close())
		s := mustOpen(t, folder)
		storetest.CheckSet(t, s, all)
		if entries, _ := s.History(0, 2*len(all)); len(entries) != len(all) || s.Stats().GivenUp+s.Stats().Damaged > 0 || !s.Stats().Since[0].IsZero() {
			t.Fatalf("history has %d, with %+v", len(entries), s.Stats())
		}
	}
}

func TestWhatAFoldersOwnLimitCostIsNotAskedForAgain(t *testing.T) {
	s := openLimited(t, goOn(t, flooded(), 1<<20, flood(4000, 200, 300)), 8<<20)
	if upkeep(s, quotaRounds); len(s.MissedBelow(message.EndKey, 1, nil)) > 0 || s.Stats().GivenUp == 0 {
		t.Fatalf("%+v", s.Stats())
	}
}

// A node says that it is catching up for as long as it asks.
func TestWhatNoNeighbourHasIsAskedForOnlyNowAndThen(t *testing.T) {
	p, folder, _ := pinchedPhone(t)
	folder.Capacity = 0
	var spells, asking int
	for was := false; spells < 2 && p.store.round < 2000; {
		upkeep(p.store, 1)
		asks := len(p.store.MissedBelow(message.EndKey, 1, nil)) > 0
		if asks && !was {
			spells++
		}
		if was = asks; asks {
			asking++
		}
	}
	if spells < 2 || asking > 2*askSeconds {
		t.Errorf("it has asked in %d rounds, and %d spells", asking, spells)
	}
}

func TestInboxThatWasToldGivenUpGetsWhatIsFetchedAgain(t *testing.T) {
	for _, fault := range []string{"none", "a sync fails", "the batch is lost"} {
		all, folder := othersOf(flood(4000, 200, 300)), flooded()
		p := newPhone(t, mustOpen(t, folder))
		offer := func(some []*message.Message) {
			for _, m := range some {
				if !p.store.Has(m.Key) {
					_ = p.append(m) // what is refused is offered again
				}
			}
			p.flush()
		}
		p.endure(all[:500], 7) // some of which go too, and must not come twice
		p.receiveUnread(all[500:3000])
		folder.Capacity = folder.Used()
		for some := range slices.Chunk(all[3000:], 50) {
			offer(some)
			upkeep(p.store, 1)
		}
		folder.Capacity = 0
		receipt, had := p.receipt, maps.Clone(p.handed)
		if fault == "the batch is lost" {
			p.take(inbox.MaxBatch)
			p.receipt, p.handed = receipt, had
		} else if p.drain(); p.givenUp < 500 {
			t.Fatalf("it was told of only %d", p.givenUp)
		}
		for p.store.Stats().GivenUp > 0 && p.store.round < 2*pauseSeconds {
			upkeep(p.store, briefRounds)
			offer(all)
		}
		if fault == "a sync fails" {
			folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
				if op != memfs.Sync {
					return nil
				}
				folder.Fault = nil
				return syscall.EIO
			}
			p.take(7)
		}
		if p.drain(); len(p.handed)+len(p.skipped) != len(all) || p.resumes > 0 {
			t.Errorf("with the fault %q it has got %d and found %d in its gap, of %d, with %d resumes", fault, len(p.handed), len(p.skipped), len(all), p.resumes)
		}
	}
}
