package browsertest

import (
	"strings"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
)

// OpenPastWarning opens a page whose certificate the browser does not trust, by the buttons of its warning.
func (tab *Tab) OpenPastWarning(address string) {
	tab.t.Helper()
	if err := chromedp.Do(tab.ctx, chromedp.Navigate(address)); err == nil || !strings.Contains(err.Error(), "ERR_CERT_AUTHORITY_INVALID") {
		tab.t.Fatalf("opening %s: %v, want a warning of an unknown authority", address, err)
	}
	tab.awaitDocument(`!!document.querySelector("#details-button")`)
	tab.Click("#details-button")
	tab.Press("#proceed-link")()
	tab.awaitDocument(`location.protocol === "https:"`)
}

// SeeLoaded is See for a page that a link, a form or a refresh may have yet to load.
func (tab *Tab) SeeLoaded(selector, text string) {
	tab.t.Helper()
	tab.awaitDocument(shows(selector, text))
}

// awaitDocument waits for a loaded document in which an expression is true. Unlike Until, it outlasts the one before.
func (tab *Tab) awaitDocument(expression string) {
	tab.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		if is, err := chromedp.Run(tab.ctx, chromedp.Evaluate[bool](`document.readyState === "complete" && `+expression)); is {
			return
		} else if time.Now().After(deadline) {
			tab.t.Fatalf("no document came with %s: %v", expression, err)
		}
	}
}

// Locate gives the phone a position, and says yes to pages that ask for it. The browser still refuses insecure ones.
func (tab *Tab) Locate(lat, lon float64) {
	tab.t.Helper()
	allow := browser.SetPermissionParams{Permission: &browser.PermissionDescriptor{Name: "geolocation"}, Setting: browser.PermissionSettingGranted}
	if _, err := chromedp.CallBrowser(tab.ctx, browser.SetPermission, allow); err != nil {
		tab.t.Fatal(err)
	}
	fix := emulation.SetGeolocationOverrideParams{Latitude: &lat, Longitude: &lon, Accuracy: new(10.0)}
	if _, err := chromedp.Call(tab.ctx, emulation.SetGeolocationOverride, fix); err != nil {
		tab.t.Fatal(err)
	}
}

// Hide takes the tab out of sight, as a locked screen would, and returns what shows it again.
func (tab *Tab) Hide() (show func()) {
	tab.t.Helper()
	set := func(state browser.WindowState) {
		window, err := chromedp.Call(tab.ctx, browser.GetWindowForTarget, browser.GetWindowForTargetParams{})
		if err == nil {
			bounds := browser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: &browser.Bounds{WindowState: state}}
			_, err = chromedp.Call(tab.ctx, browser.SetWindowBounds, bounds)
		}
		if err != nil {
			tab.t.Fatal(err)
		}
	}
	set(browser.WindowStateMinimized)
	tab.Until("document.hidden")
	return func() { set(browser.WindowStateNormal) }
}
