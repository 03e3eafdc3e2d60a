package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// journal/bugs/older-status-before-newer.md

func (r *rig) statuses(count, bodyBytes int) (all []*message.Message) {
	for range count {
		all = append(all, r.message(message.Status, bodyBytes))
	}
	return all
}

// fillWithLive leaves the node full of messages that are newer than any made so far, so that it would seek none of those.
func (r *rig) fillWithLive() {
	r.limit(1e6)
	from := r.link(wire.Child)
	r.pour(from, r.statuses(600, 2000))
	from.leave()
}

func TestFullNodeFetchesTheNewestWhicheverLinkOffersFirst(t *testing.T) {
	for name, c := range map[string]struct {
		after            time.Duration // the first link, until the second
		count, bodyBytes int           // that the second has
		due              int           // the newest of those, whose whole seconds take under half of the room
		crashes          bool
	}{
		"at once":             {0, 10, 50, 10, false},
		"later":               {4 * time.Second, 10, 50, 10, false},
		"many small":          {4 * time.Second, 1000, 10, 1000, false},
		"many small, at once": {0, 1000, 10, 1000, false},
		"small, with a crash": {4 * time.Second, 1000, 10, 1000, true},
		"more than it keeps":  {4 * time.Second, 3000, 2000, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, wifi)
			older, newer := r.statuses(3000, 2000), r.statuses(c.count, c.bodyBytes)
			r.fillWithLive()
			boat := r.link(0, older...)
			boat.withholds = true // it sends them at 100 a second
			var asked []message.Key
			boat.overhear = func(kind wire.Type, payload []byte) {
				if kind == wire.TypeWant {
					keys, _ := wire.ParseKeys(payload, nil)
					asked = append(asked, keys...)
				}
			}
			run := func(period time.Duration) {
				for end := r.now + period; r.now < end; r.run(10 * time.Millisecond) {
					if len(asked) > 0 {
						boat.out, asked = wire.AppendMessage(boat.out, wire.MaxAge, boat.disk.Get(asked[0]).Raw), asked[1:]
					}
				}
			}
			run(c.after)
			if r.link(0, newer...); c.crashes {
				run(500 * time.Millisecond)
				r.crash()
				r.link(0, newer...)
			}
			run(time.Minute)
			for i, m := range newer[c.count-c.due:] {
				if !r.disk.Has(m.Key) {
					t.Fatalf("it never fetched number %d of the newest %d", i, c.due)
				}
			}
			settled := r.status()
			if r.disk.Has(older[1000].Key) || c.due < c.count && r.disk.Has(newer[1000].Key) || settled.CatchingUp {
				t.Errorf("it has fetched far more than it can keep, or is not done: %+v", settled)
			}
			if run(time.Minute); r.status().Pulled != settled.Pulled {
				t.Errorf("it has gone on to fetch %d more", r.status().Pulled-settled.Pulled)
			}
		})
	}
}

func TestFullNodeSeeksWhatWasGoneIfItHasFetchedOlder(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	older, newer := r.statuses(3000, 2000), r.statuses(1000, 10)
	r.fillWithLive()
	gone := r.diskOf(newer...).KeysBelow(message.EndKey, len(newer), nil)
	r.link(0, older...).disk.Miss(gone)
	r.run(10 * time.Second)
	r.link(0, newer...)
	if r.run(10 * time.Second); r.disk.Lacking(keyset.OfKind(message.Status, newer[0].Key.UnixSeconds())) > 0 ||
		r.disk.Has(older[2000].Key) || r.status().CatchingUp {
		t.Errorf("it holds %d newer and %d older, and its status is %+v", r.countHeld(newer), r.countHeld(older), r.status())
	}
}

func TestWhatAFullNodeHasOnlyCarriedIsFetchedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	old := r.message(message.Status, 50)
	r.fillWithLive()
	boat, town := r.link(0), r.link(0)
	r.run(2 * time.Second)
	must(t, boat.disk.Append(old))
	boat.supply(nil, boat.disk)
	town.wantThrough(0, old.Key)
	if r.run(time.Second); !town.disk.Has(old.Key) || r.disk.Has(old.Key) {
		t.Fatal("it has not just passed the message on")
	}
	boat.leave()
	r.link(0, old)
	if r.run(2 * time.Second); !r.disk.Has(old.Key) {
		t.Error("each search will find it again")
	}
}
