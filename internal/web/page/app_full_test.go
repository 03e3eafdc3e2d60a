//go:build full

package page_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight/internal/support/browsertest"
)

// inApp is the Android app's side of app.js. As there, the last word of any tab stands.
const inApp = `window.floodlightApp = {setUnsent: (host, any) => (localStorage["app " + host] = any), offScreen: () => false}`

const offScreen = inApp + `; floodlightApp.offScreen = () => true`

const appKnowsOfUnsent, appKnowsOfNone = `localStorage["app " + location.host] === "true"`, `localStorage["app " + location.host] === "false"`

func TestTheAppsSecondTabSendsAnSOSThatAClosedPageLeft(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	app := browsertest.Open(t, p.url+"/assets/icon.svg", browsertest.Desktop)
	her := app.Another(p.url, browsertest.Phone, inApp)
	her.Until(appKnowsOfNone)
	p.meddle.Store(new(hangUp))
	pressSOS(her)
	her.See("#outbox", "is not sent yet")
	her.Close()
	app.Until(appKnowsOfUnsent)

	p.run(p.Node, "new")
	p.meddle.Store(nil)
	app.Another(p.url+"/?token=new", browsertest.Screen{Width: 1, Height: 1}, offScreen)
	app.Until(appKnowsOfNone)
	p.wantSaid("SOS")
}

// Her own tab finds nothing while it is hidden. The app's tab is not hidden, and gets its position from Chromium's own service.
func TestTheAppsSecondTabSendsAPositionThatAHiddenPageOwes(t *testing.T) {
	mesh := newMesh(t)
	for _, herSearchEnds := range []string{"fix", "noFix"} {
		p := newPhone(t, mesh, herSearchEnds, "")
		her := p.open(browsertest.Desktop, inApp, slowFix)
		her.Click("#locate")
		pressSOS(her)
		her.See("#own > li", "")
		allSaved(her)
		her.Until(appKnowsOfUnsent)

		app := her.Another(p.url+"/assets/icon.svg", browsertest.Screen{Width: 1, Height: 1}, offScreen)
		app.Locate(38.3, -76.4)
		app.Do(chromedp.Navigate(p.url))
		app.Until(appKnowsOfNone)
		app.Close()
		if said := p.said(); len(said) != 2 || said[1].At == nil || said[1].At.Lat != 38.3 {
			t.Fatalf("the node has sent %+v", said)
		}

		her.Until(`!document.querySelector("#position-note").innerText.includes("Looking")`)
		found := textOf(her, "#position-note")
		browsertest.Eval[any](her, herSearchEnds+"(), 0")
		if note := textOf(her, "#position-note"); note != found {
			t.Errorf("after %s her page says %q, where it said %q", herSearchEnds, note, found)
		}
		absent(t, her, "#alerts li")
		absent(t, her, "#outbox li")
	}
}

// Android may give no position off the screen, as after a restart. Her own page can still find one.
func TestAPositionStaysOwedIfTheAppsSecondTabFindsNone(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, inApp, slowFix)
	her.Click("#locate")
	pressSOS(her)
	her.See("#own > li", "")
	allSaved(her)
	show := her.Hide()

	app := her.Another(p.url, browsertest.Screen{Width: 1, Height: 1}, offScreen, slowFix)
	app.Until(`"noFix" in window`)
	browsertest.Eval[any](app, "noFix(), 0")
	app.Until(appKnowsOfNone)
	app.Close()

	show()
	her.Until(appKnowsOfUnsent)
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#own .place", "38.30000° N, 76.40000° W")
	her.Until(appKnowsOfNone)
}

func TestTheAppsSecondTabKeepsAPlaceThatSheWroteDuringTheSearch(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, inApp, slowFix)
	her.Click("#locate")
	her.Fill("#position", "14 Mill Lane, flat 3")
	pressSOS(her)
	her.See("#own > li", "")
	allSaved(her)

	app := her.Another(p.url, browsertest.Screen{Width: 1, Height: 1}, offScreen, slowFix)
	app.Until(`"fix" in window`)
	browsertest.Eval[any](app, "fix(), 0")
	app.Until(appKnowsOfNone)
	app.Close()
	p.wantSaid("14 Mill Lane, flat 3")
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#position-choices .fix", "38.30000° N")
}

func TestAnSOSThatBothTabsTryIsSentOnce(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Phone, inApp)
	p.meddlePosts(loseAnswer)
	pressSOS(her)
	her.See("#outbox", "is not sent yet")
	app := her.Another(p.url, browsertest.Screen{Width: 1, Height: 1}, offScreen,
		`{ const real = fetch; window.fetch = (to, how) => real(to, how).finally(() => (window.tried ||= how?.method === "POST")) }`)
	app.Until("window.tried === true")
	p.meddle.Store(nil)
	app.Until(appKnowsOfNone)
	p.wantSaid("SOS")
}
