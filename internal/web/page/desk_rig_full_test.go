//go:build full

package page_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/basemap"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/meshtest"
)

var laptop = browsertest.Screen{Width: 1366, Height: 768}

// The colours of the map's water, and of a call.
const water, pin = "22,64,95", "255,107,94"

// valley is laptops that have the map and can be stations. They share a clock.
type valley struct {
	*meshtest.Mesh
	t     *testing.T
	clock clock
}

func newValley(t *testing.T) *valley { return &valley{Mesh: newMesh(t), t: t} }

func (v *valley) laptop(name string, setting roll.Setting) *phone {
	t := v.t
	node, err := v.Add(name, func(cfg *floodlight.Config) { cfg.Clock = v.clock.now })
	if err != nil {
		t.Fatal(err)
	}
	ground, err := basemap.Open("../basemap/testdata/valley.pmtiles")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ground.Close)
	p := serve(t, node, &v.clock, "")
	herald, stopped := roll.NewHerald(node, p.index, v.Dir(name)), make(chan struct{})
	p.herald = herald
	p.mount(api.Config{Herald: herald}, page.WithMap(ground))
	if err := herald.Set(t.Context(), setting); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(stopped)
		herald.Run(t.Context())
	}()
	t.Cleanup(func() { <-stopped })
	return p
}

// newDesk is a valley with one laptop, which trusts its own key.
func newDesk(t *testing.T) (*valley, *phone) {
	v := newValley(t)
	desk := v.laptop("desk", roll.Setting{Name: "Courthouse", Kind: roll.Desk})
	trustAll([]*phone{desk}, desk)
	return v, desk
}

func (v *valley) pass(d time.Duration) { v.clock.ahead.Add(int64(d)) }

func (p *phone) openDesk(screen browsertest.Screen, scripts ...string) *browsertest.Tab {
	p.serveRoles()
	tab := browsertest.Open(p.t, p.url+"/desk?token=desk", screen, append(scripts, asIOS15)...)
	tab.See("#totals", "open call")
	return tab
}

func deskRow(id floodlight.ID) string { return fmt.Sprintf(`#rows [data-key="%v"] `, id) }

// choose finds a call by its code, as one who hears that over a radio does.
func choose(desk *browsertest.Tab, code string) {
	desk.Keys("/" + code + "\r")
	desk.See("#chosen > .card > .hint > .code", code)
	desk.Keys("/" + kb.Escape)
}

// pickOption sets a list to its option that begins with a text.
func pickOption(tab *browsertest.Tab, text string) {
	tab.See("#options", "")
	tab.Fill("#options", browsertest.Eval[string](tab, fmt.Sprintf(`[...document.querySelector("#options")].find((o) => o.text.startsWith(%q)).value`, text)))
}

func signOn(crew *browsertest.Tab, name string) {
	crew.Click("#duty")
	crew.Fill("#crew-name", name)
	crew.Click("#choices [name=on]")
	crew.See("#on-duty", "On duty: "+name)
}

// acknowledgeAbout presses the OK of the alert that holds a text, wherever it stands among others that come and go.
func acknowledgeAbout(tab *browsertest.Tab, text string) {
	tab.Until(fmt.Sprintf(`((ok) => ok && (ok.click(), true))([...document.querySelectorAll("#alerts li")].find((li) => li.innerText.includes(%q))?.querySelector(".ok"))`, text))
}

func gone(tab *browsertest.Tab, selector string) {
	tab.Until(fmt.Sprintf("!document.querySelector(%q)", selector))
}

// painted waits until a map has some of a colour.
func painted(tab *browsertest.Tab, selector, rgb string) {
	tab.Until(fmt.Sprintf(`[...document.querySelectorAll("%s canvas")].some((canvas) => {
		const [r, g, b] = [%s], data = canvas.width && canvas.height ? canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data : [];
		for (let i = 0; i < data.length; i += 4) if (data[i] === r && data[i + 1] === g && data[i + 2] === b) return true })`, selector, rgb))
}

// tapMap taps at a part of a map's width and height, once it is drawn at its present size.
func tapMap(tab *browsertest.Tab, selector string, x, y float64) {
	tab.Until(fmt.Sprintf(`((map, canvas = map.querySelector("canvas")) => canvas && map.clientWidth && canvas.getBoundingClientRect().width >= map.clientWidth - 1
		&& (map.scrollIntoView({block: "nearest"}), true))(document.querySelector(%q))`, selector))
	at := browsertest.Eval[[2]float64](tab, fmt.Sprintf(`((box) => [box.x + box.width * %v, box.y + box.height * %v])(document.querySelector(%q).getBoundingClientRect())`, x, y, selector))
	tab.Do(chromedp.MouseClickXY(at[0], at[1]))
}

// acknowledgeNewCalls waits for the alert of new calls, and presses OK until none is left.
func acknowledgeNewCalls(desk *browsertest.Tab) {
	desk.See("#alerts", "New SOS")
	desk.Until(`((ok) => !ok || ok.click())([...document.querySelectorAll("#alerts li")].find((li) => li.innerText.includes("New SOS"))?.querySelector(".ok"))`)
}

// keyOnAlert presses a key once the alerts have stood still for long enough to be read.
func keyOnAlert(desk *browsertest.Tab, key string) {
	for early := true; early; early = browsertest.Eval[bool](desk, "early") {
		gone(desk, "#alerts [data-settling]")
		browsertest.Eval[any](desk, `addEventListener("keydown", (event) => {
			window.early = Boolean(document.querySelector("#alerts [data-settling]"));
			if (early) event.stopImmediatePropagation() }, {capture: true, once: true})`)
		desk.Keys(key)
	}
}
