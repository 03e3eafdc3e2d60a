//go:build full

package page_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestTheScreenStaysLitUntilAFixComesOrFails(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop, slowFix, `window.lit = 0;
		Object.defineProperty(navigator, "wakeLock", {value: {request: async () => (lit++, {release: () => lit--})}})`)
	for _, end := range []string{"noFix(), 0", "fix(), 0"} {
		tab.Click("#locate")
		tab.Until("lit === 1")
		browsertest.Eval[any](tab, end)
		tab.Until("lit === 0")
	}
}

// This is a browser, which has no second tab as the app has.
// Chromium's own service gives the position, and is asked only once the screen is locked, as if it had been slow.
func TestKnownBugPositionWaitsWhileThePageIsHidden(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, `const ask = Geolocation.prototype.getCurrentPosition;
		Geolocation.prototype.getCurrentPosition = function (...how) { window.fix = () => ask.apply(this, how) }`)
	her.Locate(38.3, -76.4)
	her.Click("#locate")
	pressSOS(her)
	allSaved(her)
	show := her.Hide()
	browsertest.Eval[any](her, "fix(), 0")
	time.Sleep(3 * time.Second)
	var symptom error
	if !slices.ContainsFunc(p.said(), func(b call.Body) bool { return b.At != nil }) {
		symptom = errors.New("her position is not sent until she looks at the page")
	}
	show()
	her.See("#own .place", "38.30000° N, 76.40000° W")
	knownbug.Shows(t, symptom)
}

func TestTakingAnEarlierFixDoesNotEndASearch(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop, slowFix)
	her.Fill("#position", "14 Mill Lane")
	her.Click("#locate")
	browsertest.Eval[any](her, "fix(900), 0")
	her.Click("#locate")
	her.Click("#position-choices .fix")
	browsertest.Eval[any](her, "fix(9), 0")
	her.See("#position-choices .fix", "38.30000° N")
}
