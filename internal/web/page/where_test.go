//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/browsertest"
)

const openRow = "#calls .feed .open "

func TestRowGivesTheAddressThatSheMovedTo(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Narrow)
	for _, address := range []string{"12 Elm St", "Lincoln School"} {
		her.Fill("#position", address)
		pressSOS(her)
		crew.See(firstRow, address)
	}
	crew.See(firstRow, "Now at: Lincoln School")
	sendSOS(her, "Bring insulin")
	crew.See(firstRow, "Bring insulin")
	if text := textOf(crew, firstRow); !strings.Contains(text, "Before the news: Lincoln School") || strings.Contains(text, "Elm") {
		t.Errorf("the row says %q", text)
	}
	crew.Look("address-row-narrow")
	crew.Click(firstRow + ".row")
	crew.See("#sheet .facts", "Position: Lincoln School")
	crew.See("#sheet .story li:last-child", "12 Elm St")
	crew.Look("address-narrow")
}

func TestNewCallDoesNotGiveAPositionThatSheMayHaveLeft(t *testing.T) {
	t.Parallel()
	for name, position := range map[string]string{"degrees": mill, "words": "12 Elm St"} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, newMesh(t), "a", "")
			her := p.open(browsertest.Desktop)
			her.Fill("#position", position)
			pressSOS(her)
			if name == "degrees" {
				sendSOS(her, "We left the house")
			}
			her.Click("#own .end")
			if name == "words" {
				her.Fill("#note", "We left the house")
			}
			her.Click("#choices [name=cancel]")
			her.Click("#own .dismiss")
			her.See("#position-note", "Is it still right?")
			for _, text := range []string{"The car is stuck", "Hurry"} {
				sendSOS(her, text)
				her.See("#own .open", text)
				her.See("#own .open", "Earlier position, may have left it: ")
				absent(t, her, "#own .facts")
			}
			her.Look("doubted-desktop")
			her.Click("#position-choices .still")
			her.Click("#send-update")
			her.See("#own .facts", "")
		})
	}
}

func TestPositionThatWasToFollowIsSentOrSheIsTold(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, slowFix)
	her.Fill("#position", mill)
	locateAndSend := func() {
		her.Click("#locate")
		pressSOS(her)
		allSaved(her)
	}
	locateAndSend()
	browsertest.Eval[any](her, "noFix(), 0")
	acknowledge(her, "Your position could not be found, so it was not sent")
	locateAndSend()
	browsertest.Eval[any](her, "fix(3000), 0")
	acknowledge(her, "A position was found, but not sent")
	locateAndSend()
	reload(her)
	her.Until("window.fix && (fix(), true)")
	her.See("#own .place", "38.30000° N, 76.40000° W")
}

func TestChangesDuringACallAreSentOrSaidToBeUnsent(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, slowFix)
	her.Fill("#position", mill)
	pressSOS(her)
	her.See("#own .place", "38.32400° N")
	her.Click("#locate")
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#own .place", "38.30000° N")
	her.See("#sos-summary", "Nothing new to add")

	her.Click("#moved")
	her.Fill("#people", "4")
	reload(her)
	her.See("#position-note", "Not sent yet")
	her.See("#sos-summary.warn", "Not sent yet: 4 people, your move")
	her.Click("#send-update")
	her.See("#own .facts", "Moved")
	her.See("#sos-summary", "Nothing new to add")
}

func TestNeighboursDetailsInHerOwnFormDoNotMoveHerCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.openAs("", browsertest.Narrow)
	her.Fill("#position", mill)
	her.Fill("#people", "2")
	sendSOS(her, "In the attic")
	hers := ownID(her)
	her.Fill("#sos-text", "Mr Lee cannot walk")
	her.Fill("#people", "1")
	her.Fill("#position", "9 Oak St")
	her.Click("#separate")
	her.See("#sheet", "Who is this about?")
	her.Look("whose-narrow")
	her.Click("#choices [name=theirs]")
	her.Click("#choices [name=sos]")
	her.See("#own > li:last-child", "Mr Lee cannot walk\n\n1 person\nPosition: 9 Oak St")
	sendSOS(her, "Hurry")
	her.See(row(hers), "Hurry")
	her.See(row(hers)+".facts", "2 people\n38.32400° N")
}

func TestSecondPersonOnAPhoneGetsACallOfTheirOwn(t *testing.T) {
	_, home, far := newPair(t)
	phone, crew := home.openAs("", browsertest.Narrow), far.open(browsertest.Phone)
	phone.Fill("#name", "Ann")
	sendSOS(phone, "Broken leg")
	ann := ownID(phone)
	phone.Fill("#name", "Bob")
	sendSOS(phone, "Chest pain")
	phone.See("#sheet", "Not sent yet: who needs help?")
	phone.Look("who-narrow")
	phone.Click("#choices [name=other]")
	crew.See("#calls-title", "2 open calls")
	phone.See("#own > li:last-child", "Chest pain\n\nBob")
	sendSOS(phone, "It hurts")
	crew.See(row(ann), "It hurts")
	crew.See(row(ann), "Ann")

	phone.Fill("#name", "Anne")
	pressSOS(phone)
	phone.Click("#choices [name=same]")
	crew.See(row(ann), "Anne")
}

func TestSecondPersonOnAPhoneNeedsNoOtherName(t *testing.T) {
	_, home, far := newPair(t)
	phone, crew := home.openAs("", browsertest.Narrow), far.open(browsertest.Phone)
	phone.Fill("#people", "4")
	phone.Fill("#position", mill)
	sendSOS(phone, "Broken leg")
	phone.See("#own", "Saved")
	phone.Fill("#sos-text", "Chest pain")
	phone.Click("#sos")
	phone.Look("again-narrow")
	phone.Click("#choices [name=other]")
	crew.See("#calls-title", "2 open calls")

	phone.Fill("#name", "Cy")
	phone.Fill("#sos-text", "No insulin")
	release := phone.Press("#sos")
	phone.See("#sheet", "already has an open call, with no name")
	release()
	phone.Click("#choices [name=other]")
	crew.See("#calls-title", "3 open calls")
	home.wantSaid("Broken leg", "Chest pain", "No insulin")
	if said := home.said(); said[1].People != 0 || said[1].At == nil || said[2].Name != "Cy" {
		t.Errorf("the others' calls are %+v", said[1:])
	}
}

func TestCallSaysWhichShelterItIsFrom(t *testing.T) {
	_, home, far := newPair(t)
	sendSOS(home.openAs("", browsertest.Phone), "Chest pain, cot 14")
	crew := far.open(browsertest.Desktop)
	crew.See(firstRow, station)
	crew.Click(firstRow + ".row")
	crew.See("#sheet .byline", "from "+station)
}

func TestTwoValuesAreShownAsADoubtUntilSheSettlesIt(t *testing.T) {
	mesh, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Phone)
	report := func(position, people string) {
		her.Fill("#position", position)
		her.Fill("#people", people)
		pressSOS(her)
		her.See("#own .facts", position)
		allSaved(her)
	}
	report("12 Elm St", "2")
	restore := home.backUp(mesh, "home")
	report("The church", "3")
	crew.See(firstRow, "The church")
	mesh.Cut("home", "far")
	home.restart(mesh, "home", restore)
	report("Lincoln School", "5")
	mesh.Connect("home", "far")
	crew.See(firstRow, "Two positions")
	crew.See(firstRow, " people or ")
	crew.Look("rivals-row-phone")
	crew.Click(firstRow + ".row")
	crew.See("#sheet .rivals", "Ask the caller which is right")
	if both := textOf(crew, "#sheet .rivals") + textOf(crew, "#sheet .facts"); !strings.Contains(both, "The church") || !strings.Contains(both, "Lincoln School") {
		t.Errorf("the call gives %q", both)
	}
	crew.Look("rivals-phone")
	her.See("#own .rivals", "Send an update to say which is right")
	her.Click("#send-update")
	crew.Until(`!document.querySelector("#sheet .rivals")`)
	crew.See("#sheet .facts", "5 people\nPosition: Lincoln School")
}

func TestCrewFindsTheLastCallerToSpeakAndAnAddress(t *testing.T) {
	_, home, far := newPair(t)
	her, crew := home.open(browsertest.Desktop), far.open(browsertest.Desktop)
	sendSOS(her, "92 Oak Street")
	answer(crew, firstRow, "on_my_way")
	for _, text := range []string{"192 Oak Street", "9 Oak Street"} {
		callFor(her, text)
	}
	crew.See("#calls-title", "3 open calls")
	sendSOS(her, "Bring insulin")
	acknowledge(crew, "Bring insulin")
	reload(crew)
	crew.See(firstRow, "Bring insulin")
	for _, search := range []string{"92 Oak Street", "", "insulin,"} {
		crew.Fill("#search", search)
		crew.Until(`document.querySelectorAll("#calls .feed > li").length === (document.querySelector("#search").value ? 1 : 3)`)
		crew.See(firstRow, "Bring insulin")
	}
}
