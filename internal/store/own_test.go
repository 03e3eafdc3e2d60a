package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func checkPassed(t *testing.T, s *Store, own []message.Key, passed map[message.Key]bool) {
	t.Helper()
	var listed []message.Key
	for _, kind := range []message.Kind{message.Status, message.SOS} {
		for keys, next := s.Unpassed(kind, 0, 7); ; keys, next = s.Unpassed(kind, next, 7) {
			if listed = append(listed, keys...); next == inbox.Cursor(0) {
				break
			}
		}
	}
	for _, key := range own {
		if s.Passed(key) != passed[key] || s.AwaitsWord(key) == passed[key] || slices.Contains(listed, key) == passed[key] {
			t.Fatalf("%v should be passed: %v", key, passed[key])
		}
	}
}

func TestEachMessagePassesByItself(t *testing.T) {
	const limit = 1700 << 10
	folder, random := flooded(), rand.New(rand.NewPCG(1, 2))
	p := newPhone(t, openLimited(t, folder, limit))
	var own []message.Key
	passed := map[message.Key]bool{}
	for others := range slices.Chunk(flood(6000, 200, 300), 400) {
		for range 20 {
			m := ownMessage(uint64(1e6+len(own)), message.Kind(len(own)%2), floodStart, 40)
			own = append(own, m.Key)
			p.endure([]*message.Message{m}, 1)
		}
		var keys []message.Key
		for range 15 {
			keys = append(keys, own[random.IntN(len(own))])
		}
		p.keeper.SetPassed(keys)
		for _, key := range keys {
			if p.store.Passed(key) != passed[key] {
				t.Fatal("it is passed before that is synced")
			}
		}
		for _, key := range keys {
			passed[key] = true
		}
		p.endure(others, 20)
		checkPassed(t, p.store, own, passed)
		checkPassed(t, openLimited(t, folder.Copy(), limit), own, passed)
	}
	if p.store.Stats().GivenUp == 0 {
		t.Error("nothing was given up")
	}
}

func TestPassedOutlivesDeletionAndRestarts(t *testing.T) {
	all, folder := flood(5000, 200, 200), flooded()
	p := newPhone(t, openLimited(t, folder, 500<<10))
	p.endure(all[:500], 20)
	p.keeper.SetPassed(keysOf(all[:407]))
	p.endure(all[500:], 20)
	s := openLimited(t, folder.Copy(), 500<<10)
	for i, want := range map[int][2]bool{7: {true, true}, 207: {true, true}, 407: {true, false}, 4807: {true, false}, 4999: {}} {
		passed := s.Passed(all[i].Key)
		if own := passed || s.AwaitsWord(all[i].Key); [2]bool{own, passed} != want {
			t.Errorf("message %d is own: %v, and passed: %v", i, own, passed)
		}
	}
}

// journal/bugs/passed-forgotten-after-damage.md
func TestPassedOutlivesTheLossOfEveryCopy(t *testing.T) {
	folder, own := flooded(), ownSOS(0, 2)
	p := newPhone(t, mustOpen(t, folder))
	p.endure(own, 1)
	p.keeper.SetPassed(keysOf(own[:1]))
	p.endure(othersOf(flood(1000, 200, 200)), 20)
	upkeep(p.store, 5)
	folder = folder.Killed()
	for _, name := range folder.Names() {
		for _, m := range own {
			if at := bytes.Index(folder.Bytes(name), m.Raw); at >= 0 {
				flip(folder, name, at, at+1)
			}
		}
	}
	check := func(when string, s *Store) {
		if passed, other := s.Passed(own[0].Key), s.Passed(own[1].Key); !passed || other {
			t.Errorf("%s, the one that had passed says %v, and the other %v", when, passed, other)
		}
	}
	if p.start(mustOpen(t, folder)); p.store.Has(own[0].Key) {
		t.Fatal("the damage has missed a copy")
	}
	check("once the damage is found", p.store)
	p.endure(othersOf(flood(8000, 200, 200)[1000:]), 20)
	check("after merges and a start", mustOpen(t, folder.Killed()))
}

// journal/bugs/passed-never-asked.md
func TestLossOfAPassedMessageHidesNoneThatAwaitsWord(t *testing.T) {
	for _, waiting := range []int{1, 20} {
		folder, own := flooded(), ownSOS(0, 1+waiting)
		p := newPhone(t, mustOpen(t, folder))
		p.endure(own[:1], 1)
		p.keeper.SetPassed(keysOf(own[:1]))
		p.endure(own[1:], 1)
		killed := folder.Copy()
		for _, name := range killed.Names() {
			if at := bytes.Index(killed.Bytes(name), own[0].Raw); at >= 0 {
				flip(killed, name, at, at+1)
			}
		}
		s := mustOpen(t, killed)
		if s.Has(own[0].Key) {
			t.Fatal("the damage has missed a copy")
		}
		checkPassed(t, s, keysOf(own[1:]), nil)
	}
}

// journal/bugs/passed-forgotten-after-damage.md
func TestPassedOutlivesABadByteOrTheLossOfItsKeysAndIsAskedAgainAfterBoth(t *testing.T) {
	folder, own := flooded(), ownSOS(0, 1)
	p := newPhone(t, mustOpen(t, folder))
	p.endure(own, 1)
	log := filesOn(folder, format.Log)[0]
	from := len(folder.Bytes(log))
	p.keeper.SetPassed(keysOf(own))
	p.flush()
	to := len(folder.Bytes(log))
	p.endure(othersOf(flood(10, 200, 200)), 5)
	folder = folder.Killed()
	upkeep(mustOpen(t, folder), 5)
	passed := map[message.Key]bool{own[0].Key: true}
	withoutKeys := func(folder *memfs.Folder) *Store {
		folder = folder.Killed()
		for _, keys := range filesOn(folder, format.Keys) {
			must(t, folder.Remove(keys))
		}
		return mustOpen(t, folder)
	}
	for at := from; at < to; at++ {
		damaged := folder.Killed()
		flip(damaged, log, at, at+1)
		checkPassed(t, mustOpen(t, damaged.Copy()), keysOf(own), passed)
		if s := withoutKeys(damaged); s.Passed(own[0].Key) == s.AwaitsWord(own[0].Key) {
			t.Errorf("with a bad byte at %d, and no keys, it is not asked about again", at)
		}
	}
	checkPassed(t, withoutKeys(folder), keysOf(own), passed)
}
