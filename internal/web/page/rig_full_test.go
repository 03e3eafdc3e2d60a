//go:build full

package page_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/meshtest"
)

// asIOS15 takes away what Safari 15.0 lacks and a page is likely to want. Every test runs under it.
const asIOS15 = `for (const [owner, names] of [
	[AbortSignal, "timeout any"], [AbortSignal.prototype, "reason throwIfAborted"], [String.prototype, "at isWellFormed toWellFormed"],
	[Array.prototype, "at findLast findLastIndex toSorted toReversed toSpliced with"], [Array, "fromAsync"], [Object, "hasOwn groupBy"],
	[Map, "groupBy"], [Promise, "withResolvers try"], [Crypto.prototype, "randomUUID"], [Navigator.prototype, "locks wakeLock userActivation"],
	[Set.prototype, "union intersection difference"], [Iterator.prototype, "map filter flatMap find some every forEach toArray reduce take drop"],
	[HTMLDialogElement.prototype, "show showModal close"], [HTMLElement.prototype, "inert popover"], [URLSearchParams.prototype, "size"],
	[URL, "canParse parse"], [window, "structuredClone BroadcastChannel requestIdleCallback reportError"],
]) for (const name of names.split(" ")) delete owner[name];
BeforeUnloadEvent.prototype.preventDefault = () => {};`

// countingAlarms counts the tones that the page plays, and its vibrations.
const countingAlarms = `window.tones = window.buzzes = 0;
const start = OscillatorNode.prototype.start;
OscillatorNode.prototype.start = function (at) { tones++; start.call(this, at) };
Navigator.prototype.vibrate = () => !!++buzzes;`

type meddler = func(w http.ResponseWriter, r *http.Request, node http.Handler)

// clock is one that a test can put forward.
type clock struct{ ahead atomic.Int64 }

func (c *clock) now() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

const station = "Lincoln School shelter"

// phone is a real node, served as the node command serves it.
type phone struct {
	*floodlight.Node
	t      testing.TB
	url    string
	index  *index.Index
	clock  *clock
	herald *roll.Herald // of a laptop
	// meddle, if set, takes each request in the node's stead.
	meddle  atomic.Pointer[meddler]
	handler atomic.Pointer[http.Handler]
}

func newPhone(t *testing.T, mesh *meshtest.Mesh, name, token string, options ...meshtest.Option) *phone {
	clock := new(clock)
	asStation := func(cfg *floodlight.Config) {
		cfg.Clock, cfg.Meanings = clock.now, meanings.Calls(func() call.Trust { return nil })
	}
	node, err := mesh.Add(name, append([]meshtest.Option{asStation}, options...)...)
	if err != nil {
		t.Fatal(err)
	}
	return serve(t, node, clock, token)
}

func serve(t testing.TB, node *floodlight.Node, clock *clock, token string) *phone {
	p := &phone{t: t, clock: clock}
	p.run(node, token)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler := *p.handler.Load()
		if meddle := p.meddle.Load(); meddle != nil {
			(*meddle)(w, r, handler)
		} else {
			handler.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	p.url = server.URL
	return p
}

func (p *phone) run(node *floodlight.Node, token string) {
	p.Node, p.index = node, index.New(node, index.Options{Now: p.clock.now})
	p.mount(api.Config{Token: token, Station: station})
}

func (p *phone) mount(cfg api.Config, options ...page.Option) {
	cfg.Calls, cfg.Mounts = p.index, map[string]http.Handler{"/": page.New(p.Node, p.index, options...)}
	p.handler.Store(new(api.New(p.Node, cfg)))
}

// restart stops the phone's node, lets change work on its folder, and serves it again at the same address.
func (p *phone) restart(mesh *meshtest.Mesh, name string, change func(dir string) error) {
	p.t.Helper()
	p.meddle.Store(new(hangUp))
	if err := errors.Join(mesh.Stop(name), change(mesh.Dir(name))); err != nil {
		p.t.Fatal(err)
	}
	node, err := mesh.Restart(name)
	if err != nil {
		p.t.Fatal(err)
	}
	p.run(node, "")
	p.meddle.Store(nil)
}

// backUp copies the phone's folder, and returns the change that puts the copy back.
func (p *phone) backUp(mesh *meshtest.Mesh, name string) (restore func(dir string) error) {
	backup := p.t.TempDir()
	p.restart(mesh, name, func(dir string) error { return os.CopyFS(backup, os.DirFS(dir)) })
	return func(dir string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))) }
}

// newChain links four phones in a line, so that the first and the last are three hops apart.
func newChain(t *testing.T) (phones []*phone) {
	mesh, names := newMesh(t), []string{"a", "b", "c", "d"}
	for _, name := range names {
		phones = append(phones, newPhone(t, mesh, name, ""))
	}
	mesh.Connect(names...)
	return phones
}

// trustAll is trustOnly for a county that has enrolled every other phone as a station, so that its owner and its sheet's crews are believed.
func trustAll(phones []*phone, desks ...*phone) {
	trustOnly(phones, desks...)
	for _, p := range phones {
		if len(desks) > 0 && !slices.Contains(desks, p) {
			desks[0].enrol(p)
		}
	}
}

func (p *phone) enrol(other *phone) {
	p.say(call.Body{Act: call.Enrol, Call: call.NoCall, Name: station, Grant: &call.Grant{Holder: call.HolderOf(other.Status().Identity), Role: call.RoleStation}})
}

// trustOnly makes the phones trust some desks, as one office.
func trustOnly(phones []*phone, desks ...*phone) {
	trust := call.Trust{}
	for _, desk := range desks {
		trust[[32]byte(desk.Status().Identity)] = "County EOC"
	}
	for _, p := range phones {
		p.index.SetTrust(trust)
	}
}

// open starts a browser of its own on the phone's page.
func (p *phone) open(screen browsertest.Screen, scripts ...string) *browsertest.Tab {
	tab := browsertest.Open(p.t, p.url, screen, append(scripts, asIOS15)...)
	tab.Until(`document.querySelector("#fingerprint").textContent !== "…"`)
	loaded(tab)
	return tab
}

// loaded waits until the node has read its history. A notice that comes before that, on a first visit, is no alert.
func loaded(tab *browsertest.Tab) {
	tab.Until(`!document.querySelector("#links").textContent.includes("loading")`)
}

func (p *phone) send(kind floodlight.Kind, body string) floodlight.ID {
	p.t.Helper()
	id, err := p.Send(p.t.Context(), kind, []byte(body), "")
	if err != nil {
		p.t.Fatal(err)
	}
	return id
}

func (p *phone) say(body call.Body) floodlight.ID {
	p.t.Helper()
	return p.send(floodlight.KindSOS, string(body.Encode()))
}

// await waits until something is true of the phone's calls.
func (p *phone) await(holds func(*index.View) bool) {
	p.t.Helper()
	for began, held := time.Now(), false; !held; time.Sleep(20 * time.Millisecond) {
		if err := p.index.Read(func(v *index.View) { held = holds(v) }); err != nil || time.Since(began) > time.Minute {
			p.t.Fatalf("waited in vain for the calls: %v", err)
		}
	}
}

// rush sends 20 calls a second, in turn from each phone, until the test ends or stop is called.
func rush(t *testing.T, phones ...*phone) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var sends sync.WaitGroup
	sends.Go(func() {
		for i, tick := 0, time.Tick(time.Second/20); ctx.Err() == nil; i++ {
			<-tick
			body := call.Body{Text: fmt.Sprint("rush ", i), Device: fmt.Sprint(i), People: 1 + i%5}
			sends.Go(func() {
				if _, err := phones[i%len(phones)].Send(ctx, floodlight.KindSOS, body.Encode(), ""); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			})
		}
	})
	stop = func() {
		cancel()
		sends.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// refusePosts answers every send with a status, and leaves the rest to the node.
func (p *phone) refusePosts(code int) { p.refusePostsFor(code, "1") }

// refuseForGood is refusePosts with no second try. To stop one that is under way would leave its outcome unknown.
func (p *phone) refuseForGood(code int) { p.refusePostsFor(code, "3600") }

func (p *phone) refusePostsFor(code int, seconds string) {
	p.meddlePosts(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Retry-After", seconds)
		w.WriteHeader(code)
	})
}

func (p *phone) meddlePosts(meddle meddler) {
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method == http.MethodPost {
			meddle(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	}))
}

// loseAnswer lets the node act on a request, and breaks the connection.
func loseAnswer(_ http.ResponseWriter, r *http.Request, node http.Handler) {
	node.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func hangUp(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }

// wantSaid checks all that the node has sent, each as its act, if any, and its text.
func (p *phone) wantSaid(want ...string) {
	p.t.Helper()
	var got []string
	for _, body := range p.said() {
		if body.Act != "" {
			body.Text = fmt.Sprintf("%s:%s", body.Act, body.Text)
		}
		got = append(got, body.Text)
	}
	if !slices.Equal(got, want) {
		p.t.Fatalf("the node has sent %q, want %q", got, want)
	}
}

func (p *phone) said() (bodies []call.Body) {
	p.t.Helper()
	history, err := p.History(floodlight.Start, 0)
	if err != nil {
		p.t.Fatal(err)
	}
	for _, entry := range history.Entries {
		switch body := call.Parse(entry.Body); {
		case !entry.Origin.Equal(p.Status().Identity), body.Act == call.Enrol, body.Act == call.Continued: // which only ties a lost call to the next
		case body.Restates: // readers take it for the call before it
			first := &bodies[len(bodies)-1]
			body.Act, body.Continues = "", first.Continues
			*first = body
		default:
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func view(tab *browsertest.Tab, name string) { tab.Click("#views [data-view=" + name + "]") }

func reload(tab *browsertest.Tab) { tab.Do(chromedp.Reload()) }

// pressSOS taps the button and confirms.
func pressSOS(tab *browsertest.Tab) {
	tab.Click("#sos")
	tab.Click("#choices [name=sos]")
}

func allSaved(tab *browsertest.Tab) { tab.Until(`!document.querySelector("#outbox li")`) }

// row is the selector of a call, in any list.
func row(id floodlight.ID) string { return fmt.Sprintf(`main [data-key="%v"] `, id) }

// answer opens a call and picks one of its buttons.
func answer(tab *browsertest.Tab, row string, act call.Act) {
	tab.Click(row + ".row")
	tab.Click("#choices [name=" + string(act) + "]")
	allSaved(tab)
}

// acknowledge waits for the first alert to hold a text, and presses its OK.
func acknowledge(tab *browsertest.Tab, text string) {
	tab.See("#alerts li:first-child", text)
	tab.Click("#alerts .ok")
}

// onScreen waits until an element can be read without scrolling.
func onScreen(tab *browsertest.Tab, selector string) {
	tab.Until(fmt.Sprintf(`((e, box = e?.getBoundingClientRect()) => e?.contains(document.elementFromPoint(box.x + 5, box.y + 10)))(document.querySelector(%q))`, selector))
}

// ownID is the id of the latest call that a page has sent.
func ownID(tab *browsertest.Tab) floodlight.ID {
	tab.See("#own > li", "")
	id, _ := floodlight.ParseID(browsertest.Eval[string](tab, `document.querySelector("#own > li").dataset.key`)) // a zero one fails the test
	return id
}

// listed is the ids on this page of the list.
func listed(tab *browsertest.Tab) []string {
	return browsertest.Eval[[]string](tab, `[...document.querySelectorAll("#calls .feed > li")].map((card) => card.dataset.key)`)
}

// reopen names the desk's button.
const reopen call.Act = "reopen"

func textOf(tab *browsertest.Tab, selector string) string {
	return browsertest.Eval[string](tab, fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func value(tab *browsertest.Tab, selector string) string {
	return browsertest.Eval[string](tab, fmt.Sprintf("document.querySelector(%q).value", selector))
}

func absent(t *testing.T, tab *browsertest.Tab, selector string) {
	t.Helper()
	if text := browsertest.Eval[string](tab, fmt.Sprintf(`document.querySelector(%q)?.outerHTML ?? ""`, selector)); text != "" {
		t.Errorf("the page has %s: %.300s", selector, text)
	}
}
