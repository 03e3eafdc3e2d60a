//go:build full

package report_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/report"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/browsertest"
)

const hostileName = `</script><img src=x onerror="throw 1">`

// twoChains records six phones in a row, whose halves link at 20 s. An SOS at 40 s takes a second a
// hop, and reaches the first few of them.
func twoChains(t *testing.T, reached int) string {
	world := scenario.New()
	world.Name, world.DurationS = hostileName, 120
	for i := range 6 {
		world.Phones = append(world.Phones, scenario.Phone{X: 100 * float64(i), Cap: 4, Role: scenario.Resident})
	}
	world.Sends = []scenario.Send{{At: 40 * time.Second, Kind: message.SOS, Bytes: 10}}
	if err := world.Prepare(); err != nil {
		t.Fatal(err)
	}
	recorder := record.New(world, record.Options{Harness: "sim", Protocol: "floodlight"})
	for _, a := range []int{0, 1, 3, 4, 2} {
		at := 2 * time.Second
		if a == 2 {
			at = 20 * time.Second
		}
		for _, change := range []judge.LinkChange{judge.Slot, judge.Up} {
			recorder.Link(a, at, a+1, uint64(a), change)
			recorder.Link(a+1, at, a, uint64(a), change)
		}
	}
	recorder.Saved(0, 40*time.Second, message.ID{1})
	for phone := range reached {
		recorder.Handed(phone, time.Duration(40+phone)*time.Second, message.ID{1}, recorder.Body(0))
		recorder.Airtime(phone, 1000, 1000)
	}
	dir := t.TempDir()
	if _, err := recorder.Finish(dir); err != nil {
		t.Fatal(err)
	}
	return "file://" + filepath.Join(dir, report.FileName)
}

func TestReportReplaysAMergeAndAnSOS(t *testing.T) {
	t.Parallel()
	tab := browsertest.Open(t, twoChains(t, 6), browsertest.Phone)
	tab.See("h1", hostileName+": 1 of 1 SOS reached everyone\nPromises that this run does not test: Never lost.")
	tab.See("#verdict", "No promise was broken")
	tab.See(".figures", "Spread time, p99\n5.00 s")
	tab.See("section", "Interference between different phones' links is not modelled")
	for share, want := range map[string]string{"0": "No links at this moment", "0.1": "3 of the 6 phones on the air are in the largest of 2 clusters", "0.2": "All 6 phones"} {
		tab.Fill("#time", share)
		tab.See("#census", want)
	}
	tab.Fill("#story", "A typical SOS: phone 0 at 40.0 s")
	tab.Fill("#time", "0.5")
	tab.See("#census", "3 of the 6 phones drawn have it")
	if loaded := browsertest.Eval[int](tab, `performance.getEntriesByType("resource").length`); loaded != 0 {
		t.Errorf("the report loaded %d other files", loaded)
	}
	tab.Look("report-phone")
}

func TestReportNamesABrokenPromise(t *testing.T) {
	t.Parallel()
	tab := browsertest.Open(t, twoChains(t, 5), browsertest.Desktop)
	tab.See("h1", "1 of 1 SOS reached the main cluster; 1 of them missed 1 phone")
	tab.See("#verdict", "0 of 1 SOS reached everyone, 1 reached only some")
	tab.See("h1 #lead.broken", "Promises broken: Reach (1 violation).")
	tab.See(".figures", "Spread time, p99\nnever")
	tab.See(".promises > li:has(.broken)", "phone 5")
	tab.Click(".promises button")
	tab.See("#pointed", "Broken here: reach, with 1 violation. First, at 70.000 s, phone 5 lacked sos")
	tab.Look("report-broken")
}

func TestMapZoomsAndIsDragged(t *testing.T) {
	t.Parallel()
	tab := browsertest.Open(t, twoChains(t, 6), browsertest.Desktop)
	tab.Fill("#time", "1")
	box := browsertest.Eval[[3]float64](tab, `((b) => [b.x, b.y + b.height / 2, b.width])(document.querySelector("canvas").getBoundingClientRect())`)
	mouse := func(event input.DispatchMouseEventType, share float64, options ...chromedp.MouseOption) {
		tab.Do(chromedp.MouseEvent(event, box[0]+30+share*(box[2]-60), box[1], options...))
	}
	pointsAt := func(share float64, phone int) {
		mouse(chromedp.MouseMoved, share)
		tab.See("#pointed", fmt.Sprintf("Phone %d is in the main cluster", phone))
	}
	pointsAt(0.6, 3)
	pointsAt(0.8, 4)
	tab.Click("#closer")
	pointsAt(0.7, 3)
	mouse(chromedp.MousePressed, 0.7, chromedp.ButtonLeft, chromedp.ClickCount(1))
	mouse(chromedp.MouseMoved, 0.3, chromedp.ButtonLeft)
	mouse(chromedp.MouseReleased, 0.3, chromedp.ButtonLeft, chromedp.ClickCount(1))
	pointsAt(0.7, 4)
	mouse(chromedp.MousePressed, 0.3, chromedp.ButtonLeft, chromedp.ClickCount(2))
	mouse(chromedp.MouseReleased, 0.3, chromedp.ButtonLeft, chromedp.ClickCount(2))
	tab.Click("#farther") // about the middle, which the double click has moved towards phone 3
	pointsAt(0, 2)
	tab.Click("#whole")
	pointsAt(0, 0)
}

// row is a mesh of three phones in a row, whose SOS reaches only its sender.
type row struct {
	mu  sync.Mutex
	off [3]bool
	sos *report.LiveSOS
}

func (r *row) Snapshot() report.Snapshot {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := report.Snapshot{Links: [][2]int{{0, 1}, {1, 2}}, SOS: r.sos}
	for i, off := range r.off {
		s.Phones = append(s.Phones, report.LivePhone{
			X: float64(100 * i), On: !off, Page: fmt.Sprintf("http://127.0.0.1/%d", i), Reached: r.sos != nil && r.sos.Origin == i,
		})
	}
	return s
}

func (r *row) Switch(phone int, on bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.off[phone] = !on
	return nil
}

func (r *row) SendSOS(phone int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sos = &report.LiveSOS{ID: "1", Origin: phone}
	return nil
}

func TestLiveMapPicksAndSwitchesPhones(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(report.Live(&row{}))
	defer server.Close()
	tab := browsertest.Open(t, server.URL, browsertest.Desktop)
	tab.See("#census", "All 3 phones")
	tab.Click("canvas") // the middle phone is in the middle
	tab.See(`#open[href$="/1"]`, "Open its page")
	tab.Click("#sos")
	tab.See("#spread", "from phone 1 has reached 1 of 3")
	tab.Click("#switch")
	tab.See("#census", "Phones on the air: 2. No links")
	tab.Click("#switch")
	tab.See("#census", "All 3 phones")
	if code := browsertest.Eval[int](tab, `fetch("phones/3/off", {method: "POST"}).then((r) => r.status)`); code != http.StatusNotFound {
		t.Errorf("switching a phone that does not exist got %d", code)
	}
	server.Close()
	tab.See("#trouble", "The demo has stopped")
}
