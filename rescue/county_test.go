package rescue_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
	"floodlight.example/floodlight/rescue"
)

// county is stations in a line. The first are its desks.
type county struct {
	t     *testing.T
	air   inproc.Air
	nodes []*rescue.Node
	dirs  []string

	maxBytes int64
	clock    func() time.Time
}

func (c *county) check(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *county) open(i int) {
	c.nodes[i] = must(rescue.Open(floodlight.Config{Dir: c.dirs[i], MaxBytes: c.maxBytes, Clock: c.clock, Radio: c.air.NewRadio(inproc.DefaultLimits(radio.Addr(1 + i)))}))
}

// link joins a node to the one before it, or cuts them apart.
func (c *county) link(i int, up bool) { c.air.SetRange(radio.Addr(i), radio.Addr(1+i), up) }

func newCounty(t *testing.T, desks int, names ...string) *county {
	c := &county{t: t, nodes: make([]*rescue.Node, len(names))}
	for i := range names {
		c.dirs = append(c.dirs, t.TempDir())
		c.open(i)
		t.Cleanup(func() { c.nodes[i].Close() })
		c.link(i, true)
	}
	for i, n := range c.nodes {
		for _, desk := range c.nodes[:desks] {
			c.check(n.Trust(desk.Status().Identity, "County EOC"))
		}
		s := rescue.Setting{Name: names[i], Kind: roll.Shelter, Place: "41800 Baldridge Street", At: &rescue.Position{Lat: 38.29123, Lon: -76.63581}}
		if i < desks {
			s.Kind = roll.Desk
		}
		c.check(n.SetStation(t.Context(), s))
	}
	return c
}

func (c *county) desk(i int) rescue.Desk {
	return must(c.nodes[i].Desk(c.t.Context(), rescue.DeskQuery{}))
}

// rollAfter checks a node's list of stations, once some time has passed.
func (c *county) rollAfter(d time.Duration, i int, want string) {
	c.t.Helper()
	time.Sleep(d)
	var got []string
	for _, s := range c.desk(i).Stations {
		text := s.Name
		if s.Silent {
			text += " silent"
		}
		for _, lack := range s.Lacks {
			if text += " lacks " + lack.Topic; lack.Withdrawn {
				text += "'s end"
			}
		}
		if s.Alarm {
			text += "!"
		}
		got = append(got, text)
	}
	if strings.Join(got, ", ") != want {
		c.t.Fatalf("the roll is %q, want %s", got, want)
	}
}

func TestADeskKnowsWhoHearsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newCounty(t, 1, "Desk", "Lincoln", "Fairview"), t.Context()
		desk, fairview := c.nodes[0], c.nodes[2]
		must(desk.SendNotice(ctx, rescue.Order{Topic: "road", Text: "Road closed"}))
		c.rollAfter(10*time.Minute, 0, "Desk, Fairview, Lincoln")

		c.link(2, false)
		help := must(fairview.CallForHelp(ctx, rescue.Intent{}, ""))
		reached := func(want string) {
			t.Helper()
			if g := must(c.nodes[2].Find(ctx, help.String())); fmt.Sprint(g.Reached, " ", g.ReachedLatest) != want {
				t.Errorf("it has reached %q, and her latest %v; want %s", g.Reached, g.ReachedLatest, want)
			}
		}
		must(desk.SendNotice(ctx, rescue.Order{Topic: "dam", Text: "Dam is failing"}))
		must(desk.WithdrawNotice(ctx, rescue.Order{Topic: "road"}))
		c.rollAfter(time.Minute, 0, "Desk, Fairview lacks dam lacks road's end, Lincoln")
		c.rollAfter(3*time.Minute, 0, "Fairview lacks dam lacks road's end!, Desk, Lincoln")
		c.rollAfter(4*time.Minute, 0, "Fairview silent lacks dam lacks road's end!, Desk, Lincoln")
		c.rollAfter(0, 2, "Desk silent!, Lincoln silent!, Fairview")
		reached(" false")

		c.check(fairview.Close())
		c.open(2)
		c.link(2, true)
		c.rollAfter(2*time.Minute, 0, "Desk, Fairview, Lincoln")
		reached("County EOC true")

		c.link(1, false)
		must(c.nodes[2].Act(ctx, help, rescue.Intent{Act: rescue.Update, Text: "On the roof now"}, ""))
		must(desk.UpdateNotice(ctx, rescue.Order{Topic: "dam", Text: "Dam has failed"}))
		c.check(c.nodes[1].SetStation(ctx, rescue.Setting{Name: "County EOC", Kind: roll.Desk}))
		c.check(c.nodes[1].Trust(c.nodes[1].Status().Identity, "Impostor"))
		c.rollAfter(time.Minute, 0, "Desk, Fairview lacks dam, Lincoln lacks dam")
		reached("County EOC false")

		c.check(c.nodes[1].SetStation(ctx, rescue.Setting{}))
		c.link(1, true)
		c.rollAfter(3*time.Minute, 0, "Desk, Fairview")
		reached("County EOC true")
	})
}

// waitOfALateCall is what the desk shows 10 minutes after a call from a wrong clock, which was cut off for the first 5.
func waitOfALateCall(t *testing.T, ahead time.Duration) (wait time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := newCounty(t, 1, "Desk", "Fairview")
		c.link(1, false)
		c.check(c.nodes[1].Close())
		c.clock = func() time.Time { return time.Now().Add(ahead) }
		c.open(1)
		must(c.nodes[1].CallForHelp(t.Context(), rescue.Intent{}, ""))
		time.Sleep(5 * time.Minute)
		c.link(1, true)
		time.Sleep(5 * time.Minute)
		row := c.desk(0).Calls[0]
		if wait = time.Duration(row.WaitS) * time.Second; !row.WaitUnsure {
			t.Error("the desk is not told that the caller's clock dates the call")
		}
	})
	return wait
}

func TestACallFromAFastClockWaitsFromItsArrival(t *testing.T) {
	if wait := waitOfALateCall(t, 5*time.Hour); wait < 3*time.Minute || wait > 5*time.Minute {
		t.Errorf("it has waited %v", wait)
	}
}

func TestACallFromASlowClockDoesNotJumpTheQueue(t *testing.T) {
	for _, slow := range []time.Duration{0, 10 * time.Minute, 5 * time.Hour, 20 * 365 * 24 * time.Hour} {
		if wait := waitOfALateCall(t, -slow); wait < 9*time.Minute || wait > 10*time.Minute {
			t.Errorf("from a clock that is %v slow, it has waited %v", slow, wait)
		}
	}
}

func TestTwoDesksDispatchApartAndMeetAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newCounty(t, 2, "Desk", "Spare", "Boat"), t.Context()
		desk, spare, boat := c.nodes[0], c.nodes[1], c.nodes[2]
		anns := must(boat.CallForHelp(ctx, rescue.Intent{Text: "4 Mill Lane"}, ""))
		bobs := must(boat.CallForHelp(ctx, rescue.Intent{Text: "My mother", Danger: rescue.Life}, ""))
		c.check(desk.SignOn(ctx, "Truck", nil, false))
		c.check(boat.SignOn(ctx, "Boat 7", nil, false))
		act := func(n *rescue.Node, id floodlight.ID, in rescue.Intent) { must(n.Act(ctx, id, in, "")) }
		screensAfter := func(d time.Duration, want string) {
			t.Helper()
			time.Sleep(d)
			for i := range c.nodes {
				got, screen := "", c.desk(i)
				for _, row := range screen.Calls {
					got += fmt.Sprintf("%s %s+%d; ", row.Danger, row.Stage, len(row.Duplicates))
				}
				for _, crew := range screen.Crews {
					got += fmt.Sprint(crew.Name, " ", crew.State, ".")
				}
				if got != want {
					t.Fatalf("node %d shows %q, want %q", i, got, want)
				}
			}
		}
		screensAfter(2*time.Minute, "life waiting+0;  waiting+0; Boat 7 free.Truck free.")
		boats, trucks := c.desk(0).Crews[0].ID, c.desk(0).Crews[1].ID

		c.link(1, false)
		act(desk, anns, rescue.Intent{Act: rescue.Join, Into: call.CodeOf(bobs).String()})
		act(desk, bobs, rescue.Intent{Act: rescue.Assign, Crew: trucks})
		act(spare, bobs, rescue.Intent{Act: rescue.Join, Into: anns.String()})
		act(spare, anns, rescue.Intent{Act: rescue.Assign, Crew: boats, Text: "By the north road"})
		c.link(1, true)
		screensAfter(2*time.Minute, "life assigned+1; Boat 7 assigned.Truck assigned.")
		job := must(boat.Jobs(ctx)).Calls[0]
		if job.JobText != "By the north road" || job.Main == nil && job.Duplicates == nil {
			t.Errorf("the job is %+v", job)
		}
		act(boat, anns, rescue.Intent{Act: rescue.OnMyWay, Version: job.Version})
		screensAfter(time.Minute, "life taken+1; Boat 7 busy.Truck assigned.")
		screensAfter(5*time.Minute, "life overdue+1; Boat 7 busy.Truck overdue.")
		act(spare, bobs, rescue.Intent{Act: rescue.Unassign, Crew: trucks})
		act(desk, anns, rescue.Intent{Act: rescue.Unassign, Crew: boats})
		if screensAfter(time.Minute, "life waiting+1; Boat 7 busy.Truck free."); must(boat.Jobs(ctx)).Calls[0].Job != call.JobRecalled {
			t.Error("the boat is not told that it was recalled")
		}
		act(boat, anns, rescue.Intent{Act: rescue.Withdraw})

		row := c.desk(0).Calls[0]
		main, duplicate := floodlight.ID(row.ID), floodlight.ID(row.Duplicates[0].ID)
		act(desk, main, rescue.Intent{Act: rescue.Triage, Danger: rescue.Minor, Version: row.Version})
		act(desk, main, rescue.Intent{Act: rescue.Close, Version: row.Version})
		screensAfter(time.Minute, "Boat 7 free.Truck free.")
		act(spare, main, rescue.Intent{Act: rescue.Reopen})
		screensAfter(time.Minute, "low waiting+1; Boat 7 free.Truck free.")

		row = c.desk(0).Calls[0]
		act(boat, duplicate, rescue.Intent{Act: rescue.Update, Text: "We are next door", Danger: rescue.Life})
		screensAfter(time.Minute, "life waiting+1; Boat 7 free.Truck free.")
		act(desk, main, rescue.Intent{Act: rescue.Close, Version: row.Version})
		if row = c.desk(0).Calls[0]; floodlight.ID(row.ID) != duplicate || row.Duplicates != nil || c.desk(0).Counts.Ended != 1 {
			t.Errorf("after a close that had not seen the duplicate's news, the row is %+v", row)
		}
	})
}
