//go:build full

package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/format"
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
