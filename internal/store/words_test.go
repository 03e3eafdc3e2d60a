package store

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// byRole reads a body as a number in 8 bytes, a segment.Role, and the id of its call.
type byRole struct{ noOrders }

const roleAt = 8

var deskKey = [ed25519.PublicKeySize]byte{1, 2, 3}

func (byRole) Trusted() retention.Offices   { return retention.Offices{deskKey: "desk"} }
func (byRole) About(body []byte) message.ID { return message.ID(body[roleAt+1:]) }
func (byRole) Pleads(body []byte) bool      { return segment.Role(body[roleAt]) == segment.Plea }

func wordOn(call message.ID, role segment.Role, number int, sent uint32, bodyBytes int) *message.Message {
	raw := storetest.Unsigned(uint64(number), message.SOS, sent, bodyBytes).Raw
	copy(raw[len(raw)-ed25519.SignatureSize-bodyBytes+roleAt:], append([]byte{byte(role)}, call[:]...))
	m, _ := message.Parse(raw)
	return m
}

// callsAndEnds makes calls, each of a first message, up to two updates and an end. Some ends are from a slow clock.
func callsAndEnds(random *rand.Rand, from, count, perSecond int) (calls [][]*message.Message) {
	for i := from; i < from+count; i++ {
		sent := uint32(floodStart - 1000 + i/perSecond)
		call := []*message.Message{wordOn(message.ID{}, segment.First, 4*i, sent, 100+random.IntN(400))}
		for range random.IntN(3) {
			sent++
			call = append(call, wordOn(call[0].ID, segment.Plea, 4*i+len(call), sent, 100))
		}
		if random.IntN(10) == 0 {
			sent -= 5000
		}
		calls = append(calls, append(call, wordOn(call[0].ID, segment.Reply, 4*i+3, sent, 60)))
	}
	return calls
}

func openWithCalls(t *testing.T, folder *memfs.Folder, limit int64) *Store {
	s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: byRole{}, Clock: func() time.Time { return time.Unix(floodStart, 0) }})
	must(t, err)
	return s
}

func inAnyOrder(random *rand.Rand, calls [][]*message.Message) (all []*message.Message, late bool) {
	all = slices.Concat(calls...)
	switch random.IntN(3) {
	case 0: // as a catch-up brings them
		slices.SortFunc(all, func(a, b *message.Message) int { return b.Key.Compare(a.Key) })
	case 1:
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	default:
		return all, false
	}
	return all, true
}

// storeAll offers each message until it is taken, and then syncs.
func (p *phone) storeAll(messages []*message.Message, late bool) {
	write := p.keeper.Append
	if late {
		write = p.keeper.AppendLate
	}
	for _, m := range messages {
		for tries := 0; write(m) != nil && tries < 9; tries++ {
			p.flush()
		}
	}
	p.flush()
}

// justWhole returns the calls that a store has all of, now that some messages have come.
func justWhole(s *Store, calls [][]*message.Message, come []*message.Message) [][]*message.Message {
	return slices.DeleteFunc(slices.Clone(calls), func(call []*message.Message) bool {
		return !slices.ContainsFunc(call, func(m *message.Message) bool { return slices.Contains(come, m) }) || len(heldBy(s, call)) < len(call)
	})
}

func TestNoPleaOutlastsALaterWordOnItsCall(t *testing.T) {
	t.Parallel()
	for seed := range seeds(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, folder := rand.New(rand.NewPCG(seed, 0)), flooded()
			limit := int64(300<<10) << random.IntN(3)
			p := newPhone(t, openWithCalls(t, folder, limit))
			var calls, whole [][]*message.Message
			var arrivals []*message.Message
			pieces := 0
			for len(arrivals) < int(limit/100) {
				burst := callsAndEnds(random, len(calls), 1+random.IntN(60), 50)
				calls = append(calls, burst...)
				all, late := inAnyOrder(random, burst)
				for some := range slices.Chunk(all, 1+random.IntN(30)) {
					p.storeAll(some, late)
					arrivals = append(arrivals, some...)
					whole = checkWords(t, p.store, append(whole, justWhole(p.store, burst, some)...))
				}
				if pieces += len(filesOn(folder, format.Piece)); random.IntN(4) == 0 {
					must(t, p.store.Close())
					p.start(openWithCalls(t, folder, limit))
				}
			}
			if checkHistory(t, p.store, arrivals); pieces == 0 || folder.Peak > limit {
				t.Errorf("it had %d pieces, and a peak of %d bytes", pieces, folder.Peak)
			}
		})
	}
}

// checkWords returns the calls of which a store still has a plea, and fails unless it has all that followed that.
func checkWords(t *testing.T, s *Store, calls [][]*message.Message) [][]*message.Message {
	t.Helper()
	return slices.DeleteFunc(calls, func(call []*message.Message) bool {
		held := heldBy(s, call)
		if !slices.Equal(held, call[len(call)-len(held):]) {
			t.Fatalf("of a call's %v it has %v", keysOf(call), keysOf(held))
		}
		return len(held) < 2
	})
}

func TestFloodOfWordsOnACallThatStaysLeavesRoomForCalls(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	folder := flooded()
	p := newPhone(t, openWithCalls(t, folder, limit))
	help := wordOn(message.ID{}, segment.First, 0, floodStart, 100)
	var calls []*message.Message
	for i := 1; i < 6000; i += 3 {
		sent := uint32(floodStart + i/200)
		calls = append(calls, wordOn(message.ID{}, segment.First, i, sent, 200))
		p.endure([]*message.Message{
			calls[len(calls)-1], wordOn(help.ID, segment.Plea, i+1, floodStart, 30), wordOn(help.ID, segment.Reply, i+2, sent, 200),
		}, 3)
	}
	if held := len(heldBy(p.store, calls)); held < 100 || folder.Peak > limit {
		t.Errorf("it has %d calls, and had a peak of %d bytes", held, folder.Peak)
	}
}

// reopenedBesideReplies counts the calls that outlast their ends, when older replies would fill the room for words.
// A nil key is the callers'.
func reopenedBesideReplies(t *testing.T, ender, replier []byte) (open int) {
	p := newPhone(t, openWithCalls(t, flooded(), 400<<10))
	var pleas, ends, replies []*message.Message
	for i := range 60 {
		plea := wordOn(message.ID{}, segment.First, i, floodStart-1000, 100)
		pleas, ends = append(pleas, plea), append(ends, storetest.From(ender, wordOn(plea.ID, segment.Reply, 100+i, floodStart-2000, 60)))
		for j := range 3 {
			replies = append(replies, storetest.From(replier, wordOn(plea.ID, segment.Reply, 1e6+3*i+j, floodStart-3000, 800)))
		}
	}
	for some := range slices.Chunk(slices.Concat(replies, ends, pleas), 5) {
		p.storeAll(some, true)
	}
	if len(heldBy(p.store, ends)) < len(ends) {
		t.Fatal("some ends went before their calls had come")
	}
	for i := 0; i < 300 && open == 0; i++ {
		p.storeAll([]*message.Message{wordOn(message.ID{}, segment.First, 2e6+i, floodStart, 800)}, false)
		for j, plea := range pleas {
			if p.store.Holds(plea.Key) && !p.store.Holds(ends[j].Key) {
				open++
			}
		}
	}
	return open
}

func TestStrangersRepliesPushOutNoEndOfACall(t *testing.T) {
	t.Parallel()
	for who, ender := range map[string][]byte{"their callers": nil, "a desk": deskKey[:]} {
		if open := reopenedBesideReplies(t, ender, []byte("stranger")); open > 0 {
			t.Errorf("%d calls that %s had ended are open again", open, who)
		}
	}
}
