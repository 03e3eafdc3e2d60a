//go:build full

package report_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// redPixels counts the map's pixels of some opacity that are mostly red, between two shares of its width.
func redPixels(tab *browsertest.Tab, from, to float64, leastAlpha int) int {
	return browsertest.Eval[int](tab, fmt.Sprintf(`((c) => c.getContext("2d").getImageData(c.width * %g, 0, c.width * %g, c.height).data
		.filter((red, i, all) => i %% 4 === 0 && red > 2 * all[i + 1] && all[i + 3] >= %d).length)(document.querySelector("canvas"))`,
		from, to-from, leastAlpha))
}

func TestPageLeadsWithTheSOSThatNeverLeftAndDrawsTheGap(t *testing.T) {
	t.Parallel()
	page, _ := twoHamlets().finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop)
	tab.See("h1 > span:first-of-type.broken", "2 of 3 SOS never reached the main cluster; 1 more missed 4 phones")
	tab.See("#stranded", "the gap to the main cluster is 802 m, from phone 7 to phone 4")
	tab.See("#verdict", "Reaching most of the main cluster took 2.50 s")
	tab.See("#stretches", "2 SOS waited there, and never reached the main cluster.")
	tab.Fill("#time", "0.1")
	tab.See("#clock", "12.0 s")
	before := redPixels(tab, 0, 1, 100)
	tab.Click("#stranded button")
	tab.See("#pointed", "Phone 7 is in a cluster apart from the main one")
	if west, east := redPixels(tab, 0, 0.5, 100), redPixels(tab, 0.5, 1, 100); before > 0 || west < 50 || east < 50 {
		t.Errorf("the gap has %d pixels west of the middle and %d east, and had %d before it was asked for", west, east, before)
	}
	tab.Look("stranded-desktop")
	tab.Click("#stretches button")
	tab.See("#pointed", "Phone 5 is in a cluster apart from the main one")
	tab.Resize(browsertest.Phone)
	tab.Click("#stranded button")
	tab.Look("stranded-phone")
}

func TestLabelsOfNearEventsDoNotOverlap(t *testing.T) {
	t.Parallel()
	page, _ := busyMinute().finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop)
	sides := browsertest.Eval[[][2]float64](tab,
		`[...document.querySelectorAll("svg text[transform]")].map((e) => e.getBoundingClientRect()).map((b) => [b.left, b.right])`)
	if len(sides) != 3 || sides[0][1] > sides[1][0]+1 || sides[1][1] > sides[2][0]+1 {
		t.Errorf("the labels span %v", sides)
	}
}

func TestMapShadesTheAirWhereAndWhenItWasFull(t *testing.T) {
	t.Parallel()
	s := twoHamlets()
	s.Air.Channels = 2
	s.more = append(s.more, func(r *record.Recorder) {
		r.AirUsed(1, []scenario.AirUse{{Period: 3, Airtime: scenario.Seconds(9)}, {Period: 3, Channel: 1, Airtime: scenario.Seconds(9)}})
		r.AirUsed(7, []scenario.AirUse{{Period: 9, Airtime: scenario.Seconds(4)}})
	})
	page, _ := s.finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop)
	tab.See(".figures", "Air load\n90%")
	tab.See("#plots + div", "How full the air was")
	tab.Fill("#time", "0.3")
	tab.See("#air", "From 30 to 40 s, the air was 90% full in the busiest place.")
	if west, east := redPixels(tab, 0, 0.25, 220), redPixels(tab, 0.25, 1, 1); west < 10_000 || east > 0 {
		t.Errorf("with full air in the west, %d pixels are shaded there, and %d elsewhere", west, east)
	}
	tab.Fill("#time", "0.8")
	tab.See("#air", "From 90 to 100 s, the air was 20% full")
	if west, east, dark := redPixels(tab, 0, 0.75, 1), redPixels(tab, 0.75, 1, 45), redPixels(tab, 0, 1, 100); west > 0 || east < 10_000 || dark > 100 { // the rims of dots blend with it
		t.Errorf("with a little load in the east, %d pixels are shaded there, %d elsewhere, and %d darkly", east, west, dark)
	}
}
