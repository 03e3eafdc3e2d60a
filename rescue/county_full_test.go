//go:build full

package rescue_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/rescue"
)

func TestFiftyStationsTakeUnderAHundredthOfASlowRadio(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 50 nodes")
	}
	const radioBytesPerS, minutes = 100_000 / 8, 18
	synctest.Test(t, func(t *testing.T) {
		var names []string
		for i := range 50 {
			names = append(names, fmt.Sprint("Leonardtown High School ", i))
		}
		c := newCounty(t, 2, names...)
		for _, n := range c.nodes {
			c.check(n.SetOccupancy(t.Context(), new(212)))
		}
		for i := range 10 {
			must(c.nodes[0].SendNotice(t.Context(), rescue.Order{Text: fmt.Sprint("Order ", i)}))
		}
		time.Sleep(6 * time.Minute)
		// The end of the line has one link, which carries every word, and the mesh's own upkeep too.
		end := c.nodes[len(names)-1]
		share := func(busy bool) float64 {
			before := end.Status()
			for range minutes {
				if time.Sleep(time.Minute); busy {
					must(c.nodes[0].SendNotice(t.Context(), rescue.Order{Text: time.Now().Format("Order of 15:04")}))
					must(c.nodes[9].CallForHelp(t.Context(), rescue.Intent{}, ""))
				}
			}
			after := end.Status()
			return float64(after.BytesSent+after.BytesReceived-before.BytesSent-before.BytesReceived) / (60 * minutes * radioBytesPerS)
		}
		quiet, busy := share(false), share(true)
		if stations := c.desk(0).Stations; len(stations) != len(names) || stations[0].Alarm {
			t.Errorf("the first of %d stations is %+v", len(stations), stations[0])
		}
		for _, n := range c.nodes {
			c.check(n.SetStation(t.Context(), rescue.Setting{}))
		}
		time.Sleep(time.Minute)
		upkeep := share(false)
		busy -= share(true)
		t.Logf("they take %.2f%% beside the mesh's own %.2f%%, and %.2f%% if there is an order and a call each minute", 100*(quiet-upkeep), 100*upkeep, 100*busy)
		if quiet-upkeep >= 0.01 || max(quiet, busy) >= 0.02 {
			t.Fail()
		}
	})
}

func TestStationsRestWithTheMeshAndKeepTheirReceipts(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs for most of a day")
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCounty(t, 1, "Desk", "Fairview")
		wordsIn := func(d time.Duration) (words int) {
			from := c.nodes[0].Status().End
			time.Sleep(d)
			for _, e := range must(c.nodes[0].History(from, 0)).Entries {
				if words++; call.Parse(e.Body).Act != call.Here || e.Kind != floodlight.KindStatus {
					t.Errorf("a station sends the %v %s", e.Kind, e.Body)
				}
			}
			return words
		}
		c.rollAfter(7*time.Hour+time.Minute, 0, "Desk, Fairview")
		if words := wordsIn(time.Hour); words != 4 {
			t.Errorf("two stations say %d words in a calm hour", words)
		}
		for i := range 300 {
			must(c.nodes[0].SendNotice(t.Context(), rescue.Order{Text: fmt.Sprint("Order ", i)}))
		}
		for range 30 {
			c.rollAfter(6*time.Minute, 0, "Desk, Fairview")
		}
		if words := wordsIn(time.Hour); words != 40 {
			t.Errorf("two stations say %d words in an hour with orders", words)
		}
		c.link(1, false)
		if c.rollAfter(8*time.Minute, 0, "Fairview silent!, Desk"); wordsIn(time.Hour) != 0 {
			t.Error("a station with no link goes on speaking")
		}
	})
}

func TestTheFirstCallAfterACalmShowsWhoIsCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs for hours")
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCounty(t, 1, "Desk", "Lincoln", "Fairview")
		c.rollAfter(7*time.Hour+time.Minute, 0, "Desk, Fairview, Lincoln")
		c.link(2, false)
		c.rollAfter(15*time.Minute, 0, "Desk, Fairview, Lincoln")
		must(c.nodes[1].CallForHelp(t.Context(), rescue.Intent{}, ""))
		c.rollAfter(5*time.Minute, 0, "Fairview silent!, Desk, Lincoln")
		c.link(2, true)
		c.rollAfter(5*time.Minute, 0, "Desk, Fairview, Lincoln")
	})
}

func TestAFullDeskStillListsASilentStation(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a folder")
	}
	synctest.Test(t, func(t *testing.T) {
		c := newCounty(t, 1, "Desk", "Lincoln", "Fairview")
		c.rollAfter(4*time.Minute, 0, "Desk, Fairview, Lincoln")
		c.link(2, false)
		c.check(c.nodes[0].Close())
		c.maxBytes = 2 << 20
		c.open(0)
		c.rollAfter(8*time.Minute, 0, "Fairview silent!, Desk, Lincoln")
		began := time.Now()
		for i := range 2000 {
			must(c.nodes[1].Send(t.Context(), []floodlight.Kind{floodlight.KindSOS, floodlight.KindStatus}[i%2], fmt.Appendf(nil, "%2000d", i), ""))
			time.Sleep(time.Second)
		}
		if c.rollAfter(time.Minute, 0, "Fairview silent!, Desk, Lincoln"); !c.nodes[0].Status().SOSKeptSince.After(began) {
			t.Error("the desk still has the SOS of that time")
		}
	})
}
