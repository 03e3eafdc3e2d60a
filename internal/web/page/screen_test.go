//go:build full

package page_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
)

// whollyOnScreen waits until nothing hides the top or the foot of an element.
func whollyOnScreen(tab *browsertest.Tab, selector string) {
	tab.Until(fmt.Sprintf(`((e, box = e?.getBoundingClientRect()) => e && [box.top + 2, box.bottom - 2]
		.every((y) => e.contains(document.elementFromPoint(box.x + box.width / 2, y))))(document.querySelector(%q))`, selector))
}

func TestLargeTextOnASmallPhone(t *testing.T) {
	t.Parallel()
	for _, size := range []struct {
		language string
		percent  int
	}{{"es", 150}, {"es", 200}, {"en", 200}} {
		name := fmt.Sprint(size.language, size.percent)
		t.Run(name, func(t *testing.T) {
			_, home, far := newPair(t)
			her := home.open(browsertest.Narrow, fmt.Sprintf(`Object.defineProperty(navigator, "languages", {value: [%q]})`, size.language))
			browsertest.Eval[string](her, fmt.Sprintf(`document.documentElement.style.fontSize = "%d%%"`, size.percent))
			look := func(screen string, selectors ...string) {
				t.Helper()
				her.Look(screen + "-" + name)
				for _, selector := range selectors {
					whollyOnScreen(her, selector)
				}
				if cut := tooWide(her); len(cut) > 0 {
					t.Errorf("on %s, these are too wide: %q", screen, cut)
				}
			}
			view(her, "help")
			her.Fill("#sos-text", "On the roof at 14 Mill Lane")
			her.Fill("#position", mill)
			look("form", "#sos")
			her.Click("#sos")
			look("confirm", "#choices [name=sos]", "#back")
			her.Click("#choices [name=sos]")
			far.say(call.Body{Act: call.OnMyWay, Call: ownID(her), Name: "Boat 7", Text: "Stay on the roof. Do not try to swim."})
			her.See("#alerts", "Do not try to swim.")
			look("alert", "#sos")
			if width := browsertest.Eval[int](her, `document.querySelector("#alerts .said").offsetWidth`); width < 280 {
				t.Errorf("the alert's text is %d px wide", width)
			}
			her.Click("#sos")
			look("confirm-under-alert", "#choices [name=sos]", "#back")
			home.meddlePosts(hangUp)
			her.Click("#choices [name=sos]")
			her.See("#outbox .stop", "")
			look("unsent", "#sos")
			home.meddle.Store(nil)
			allSaved(her)
			her.Click("#alerts .ok")
			id := far.say(call.Body{Text: "Insulin needed at the school", People: 3})
			view(her, "calls")
			her.See(row(id), "Insulin")
			look("list", "#sos")
			her.Click(row(id) + ".state")
			look("call", "#choices [name=on_my_way]", "#back")
		})
	}
}

func TestBackStaysInThePage(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	tab := p.open(browsertest.Phone)
	backTo := func(view string) {
		browsertest.Eval[any](tab, "history.back(), 0")
		tab.Until(fmt.Sprintf(`document.querySelector("#sheet").hidden && document.body.dataset.view === %q`, view))
	}
	tab.Click(row(id) + ".row")
	backTo("calls")
	view(tab, "help")
	tab.Click("#separate")
	backTo("help")
	tab.Click("#sos")
	tab.Click("#back")
	backTo("calls")
}

func newCertificate(t *testing.T) *tls.Config {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, SessionTicketsDisabled: true}
}

func TestSOSOutlastsANewCertificate(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	var config atomic.Pointer[tls.Config]
	config.Store(newCertificate(t))
	shelter := httptest.NewUnstartedServer(api.WithRoles(api.Tokens{}, *p.handler.Load()))
	shelter.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return config.Load(), nil }}
	shelter.Config.ErrorLog = log.New(io.Discard, "", 0)
	shelter.StartTLS()
	t.Cleanup(shelter.Close)
	her := browsertest.Open(t, "about:blank", browsertest.Narrow, `window.open = (address) => { window.opened = new URL(address, location).href }`)
	her.OpenPastWarning(shelter.URL)
	her.See("#links", "in reach")

	config.Store(newCertificate(t))
	shelter.CloseClientConnections()
	her.See("#conditions", "tap Reconnect")
	sendSOS(her, "Chest pain, cot 14")
	her.See("#outbox", "Your SOS is not sent yet")
	her.Look("reconnect-narrow")
	her.Click(".reconnect")
	her.Another("about:blank", browsertest.Narrow).OpenPastWarning(browsertest.Eval[string](her, "opened"))
	allSaved(her)
	p.wantSaid("Chest pain, cot 14")
}

func TestCrewWhoseBrowserHasForgottenItIsToldWhatToDo(t *testing.T) {
	crew := newPhone(t, newMesh(t), "a", "").openAs("crew", browsertest.Desktop)
	hidden(t, crew, "#for-crews")
	browsertest.Eval[any](crew, "localStorage.clear(), 0")
	reload(crew)
	crew.See("#for-crews", "Crews and the desk: scan your own sheet again.")
}
