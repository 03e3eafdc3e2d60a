package index

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

// limited is a node that has only so much room for an index.
type limited struct {
	Source
	mu            sync.Mutex
	room, claimed int64
}

func (l *limited) ClaimRoom(bytes int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes > max(l.room, l.claimed) {
		return false
	}
	l.claimed = bytes
	return true
}

func noticesOf(t *testing.T, x *Index) (texts string) {
	board, err := x.Notices(t.Context())
	check(t, err)
	list, err := board.List(x.source.Status(), time.Unix(3000, 0))
	check(t, err)
	for _, n := range list.First(0) {
		texts += n.Text + ";"
	}
	return texts
}

// answers asks an index every kind of question.
func answers(t *testing.T, x *Index, asOf floodlight.Cursor) (all []string) {
	check(t, x.ReadAll(t.Context(), func(v *View) {
		all = nil
		note := func(answer ...any) { all = append(all, fmt.Sprintf("%+v", answer)) }
		for i, filter := range []Filter{{}, {Untaken: true}, {Search: "roof"}, {WithinM: 60_000}} {
			for _, q := range []Query{{}, {Order: []Order{ByWait, ByDistance, ByClock, ByNews}[i], AsOf: asOf}} {
				q.Filter, q.Most = filter, 50
				list := v.List(q)
				list.AsOf = list.AsOf.Place()
				note(list)
			}
			feed := feedOf(t, v, fmt.Sprint(v.End()*4/5), filter, 30)
			note(feed.Feed, feed.ids)
		}
		own, _ := v.OwnStatus("")
		note(v.Involving("", 9))
		note(v.Tally(), v.Reopened(9), v.Statuses(0, 0, 0).Total, own.Message.ID, v.Triage(TriageQuery{}).Counts)
		var tagged []floodlight.ID
		for _, r := range v.tagged(0xa<<60, 0xb<<60, floodlight.End) {
			tagged = append(tagged, r.id)
		}
		note(tagged)
	}))
	return append(all, noticesOf(t, x))
}

func chatter(dice *rand.Rand, h *indextest.History) {
	acts := []call.Act{"", "", "", "", call.Update, call.OnMyWay, call.Withdraw, call.Resolved, call.Cancel, call.Close, call.Announce}
	for range 40 {
		who, sent := []byte{0, 1, 2, county}[dice.IntN(4)], int64(10*len(h.Entries))
		body := call.Body{Text: []string{"roof", "car"}[dice.IntN(2)], At: &call.Position{Lat: dice.Float64()}}
		if len(h.Entries) > 0 {
			body.Act, body.Call = acts[dice.IntN(len(acts))], h.Entries[dice.IntN(1+dice.IntN(len(h.Entries)))].ID
		}
		if body.Act == call.Announce {
			body.Topic = fmt.Sprint(dice.IntN(5))
		}
		m := send(who, sent, body)
		if dice.IntN(8) == 0 {
			m.Kind = floodlight.KindStatus
		}
		h.Arrive(m, time.Unix(1+sent, 0), dice.IntN(5) == 0)
	}
}

func TestNothingThatBefallsItsFilesChangesAnAnswer(t *testing.T) {
	for seed := range uint64(4) {
		dice, dir, h := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), new(indextest.History)
		node, keys := &limited{Source: h, room: math.MaxInt64}, trust
		now := func() time.Time { return time.Unix(int64(10*len(h.Entries)), 0) }
		start := func() *Index {
			return New(node, Options{Dir: dir, Trust: keys, Upgraded: indextest.BeforeGrants, MaxBytes: 80_000, Now: now})
		}
		x, file, onDisk := start(), filepath.Join(dir, folderName, callsFile), 0
		var copied []byte
		for turn := range 40 {
			chatter(dice, h)
			fault := dice.IntN(14)
			switch fault {
			case 0, 1:
				x.Close()
				x = start()
			case 2:
				_ = os.Remove(file)
			case 3:
				_ = os.Link(file, filepath.Join(dir, fmt.Sprint("snapshot", turn)))
			case 4:
				copied, _ = os.ReadFile(file)
			case 5: // a copy that was made while it was written is put back
				x.Close()
				if later, err := os.ReadFile(file); err == nil {
					copy(later, head(copied, 6*4096))
					check(t, errors.Join(os.WriteFile(file+".copy", later, 0o600), os.Rename(file+".copy", file)))
				}
				x = start()
			case 6: // history is restored, and the index is not
				x.Close()
				*h = indextest.History{Entries: h.Entries[:len(h.Entries)*2/3]}
				for range dice.IntN(4) {
					chatter(dice, h)
				}
				x = start()
			case 7:
				h.GiveUp(now().Add(-time.Hour), func(floodlight.Entry) bool { return dice.IntN(10) == 0 })
			case 8:
				node.mu.Lock()
				node.room = math.MaxInt64 - node.room
				node.mu.Unlock()
			case 9:
				keys = []call.Trust{nil, trust}[dice.IntN(2)]
				x.SetTrust(keys)
			}
			var asOf floodlight.Cursor
			if status := h.Status(); status.GivenUp == 0 { // only a running index can hold the places of lost calls
				asOf = status.End * 3 / 4
			}
			got, want := answers(t, x, asOf), answers(t, New(h, Options{Trust: keys, Upgraded: indextest.BeforeGrants, Now: now}), asOf)
			for i := range want {
				if got[i] != want[i] {
					t.Fatalf("seed %d, turn %d, fault %d, question %d:\n got %s\nwant %s", seed, turn, fault, i, got[i], want[i])
				}
			}
			if set := x.calls.tables.set; set.Saving() || set.OnDisk() {
				onDisk++
			}
		}
		if x.Close(); onDisk == 0 {
			t.Errorf("seed %d never had a file", seed)
		}
	}
}

func TestAStartReadsOnlyWhatIsNewAndCountsItsFiles(t *testing.T) {
	r, dir := newRig(t, send(county, 1, call.Body{Text: "Leave", Act: call.Announce, Topic: "mill"})), t.TempDir()
	disk := r.watch()
	run := func() (got []string) {
		x := New(disk, Options{Dir: dir, Trust: trust, Upgraded: indextest.BeforeGrants, Now: func() time.Time { return r.now }})
		defer x.Close()
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { answers(t, x, 0) })
		return answers(t, x, 0)
	}
	run()
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("a short history has the files %v", names)
	}
	r.grow(saveEvery)
	want := run()
	disk.reads.Store(0)
	if got := run(); !slices.Equal(got, want) || disk.reads.Load() > 1000 {
		t.Errorf("after %d reads, it answers %q", disk.reads.Load(), got)
	}

	x := New(disk, Options{Dir: dir})
	check(t, x.Read(func(v *View) {
		if v.Reading() || disk.reads.Load() > 1000 {
			t.Errorf("other trusted keys cost %d reads", disk.reads.Load())
		}
	}))
	x.Close()

	var size int64
	for _, name := range []string{callsFile, noticesFile} {
		info, err := os.Stat(filepath.Join(dir, folderName, name))
		check(t, err)
		size += info.Size()
	}
	for _, room := range []int64{size, 0} {
		node := &limited{Source: r.History, room: room}
		New(node, Options{Dir: dir})
		if _, err := os.Stat(filepath.Join(dir, folderName, callsFile)); node.claimed != room || (err == nil) != (room > 0) {
			t.Errorf("with room for %d bytes of %d, it claims %d, and the file gives %v", room, size, node.claimed, err)
		}
	}
}
