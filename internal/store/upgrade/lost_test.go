package upgrade_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/released/samples"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// An upgraded segment's log has only those of its messages that no other file has.
func TestAnUpgradedFolderKeepsItsHistoryThoughItLosesItsKeys(t *testing.T) {
	for name := range samples.All() {
		t.Run(name, func(t *testing.T) { loseKeys(t, name) })
	}
}

func loseKeys(t *testing.T, name string) {
	upgraded, random := unpacked(name), rand.New(rand.NewPCG(1, 1))
	var was []samples.Entry
	var due []string
	with(t, upgraded, store.Options{}, func(s *store.Store) {
		if _, err := save(t, s, "after the upgrade"); err != nil {
			t.Fatal(err)
		}
		was = history(s)
		due, _ = unhanded(s)
	})
	for _, share := range []float64{0.5, 1} {
		folder := upgraded.Copy()
		for _, file := range slices.Sorted(slices.Values(folder.Names())) {
			if strings.HasPrefix(file, "keys.") && random.Float64() < share {
				folder.Delete(file)
			}
		}
		for range 2 {
			with(t, folder, store.Options{}, func(s *store.Store) {
				if got, stats := history(s), s.Stats(); !slices.Equal(got, was) || stats.Messages != len(got) || stats.Damaged > 0 {
					t.Fatalf("history has changed: it has %d messages, and had %d; %+v", len(got), len(was), stats)
				}
				if ids, _ := unhanded(s); !s.Mark().Forgotten() && !slices.Equal(ids, due) {
					t.Fatalf("the inbox is open with %d messages, and had %d", len(ids), len(due))
				}
			})
		}
	}
}

func TestAnUpgradedFolderFetchesAgainTheSOSOfAMissingFile(t *testing.T) {
	const name = "b099ad5/killed"
	folder := unpacked(name)
	var was []store.Entry
	with(t, folder, store.Options{}, func(s *store.Store) { was, _ = s.History(0, everything) })
	for _, file := range folder.Names() {
		if strings.HasPrefix(file, "sos.") {
			folder.Delete(file)
		}
	}
	for range 2 {
		with(t, folder, store.Options{}, func(s *store.Store) {
			var err error
			for _, e := range was {
				if !s.Has(e.Message.Key) {
					err = errors.Join(err, s.AppendLate(e.Message))
				}
			}
			err = errors.Join(err, syncNow(s))
			if got, stats := history(s), s.Stats(); err != nil || len(got) != len(was) || stats.Messages != len(was) || stats.Damaged == 0 {
				t.Fatalf("history has %d messages, and had %d; %+v; %v", len(got), len(was), stats, err)
			}
		})
	}
}

func TestDamageToAnUpgradedSegmentIsNotGivenUpThoughItsKeysAreLost(t *testing.T) {
	damageAndLoseKeys(t, "b099ad5/killed", false)
}

func TestDamageToAnUpgradedSegmentIsNotGivenUpInAFolderThatHasBeenHalfFull(t *testing.T) {
	for _, name := range []string{"b099ad5/killed", "b099ad5/full", "all/upgraded"} {
		t.Run(name, func(t *testing.T) { damageAndLoseKeys(t, name, true) })
	}
}

// Once a folder is spent, nothing tells what a segment without its log has lost from what it has given up.
func damageAndLoseKeys(t *testing.T, sample string, spent bool) {
	upgraded, gaveUp := unpacked(sample), 0
	var was []store.Entry
	with(t, upgraded, store.Options{}, func(s *store.Store) { was, _ = s.History(0, everything); gaveUp = s.GivenUp(0, s.End()) })
	if spent {
		upgraded.Put(format.SpentName, nil)
	}
	fetch := func(s *store.Store) {
		for range 10 {
			s.Maintain()
		}
		_ = s.Try(func() { history(s) }) // which finds what the scrub has not got to
		var err error
		for _, e := range was {
			if !s.Has(e.Message.Key) {
				err = errors.Join(err, s.AppendLate(e.Message))
			}
		}
		err = errors.Join(err, syncNow(s))
		if got, givenUp := history(s), s.GivenUp(0, s.End()); err != nil || len(got) != len(was) || givenUp != gaveUp || s.Stats().GivenUp > gaveUp {
			t.Fatalf("history has %d messages of %d, and has given up %d, not %d; %+v; %v", len(got), len(was), givenUp, gaveUp, s.Stats(), err)
		}
	}
	files := slices.DeleteFunc(slices.Sorted(slices.Values(upgraded.Names())), func(file string) bool {
		log := strings.Replace(file, "sos.", "log.", 1)
		return !strings.HasPrefix(log, "log.") || len(upgraded.Bytes(log)) == 0 && spent
	})
	if gaveUp > 0 { // the log that follows what was thinned, and the last SOS
		files = []string{files[0], files[len(files)-1]}
	}
	for _, file := range files {
		for trial := range 12 {
			folder, data := upgraded.Copy(), upgraded.Bytes(file)
			data[(len(data)-1)*(trial%3)/2] ^= 0x55
			if folder.Put(file, data); trial&1 == 0 {
				with(t, folder, store.Options{}, fetch)
			}
			damaged, _ := format.ParseName(file)
			for _, text := range folder.Names() {
				if name, _ := format.ParseName(text); name.Shelf == format.Keys && (trial < 6 || name.Segment <= damaged.Segment && damaged.Segment < name.Extra) {
					folder.Delete(text)
				}
			}
			with(t, folder, store.Options{}, fetch)
			with(t, folder, store.Options{}, fetch)
		}
	}
}

// A power cut that undoes only the log's deletion leaves the same files.
func TestUpgradedSOSAreNotDeletedBeforeTheirLog(t *testing.T) {
	folder := unpacked("b099ad5/killed")
	with(t, folder, store.Options{}, func(*store.Store) {})
	folder = folder.Copy()
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Remove && strings.HasPrefix(name, "log.") {
			return syscall.EIO
		}
		return nil
	}
	with(t, folder, store.Options{MaxBytes: 4 << 10}, func(s *store.Store) { s.Maintain() })
	with(t, folder.Copy(), store.Options{}, func(s *store.Store) {
		if history(s); s.Stats().Damaged > 0 {
			t.Errorf("what was given up counts as damage: %+v", s.Stats())
		}
	})
}

func TestUpgradedSegmentThatIsMissingWholeIsNotGivenUp(t *testing.T) {
	for _, sample := range []string{"e548390/stopped", "b099ad5/killed"} {
		upgraded := unpacked(sample)
		var was []store.Entry
		with(t, upgraded, store.Options{}, func(s *store.Store) { was, _ = s.History(0, everything) })
		for missing := range uint64(8) {
			folder := upgraded.Copy()
			for _, text := range folder.Names() {
				if name, is := format.ParseName(text); is && (name.Shelf == format.Keys || name.Segment == missing) {
					folder.Delete(text)
				}
			}
			for range 2 {
				with(t, folder, store.Options{}, func(s *store.Store) {
					var err error
					for _, e := range was {
						if !s.Has(e.Message.Key) {
							err = errors.Join(err, s.AppendLate(e.Message))
						}
					}
					err = errors.Join(err, syncNow(s))
					if got, givenUp := history(s), s.GivenUp(0, s.End()); err != nil || len(got) != len(was) || givenUp > 0 {
						t.Fatalf("without segment %d, %s has %d messages of %d, and has given up %d: %v", missing, sample, len(got), len(was), givenUp, err)
					}
				})
			}
		}
	}
}
