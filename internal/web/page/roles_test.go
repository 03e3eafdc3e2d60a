//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
)

// serveRoles serves the phone to everyone, as a shelter's laptop is.
func (p *phone) serveRoles() {
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		api.WithRoles(api.Tokens{api.Crew: "crew", api.Desk: "desk"}, node).ServeHTTP(w, r)
	}))
}

// openAs does that, and opens its page with a token: "crew", "desk" or none.
func (p *phone) openAs(token string, screen browsertest.Screen, scripts ...string) *browsertest.Tab {
	p.serveRoles()
	tab := browsertest.Open(p.t, p.url+"/?token="+token, screen, append(scripts, asIOS15)...)
	tab.Until(`document.body.dataset.role`)
	loaded(tab)
	return tab
}

func hidden(t *testing.T, tab *browsertest.Tab, selector string) {
	t.Helper()
	if browsertest.Eval[bool](tab, fmt.Sprintf(`[...document.querySelectorAll(%q)].some((e) => e.checkVisibility())`, selector)) {
		t.Errorf("the page shows some of %s", selector)
	}
}

func TestResidentHasHerCallHerStatusAndTheNotices(t *testing.T) {
	phones := newChain(t)
	shelter := phones[0]
	trustAll(phones, shelter)
	shelter.say(call.Body{Act: call.Announce, Topic: "water", Text: "Boil all water"})
	others := []floodlight.ID{shelter.say(call.Body{Text: "private: a program's"}), phones[1].say(call.Body{Text: "private: a stranger's"})}
	phones[1].send(floodlight.KindStatus, "private: a status")
	ann, bob, crew := shelter.openAs("", browsertest.Phone), shelter.openAs("out of date", browsertest.Desktop), phones[3].open(browsertest.Desktop)
	bob.See("#conditions", "no longer valid")
	bob.Fill("#sos-text", "private: Bob's")
	pressSOS(bob)
	others = append(others, ownID(bob))
	bob.Look("resident-desktop")

	ann.See("#notices", "Boil all water")
	ann.Fill("#sos-text", "In the attic")
	pressSOS(ann)
	ann.See("#own .done", "Saved at this help point")
	id := ownID(ann)
	answer(crew, row(id), call.OnMyWay)
	acknowledge(ann, "Your SOS: 1 on the way")
	ann.Look("resident-phone")
	ann.Fill("#people", "4")
	pressSOS(ann)
	crew.See("#alerts", "Now 4 people")
	view(ann, "statuses")
	ann.Fill("#status-text", "We have blankets")
	ann.Click("#send-status")
	ann.See("#my-status", "We have blankets")
	crew.See("#statuses .feed", "We have blankets")
	for _, tab := range []*browsertest.Tab{ann, bob} {
		hidden(t, tab, "#calls, #views [data-view=calls], #statuses .feed, #statuses .empty, #exercise")
	}

	// Nor does the board give her more if she asks by hand, with the device that Bob's call shows to the mesh.
	for _, body := range shelter.said() {
		query := fmt.Sprintf("device=%s&search=private&shown=%v&shown=%v&shown=%v", body.Device, others[0], others[1], others[2])
		board := browsertest.Eval[string](ann, fmt.Sprintf(`fetch("/page/board?%s").then((answer) => answer.text())`, query))
		if strings.Contains(board, "private") || strings.Contains(board, "office") || !strings.Contains(board, "Boil all water") {
			t.Errorf("for %s, a resident's board is %s", query, board)
		}
	}

	view(ann, "help")
	ann.Click("#own .end")
	ann.Click("#choices [name=resolved]")
	crew.See("#going", "The caller says help has come")
}

func TestCrewAnswersAndOnlyTheDeskCloses(t *testing.T) {
	phones := newChain(t)
	laptop := phones[0]
	trustAll(phones, laptop)
	id := laptop.say(call.Body{Text: "From a program"})
	crew, desk := laptop.openAs("crew", browsertest.Phone), laptop.openAs("desk", browsertest.Desktop)
	other := phones[1].say(call.Body{Text: "On the roof"})
	crew.Click(row(id) + ".row")
	crew.See("#choices", "On my way")
	absent(t, crew, "#own li, #choices [name=close], #choices [name=cancel]")
	crew.Click("#back")
	hidden(t, crew, "#exercise")
	answer(crew, row(other), call.OnMyWay)
	crew.See("#going", "On the roof")
	desk.Click(row(other) + ".row")
	desk.See("#sheet .replies", "On the way")
	absent(t, desk, "#sheet .replies .verified")
	desk.Click("#choices [name=close]")
	crew.See("#alerts", "Closed by County EOC")
	crew.Click("#alerts .see")
	crew.See("#sheet .state", "Closed by County EOC")
	absent(t, crew, "#choices button")
}

// scan opens the page again in the same browser, with another token.
func (p *phone) scan(tab *browsertest.Tab, token, role string) {
	tab.Do(chromedp.Navigate(p.url + "/?token=" + token))
	tab.Until(fmt.Sprintf(`document.body.dataset.role === %q`, role))
}

func TestResidentWhoJoinsTheDeskKeepsHerCall(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.openAs("", browsertest.Desktop), far.open(browsertest.Desktop)
	sendSOS(her, "Two on the roof")
	id := ownID(her)
	home.scan(her, "desk", "desk")
	sendSOS(her, "In the loft")
	crew.See(row(id), "In the loft")
	endCall(her, "#own ", call.Cancel)
	crew.See(row(id), "Cancelled by the caller")
	home.wantSaid("Two on the roof", "update:In the loft", "cancel:")
}

func TestDeskThatBecomesAGuestKeepsItsCall(t *testing.T) {
	t.Parallel()
	for role, token := range map[string]string{"crew": "crew", "resident": ""} {
		t.Run(role, func(t *testing.T) {
			_, home, far := newPair(t)
			her, crew := home.openAs("desk", browsertest.Desktop), far.open(browsertest.Desktop)
			sendSOS(her, "Two on the roof")
			id := ownID(her)
			home.scan(her, token, role)
			sendSOS(her, "In the loft")
			crew.See(row(id), "In the loft")
			endCall(her, "#own ", call.Resolved)
			crew.See(row(id), "The caller says help has come")
			home.wantSaid("Two on the roof", "update:In the loft", "resolved:")
		})
	}
}

func TestDeskBrowsersAreEachAHelperAfterACommandHasSpoken(t *testing.T) {
	_, home, desk := newPair(t)
	trustAll([]*phone{home, desk}, desk)
	id := home.say(call.Body{Text: "Two on the roof"})
	desk.say(call.Body{Act: call.Close, Call: id, Seq: 1})
	desk.say(call.Body{Act: call.Withdraw, Reopen: true, Call: id, Seq: 2})
	ann := desk.openAs("desk", browsertest.Desktop)
	ann.See("#calls "+fmt.Sprintf(`[data-key="%v"]`, id), "Open again")
	answer(ann, "#calls .feed ", call.OnMyWay)
	ann.See("#going", "Two on the roof")
	if said := desk.said(); said[2].Device == "" {
		t.Fatal("she has spoken for every browser of the desk")
	}
	desk.say(call.Body{Act: call.Close, Call: id})
	ann.See("#alerts", "Closed by County EOC")
}
