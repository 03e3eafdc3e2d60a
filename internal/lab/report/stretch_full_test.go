//go:build full

package report_test

import (
	"testing"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// The run's own frames are three minutes apart, and the slider's steps 22 s.
func TestShowDrawsTheCutInALongRun(t *testing.T) {
	t.Parallel()
	const durationS = 6 * 3600
	s := newScript(durationS, 0, 100, 200, 300, 400)
	s.chain(1, durationS, 0, 1, 2)
	s.chain(1, durationS, 3, 4)
	s.chain(1, 10_003, 2, 3)
	s.chain(10_016, durationS, 2, 3)
	s.LongLinks = []scenario.LongLink{{Contact: scenario.Contact{Span: span(0, 600), A: 0, B: 4}}}
	page, _ := s.finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop)
	tab.See("#stretches", "10003 to 10015 s: 2 phones (3-4)")
	tab.See("#stretches", "The long link from phone 4 to phone 0 was out of service.")
	tab.See("#events", "From 0 s to 600 s, a long link put phones 0 and 4 in range, 400 m apart.")
	tab.Click("#stretches button")
	tab.See("#clock", "10009.0 s")
	tab.See("#census", "3 of the 5 phones on the air are in the largest of 2 clusters")
	tab.Look("long-run")
	tab.Fill("#time", "0.1")
	tab.See("#census", "All 5 phones")
}

func TestMapKeepsTheMainClusterWhenAnotherOutgrowsIt(t *testing.T) {
	t.Parallel()
	s := newScript(120, 0, 100, 200, 300, 500, 600, 700)
	s.chain(1, 90, 0, 1, 2)
	s.chain(1, 120, 2, 3)
	s.chain(1, 120, 4, 5, 6)
	page, _ := s.finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop)
	tab.Click("#stretches li:first-child button")
	tab.Fill("#time", "1")
	tab.Click("canvas")
	tab.See("#census", "3 of the 7 phones on the air are in the largest of 2 clusters")
	tab.See("#pointed", "Phone 5 is in a cluster apart from the main one")
}

func TestShowZoomsToAGapThatIsSmallBesideItsStretch(t *testing.T) {
	t.Parallel()
	s := newScript(120, 0, 100, 200, 300, 430, 10_000, 20_000)
	s.chain(1, 120, 0, 1, 2, 3)
	s.chain(1, 120, 4, 5, 6)
	page, _ := s.finish(t)
	tab := browsertest.Open(t, page, browsertest.Desktop, `{ const fill = CanvasRenderingContext2D.prototype.fillText;
		CanvasRenderingContext2D.prototype.fillText = function (text, ...at) { window.labelled ||= text === "130 m"; fill.call(this, text, ...at) } }`)
	tab.Click("#stretches li:first-child button")
	tab.Until("labelled") // a gap has its label only where that fits
}
