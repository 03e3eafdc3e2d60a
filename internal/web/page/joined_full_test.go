//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func join(desk *browsertest.Tab, duplicate, main floodlight.ID) {
	desk.See(deskRow(duplicate), "")
	choose(desk, call.CodeOf(duplicate).String())
	desk.Keys("j" + call.CodeOf(main).String())
	desk.Click("#choices [name=do]:enabled")
	desk.See("#chosen", "A duplicate of")
}

func TestACrewHearsWhatTheDeskSaysOnADuplicate(t *testing.T) {
	p, boat, desk, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	join(desk, p.say(call.Body{Text: "Sparks", Device: "his"}), id)
	acknowledge(boat, "Sparks")
	desk.Keys("nPower is not off\r")
	acknowledge(boat, "Power is not off")
	desk.Keys("d\r")
	acknowledge(boat, "a life is in danger")
}

func TestACallerHearsThatTheCrewOfAJoinedCallIsNoLongerComing(t *testing.T) {
	p, boat, desk, id := withJob(t)
	her := p.openAs("", browsertest.Desktop)
	sendSOS(her, "We are on the roof")
	join(desk, ownID(her), id)
	acknowledge(boat, "We are on the roof")
	answer(boat, "#going ", call.OnMyWay)
	acknowledge(her, "Boat 7")
	p.say(call.Body{Act: call.Cancel, Call: id, Seq: 1, Device: "hers"})
	acknowledge(her, "Nobody is on the way")
	gone(her, "#alerts li")
}

func TestACrewThatIsSentToItsOwnReportHearsOfTheRecall(t *testing.T) {
	_, p := newDesk(t)
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Desktop)
	signOn(boat, "Boat 7")
	callFor(boat, "Man in a tree")
	assign(desk, ownID(boat))
	acknowledgeAbout(boat, "A job for you")
	answer(boat, "#going ", call.OnMyWay)
	boat.See("#going", "Your job")
	desk.See("#chosen", "Boat 7: on the way")
	boat.Until(`localStorage["floodlight.known-jobs"].includes("going")`)
	desk.Click("#chosen .unassign")
	boat.See("#alerts", "is no longer your job")
}

func TestAJobThatIsGivenAgainCanBeAcknowledged(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	assign(desk, id)
	boat.See("#alerts", "A job for you")
	desk.Keys("a")
	desk.Fill("#note", "Go by the north road")
	desk.Click("#choices [name=do]")
	acknowledge(boat, "north road")
	gone(boat, "#alerts li")
}

func TestACrewsAlertQuotesAnEarlierUpdateThatComesWithALaterOne(t *testing.T) {
	p, boat, _, id := withJob(t)
	answer(boat, "#going ", call.OnMyWay)
	p.say(call.Body{Act: call.Update, Call: id, Seq: 2, Text: "Still here", Device: "hers"})
	acknowledge(boat, "Still here")
	p.meddle.Store(new(hangUp))
	boat.See("#links", "Not connected")
	p.say(call.Body{Act: call.Update, Call: id, Seq: 1, Text: "Live wire at the gate", Device: "hers"})
	p.say(call.Body{Act: call.Update, Call: id, Seq: 3, Text: "Hurry", Device: "hers"})
	p.serveRoles()
	boat.See("#alerts", "Hurry")
	boat.See("#alerts", "Live wire")
}

func TestAnAssignmentToACrewThatHasGoneHoldsNoLaterAct(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/acts") {
			hangUp(w, r, node)
		}
		roles(w, r, node)
	}))
	assign(desk, id)
	desk.See("#outbox", "not sent yet")
	click(boat, "#duty", "#choices [name=off]")
	desk.Keys("8")
	desk.See("#crews", "off")
	p.serveRoles()
	desk.See("#alerts", "was refused")
	desk.Keys("7nStay there\r")
	desk.See("#chosen .replies", "Stay there")
}

func TestAnUpdateSaysThatItsOrderWasWithdrawnMeanwhile(t *testing.T) {
	_, p, other := twoDesks(t)
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	desk.Keys("oLeave by the bridge")
	click(desk, "#choices [name=do]", "#orders .update")
	desk.Fill("#order-text", "Leave by the bridge before 6")
	spare.Keys("0")
	spare.Click("#orders .withdraw")
	spare.Fill("#note", "It has collapsed")
	spare.Click("#choices [name=do]")
	desk.Until(`document.querySelector("#orders").textContent.includes("No order is in force")`)
	desk.Click("#choices [name=do]")
	desk.See("#sheet .warn", "has been withdrawn, and your update would put it back in force. It has collapsed")
}

// atOnce has a page do something in the very instant in which it first shows a text, and returns a wait for that.
func atOnce(tab *browsertest.Tab, selector, text, action string) (wait func()) {
	browsertest.Eval[any](tab, fmt.Sprintf(`window.acted = false, new MutationObserver((_, observer) => {
		if (document.querySelector(%q)?.textContent.includes(%q)) observer.disconnect(), %s, acted = true;
	}).observe(document.body, {subtree: true, childList: true}), 0`, selector, text, action))
	return func() { tab.Until("acted") }
}

func TestAClickOrKeyActsOnNothingThatHasOnlyJustAppeared(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	const pressK = `dispatchEvent(new KeyboardEvent("keydown", {key: "k"}))`
	wait := atOnce(desk, "#alerts", "Wet cellar", pressK)
	p.say(call.Body{Text: "Wet cellar", Device: "hers"})
	wait()
	desk.See("#alerts", "Wet cellar")

	// The page's clock stands still, so no pause of the machine makes the second call seem read.
	browsertest.Eval[any](desk, `{ const now = performance.now(); performance.now = () => now }`)
	wait = atOnce(desk, "#alerts", "Cat in a tree", `document.querySelector("#alerts .ok").click()`)
	p.say(call.Body{Text: "Cat in a tree", Device: "his"})
	wait()
	browsertest.Eval[any](desk, "delete performance.now")
	desk.See("#alerts", "Cat in a tree")

	wait = atOnce(desk, "#rows tr", "Trapped", `document.querySelector("#rows td").click()`)
	p.say(call.Body{Text: "Trapped", Device: "theirs", Danger: call.Life})
	wait()
	absent(t, desk, "#rows .chosen")
	desk.See("#chosen", "Choose a call")
}

// Both keys come before the next frame, as they do on a slow machine or in a tab that is not being drawn.
func TestAKeyJustAfterADialogIsNotLostInIt(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk := p.openDesk(laptop)
	desk.Click(deskRow(id))
	desk.See("#chosen", call.CodeOf(id).String())
	if !browsertest.Eval[bool](desk, `{
		const press = (key) => document.activeElement.dispatchEvent(new KeyboardEvent("keydown", {key, bubbles: true}));
		["d", "Escape", "n"].forEach(press);
		!document.querySelector("#sheet").hidden }`) {
		t.Error("the key went to the dialog that had closed")
	}
}
