//go:build full

package page_test

import (
	"testing"

	"floodlight.example/floodlight/internal/support/browsertest"
)

// inApp is the Android app's side of app.js. As there, the last word of any tab stands.
const inApp = `window.floodlightApp = {setUnsent: (host, any) => (localStorage["app " + host] = any)}`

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
	app.Another(p.url+"/?token=new", browsertest.Screen{Width: 1, Height: 1}, inApp)
	app.Until(appKnowsOfNone)
	p.wantSaid("SOS")
}
