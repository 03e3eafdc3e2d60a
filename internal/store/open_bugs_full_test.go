//go:build full

package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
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

// A reader is told that such a call is partial.
func TestKnownBugEndsGoBeforeTheirCallsOnceWordsFillTheirShare(t *testing.T) {
	p := newPhone(t, openWithCalls(t, flooded(), 400<<10))
	var pleas, ends, replies []*message.Message
	for i := range 60 {
		plea := wordOn(message.ID{}, segment.First, i, floodStart-1000, 100)
		pleas, ends = append(pleas, plea), append(ends, wordOn(plea.ID, segment.Reply, 100+i, floodStart-2000, 60))
		for j := range 3 {
			replies = append(replies, wordOn(plea.ID, segment.Reply, 1e6+3*i+j, floodStart-3000, 800))
		}
	}
	for some := range slices.Chunk(slices.Concat(replies, ends, pleas), 5) {
		p.storeAll(some, true)
	}
	if len(heldBy(p.store, ends)) < len(ends) {
		t.Fatal("some ends went before their calls had come")
	}
	open := 0
	for i := 0; i < 300 && open == 0; i++ {
		p.storeAll([]*message.Message{wordOn(message.ID{}, segment.First, 2e6+i, floodStart, 800)}, false)
		for j, plea := range pleas {
			if p.store.Holds(plea.Key) && !p.store.Holds(ends[j].Key) {
				open++
			}
		}
	}
	shows(t, open, "calls are open again")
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
