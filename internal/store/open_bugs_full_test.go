//go:build full

package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func shows(t *testing.T, count int, text string) {
	t.Helper()
	var symptom error
	if count > 0 {
		symptom = fmt.Errorf("%d %s", count, text)
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugReadsThatFailDuringAStartAreDamage(t *testing.T) {
	folder, damaged := flooded(), 0
	newPhone(t, mustOpen(t, folder)).receiveUnread(someMessages(100))
	synctest.Test(t, func(t *testing.T) {
		killed, began := folder.Killed(), time.Now()
		failReads(killed, "log", 0, 1, func() bool { return time.Since(began) < 10*time.Second })
		damaged = mustOpen(t, killed).Stats().Damaged
	})
	shows(t, damaged, "stretches count as damaged")
}

func TestKnownBugFollowerGetsAStretchAgainThatWasUnreadableForMinutes(t *testing.T) {
	p, folder := stored(t, someMessages(300))
	followed := p.store.End()
	failReads(folder, "log", badSector, badSector+1, always)
	upkeep(p.store, 2*deadRounds)
	folder.Fault = nil
	upkeep(p.store, 2*calmRounds)
	again, _ := p.store.History(followed, 1000)
	shows(t, len(again), "messages come again")
}

// Here the callers' own words fill it. A reader is told that such a call is partial.
func TestKnownBugEndsGoBeforeTheirCallsOnceWordsFillTheirShare(t *testing.T) {
	shows(t, reopenedBesideReplies(t, nil, nil), "calls are open again")
}

// The log and the keys were all that said whether the numbers around the damage had been SOS, or status that has gone.
func TestKnownBugDamageCountsAsGivenUpOnceItsLogAndItsKeysAreGone(t *testing.T) {
	const limit = 1 << 20
	sound := goOn(t, flooded(), limit, flood(6000, 200, 200))
	lacking := func(damaged bool) int {
		folder := sound.Copy()
		for _, name := range filesOn(folder, format.Keys) {
			folder.Delete(name)
		}
		if damaged {
			flip(folder, slices.Concat(filesOn(folder, format.SOS), filesOn(folder, format.Late))[0], 100, 101)
		}
		s := openLimited(t, folder, 2*limit)
		upkeep(s, 100)
		return s.GivenUp(0, s.End())
	}
	shows(t, lacking(true)-lacking(false), "damaged messages count as given up")
}

func TestKnownBugDeadSectorInAFullFoldersKeysHoldsItsStart(t *testing.T) {
	folder := goOn(t, flooded(), 1<<20, flood(3000, 200, 300))
	failReads(folder, filesOn(folder, format.Keys)[0], 0, math.MaxInt64, always)
	var late time.Duration
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		openLimited(t, folder, 1<<20)
		late = time.Since(began) - 30*time.Second
	})
	shows(t, int(late/time.Second), "seconds more than 30")
}

// One sync would be in time.
func TestKnownBugSaveWaitsForTwoSlowSyncs(t *testing.T) {
	var late time.Duration
	synctest.Test(t, func(t *testing.T) {
		folder := flooded()
		p := newPhone(t, mustOpen(t, folder))
		p.savesAll(ownSOS(0, 1))
		folder.Fault = func(op memfs.Op, _ string, _, _ int64) error {
			if op == memfs.Sync {
				time.Sleep(3 * time.Second)
			}
			return nil
		}
		began := time.Now()
		p.save(ownSOS(1, 1)[0])
		late = time.Since(began) - 5*time.Second
	})
	shows(t, int(late/time.Second), "seconds more than 5")
}

func TestKnownBugCopyMissesOwnMessagesWhoseInodesAreNeeded(t *testing.T) {
	missed, _ := missedByACopy(t, func(p *phone) { p.scatter(ownSOS(12, 40)) })
	shows(t, missed, "own messages are not in the copy")
}

// Another program takes the room that the log has freed, so its keys get none.
func TestKnownBugStopWhileALogIsInMemoryShutsTheInbox(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		p, folder := withUnsealedLog(t, othersOf(course(1, 80)))
		folder.Fault = noRoomForKeys
		p.start(mustOpen(t, folder))
		if !p.save(ownSOS(0, 1)[0]) {
			t.Fatal(p.failed)
		}
		must(t, p.store.Close())
		folder.Fault = nil
		if folder.Resize(0); mustOpen(t, folder).Mark().Forgotten() {
			symptom = errors.New("the inbox is shut")
		}
	})
	knownbug.Shows(t, symptom)
}

func TestKnownBugCopyMissesOwnMessagesWhosePackedFilesAreInTheWay(t *testing.T) {
	missed, _, _ := missedInATinyFolder(t, func(p *phone) { upkeep(p.store, copyRounds+2) })
	shows(t, missed, "own messages are not in the copy")
}

// grantless is a folder off Linux, where the system cannot say whether a write would fit.
type grantless struct{ *memfs.Folder }

func (grantless) Grants(int64) bool { return false }

func TestKnownBugLiftedQuotaCostsMessagesWhereTheSystemCannotTell(t *testing.T) {
	all, folder := flood(8000, 200, 300), flooded()
	s, err := OpenFolder(grantless{folder}, Options{Clock: func() time.Time { return time.Unix(floodStart, 0) }})
	must(t, err)
	p := newPhone(t, s)
	p.endure(all[:3000], 7)
	folder.Capacity, folder.Quota = folder.Used(), true
	for some := range slices.Chunk(all[3000:4000], 50) {
		p.endure(some, 7)
		upkeep(s, 1)
	}
	folder.Capacity = 0
	upkeep(s, 1)
	before := s.Stats().GivenUp
	p.endure(all[4000:], 7)
	shows(t, s.Stats().GivenUp-before, "more messages are given up")
}

func TestKnownBugCloneThatTheSystemDoesNotTellOfCostsHistory(t *testing.T) {
	t.Parallel()
	heldBesideAClone := func(told bool) int {
		folder, all := flooded(), flood(90_000, 200, 1000)
		folder.Capacity, folder.TellsClones = 170e6, told
		p := newPhone(t, openLimited(t, folder, folder.Capacity))
		p.relay(all[:75_000])
		folder.Snapshot(false)
		p.relay(all[75_000:])
		return p.store.Stats().Messages
	}
	shows(t, heldBesideAClone(true)*9/10-heldBesideAClone(false), "too few messages are held")
}
