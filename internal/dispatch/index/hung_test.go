package index

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
)

// hanging is a history whose next read can be made to hang.
type hanging struct {
	Source
	next atomic.Bool
	all  atomic.Bool // every read does, as on a bad sector
}

const hangTime = time.Minute

func (h *hanging) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := h.Source.History(from, most)
	if h.next.Swap(false) || h.all.Load() {
		time.Sleep(hangTime)
	}
	return page, err
}

func TestAReaderThatHangsOnHistoryHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		disk := &hanging{Source: r.History}
		x := New(disk, Options{Dir: t.TempDir(), MaxBytes: 80_000})
		defer x.Close()
		count := func() (calls int) {
			check(t, x.ReadAll(t.Context(), func(v *View) { calls = v.List(Query{}).Total }))
			return calls
		}
		r.grow(2000)
		count()
		synctest.Wait()

		var hung sync.WaitGroup
		var counted int
		var err error
		hung.Go(func() {
			hang := sync.OnceFunc(func() { disk.next.Store(true) })
			err = x.Read(func(v *View) {
				hang()
				v.Call(stranger(0, "0").ID, 0)
				counted = v.List(Query{}).Total
			})
		})
		synctest.Wait()
		began := time.Now()
		r.grow(2000)
		if calls := count(); calls != 800 || time.Since(began) > 5*time.Second {
			t.Errorf("another reader counts %d calls after %v", calls, time.Since(began))
		}
		if hung.Wait(); counted != 800 || err != nil {
			t.Errorf("the one that hung counts %d: %v", counted, err)
		}
	})
}

func TestAReadThatHangsDuringIntakeHoldsUpOnlyThoseWhoNeedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		disk := &hanging{Source: r.History}
		x := New(disk, Options{Dir: t.TempDir(), MaxBytes: 80_000})
		defer x.Close()
		r.grow(2000)
		check(t, x.ReadAll(t.Context(), func(*View) {}))
		_, err := x.Notices(t.Context())
		check(t, err)
		r.grow(5)

		var hung sync.WaitGroup
		var calls int
		for _, read := range []func(){func() { _ = x.Read(func(*View) {}) }, func() { _, _, _ = x.NoticesSoFar() }} {
			disk.all.Store(true)
			hung.Go(read)
			synctest.Wait()
		}
		hung.Go(func() { _ = x.ReadAll(t.Context(), func(v *View) { calls = v.List(Query{}).Total }) })
		began := time.Now()
		check(t, x.Read(func(v *View) {
			if total := v.List(Query{}).Total; total != 400 || !v.Reading() {
				t.Errorf("another reader counts %d calls, and is told of more: %v", total, v.Reading())
			}
		}))
		if board, reading, err := x.NoticesSoFar(); board == nil || !reading || time.Since(began) > hangTime/4 {
			t.Errorf("after %v, the notices are still being read: %v, %v", time.Since(began), reading, err)
		}
		if list, err := x.NoticesUnlessHung(t.Context()); list != nil || err != nil || time.Since(began) > hangTime/4 {
			t.Errorf("after %v, a desk's screen is given %v, %v", time.Since(began), list, err)
		}
		disk.all.Store(false)
		if hung.Wait(); calls != 401 {
			t.Errorf("one that needs them all counts %d", calls)
		}
		time.Sleep(hangTime) // for the tries that came second
	})
}

func TestOneReadThatHangsDuringIntakeHoldsUpNoFullList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		disk := &hanging{Source: r.History}
		x := New(disk, Options{})
		defer x.Close()
		disk.next.Store(true)
		r.grow(5)
		go func() { _ = x.Read(func(*View) {}) }()
		synctest.Wait()
		began := time.Now()
		check(t, x.ReadAll(t.Context(), func(v *View) {
			if total := v.List(Query{}).Total; total != 1 || time.Since(began) > hangTime/4 {
				t.Errorf("another reader counts %d calls after %v", total, time.Since(began))
			}
		}))
		time.Sleep(hangTime)
	})
}

// slowRoom is a history whose node takes long to grant room, so that each save of the index does.
type slowRoom struct{ Source }

func (slowRoom) ClaimRoom(bytes int64) bool {
	if bytes > 0 {
		time.Sleep(hangTime)
	}
	return true
}

func TestASlowSaveHoldsUpOnlyThoseWhoWantAllOfHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		x := New(slowRoom{r.History}, Options{Dir: t.TempDir(), MaxBytes: 800_000})
		defer x.Close()
		check(t, x.ReadAll(t.Context(), func(*View) {}))
		for i := range 2000 {
			r.Arrive(stranger(i, "roof"), r.now, true)
		}
		var all sync.WaitGroup
		var calls int
		all.Go(func() { _ = x.ReadAll(t.Context(), func(v *View) { calls = v.List(Query{}).Total }) })
		synctest.Wait()
		began, live := time.Now(), sos(1, 0, "attic")
		r.Add(live)
		check(t, x.ReadGroups(t.Context(), []floodlight.ID{live.ID}, func(v *View) {
			if _, held := v.Call(live.ID, 0); !held || !v.Reading() || time.Since(began) > time.Second {
				t.Errorf("after %v it has the live call: %v; and is reading: %v", time.Since(began), held, v.Reading())
			}
		}))
		if all.Wait(); calls != 2001 {
			t.Errorf("one that needs them all counts %d", calls)
		}
	})
}
