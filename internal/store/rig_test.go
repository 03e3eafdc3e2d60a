package store

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func init() { mostReserve = 32 << 10 }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func seeds(full uint64) uint64 {
	if testing.Short() || !sweeps {
		return full / 8
	}
	return full
}

const floodStart = 1_800_000_000

// ownSeed is the key of every folder that a flood runs on.
var ownSeed = slices.Repeat([]byte{7}, ed25519.SeedSize)

var ownOrigin = ed25519.NewKeyFromSeed(ownSeed)[ed25519.SeedSize:]

func isOwn(m *message.Message) bool { return slices.Equal(m.Origin(), []byte(ownOrigin)) }

func ownMessage(number uint64, kind message.Kind, unixSeconds uint32, bodyBytes int) *message.Message {
	return storetest.From(ownOrigin, storetest.Unsigned(number, kind, unixSeconds, bodyBytes))
}

func ownSOS(from, count int) (all []*message.Message) {
	for i := from; i < from+count; i++ {
		all = append(all, ownMessage(uint64(1e7+i), message.SOS, floodStart, 200))
	}
	return all
}

func someMessages(count int) (all []*message.Message) {
	for i := range uint64(count) {
		all = append(all, storetest.Unsigned(i, message.Kind(i%2), uint32(i/7), 8+int(i*37%150)))
	}
	return all
}

// flood is messages at perSecond, a fifth of them SOS. One in 200 is the phone's own, and as many are from a clock
// that is years wrong.
func flood(count, perSecond, meanBodyBytes int) (all []*message.Message) {
	random := rand.New(rand.NewPCG(uint64(count), 0))
	for i := range count {
		kind, stamp, build := message.Kind(random.IntN(5)/4), uint32(floodStart+i/perSecond), storetest.Unsigned
		if random.IntN(200) == 0 {
			stamp += []uint32{floodStart / 2, 1<<32 - floodStart}[random.IntN(2)]
		}
		if i%200 == 7 {
			build = ownMessage
		}
		all = append(all, build(uint64(i), kind, stamp, 8+random.IntN(2*meanBodyBytes)))
	}
	return all
}

// course is some messages that no other course has, of which one in eight is the phone's own.
func course(number, count int) (all []*message.Message) {
	for i := range count {
		build := storetest.Unsigned
		if i%8 == 0 {
			build = ownMessage
		}
		all = append(all, build(uint64(number<<20+i), message.Kind(i%3/2), uint32(floodStart+number*100+i/20), 100+(i+number)*37%300))
	}
	return all
}

func keysOf(all []*message.Message) (keys []message.Key) {
	for _, m := range all {
		keys = append(keys, m.Key)
	}
	return keys
}

func ids(entries []Entry) (list []message.ID) {
	for _, e := range entries {
		list = append(list, e.Message.ID)
	}
	return list
}

// checkKnown fails unless every way of asking the store agrees that it knows of exactly these keys, but for what it
// has forgotten.
func checkKnown(t testing.TB, s *Store, keys []message.Key) {
	t.Helper()
	forgotten := s.Outlook().Forgotten
	keys = slices.DeleteFunc(slices.SortedFunc(slices.Values(keys), message.Key.Compare), forgotten.Has)
	set := keyset.Without{Set: keyset.Without{Set: s, Span: forgotten[0]}, Span: forgotten[1]}
	if got, want := set.Below(message.EndKey), keyset.Summarise(keys); got != want {
		t.Fatalf("the store's keys come to %v, want %v", got, want)
	}
	listed := set.KeysBelow(message.EndKey, len(keys)+1, nil)
	if slices.Reverse(listed); !slices.Equal(listed, keys) {
		t.Fatalf("the store lists %d keys, which are not the %d expected", len(listed), len(keys))
	}
	for rank := 0; rank < len(keys); rank += 1 + len(keys)/7 {
		if set.Below(keys[rank]) != keyset.Summarise(keys[:rank]) || s.KeyAt(s.Below(keys[rank]).Count) != keys[rank] {
			t.Fatalf("the key of rank %d is ranked or summed wrongly", rank)
		}
	}
}

// checkHistory fails unless history, read either way, is those of the messages that the store holds, and
// counts the others. It returns the entries.
func checkHistory(t testing.TB, s *Store, arrivals []*message.Message) (whole []Entry) {
	t.Helper()
	var page, backwards []Entry
	for at := inbox.Cursor(0); at < s.End(); whole = append(whole, page...) {
		page, at = s.History(at, 50)
	}
	next := 0
	for _, e := range whole {
		if next += e.GivenUp; next >= len(arrivals) || e.Message.Key != arrivals[next].Key || s.Get(e.Message.Key) == nil {
			t.Fatalf("the entry at %d, after %d given up, is not arrival %d, or is not held", e.At, e.GivenUp, next)
		}
		next++
	}
	if givenUp := s.GivenUp(0, s.End()); len(whole) != s.Stats().Messages || len(whole)+givenUp != len(arrivals) {
		t.Fatalf("of %d arrivals, history has %d and %d are given up: %+v", len(arrivals), len(whole), givenUp, s.Stats())
	}
	for at := s.End(); at > 0; backwards = append(backwards, page...) {
		page, at = s.HistoryBefore(at, 50)
	}
	if slices.Reverse(backwards); !slices.Equal(ids(backwards), ids(whole)) {
		t.Fatalf("history has %d entries, and %d backwards", len(whole), len(backwards))
	}
	return whole
}

func checkHolds(t *testing.T, s *Store, all []*message.Message) {
	t.Helper()
	entries, _ := s.History(0, 1<<20)
	times := map[message.ID]int{}
	for _, e := range entries {
		times[e.Message.ID]++
	}
	for i, m := range all {
		if times[m.ID] != 1 || s.Get(m.Key) == nil {
			t.Fatalf("message %d of %d is in history %d times: %+v", i, len(all), times[m.ID], s.Stats())
		}
	}
}

// flooded returns an empty folder whose key and lot are always the same.
func flooded() *memfs.Folder {
	folder := memfs.New()
	folder.Put(identity.Name, format.Small("floodlight key\n\x00", format.Version, ownSeed))
	head := format.Head{Secret: 12345, First: 1, Last: 1, Base: 1}
	folder.Put(format.HeadName, format.Small(format.HeadMagic, format.Version, format.Encode(head)))
	return folder
}

func mustOpen(t testing.TB, folder *memfs.Folder) *Store {
	t.Helper()
	return openLimited(t, folder, 0)
}

func openLimited(t testing.TB, folder *memfs.Folder, maxBytes int64) *Store {
	t.Helper()
	s, err := OpenFolder(folder, Options{MaxBytes: maxBytes, Clock: func() time.Time { return time.Unix(floodStart, 0) }})
	must(t, err)
	return s
}

// goOn returns a closed copy of a folder that some more messages have passed through.
func goOn(t testing.TB, from *memfs.Folder, limit int64, all []*message.Message) *memfs.Folder {
	t.Helper()
	folder := from.Copy()
	p := newPhone(t, openLimited(t, folder, limit))
	p.endure(all, 7)
	must(t, p.store.Close())
	return folder
}

// upkeep lets some seconds pass.
func upkeep(s *Store, rounds int) {
	for range rounds {
		if s.Maintain(); s.WantsSync() {
			s.EndSync(s.BeginSync()())
		}
	}
}

// scrubAll lets the store check all its files.
func (p *phone) scrubAll() {
	files, _ := p.store.folder.List()
	upkeep(p.store, 2*int(2+(p.store.fileBytes()+int64(len(files))*segment.SectorBytes)/scrubBytes))
}

func filesOn(folder *memfs.Folder, shelf format.Shelf) []string {
	names := slices.DeleteFunc(folder.Names(), func(text string) bool {
		name, ok := format.ParseName(text)
		return !ok || name.Shelf != shelf
	})
	const startEnds = 17 // the start's random id must not decide the order
	slices.SortFunc(names, func(a, b string) int {
		return strings.Compare(a[len(shelf.String())+startEnds:], b[len(shelf.String())+startEnds:])
	})
	return names
}

func flip(folder *memfs.Folder, name string, from, to int) {
	data := folder.Bytes(name)
	for i := from; i < min(to, len(data)); i++ {
		data[i] ^= 0x55
	}
	folder.Put(name, data)
}

func ownOf(all []*message.Message) []*message.Message {
	return slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return !isOwn(m) })
}

func heldBy(s *Store, all []*message.Message) []*message.Message {
	return slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return !s.Holds(m.Key) })
}

// setReserve leaves a closed folder so many bytes set aside.
func setReserve(folder *memfs.Folder, bytes int64) {
	logs := ownlog.Over(folder)
	for _, name := range packsOf(folder) {
		_ = logs.Load(name, false)
	}
	_ = logs.Provide(bytes)
}
