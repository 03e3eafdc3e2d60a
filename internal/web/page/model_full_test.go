//go:build full

package page_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// hands lets one script act on a page in one step. No alert can then come between reading and acknowledging.
const hands = `window.$ = (selector) => document.querySelector(selector);
window.put = (selector, value) => ["input", "change"].forEach((type) => Object.assign($(selector), {value}).dispatchEvent(new Event(type, {bubbles: true})));
window.alerted = () => [...document.querySelectorAll("#alerts .said")].map((line) => line.textContent).join("\\n");`

// deed is a way to say something: the act that must be saved, and a script that is given the words.
type deed struct {
	act    call.Act
	script string
	blind  bool // it can be done on a page that was loaded with the node away
}

func byNote(opener, choice string) string {
	return fmt.Sprintf(`$(%q).click(), put("#note", words), $("#choices [name=%s]").click()`, opener, choice)
}

type player struct {
	*browsertest.Tab
	name  string
	ready string // the selector of what shows that the page has the call
	deeds []deed
	blind bool
	said  []call.Body
	read  string // all that its alerts said when it acknowledged or answered them
}

func (p *player) do(script string) {
	p.read += browsertest.Eval[string](p.Tab, fmt.Sprintf("((read) => (%s, read))(alerted())", script))
}

// play is a caller, her crew and the desk, on one call.
type play struct {
	*phone
	random  *rand.Rand
	players []*player
	fault   atomic.Pointer[meddler] // takes each request for other than a file
	away    bool
	restart func()
}

func newPlay(t *testing.T, seed uint64) *play {
	mesh := newMesh(t)
	p := &play{phone: newPhone(t, mesh, "desk", ""), random: rand.New(rand.NewPCG(seed, 0))}
	trustAll([]*phone{p.phone}, p.phone)
	desk := p.openDesk(laptop, hands)
	her, boat := p.openAs("", browsertest.Phone, hands), p.openAs("crew", browsertest.Phone, hands)
	signOn(boat, "Boat 7")
	pressSOS(her)
	assign(desk, ownID(her))
	boat.See("#going", "New job")
	p.players = []*player{
		{Tab: her, name: "caller", ready: "#own .end", deeds: []deed{
			{call.Update, `put("#sos-text", words), $("#send-update").click()`, true}, {call.Update, byNote("#own .end", "note"), false},
		}},
		{Tab: boat, name: "crew", ready: "#going .row", deeds: []deed{
			{call.Note, byNote("#going .row", "note"), true}, {call.OnMyWay, byNote("#going .row", "on_my_way"), true},
		}},
		{Tab: desk, name: "desk", ready: "#acts [name=note]", deeds: []deed{{call.Note, byNote("#acts [name=note]", "do"), false}}},
	}
	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		served := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { roles(w, r, node) })
		if fault := p.fault.Load(); fault != nil && (strings.HasPrefix(r.URL.Path, "/v1/") || strings.HasPrefix(r.URL.Path, "/page/")) {
			(*fault)(w, r, served)
		}
		served(w, r)
	}))
	p.restart = func() {
		err := mesh.Stop("desk")
		node, startErr := mesh.Restart("desk")
		if err = errors.Join(err, startErr); err != nil {
			t.Fatal(err)
		}
		p.run(node, "")
		trustAll([]*phone{p.phone}, p.phone)
	}
	return p
}

func (p *play) cut(fault meddler) { p.fault.Store(&fault); p.away = true }

func (p *play) mend() {
	p.fault.Store(nil)
	p.away = false
	for _, one := range p.players {
		one.See(one.ready, "")
		one.blind = false
	}
}

func (p *play) step(n int) {
	one := p.players[p.random.IntN(len(p.players))]
	switch p.random.IntN(13) {
	case 0:
		p.cut(hangUp)
	case 1:
		p.cut(loseAnswer)
	case 2:
		p.cut(hangUp)
		p.restart()
	case 3, 4:
		p.mend()
	case 5:
		p.check()
	case 6:
		reload(one.Tab)
		if one.blind = p.away; !p.away {
			one.See(one.ready, "")
		}
	case 7:
		one.do(`document.querySelectorAll("#alerts .ok").forEach((ok) => ok.click())`)
	default:
		if d := one.deeds[p.random.IntN(len(one.deeds))]; d.blind || !one.blind {
			words := fmt.Sprintf("<%s %d>", one.name, n)
			one.do(fmt.Sprintf("((words) => (%s))(%q)", d.script, words))
			one.said = append(one.said, call.Body{Act: d.act, Text: words})
		}
	}
}

// check mends the node. Each word must then be saved once and in order, and alert all but its author.
func (p *play) check() {
	p.mend()
	for _, one := range p.players {
		allSaved(one.Tab)
		var saved []call.Body
		for _, body := range p.said() {
			if strings.Contains(body.Text, "<"+one.name) {
				saved = append(saved, call.Body{Act: body.Act, Text: body.Text})
			}
		}
		if !slices.Equal(saved, one.said) {
			p.t.Fatalf("the %s said %s, and the node has %s", one.name, gists(one.said), gists(saved))
		}
		for _, other := range p.players {
			for _, word := range one.said {
				if other != one && !strings.Contains(other.read, word.Text) {
					other.Until(fmt.Sprintf("alerted().includes(%q)", word.Text))
				}
			}
		}
		if read := one.read + browsertest.Eval[string](one.Tab, "alerted()"); strings.Contains(read, "<"+one.name) {
			p.t.Fatalf("the %s was alerted to its own words: %s", one.name, read)
		}
	}
}

func gists(bodies []call.Body) (all []string) {
	for _, body := range bodies {
		all = append(all, string(body.Act)+body.Text)
	}
	return all
}

func TestPagesSaveEachWordOnceAndAlertAllOthers(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newPlay(t, seed)
			for n := range 60 {
				p.step(n)
			}
			p.check()
		})
	}
}

var seeds = flag.Uint64("seeds", 3, "how many plays of the pages to run")
