//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAlertGivesEveryUnreadUpdateWhole(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Narrow)
	sendSOS(her, "14 Mill Lane")
	answer(crew, firstRow, call.OnMyWay)
	crew.See("#going", "1 on the way")
	news := []string{"A live wire is down at the gate.", strings.Repeat("The water is rising. ", 20) + "Do not come by the lane.", "Hurry"}
	for _, text := range news {
		sendSOS(her, text)
	}
	crew.See("#alerts", strings.Join(news, "\n\n"))
	crew.Look("unread-narrow")
	if browsertest.Eval[bool](crew, `[...document.querySelectorAll("#alerts .said")].some((e) => e.scrollHeight > e.clientHeight + 2)`) {
		t.Error("some of the news is cut off")
	}
	crew.Click("#alerts .ok")
}

func TestAlertSaysWhoReallySpoke(t *testing.T) {
	phones := newChain(t)
	trustOnly(phones, phones[3])
	her := phones[0].open(browsertest.Phone)
	pressSOS(her)
	id := ownID(her)
	phones[1].say(call.Body{Act: call.OnMyWay, Call: id, Name: "✓ Verified: County EOC", Text: "Walk to the road"})
	her.See("#alerts", "a neighbour “✓ Verified: County EOC”: On the way, as a neighbour. Walk to the road")
	absent(t, her, "#alerts .verified, #alerts .enrolled")
	phones[3].say(call.Body{Act: call.OnMyWay, Call: id, Text: "Stay where you are"})
	her.See("#alerts .said:has(.verified)", "✓ Verified: County EOC: On the way. Stay where you are")
	her.Look("speakers-phone")
}

func TestCrewIsToldWhoElseComesAndGoes(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof", Device: "hers"})
	crew, other := far.open(browsertest.Phone), home.open(browsertest.Desktop)
	other.Fill("#name", "Boat 9")
	answer(crew, row(id), call.OnMyWay)
	answer(other, row(id), call.OnMyWay)
	acknowledge(crew, "Someone else is also going to this call\n\nBoat 9 (name not checked): On the way")
	answer(other, "#going ", call.OnMyWay) // which is no news
	answer(other, "#going ", call.Withdraw)
	acknowledge(crew, "Someone else has turned back from this call\n\nBoat 9 (name not checked): Turned back")
}

func TestCrewThatUndoesResolvedIsStillOnItsWay(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof"})
	crew := far.open(browsertest.Phone)
	answer(crew, row(id), call.OnMyWay)
	answer(crew, "#going ", call.Resolved)
	crew.See(firstRow, "1 says resolved")
	crew.Click(firstRow + ".row")
	crew.See("#choices [name=on_my_way]", "Undo resolved")
	crew.Click("#choices [name=on_my_way]")
	crew.See("#going", "1 on the way")
}

func sendNote(tab *browsertest.Tab, text string) { sendNoteBy(tab, "Send only the note", text) }

func sendNoteBy(tab *browsertest.Tab, button, text string) {
	tab.See("#choices [name=note]:disabled", button)
	tab.Fill("#note", text)
	tab.Click("#choices [name=note]")
}

func TestQuestionIsNoPromiseToCome(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.openAs("", browsertest.Narrow), far.openAs("crew", browsertest.Narrow)
	sendSOS(her, "On the roof")
	crew.Fill("#filter", "untaken")
	crew.Click(firstRow + ".row")
	sendNote(crew, "Which house number?")
	her.See("#alerts", "A helper: Note. Which house number?")
	her.See("#own .steps", "Nobody is on the way")
	her.Look("question-narrow")
	her.Click("#alerts .see")
	her.Look("own-sheet-narrow")
	sendNote(her, "Number 14")
	acknowledge(crew, "has news\n\nNumber 14")
	reload(crew)
	crew.See(firstRow, "Nobody is on the way")
	absent(t, crew, "#going li")
	her.See("#own .story", "Number 14")
	absent(t, her, "#alerts li")
}

func TestClaimThatDidNotKnowOfACloseIsUnconfirmed(t *testing.T) {
	mesh, home, far := newPair(t)
	trustAll([]*phone{home, far}, home)
	her, desk, crew := home.openAs("", browsertest.Phone), home.openAs("desk", browsertest.Desktop), far.open(browsertest.Phone)
	sendSOS(her, "On the roof")
	crew.See(firstRow, "On the roof")
	mesh.Cut("home", "far")
	answer(desk, firstRow, call.Close)
	answer(crew, firstRow, call.OnMyWay)
	desk.See(firstRow, "Closed by County EOC")
	answer(desk, firstRow, reopen)
	mesh.Connect("home", "far")
	desk.See(firstRow, "1 unconfirmed")
	desk.Fill("#filter", "untaken")
	reload(desk)
	desk.See(firstRow, "Nobody is on the way · 1 unconfirmed")
	her.See("#own .replies", "On the way (unconfirmed")
	her.See("#own .steps", "Nobody is on the way")
	acknowledge(crew, "You no longer count as on the way")
	answer(crew, firstRow, call.OnMyWay)
	her.See("#own .done", "1 helper says they are on the way")
}

func TestCloseThatWaitedEndsNoPleaThatTheDeskNeverSaw(t *testing.T) {
	_, home, far := newPair(t)
	trustAll([]*phone{home, far}, far)
	her, desk := home.open(browsertest.Desktop), far.open(browsertest.Desktop)
	sendSOS(her, "On the roof")
	desk.Click(firstRow + ".row")
	far.meddlePosts(hangUp)
	desk.Click("#choices [name=close]")
	sendSOS(her, "Nobody came")
	desk.See(firstRow, "Nobody came")
	far.meddle.Store(nil)
	her.See("#own .open", "had not seen the latest news, so it is still open")
}
