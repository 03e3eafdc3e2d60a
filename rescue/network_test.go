package rescue_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/radio/inproc"
	"floodlight.example/floodlight/rescue"
)

func newChain(t *testing.T) *county {
	names := []string{"Desk", "A", "B", "C", "D"}
	c := newCounty(t, 1, names...)
	for i, n := range c.nodes[1:] {
		c.check(c.nodes[0].Enrol(t.Context(), rescue.Grant{Code: n.Code(), Name: names[i+1], Role: "station"}))
	}
	return c
}

// linksAfter checks the first node's links and cuts, as "A-B" and with who is beyond in brackets.
func (c *county) linksAfter(d time.Duration, want string) {
	c.t.Helper()
	time.Sleep(d)
	screen := c.desk(0)
	names := func(ids ...string) (text string) {
		for _, id := range ids {
			for _, s := range screen.Stations {
				if s.ID == id {
					text += s.Name
				}
			}
		}
		return text
	}
	got := map[string]bool{}
	for _, l := range screen.Network.Links {
		ends := []string{names(l.From), names(l.To)}
		if l.State != roll.Down && l.SoleFor == nil && ends[0] > ends[1] {
			ends[0], ends[1] = ends[1], ends[0]
		}
		text := strings.Join(ends, map[roll.LinkState]string{roll.Up: "-", roll.Down: "x", roll.Unknown: "?"}[l.State])
		if l.SoleFor != nil {
			text += "(" + strings.Join(slices.Sorted(strings.SplitSeq(names(l.SoleFor...), "")), "") + ")"
		}
		got[text] = true
	}
	for _, cut := range screen.Network.Cuts {
		got["cut:"+names(cut.Beyond...)] = true
	}
	for text := range strings.FieldsSeq(want) {
		if !got[text] || len(got) != len(strings.Fields(want)) {
			c.t.Fatalf("the desk has %v, want %s", got, want)
		}
	}
}

const wholeChain = "Desk-A(ABCD) A-B(BCD) B-C(CD) C-D(D)"

func TestACutIsNamedWithEveryoneBeyondIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newChain(t), t.Context()
		c.check(c.nodes[3].SetOccupancy(ctx, new(212)))
		c.check(c.nodes[4].SetOccupancy(ctx, new(0)))
		c.check(c.nodes[4].SignOn(ctx, "Boat 7", nil, false))
		c.linksAfter(5*time.Minute, wholeChain)
		c.link(3, false)
		c.linksAfter(30*time.Second, "Desk-A(AB) A-B(B) BxC C?D")
		c.linksAfter(40*time.Second, "Desk-A(AB) A-B(B) BxC C?D cut:CD")
		screen := c.desk(0)
		if got := (handover.Net{Stations: screen.Stations, Network: screen.Network}).Cuts()[0]; got != "CUT for 1 min: B – C. Not heard since: C, D. People inside: 212. Crews there: Boat 7." {
			t.Error(got)
		}
		var report strings.Builder
		c.check(handover.Text(&report, schema.Report{Desk: screen}, time.UTC))
		if strings.Count(report.String(), "State: CUT OFF") != 2 || strings.Count(report.String(), "State: heard") != 2 {
			t.Error(report.String())
		}

		for _, i := range []int{0, 2} {
			c.check(c.nodes[i].Close())
			c.open(i)
		}
		c.linksAfter(time.Hour, "Desk-A(AB) A-B(B) BxC C?D cut:CD")
		c.link(1, false)
		c.linksAfter(70*time.Second, "DeskxA A?B BxC C?D cut:AB cut:CD")
		c.link(1, true)
		c.link(3, true)
		c.linksAfter(2*time.Minute, wholeChain)
	})
}

func TestALinkWithAWayRoundIsNoCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		c.air.SetRange(2, 4, true)
		c.linksAfter(5*time.Minute, "Desk-A(ABCD) A-B B-C A-C C-D(D)")
		noCutFor := func(d time.Duration) {
			t.Helper()
			for range d / (5 * time.Second) {
				if time.Sleep(5 * time.Second); len(c.desk(0).Network.Cuts) > 0 {
					t.Fatalf("it names %+v", c.desk(0).Network.Cuts)
				}
			}
		}
		c.air.SetRange(2, 4, false)
		noCutFor(4 * time.Minute)
		c.linksAfter(0, wholeChain)

		// A resident's phone is never named, and is a way round all the same.
		phone := must(floodlight.Open(floodlight.Config{Dir: t.TempDir(), Radio: c.air.NewRadio(inproc.DefaultLimits(99))}))
		defer phone.Close()
		c.air.SetRange(3, 99, true)
		c.air.SetRange(4, 99, true)
		time.Sleep(time.Minute)
		c.link(3, false)
		noCutFor(10 * time.Minute)
		c.linksAfter(0, "Desk-A(AB) A-B(B) C-D")
		for range 3 { // a link that is back at once
			c.link(1, false)
			noCutFor(5 * time.Second)
			c.link(1, true)
			noCutFor(2 * time.Minute)
		}
	})
}

func TestACutInCalmIsNamedAsSoon(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs for hours")
	}
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		c.linksAfter(7*time.Hour+time.Minute, wholeChain)
		c.check(c.nodes[4].Close())
		c.linksAfter(70*time.Second, "Desk-A(ABC) A-B(BC) B-C(C) CxD cut:D")
	})
}

func TestAStationThatHasUsedUpItsWordsIsNotTakenForCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		phone := must(floodlight.Open(floodlight.Config{Dir: t.TempDir(), Radio: c.air.NewRadio(inproc.DefaultLimits(99))}))
		defer phone.Close()
		c.air.SetRange(1, 99, true)
		c.air.SetRange(5, 99, true)
		time.Sleep(3 * time.Minute)
		for i := range 10 { // the link from B to D comes and goes
			c.air.SetRange(3, 5, i%2 == 0)
			time.Sleep(33 * time.Second)
		}
		time.Sleep(80 * time.Second) // until long before the next regular word
		c.link(4, false)
		for range 30 {
			if time.Sleep(5 * time.Second); len(c.desk(0).Network.Cuts) > 0 {
				t.Fatalf("it names %+v", c.desk(0).Network.Cuts)
			}
		}
		c.linksAfter(0, "Desk-A(ABC) A-B(BC) B-C(C)")
	})
}
