package index

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

const day = 24 * time.Hour

// desk has a clock that may be wrong, and a folder.
type desk struct {
	*rig
	dir    string
	truth  time.Time
	starts []floodlight.Cursor
	boot   string // empty if each start follows one
}

type history = indextest.History

// runs gives bookmarks as a node does, by the start that led up to them.
type runs struct {
	*history
	starts []floodlight.Cursor
}

func (r runs) Bookmark(at floodlight.Cursor) floodlight.Cursor {
	before, _ := slices.BinarySearch(r.starts, at.Place())
	return at.Checked(uint64(before))
}

func newDesk(t *testing.T, off time.Duration) *desk {
	d := &desk{rig: newRig(t), dir: t.TempDir(), truth: time.Unix(1e9, 0)}
	t.Cleanup(func() { d.index.Close() })
	d.start(off)
	return d
}

func (d *desk) start(off time.Duration) {
	d.index.Close()
	d.now, d.Steps, d.starts = d.truth.Add(off), nil, append(d.starts, d.Status().End)
	options := Options{Dir: d.dir, Trust: trust, Upgraded: indextest.BeforeGrants, Now: d.clock, BootID: d.boot, Booted: time.Unix(9e8, 0).Add(off)}
	d.index = New(runs{d.History, d.starts}, options)
	check(d.t, d.index.NoteClock())
}

func (d *desk) clock() time.Time { return d.now }

func (d *desk) pass(span time.Duration) { d.truth, d.now = d.truth.Add(span), d.now.Add(span) }

func (d *desk) step(by time.Duration) {
	d.StepClock(by)
	d.now = d.now.Add(by)
}

// call is heard live from a clock that is off by so much, and a minute passes.
func (d *desk) call(from byte, off time.Duration) floodlight.Message {
	m := sos(from, d.truth.Add(off).Unix(), d.truth.String())
	d.Arrive(m, d.now, false)
	d.pass(time.Minute)
	return m
}

// wantWaits takes minutes, the longest first. It asks again after a restart, and so a fresh index.
func (d *desk) wantWaits(want ...int) {
	d.t.Helper()
	for range 2 {
		var got []int
		for _, c := range d.view().Triage(TriageQuery{Most: 10}).Cases {
			got = append(got, int(c.Wait.Minutes()))
		}
		if !slices.Equal(got, want) {
			d.t.Errorf("in run %d, the calls have waited %v minutes, want %v", len(d.starts), got, want)
		}
		d.start(d.now.Sub(d.truth))
	}
}

func TestWaitsOutlastTheSettingOfADesksClock(t *testing.T) {
	for name, play := range map[string]func(d *desk){
		"a slow start": func(d *desk) { d.call(1, 0); d.start(-day); d.call(2, 0); d.call(3, 0); d.step(day) },
		"a fast start": func(d *desk) { d.call(1, 0); d.start(day); d.call(2, 0); d.call(3, 0); d.step(-day) },
		"slow for several runs": func(d *desk) {
			d.call(1, 0)
			d.start(-day)
			d.call(2, 0)
			d.start(-day)
			d.call(3, 0)
			d.step(day)
		},
		"a caller that's as slow": func(d *desk) { d.start(-day); d.call(1, -day); d.call(2, 0); d.call(1, -day); d.step(day) },
		"in two steps": func(d *desk) {
			d.start(-day)
			d.call(1, 0)
			d.call(2, 0)
			d.step(day / 2)
			d.call(3, 0)
			d.step(day / 2)
		},
		"back for a moment":  func(d *desk) { d.call(1, 0); d.step(-day); d.call(2, 0); d.step(day); d.call(3, 0) },
		"ahead for a moment": func(d *desk) { d.call(1, 0); d.step(day); d.call(2, 0); d.step(-day); d.call(3, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			play(d)
			d.wantWaits(3, 2, 1)
		})
	}
}

func TestTimeInWhichAMachineWasPausedStillCounts(t *testing.T) {
	d := newDesk(t, 0)
	d.call(1, 0)
	d.truth = d.truth.Add(time.Hour)
	d.step(time.Hour)
	d.wantWaits(61)

	// This time, it hears a call before its clock is set.
	d.call(1, 0)
	d.truth = d.truth.Add(time.Hour)
	d.call(1, 0)
	d.step(time.Hour)
	d.wantWaits(123, 62, 1)
}

func TestClaimsOutlastAClockThatGoesBackForAMoment(t *testing.T) {
	d := newDesk(t, 0)
	help := d.call(1, 0)
	d.Arrive(say(2, d.truth.Unix(), call.OnMyWay, help), d.now, false)
	want := func(when string, coming int) {
		if c, _ := d.view().Call(help.ID, 0); c.Coming != coming {
			t.Errorf("%s, %d are coming", when, c.Coming)
		}
	}
	d.step(-3 * day)
	d.call(3, 0)
	want("while the clock is back", 1)
	d.step(3 * day)
	d.call(4, 0)
	want("once it has returned", 1)
	d.start(0)
	want("after a restart", 1)
	d.pass(call.ClaimTime)
	want("after an hour", 0)
}

func TestAFollowerHearsThatAClaimCountsAgainOnceTheClockHasReturned(t *testing.T) {
	d := newDesk(t, 0)
	help := d.call(1, 0)
	d.Arrive(say(2, d.truth.Unix(), call.OnMyWay, help), d.now, false)
	d.start(-day)
	d.call(3, 0)
	var at Cursor
	coming := -1
	follow := func() {
		at = d.view().Feed(Follower{At: at, Most: 10, Take: func(c *Call) bool {
			if c.First.Message.ID == help.ID {
				coming = c.Coming
			}
			return true
		}}).Next
	}
	if follow(); coming != 0 {
		t.Fatalf("on the stale clock, %d are coming", coming)
	}
	d.step(day)
	follow()
	d.pass(2 * time.Second)
	if follow(); coming != 1 {
		t.Errorf("the follower holds that %d are coming", coming)
	}
}

func TestAShiftMovesNoOtherHistory(t *testing.T) {
	d := newDesk(t, -day)
	d.call(1, 0)
	d.step(day)
	d.index.Close()
	d.Entries = nil // as a restore may
	d.start(0)
	d.call(1, 0)
	d.call(2, 0)
	d.wantWaits(2, 1)
}

func TestWaitsOutlastASlowClockThatIsSetWhileTheNodeIsStopped(t *testing.T) {
	d := newDesk(t, 0)
	d.call(1, 0)
	d.start(-day)
	d.call(2, 0)
	d.call(3, -day) // which is as slow
	d.call(4, 0)
	d.start(0)
	d.start(0)
	watch := d.index.WatchLastRun()
	if watch.Look() {
		t.Fatal("it has made up its mind before it has heard anybody")
	}
	d.call(2, 0)
	if !watch.Look() {
		t.Fatal("it has not")
	}
	d.wantWaits(5, 4, 3, 2, 1)
}

func TestAFastClockThatIsSetWhileTheDeskIsStoppedMovesNothing(t *testing.T) {
	for name, play := range map[string]func(d *desk){
		"one of several, during a long stop": func(d *desk) { d.call(1, 0); d.call(2, time.Hour); d.pass(2 * time.Hour) },
		"the only one, during a short stop":  func(d *desk) { d.call(2, day); d.call(2, day); d.pass(2 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			play(d)
			d.start(0)
			d.call(2, 0)
			if !d.index.WatchLastRun().Look() {
				t.Error("it has not made up its mind")
			}
			d.wantWaits(123, 122, 1)
		})
	}
}

// The calls are the desk's own, so nobody bears witness.
func TestWaitsOutlastALoneDesksClockThatIsSetBetweenRunsOfOneBoot(t *testing.T) {
	for name, play := range map[string]func(d *desk){
		"after one run":        func(d *desk) { d.start(-day); d.call(0, -day); d.call(0, -day) },
		"after several":        func(d *desk) { d.start(-day); d.call(0, -day); d.start(-day); d.call(0, -day); d.start(-day) },
		"in part while it ran": func(d *desk) { d.start(-day); d.call(0, -day); d.step(day / 2); d.call(0, -day/2) },
		"wholly while it ran":  func(d *desk) { d.start(-day); d.call(0, -day); d.step(day); d.call(0, 0) },
		"to undo a wrong step": func(d *desk) { d.start(0); d.call(0, 0); d.step(day); d.call(0, day) },
		"to undo a step back":  func(d *desk) { d.start(0); d.call(0, 0); d.step(-day); d.call(0, -day) },
		"in a run that left no note": func(d *desk) {
			d.start(-day)
			d.boot = ""
			d.start(-day)
			d.call(0, -day)
			d.step(day)
			d.call(0, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			d.boot = "one"
			play(d)
			d.boot = "one"
			d.start(0)
			d.wantWaits(2, 1)
		})
	}
}

func TestAStopStillCountsAcrossABootOrAPause(t *testing.T) {
	for name, stop := range map[string]struct {
		caller byte
		boot   string
	}{"a boot": {0, "two"}, "a pause with a witness": {1, "one"}} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 0)
			d.boot = "one"
			d.start(0)
			d.call(stop.caller, 0)
			d.boot = stop.boot
			d.start(time.Hour)
			d.wantWaits(61)
		})
	}
}

func TestAWitnessThatGoesOnByTheOldClockShowsThatThereWasNoPause(t *testing.T) {
	d := newDesk(t, -day)
	d.call(1, -day)
	d.step(day)
	d.view()
	d.pass(3 * time.Minute)
	d.call(1, -day)
	d.wantWaits(5, 1)
}

func TestAPauseStandsAgainstWhatWasHeldUpByItOrIsNewlySlow(t *testing.T) {
	d := newDesk(t, 0)
	d.call(1, 0)
	d.truth = d.truth.Add(time.Hour)
	d.step(time.Hour)
	d.call(1, -time.Hour) // from its socket
	d.pass(3 * time.Minute)
	d.call(2, -time.Hour)
	d.call(1, 0)
	d.call(1, -time.Hour)
	if wait := d.view().Triage(TriageQuery{Most: 1}).Cases[0].Wait; wait != 68*time.Minute || d.index.ClockWasSet() {
		t.Errorf("the first call has waited %v", wait)
	}
}
