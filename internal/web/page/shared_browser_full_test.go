//go:build full

package page_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
)

func TestAStoppedCallTakesBackNoneThatTheDesksScreenTook(t *testing.T) {
	_, p := newDesk(t)
	clerk := p.openAs("desk", laptop)
	p.meddle.Store(new(hangUp))
	callFor(clerk, "Mrs Hill")
	clerk.Click("#outbox .stop")
	clerk.Do(chromedp.Navigate("about:blank"))
	p.serveRoles()
	clerk.Do(chromedp.Navigate(p.url + "/desk"))
	clerk.See("#totals", "open call")
	clerk.Keys("tMrs Hill cannot walk")
	clerk.Click("#choices [name=do]")
	clerk.See("#chosen", "cannot walk")
	allSaved(clerk)
	clerk.Do(chromedp.Navigate(p.url))
	clerk.See("#own", "cannot walk")
	allSaved(clerk)
	if slices.ContainsFunc(p.said(), func(b call.Body) bool { return b.Act == call.Cancel }) {
		t.Errorf("it has said %+v", p.said())
	}
}

func TestACrewKeepsItsJobsWhenItsTokenIsChanged(t *testing.T) {
	_, p := newDesk(t)
	boat := p.openAs("crew", browsertest.Desktop)
	giveJob(p, boat)
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		api.WithRoles(api.Tokens{api.Crew: "new", api.Desk: "desk"}, node).ServeHTTP(w, r)
	}))
	for range 2 {
		boat.See("#conditions", "no longer valid")
		absent(t, boat, "#alerts li")
		boat.See("#jobs-note", "may have changed")
		boat.See("#going", "On the roof")
		reload(boat)
	}
}

func TestHerEndOutOfReachAlsoEndsTheSOSThatWaitsBeforeIt(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	sendSOS(her, "On the roof")
	her.See("#own .end", "")
	p.meddle.Store(new(hangUp))
	endCall(her, "#own ", call.Cancel)
	sendSOS(her, "The water is back")
	endCall(her, "#own ", call.Resolved)
	her.Until(`document.querySelectorAll("#outbox li").length === 3`)
	p.meddle.Store(nil)
	allSaved(her)
	history, err := p.History(floodlight.Start, 0)
	if err != nil {
		t.Fatal(err)
	}
	p.awaitSaid("water is back")
	p.await(func(v *index.View) bool { return !v.Reading() && v.Moment() >= history.Next.Place() })
	p.await(func(v *index.View) bool {
		if open := v.List(index.Query{Most: 5}).Open; open > 0 {
			t.Errorf("%d calls are open after %+v", open, p.said())
		}
		return true
	})
}

func TestAStoppedCheckInThatWasSavedCanBeTakenBack(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	p.send(floodlight.KindStatus, string(call.Body{Safe: true, Name: "Tom Lee", Text: "A namesake", Device: "other"}.Encode()))
	her := p.open(browsertest.Desktop)
	p.meddlePosts(loseAnswer)
	her.Until(`([...document.querySelectorAll(".open-safe")].find((e) => e.checkVisibility())?.click(), document.querySelector("#safe-name").checkVisibility())`)
	her.Fill("#safe-name", "Tom Lee")
	click(her, "#choices [name=safe]", "#outbox .stop")
	her.See("#checked-in", "Tom Lee")
	p.meddle.Store(nil)
	her.Click("#checked-in button")
	allSaved(her)
	p.await(func(v *index.View) bool {
		found, _ := v.CheckIns("Tom Lee", 5)
		return len(found) == 1 && found[0].Text == "A namesake"
	})
	gone(her, "#checked-in li")
	gone(her, "#my-status li")
	her.Until(`[...document.querySelectorAll("#statuses .card")].map((card) => card.innerText.includes("A namesake")).join() === "true"`)
}

func TestTheRemedyForMissingReceiptsMakesTheStationADesk(t *testing.T) {
	p := newValley(t).laptop("desk", roll.Setting{Name: "Courthouse", Kind: roll.Shelter})
	trustAll([]*phone{p}, p)
	desk := p.openDesk(laptop)
	click(desk, ".name-station", "#choices [name=do]")
	gone(desk, ".name-station")
}

func TestTheDesksScreenSaysThatItHasGivenUpCalls(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop, `const plain = Response.prototype.json;
		Response.prototype.json = async function () { return Object.assign(await plain.call(this), this.url.includes("/page/board") && {kept_since_s: 1800000000}) }`)
	desk.See("#conditions", "has given up calls")
}
