package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

func TestLiveCallsComeByArrivalAndLateOnesByTheirClocks(t *testing.T) {
	const minute, year = 60, 365 * 24 * 3600
	now := time.Now().Unix()
	for name, ownError := range map[string]int64{"right": 0, "a little behind": -30 * minute, "years behind": -40 * year} {
		r := newRig(t)
		arrive := func(ago, sentAgo int64, late bool) floodlight.ID {
			m := sos(byte(1+len(r.Entries)), now-sentAgo, "help")
			r.Arrive(m, time.Unix(now+ownError-ago, 0), late)
			return m.ID
		}
		slow, fast := arrive(20, year, false), arrive(19, -year, false)
		newer, older, oldest := arrive(10, 45*minute, true), arrive(9, 50*minute, true), arrive(8, 90*minute, true)
		want := []floodlight.ID{arrive(1, 0, false), fast, slow, newer, older, oldest}
		if ownError > -year {
			want = append(want, arrive(0, -year, true))
		}
		if got := r.view().List(Query{Most: 9}).IDs; !slices.Equal(got, want) {
			t.Errorf("with the node's clock %s, got %v, want %v", name, got, want)
		}
	}
}

func TestAClockThatIsSetBackBuriesNoCall(t *testing.T) {
	for _, ahead := range []time.Duration{time.Minute, 30 * time.Minute, 5 * time.Hour} {
		r, now := newRig(t), time.Now().Add(-time.Minute)
		var want []floodlight.ID
		for i, wrong := range []time.Duration{0, ahead, ahead, ahead, 0, 0, 2 * ahead, 0} {
			now = now.Add(5 * time.Second)
			m := sos(byte(1+i), now.Unix(), "help")
			r.Arrive(m, now.Add(wrong), false)
			r.view()
			want = slices.Insert(want, 0, m.ID)
		}
		for range 2 {
			if got := r.view().List(Query{Most: 9}).IDs; !slices.Equal(got, want) {
				t.Errorf("%v ahead, the list is %v, want %v", ahead, got, want)
			}
			r.restart()
		}
	}
}

func TestCallsLeaveWithTheirBodiesAndOldOnesAreMarked(t *testing.T) {
	own, byLot, recent, damaged := sos(0, 1, "own"), sos(1, 2, "by lot"), sos(2, 9000, "recent"), sos(3, 9001, "damaged")
	gone, status := sos(5, 3, "old"), sos(0, 3, "hello")
	status.Kind = floodlight.KindStatus
	r := newRig(t, own, byLot, status, gone, recent, damaged, say(3, 9002, call.Cancel, damaged))
	if _, has := r.view().OwnStatus(""); !has {
		t.Error("the node has no status of its own")
	}
	r.giveUp(status, gone)
	v := r.view()
	if got := v.List(Query{Most: 9}); !slices.Equal(got.IDs, idsOf(recent, own, byLot, damaged)) || got.Total != 4 || v.Statuses(0, 0, 9).Total != 0 {
		t.Errorf("the list is %+v", got)
	}
	for _, m := range []floodlight.Message{own, byLot, recent} {
		if c, _ := v.Call(m.ID, 0); c.Old != (m.ID == byLot.ID) || c.Partial != (m.ID != recent.ID) {
			t.Errorf("%s is partial: %v, and old: %v", m.Body, c.Partial, c.Old)
		}
	}
	if r.giveUp(damaged); summary(v.Call(damaged.ID, 0)) != "not held" || r.view().List(Query{}).Total != 3 {
		t.Error("a call that cannot be read is still listed")
	}
	if got := summary(r.view(damaged).Call(damaged.ID, 0)); !strings.HasPrefix(got, "cancelled") {
		t.Errorf("once fetched again, it is %s", got)
	}
}

func TestACallIsMarkedIfAReplySentAsStatusMayBeGone(t *testing.T) {
	r := newRig(t, sos(1, 1, "old"), sos(2, 9000, "new"))
	r.Node.KeptSince = time.Unix(5000, 0)
	if all := r.all(); all[0].Partial || !all[1].Partial || all[1].Old {
		t.Errorf("the calls are %+v", all)
	}
}

func TestAnUpdateIsListedForItsCallOnceThatIsGivenUp(t *testing.T) {
	help := send(2, 1, call.Body{Text: "4 Mill Lane"})
	r := newRig(t, help, send(2, 9000, call.Body{Text: "Water at the ceiling", Act: call.Update, Call: help.ID}))
	for _, givenUp := range []bool{false, true} {
		found := r.view().List(Query{Filter: Filter{Search: "ceiling", States: onlyOpen}, Most: 9}).IDs
		if c := r.all()[0]; !slices.Equal(found, idsOf(help)) || c.Partial != givenUp || c.StandIn != givenUp || c.Old || c.Heard != 3 {
			t.Errorf("the list has %v, and the call is %+v", found, c)
		}
		r.giveUp(help)
	}
}

func TestACallStaysHersAfterHerNodeTakesAnotherKey(t *testing.T) {
	hers := send(0, 1, call.Body{Device: "ann"})
	r := newRig(t, hers, send(6, 1, call.Body{Device: "ann"}))
	r.view()
	r.Node.Identity, r.Node.Former = keyOf(5), append(r.Node.Former, keyOf(0), keyOf(7))
	sent, _ := r.view().Involving("ann", 9)
	if c, _ := r.view().Call(hers.ID, 0); !slices.Equal(sent, idsOf(hers)) || !c.First.Own {
		t.Errorf("she has sent %v, and her call is %+v", sent, c)
	}
}

func TestPagesSkipNoCallWhileOthersAreGivenUp(t *testing.T) {
	var calls []floodlight.Message
	for i := range 9 {
		calls = append(calls, stranger(9000+i, "help"))
	}
	r, q := newRig(t, calls...), Query{Order: ByWait, Most: 3}
	list := r.view().List(q)
	got := list.IDs
	r.giveUp(calls[:2]...)
	for q.AsOf, q.AsOfS, q.Skip = list.AsOf, list.AsOfS, 3; q.Skip < list.Total; q.Skip += 3 {
		list = r.view().List(q)
		got = append(got, list.IDs...)
	}
	if !slices.Equal(got, idsOf(calls...)) {
		t.Errorf("the pages have %v", got)
	}
	if q.Skip = 0; !slices.Equal(r.view().List(q).IDs, got[2:3]) {
		t.Errorf("the first page now has %v", r.view().List(q).IDs)
	}
	later := r.view().List(Query{Order: ByWait, Most: 3})
	if q.AsOf, q.AsOfS, q.Skip = later.AsOf, later.AsOfS, 3; !slices.Equal(append(later.IDs, r.view().List(q).IDs...), got[2:8]) {
		t.Errorf("a later list has %v, and then %v", later.IDs, r.view().List(q).IDs)
	}
}

// watched counts what is read of a history, and cannot read single messages while it has an error.
type watched struct {
	Source
	reads atomic.Int64
	err   error
}

func (w *watched) count(page floodlight.Page, err error) (floodlight.Page, error) {
	w.reads.Add(int64(len(page.Entries)))
	return page, err
}

func (w *watched) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	if w.err != nil && most == 1 {
		return floodlight.Page{}, w.err
	}
	return w.count(w.Source.History(from, most))
}

func (w *watched) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	return w.count(w.Source.Newest(before, most))
}

func (r *rig) watch() *watched {
	w := &watched{Source: r.History}
	r.index = New(w, Options{Trust: trust, Upgraded: indextest.BeforeGrants})
	return w
}

// grow adds messages, of which every fifth is a call.
func (r *rig) grow(n int) {
	for range n {
		m := stranger(len(r.Entries), fmt.Sprint(len(r.Entries)))
		if len(r.Entries)%5 != 0 {
			m.Kind = floodlight.KindStatus
		}
		r.Add(m)
	}
}

func TestAFailedReadLosesNoCall(t *testing.T) {
	help := sos(1, 1, "help")
	r := newRig(t, help)
	disk := r.watch()
	disk.err = errors.New("no answer from the disk")
	if err := r.index.Read(func(v *View) { v.Call(help.ID, 0) }); !errors.Is(err, disk.err) {
		t.Errorf("reading the call gives %v", err)
	}
	r.Add(say(1, 2, call.Cancel, help))
	if err := r.index.Read(func(*View) {}); !errors.Is(err, disk.err) {
		t.Errorf("folding it again gives %v", err)
	}
	if disk.err = nil; r.view().List(Query{}).Closed != 1 {
		t.Error("the call or its cancel has left the list")
	}
}

func TestLatestCallsComeFirstAndEachMessageIsReadOnce(t *testing.T) {
	r := newRig(t)
	disk := r.watch()
	r.grow(50_001)
	check(t, r.index.Read(func(v *View) {
		if !v.Reading() || v.List(Query{Most: 1}).IDs[0] != r.Entries[50_000].ID || v.Statuses(0, 0, 1).Posts[0].Text != "49999" {
			t.Error("the first read does not begin with the latest messages")
		}
	}))
	r.grow(2500)
	list, last := r.view().List(Query{Most: 1}), r.view().Statuses(0, MostStatuses-1, 20)
	if list.Open != 10_501 || list.IDs[0] != r.Entries[52_500].ID || last.Total != MostStatuses || last.Posts[0].Text != "40001" {
		t.Errorf("%d are open, and the last statuses are %+v", list.Open, last)
	}
	if shown := 2 + len(r.feed("start", Filter{}, 100).ids); int(disk.reads.Load()) != len(r.Entries)+shown {
		t.Errorf("%d reads of %d messages, with %d shown", disk.reads.Load(), len(r.Entries), shown)
	}
}

func TestNothingIsHeldOrReadWithNoReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		disk := r.watch()
		r.grow(100)
		r.view()
		r.grow(100)
		time.Sleep(IdleTime)
		synctest.Wait()
		if r.index.calls.tables != nil || disk.reads.Load() != 100 {
			t.Errorf("once idle, it has the tables %v, and %d messages were read", r.index.calls.tables, disk.reads.Load())
		}
		if open := r.view().List(Query{}).Open; open != 40 {
			t.Errorf("the reader came back to %d calls, want 40", open)
		}
	})
}

func TestANoticeDoesNotWaitForTheCalls(t *testing.T) {
	r := newRig(t, send(county, 1, call.Body{Text: "Leave", Act: call.Announce, Topic: "mill"}))
	r.grow(30_000)
	r.index.calls.Lock()
	defer r.index.calls.Unlock()
	if got := noticesOf(t, r.index); got != "Leave;" {
		t.Errorf("the notices are %q", got)
	}
}
