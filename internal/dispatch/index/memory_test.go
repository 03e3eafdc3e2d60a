package index

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

func TestAnIndexWithNoRoomInItsFolderLeavesOutNothingUnlessItSaysSo(t *testing.T) {
	const memory, calls = 200_000, 3000
	scratch, now := filepath.Join(t.TempDir(), "scratch"), time.Unix(3000, 0)
	h := indextest.Of(send(county, 1, call.Body{Text: "Leave", Act: call.Announce, Topic: "mill"}))
	x := New(&limited{Source: h}, Options{Dir: t.TempDir(), Trust: trust, Upgraded: indextest.BeforeGrants, MaxBytes: memory, Now: func() time.Time { return now }})
	defer x.Close()
	t.Setenv("TMPDIR", scratch)
	t.Setenv("TMP", scratch)
	expect := func(cut bool) {
		t.Helper()
		check(t, x.ReadAll(t.Context(), func(v *View) {
			list, feed := v.List(Query{Order: ByNews, Most: 1}), feedOf(t, v, "start", Filter{}, 1)
			if v.Cut() != cut || feed.Missed != cut || feed.calls[0].Partial != cut || list.Total < memory/4/(2*messageBytes) || (list.Total < calls) != cut {
				t.Errorf("%d calls are listed; cut: %v, missed: %v, partial: %v", list.Total, v.Cut(), feed.Missed, feed.calls[0].Partial)
			}
			if !slices.Equal(list.IDs, idsOf(stranger(calls-1, "help"))) {
				t.Errorf("the latest is %v", list.IDs)
			}
		}))
		if got := noticesOf(t, x); got != "Leave;" {
			t.Errorf("the notices are %q", got)
		}
	}
	for i := range calls {
		h.Add(stranger(i, "help"), send(2, int64(i), call.Body{Text: "Stay", Act: call.Announce, Topic: "mill"}))
		if i%50 == 0 {
			check(t, x.ReadAll(t.Context(), func(*View) {}))
			noticesOf(t, x)
			if held := max(x.calls.tables.set.Held(), x.notices.tables.set.Held()); held > memory/2 {
				t.Fatalf("after %d calls it holds %d bytes", i, held)
			}
		}
	}
	expect(true)

	check(t, os.Mkdir(scratch, 0o700))
	now = now.Add(2 * retryEvery)
	expect(false)
	x.Close()
	if names, _ := os.ReadDir(scratch); len(names) > 0 {
		t.Errorf("it has left %v", names)
	}
}
