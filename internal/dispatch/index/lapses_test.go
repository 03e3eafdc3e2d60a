package index

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAFollowerIsToldOnceThatAClaimWasGivenUp(t *testing.T) {
	for _, restart := range []bool{false, true} {
		help := sos(1, 2900, "help")
		claim := say(2, 2950, call.OnMyWay, help)
		r, untaken := newRig(t, help, claim), Filter{Untaken: true}
		taken := r.feed("start", untaken, 9)
		if r.giveUp(claim); restart {
			r.restart()
		}
		r.view()
		r.now = r.now.Add(time.Second)
		got := r.feed(taken.Next.String(), untaken, 9)
		r.now = r.now.Add(call.ClaimTime)
		if again := r.feed(got.Next.String(), untaken, 9); !slices.Equal(got.ids, idsOf(help)) || len(again.ids) > 0 {
			t.Errorf("restarted: %v; it hears of %v, and then of %v", restart, got.ids, again.ids)
		}
	}
}

// untakenFollower holds the calls that nobody has taken.
type untakenFollower struct {
	cursor string
	held   map[floodlight.ID]bool
}

// poll fails unless the follower then agrees with the list.
func (f *untakenFollower) poll(r *rig) {
	untaken := Filter{Untaken: true}
	for range 2 { // a loss that is found within the second of a poll is told in the next
		r.now = r.now.Add(time.Second)
		for more := true; more; {
			got := r.feed(f.cursor, untaken, 1)
			for _, id := range got.ids {
				f.held[id] = true
			}
			maps.DeleteFunc(f.held, func(id floodlight.ID, _ bool) bool { return slices.Contains(got.Left, id) })
			f.cursor, more = got.Next.String(), got.More
		}
	}
	want := r.view().List(Query{Filter: untaken, Most: math.MaxInt}).IDs
	if len(f.held) != len(want) || slices.ContainsFunc(want, func(id floodlight.ID) bool { return !f.held[id] }) {
		r.t.Fatalf("it holds %v, and the list has %v", f.held, want)
	}
}

func TestAFollowerHasEveryUntakenCallWhenAFastClockIsPutRight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		calls := []floodlight.Message{sos(1, 2900, "one"), sos(2, 2900, "two"), sos(3, 2900, "three")}
		r, follower := newRig(t, calls...), untakenFollower{"start", map[floodlight.ID]bool{}}
		r.now = time.Unix(1e9, 0)
		var ahead time.Duration
		chat := func() {
			r.Arrive(send(5, r.now.Unix(), call.Body{Act: call.Note, Seq: int64(len(r.Entries)), Call: floodlight.ID{1}}), r.now, false)
		}
		t.Repeat(map[string]func(*rapid.T){
			"claim": func(t *rapid.T) {
				r.Arrive(say(byte(20+len(r.Entries)), r.now.Unix(), call.OnMyWay, rapid.SampledFrom(calls).Draw(t, "call")), r.now, false)
			},
			"wait": func(*rapid.T) { r.now = r.now.Add(40 * time.Minute) },
			"set the clock": func(t *rapid.T) {
				was := ahead
				ahead = rapid.SampledFrom([]time.Duration{0, 30 * time.Minute, 3 * time.Hour, 999 * time.Hour}).Draw(t, "ahead")
				chat() // a mesh is never silent for long, and only arrivals show a later reader what the clock has said
				if r.now = r.now.Add(ahead - was); rapid.Bool().Draw(t, "asks first") {
					follower.poll(r)
				}
				chat()
			},
			"restart": func(*rapid.T) { r.restart() },
			"poll":    func(*rapid.T) { follower.poll(r) },
		})
	})
}

func TestAClaimFromBeforeAFastClockWasPutRightNeverCountsAgain(t *testing.T) {
	help := sos(1, 2900, "help")
	r := newRig(t, help)
	r.Arrive(say(2, 3000, call.OnMyWay, help), r.now.Add(5*time.Hour), false)
	r.view()
	r.Arrive(sos(3, 3000, "another"), r.now, false)
	for range 14 {
		if v := r.view(); inShort(v, help) != "open, 0 coming, 0 say resolved" || v.Tally().Untaken != 2 {
			t.Fatalf("at %v it is %s, and the tally is %+v", r.now.Unix(), inShort(v, help), v.Tally())
		}
		r.now = r.now.Add(30 * time.Minute)
	}
}

func TestAFollowerHasEveryUntakenCallWhicheverClaimsAreGivenUp(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		calls := []floodlight.Message{sos(1, 2900, "one"), sos(2, 2900, "two"), sos(3, 2900, "three")}
		r, follower := newRig(t, calls...), untakenFollower{"start", map[floodlight.ID]bool{}}
		var claims []floodlight.Message
		t.Repeat(map[string]func(*rapid.T){
			"claim": func(t *rapid.T) {
				claim := say(byte(20+len(claims)), r.now.Unix(), call.OnMyWay, rapid.SampledFrom(calls).Draw(t, "call"))
				r.Arrive(claim, r.now, false)
				claims = append(claims, claim)
			},
			"give up": func(t *rapid.T) {
				if len(claims) > 0 {
					id := rapid.SampledFrom(claims).Draw(t, "claim").ID
					r.GiveUp(r.now, func(e floodlight.Entry) bool { return e.ID == id })
				}
			},
			"wait": func(t *rapid.T) {
				r.now = r.now.Add(rapid.SampledFrom([]time.Duration{time.Second, 40 * time.Minute}).Draw(t, "for"))
			},
			"restart": func(*rapid.T) { r.restart() },
			"list":    func(*rapid.T) { r.view() },
			"poll":    func(*rapid.T) { follower.poll(r) },
		})
	})
}

func TestAFollowerThatIsBackAfterTheHourIsToldOfAClaimThatWasGivenUp(t *testing.T) {
	help := sos(1, 2900, "help")
	claim := say(2, 2950, call.OnMyWay, help)
	r, untaken := newRig(t, help, claim), Filter{Untaken: true}
	taken := r.feed("start", untaken, 9)
	r.giveUp(claim)
	r.now = r.now.Add(call.ClaimTime)
	if got := r.feed(taken.Next.String(), untaken, 9); !slices.Equal(got.ids, idsOf(help)) {
		t.Errorf("it hears of %v", got.ids)
	}
}

func TestACallFromAClockFarAheadIsPartialByItsArrival(t *testing.T) {
	old, fresh := sos(1, 90_000, "old"), sos(2, 90_000, "fresh")
	r := newRig(t)
	r.Arrive(old, time.Unix(1000, 0), false)
	r.Arrive(say(1, 90_001, call.Cancel, old), time.Unix(1001, 0), false)
	r.Arrive(fresh, time.Unix(2500, 0), false)
	r.GiveUp(time.Unix(2000, 0), func(e floodlight.Entry) bool { return e.At == 1 })
	for _, c := range r.all() {
		if want := c.First.Message.ID == old.ID; c.Partial != want || c.Old != want {
			t.Errorf("%s: partial is %v, and old %v", c.First.Text, c.Partial, c.Old)
		}
	}
}
