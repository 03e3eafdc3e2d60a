//go:build full

package page_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/meshtest"
)

// newPair links a caller's phone, "home", with a crew's, "far".
func newPair(t *testing.T) (mesh *meshtest.Mesh, home, far *phone) {
	mesh = newMesh(t)
	home, far = newPhone(t, mesh, "home", ""), newPhone(t, mesh, "far", "")
	mesh.Connect("home", "far")
	return mesh, home, far
}

func sendSOS(tab *browsertest.Tab, text string) {
	tab.Fill("#sos-text", text)
	pressSOS(tab)
}

// endCall picks an act for the first of her own calls, or the one in a row.
func endCall(tab *browsertest.Tab, row string, act call.Act) {
	tab.Click(row + ".end")
	tab.Click("#choices [name=" + string(act) + "]")
}

func callFor(tab *browsertest.Tab, text string) {
	tab.Click("#separate")
	tab.Fill("#another", text)
	tab.Click("#choices [name=sos]")
}

func TestSOSAfterARestoreIsNotPutInHerCancelledCall(t *testing.T) {
	mesh, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	sendSOS(her, "Water in the yard")
	crew.See(firstRow, "Water in the yard")
	restore := home.backUp(mesh, "home")
	endCall(her, "#own ", call.Cancel)
	crew.See(firstRow, "Cancelled by the caller")
	her.Click("#own .dismiss")
	mesh.Cut("home", "far")
	home.restart(mesh, "home", restore)
	her.See("#own .open", "Water in the yard")
	sendSOS(her, "On the roof now")
	allSaved(her)
	her.Close() // so nothing can be put right afterwards
	mesh.Connect("home", "far")
	crew.See("#calls .feed .open", "On the roof now")
}

func TestNewsThatCameAfterAnEndIsSentAgainAsACall(t *testing.T) {
	mesh, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	her.Fill("#people", "5")
	sendSOS(her, "14 Mill Lane")
	id := ownID(her)
	crew.See(firstRow, "14 Mill Lane")
	restore := home.backUp(mesh, "home")

	// Her page never hears of the cancel that the shelter's program sends.
	her.Close()
	home.say(call.Body{Act: call.Cancel, Call: id})
	crew.See(firstRow, "Cancelled by the caller")
	mesh.Cut("home", "far")
	home.restart(mesh, "home", restore)
	home.clock.ahead.Store(int64(time.Minute))
	her = her.Another(home.url, browsertest.Desktop, asIOS15)
	second := her.Another(home.url, browsertest.Desktop, asIOS15)
	sendSOS(second, "On the roof now")
	second.See("#own .story", "On the roof now")
	mesh.Connect("home", "far")
	crew.See("#calls .feed .open", "14 Mill Lane On the roof now")
	crew.See("#calls .feed .open", "5 people")
	her.See("#alerts", "your news is being sent as a new call")
	reload(second)
	second.See("#own .open", "On the roof now")
	allSaved(second)
	home.wantSaid("14 Mill Lane", "update:On the roof now", "cancel:", "14 Mill Lane\nOn the roof now")
}

func TestNewsBeforeAnEndStaysEnded(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop, `const now = Date.now; Date.now = () => now() + 60e3`)
	sendSOS(tab, "14 Mill Lane")
	sendSOS(tab, "Rising")
	tab.See("#own .story", "Rising")
	p.say(call.Body{Act: call.Cancel, Call: ownID(tab)})
	tab.See("#own", "Ended in your name")
	allSaved(tab)
	p.wantSaid("14 Mill Lane", "update:Rising", "cancel:")
}

func TestPleaAfterAnUnsentEndIsANewCall(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	sendSOS(her, "14 Mill Lane")
	hers := ownID(her)
	her.Click("#separate")
	her.Fill("#another-people", "2")
	her.Fill("#another", "Mr Lee, number 12")
	her.Click("#choices [name=sos]")
	her.See("#own", "Mr Lee")
	const theirs = "#own > li:last-child "

	home.meddle.Store(new(hangUp))
	endCall(her, row(hers), call.Cancel)
	her.Click(row(hers) + ".end")
	her.Fill("#note", "He never came")
	her.Click("#choices [name=update]")
	endCall(her, theirs, call.Resolved)
	her.Click(theirs + ".add-news")
	her.Fill("#another", "His wife is still there")
	her.Click("#choices [name=sos]")
	home.meddle.Store(nil)
	crew.See("#calls .feed .open", "14 Mill Lane He never came")
	crew.See("#calls .feed .open", "Mr Lee, number 12 His wife is still there\n\n2 people")
	crew.Until(`document.querySelectorAll("#calls .feed .closed").length === 2`)
	crew.See("#calls-title", "2 open calls")
}

func TestSamePleaAfterAnUnsentCancelIsNoRepeat(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	sendSOS(tab, "14 Mill Lane")
	tab.See("#own", "Saved")
	p.meddle.Store(new(hangUp))
	pressSOS(tab)
	endCall(tab, "#own ", call.Cancel)
	pressSOS(tab)
	p.meddle.Store(nil)
	allSaved(tab)
	tab.See("#own .closed", "Cancelled by the caller")
	tab.See("#own .open", "14 Mill Lane")
}

func TestStoppedRepeatCancelsNoEarlierCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	const text = "Mrs Jones, 12 Mill Lane"
	callFor(tab, text)
	tab.See("#own", text)
	p.meddle.Store(new(hangUp))
	callFor(tab, text)
	tab.Click("#outbox .stop")
	acknowledge(tab, "may already have gone out")
	p.meddle.Store(nil)
	p.send(floodlight.KindStatus, "The node is back")
	tab.See("#statuses", "The node is back")
	allSaved(tab)
	absent(t, tab, "#alerts li, #own .closed")

	// One that did go out is cancelled, and it alone.
	first := ownID(tab)
	p.meddlePosts(loseAnswer)
	callFor(tab, text)
	tab.See("#own > li + li", text)
	tab.Click("#outbox .stop")
	p.meddle.Store(nil)
	tab.See("#own .closed", "Cancelled by the caller")
	tab.See(row(first), "Nobody is on the way")
}

func TestNewsGoesToEachOfHerOpenCalls(t *testing.T) {
	_, home, far := newPair(t)
	trustAll([]*phone{home, far}, far)
	her, desk := home.open(browsertest.Desktop), far.open(browsertest.Desktop)
	her.Fill("#position", mill)
	sendSOS(her, "14 Mill Lane")
	first := ownID(her)
	answer(desk, row(first), call.Close)
	acknowledge(her, "Closed by County EOC")
	pressSOS(her)
	her.See("#own .open", "Saved")
	second := ownID(her)
	answer(desk, row(first), reopen)
	acknowledge(her, "Open again")

	her.Fill("#position", "38.4, -76.5")
	sendSOS(her, "Moved to the church")
	desk.See(row(first), "New position. Moved to the church")
	desk.See(row(second), "New position. Moved to the church")
}

func TestSOSAfterADesksCloseAlwaysSaysWhere(t *testing.T) {
	_, home, far := newPair(t)
	trustAll([]*phone{home, far}, far)
	her, desk := home.open(browsertest.Desktop), far.open(browsertest.Desktop)
	other := her.Another(home.url, browsertest.Desktop, asIOS15)
	const open = "#calls .feed .open "
	sendSOS(other, "14 Mill Lane")
	other.See("#own", "Saved")

	// She has begun to type.
	other.Fill("#sos-text", "water rising")
	answer(desk, open, call.Close)
	her.See("#alerts", "Closed by County EOC")
	acknowledge(other, "Closed by County EOC")
	pressSOS(other)
	desk.See(open, "14 Mill Lane water rising")
	other.See("#own .open", "Saved")

	// Her page cannot reach its node, and has not heard.
	home.meddle.Store(new(hangUp))
	other.See("#conditions", "not answering")
	pressSOS(other)
	id := ownID(other)
	answer(desk, row(id), call.Close)
	home.await(func(v *index.View) bool { c, _ := v.Call(id, 0); return c.State == call.StateClosed })
	home.meddle.Store(nil)
	allSaved(other)
	home.wantSaid("14 Mill Lane", "14 Mill Lane\nwater rising", "update:")
	desk.See(row(id), "Open again")
}

func TestUpdateOutlivesACancelThatIsTakenBack(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	sendSOS(tab, "Water in the yard")
	tab.See("#own", "Saved")
	for _, stop := range []bool{true, false} {
		p.meddle.Store(new(hangUp))
		sendSOS(tab, fmt.Sprint("Stopping: ", stop))
		endCall(tab, "#own ", call.Cancel)
		if tab.See("#outbox li:last-child", "Your answer is not sent"); stop {
			tab.Click("#outbox li:last-child .stop")
			acknowledge(tab, "It was not sent")
		}
		p.meddle.Store(nil)
		allSaved(tab)
	}
	tab.See("#own", "Cancelled by the caller")
	allSaved(tab)
	p.wantSaid("Water in the yard", "update:Stopping: true", "update:Stopping: false", "cancel:")
}

func TestWipeIsExplainedAndLosesNoPlea(t *testing.T) {
	mesh, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	sendSOS(her, "14 Mill Lane")
	first := ownID(her)
	sendSOS(her, "Rising")
	crew.See(firstRow, "Rising")
	her.See("#own .story", "Rising")

	// This news already has its call when the node goes.
	home.refuseForGood(http.StatusServiceUnavailable)
	sendSOS(her, "On the roof")
	her.See("#outbox", "Your update is not sent yet")
	home.restart(mesh, "home", os.RemoveAll)
	reload(her)
	her.See(row(first), "can no longer add to this call or end it")
	acknowledge(her, "being sent as a new call")
	acknowledge(her, "from another help point, or before a reset")
	crew.See("#calls .feed .open", "14 Mill Lane Rising On the roof")
	absent(t, her, row(first)+".end")
	answer(crew, row(first), call.OnMyWay)
	acknowledge(her, "Your SOS: 1 on the way")
}

func TestResidentHearsHerAnswersAfterHerShelterIsWiped(t *testing.T) {
	mesh, home, far := newPair(t)
	her := home.openAs("", browsertest.Desktop)
	sendSOS(her, "14 Mill Lane")
	id := ownID(her)
	far.await(func(v *index.View) bool { _, held := v.Call(id, 0); return held })
	her.Close()
	home.restart(mesh, "home", os.RemoveAll)
	home.serveRoles()
	far.say(call.Body{Act: call.OnMyWay, Call: id, Text: "Boat 4, ten minutes"})
	her = her.Another(home.url, browsertest.Desktop, asIOS15)
	her.See("#own", "Boat 4, ten minutes")
	her.See("#own", "You can still end it")
	endCall(her, "#own ", call.Cancel)
	far.await(func(v *index.View) bool { c, _ := v.Call(id, 0); return c.State == call.StateCancelled })
}

func TestAnotherTabsLateBoardMakesNoSecondCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	// This tab takes itself for visible, hears nothing of the other, and gets its second board only when the test says.
	slow := p.open(browsertest.Desktop, `Object.defineProperty(document, "hidden", {value: false});
		for (const type of ["visibilitychange", "storage"]) addEventListener(type, (event) => event.stopImmediatePropagation(), true);
		const ask = fetch; let asked = 0; window.fetch = async (...request) => {
			const answer = await ask(...request), board = await answer.json();
			if (++asked === 2) await new Promise((go) => (window.release = go)).then(() => setTimeout(() => (window.taken = true)));
			return {ok: true, status: 200, headers: answer.headers, json: async () => board} }`)
	slow.Until("window.release")
	her := slow.Another(p.url, browsertest.Desktop, asIOS15)
	sendSOS(her, "14 Mill Lane")
	her.See("#own", "14 Mill Lane")
	p.meddle.Store(new(hangUp))
	her.Until(`document.querySelector("#conditions .bad")`)
	browsertest.Eval[bool](slow, "(release(), true)")
	slow.Until("window.taken")
	sendSOS(her, "Rising")
	p.meddle.Store(nil)
	allSaved(her)
	p.wantSaid("14 Mill Lane", "update:Rising")
}

func TestCallThatComesBackAfterAWipeBringsItsAnswers(t *testing.T) {
	mesh, home, far := newPair(t)
	her := home.open(browsertest.Desktop)
	sendSOS(her, "14 Mill Lane")
	id := ownID(her)
	far.await(func(v *index.View) bool { _, held := v.Call(id, 0); return held })
	mesh.Cut("home", "far")
	home.restart(mesh, "home", os.RemoveAll)
	acknowledge(her, "is no longer")
	her.Until(`!document.querySelector("#alerts li")`)
	far.say(call.Body{Act: call.OnMyWay, Call: id, Text: "Boat 4, ten minutes"})
	mesh.Connect("home", "far")
	her.See("#own", "Boat 4, ten minutes")
}

func TestResidentIsToldThatHerCancelCannotReachACallAfterAWipe(t *testing.T) {
	mesh := newMesh(t)
	home := newPhone(t, mesh, "home", "")
	her := home.openAs("", browsertest.Desktop)
	sendSOS(her, "14 Mill Lane")
	her.See("#own", "14 Mill Lane")
	home.meddle.Store(new(hangUp))
	endCall(her, "#own ", call.Cancel)
	her.See("#outbox", "is not sent yet")
	her.Close()
	home.restart(mesh, "home", os.RemoveAll)
	home.serveRoles()
	her = her.Another(home.url, browsertest.Desktop, asIOS15)
	her.See("#alerts", "can no longer add to this call or end it")
	allSaved(her)
	reload(her)
	her.See("#alerts", "can no longer add to this call or end it")
}

func TestResidentsWaitingCancelEndsHerCallOnceItIsBackUnderALostKey(t *testing.T) {
	mesh, home, far := newPair(t)
	her := home.openAs("", browsertest.Desktop)
	sendSOS(her, "14 Mill Lane")
	id := ownID(her)
	holds := func(v *index.View) bool { _, held := v.Call(id, 0); return held }
	far.await(holds)
	home.meddle.Store(new(hangUp))
	endCall(her, "#own ", call.Cancel)
	her.See("#outbox", "is not sent yet")
	her.Close()
	home.restart(mesh, "home", os.RemoveAll)
	home.await(holds)
	home.serveRoles()
	her = her.Another(home.url, browsertest.Desktop, asIOS15)
	far.await(func(v *index.View) bool { c, _ := v.Call(id, 0); return c.State == call.StateCancelled })
	allSaved(her)
	her.See("#own", "14 Mill Lane")
}

func TestRestoredNodesCallThatLacksItsFirstMessageIsShownAsPassed(t *testing.T) {
	mesh, home, far := newPair(t)
	restore := home.backUp(mesh, "home")
	id := home.say(call.Body{Act: call.Update, Call: floodlight.ID{1}, Text: "In the attic", Device: "ann"})
	far.await(func(v *index.View) bool { c, _ := v.Call(floodlight.ID{1}, 0); return c.Seen == id })
	home.restart(mesh, "home", restore)
	her := home.open(browsertest.Desktop, `localStorage["floodlight.device"] = '"ann"'`)
	her.See("#own", "In the attic")
	her.See("#own .done", "Passed to another phone")
}

func TestResidentCancelsACallThatHerShelterHasLost(t *testing.T) {
	mesh, home, far := newPair(t)
	restore := home.backUp(mesh, "home")
	her, crew := home.openAs("", browsertest.Desktop), far.open(browsertest.Phone)
	sendSOS(her, "14 Mill Lane")
	id := ownID(her)
	crew.See(row(id), "14 Mill Lane")
	mesh.Cut("home", "far")
	her.Close()
	home.restart(mesh, "home", restore)
	home.serveRoles()
	her = her.Another(home.url, browsertest.Desktop, asIOS15)
	acknowledge(her, "is no longer")
	reload(her)
	her.See("#own .lost", "14 Mill Lane")
	absent(t, her, "#alerts li")
	endCall(her, "#own .lost ", call.Cancel)
	her.Until(`!document.querySelector("#own li, #outbox li")`)
	her.Close()
	mesh.Connect("home", "far")
	crew.See(row(id), "Cancelled by the caller")
}

func TestPhoneThatHasOnlyHerLatestPressKnowsWhereSheIs(t *testing.T) {
	mesh := newMesh(t)
	home, full := newPhone(t, mesh, "home", ""), newPhone(t, mesh, "full", "")
	her := home.openAs("", browsertest.Desktop)
	for _, text := range []string{"14 Mill Lane", "In the attic"} {
		sendSOS(her, text)
		her.See("#own .story", text)
	}
	id := ownID(her)
	pressSOS(her)
	her.Until(`document.querySelectorAll("#own .story li").length === 3`)
	if story := browsertest.Eval[string](her, `document.querySelector("#own .story").innerText`); strings.Count(story, "Mill") != 1 {
		t.Errorf("where the call is whole, it reads %q", story)
	}

	full.say(home.said()[2])
	crew := full.open(browsertest.Phone)
	crew.Fill("#search", "mill")
	crew.See(row(id), "14 Mill Lane In the attic")
	crew.Click(row(id) + ".row")
	crew.See("#sheet .story", "Earlier words, repeated in the news\n\n14 Mill Lane\nIn the attic")
	var began [2]time.Time
	for i, p := range []*phone{home, full} {
		p.await(func(v *index.View) bool { c, held := v.Call(id, 0); began[i] = c.Began; return held })
	}
	if !began[0].Equal(began[1]) {
		t.Errorf("her call was sent at %v, and is dated %v", began[0], began[1])
	}
}

func TestLateFixMakesNoCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop, slowFix)
	tab.Click("#locate")
	sendSOS(tab, "Water in the yard")
	tab.See("#own", "Saved")
	p.meddle.Store(new(hangUp))
	endCall(tab, "#own ", call.Cancel)
	browsertest.Eval[any](tab, "fix(), 0")
	p.meddle.Store(nil)
	allSaved(tab)
	p.wantSaid("Water in the yard", "cancel:")
}

func TestHerNewsGoesToNoNeighboursCallThatHasLostItsFirstMessage(t *testing.T) {
	p, id := newPhone(t, newMesh(t), "a", ""), floodlight.ID{1}
	tab := p.open(browsertest.Desktop)
	// The node answers for a call that it then does not have, as after a restore.
	p.meddlePosts(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprintf(w, `{"id":"%v","call":"%[1]v"}`, id)
	})
	callFor(tab, "Mr Lee")
	allSaved(tab)
	p.meddle.Store(nil)
	p.say(call.Body{Act: call.Update, Call: id, Text: "He is upstairs", Device: browsertest.Eval[string](tab, `JSON.parse(localStorage["floodlight.device"])`)})
	tab.See("#own", "He is upstairs")
	sendSOS(tab, "On the roof")
	allSaved(tab)
	p.wantSaid("update:He is upstairs", "On the roof")
}

func TestNewCallRepeatsAllHerWordsOrTheLatest(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p)
	tab := p.open(browsertest.Desktop)
	closeAfter := func(texts ...string) (given string) {
		for _, text := range texts {
			sendSOS(tab, text)
			tab.See("#own .open .story", text)
			allSaved(tab)
		}
		id, closing := ownID(tab), call.Body{Act: call.Close, Device: "the desk"}
		p.await(func(v *index.View) bool {
			c, held := v.Call(id, 0)
			closing.Call, closing.Seen = id, c.Seen
			return held
		})
		p.say(closing)
		acknowledge(tab, "Closed by County EOC")
		given = textOf(tab, "#again .text")
		tab.Click("#afresh")
		return given
	}
	if got := closeAfter("", "14 Mill Lane", "Moved to the church", "Water still rising"); got != "14 Mill Lane\nMoved to the church\nWater still rising" {
		t.Errorf("her form would repeat %q", got)
	}
	got := closeAfter("14 Mill Lane", strings.Repeat("Cold. ", 246)+"Moved to the church", "Hurry")
	if !strings.HasSuffix(got, "Moved to the church\nHurry") || strings.Contains(got, "Mill") {
		t.Errorf("her form would repeat %q", got)
	}
	sendSOS(tab, "A new trouble")
	allSaved(tab)
	wantReal(t, p, "A new trouble")
}

func TestSOSGivesTheDetailsThatAMissingMessageHad(t *testing.T) {
	mesh := newMesh(t)
	home := newPhone(t, mesh, "home", "")
	her := home.open(browsertest.Desktop)
	her.Fill("#position", mill)
	her.Fill("#people", "2")
	sendSOS(her, "Water in the yard")
	her.See("#own .facts", "2 people")
	restore := home.backUp(mesh, "home")
	her.Fill("#position", "38.4, -76.5")
	her.Fill("#people", "5")
	pressSOS(her)
	her.See("#own .facts", "5 people")
	allSaved(her)
	home.restart(mesh, "home", restore)
	her.See("#own .facts", "2 people")
	pressSOS(her)
	her.See("#own .facts", "5 people\n38.40000° N, 76.50000° W")

	// A full phone may have only the latest. Saying the position again makes it no fresher.
	sendSOS(her, "We are walking")
	pressSOS(her)
	allSaved(her)
	her.Until(`document.querySelectorAll("#own .story li").length === 4`)
	her.See("#own .facts", "before the latest news")
	if said := home.said(); said[3].At == nil || *said[3].At != *said[1].At || said[3].AtS != said[1].AtS || said[3].People != 5 {
		t.Errorf("the last message is %+v", said[3])
	}

	her.Click("#separate")
	her.Fill("#another-position", mill)
	her.Click("#choices [name=sos]")
	her.Click("#own .add-news")
	her.Fill("#another", "He is upstairs")
	her.Click("#choices [name=sos]")
	allSaved(her)
	if last := home.said()[5]; last.At == nil || !last.ForOther {
		t.Errorf("the neighbour's news is %+v", last)
	}
}

func TestSOSIsNotTakenForAStoppedOneThatHasClosed(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p)
	tab := p.open(browsertest.Desktop)
	p.meddle.Store(new(loseAnswer))
	sendSOS(tab, "14 Mill Lane")
	tab.Click("#outbox .stop")
	var ids []floodlight.ID
	p.await(func(v *index.View) bool { ids = v.List(index.Query{Most: 1}).IDs; return len(ids) > 0 })
	p.say(call.Body{Act: call.Close, Call: ids[0], Device: "the desk"})
	p.meddle.Store(nil)
	tab.See(firstRow, "Closed by County EOC")
	pressSOS(tab)
	tab.See("#own .open", "14 Mill Lane")
	allSaved(tab)
	p.wantSaid("14 Mill Lane", "close:", "update:")
}

func TestHerCancelEndsHerNewsWhateverItsNumber(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p) // so her news is numbered after any crew's word
	tab := p.open(browsertest.Desktop)
	sendSOS(tab, "14 Mill Lane")
	id := ownID(tab)
	p.meddle.Store(new(hangUp))
	tab.See("#conditions", "not answering")
	sendSOS(tab, "Water at the door")
	endCall(tab, "#own ", call.Cancel)
	p.say(call.Body{Act: call.OnMyWay, Call: id, Device: "a crew", Seq: time.Now().Add(time.Minute).UnixMilli()})
	p.meddle.Store(nil)
	tab.See("#own", "Cancelled by the caller")
	allSaved(tab)
	p.wantSaid("14 Mill Lane", "on_my_way:", "update:Water at the door", "cancel:")
}

// Each letter is tried by itself, so an end can reach the node after a plea that she made later.
func TestEndThatIsOvertakenByALaterPleaDoesNotEndIt(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	callFor(her, "Mr Lee, number 12")
	her.See("#own", "Mr Lee")
	home.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		body, err := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); err != nil || bytes.Contains(body, []byte(`"resolved"`)) {
			hangUp(w, r, node)
		} else {
			node.ServeHTTP(w, r)
		}
	}))
	endCall(her, "#own ", call.Resolved)
	her.See("#outbox", "is not sent yet")
	her.Click("#own .add-news")
	her.Fill("#another", "His wife is still there")
	her.Click("#choices [name=sos]")
	crew.See("#calls .feed .open", "His wife is still there")
	home.meddle.Store(nil)
	crew.See("#calls .feed .closed", "The caller says help has come")
	if !browsertest.Eval[bool](crew, `document.querySelector("#calls .feed .open")?.innerText.includes("His wife") === true`) {
		t.Error("her earlier end has closed her later plea")
	}
}
