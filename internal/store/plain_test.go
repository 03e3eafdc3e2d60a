package store

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
)

func TestPlainGivesTheStartOfWhatTheStoreWould(t *testing.T) {
	for _, c := range []struct {
		name    string
		limit   int64
		damaged bool
	}{{"whole", 0, false}, {"full", 400_000, false}, {"damaged", 0, true}} {
		folder := goOn(t, flooded(), c.limit, flood(2000, 50, 150))
		if logs := filesOn(folder, format.Log); c.damaged {
			flip(folder, logs[len(logs)-1], 9000, 9100)
		}
		s, dice := openLimited(t, folder, c.limit), rand.New(rand.NewPCG(1, 1))
		p, plain, given := newPhone(t, s), s.Plain(), 0
		for _, more := range slices.Collect(slices.Chunk(someMessages(400), 4)) {
			s.RenewPlain()
			p.endure(more, 7) // which a reader need not have heard of
			at, most := inbox.Cursor(dice.Uint64N(uint64(s.End())+2)), 1+dice.IntN(300)
			twins := dice.IntN(2) == 0
			after, before := plain.After(at, most, twins), plain.Before(at, most, twins)
			wantAfter := s.After(at, most, twins).Entries
			wantBefore, _ := s.Before(at, most, twins)
			for i, pair := range [][2][]Entry{{after, wantAfter}, {before, wantBefore}} {
				got, want := pair[0], pair[1]
				if given += len(got); len(got) > 0 && (len(got) > len(want) || !reflect.DeepEqual(got, want[:len(got)])) {
					t.Fatalf("%s, direction %d: from %d it gives %d others than the store's %d", c.name, i, at, len(got), len(want))
				}
			}
		}
		s.RenewPlain()
		long := func(body []byte) bool { return len(body) > 40 }
		got, from := plain.Sift(s.End(), 50, long)
		if want := slices.DeleteFunc(s.After(from, int(s.End()-from), true).Entries, func(e Entry) bool { return !long(e.Message.Body()) }); !slices.Equal(ids(got), ids(want)) {
			t.Errorf("%s: it sifts out %v, and not %v", c.name, ids(got), ids(want))
		}
		if given < 100 {
			t.Errorf("%s: it gave only %d messages", c.name, given)
		}
		if must(t, s.Close()); len(plain.After(s.End()-1, 1, true)) > 0 {
			t.Errorf("%s: it reads a closed store", c.name)
		}
	}
}
