//go:build full

package page_test

import (
	"os"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func checkIn(tab *browsertest.Tab, name string) {
	tab.Click("#help .open-safe")
	tab.Fill("#safe-name", name)
	tab.Click("#choices [name=safe]")
	tab.See("#checked-in", name)
}

// seek waits until a search gives a check-in with no warning.
func seek(relative *browsertest.Tab, name string) {
	relative.Click("#help .open-seek")
	relative.Fill("#sought", name)
	relative.See("#found .good", "I am safe")
}

// wantWarned searches anew, and waits for a warning in place of the green.
func wantWarned(t *testing.T, relative *browsertest.Tab, name string) {
	t.Helper()
	relative.Fill("#sought", name)
	relative.See("#found .warn", "An SOS")
	absent(t, relative, "#found .good")
}

func TestHerSOSUnderAnotherFormOfHerNameWarnsARelative(t *testing.T) {
	_, home, far := newPair(t)
	his, relative := home.openAs("", browsertest.Desktop), far.openAs("", browsertest.Desktop)
	checkIn(his, "Robert Ray")
	seek(relative, "Robert Ray")
	his.Fill("#name", "Bob")
	pressSOS(his)
	wantWarned(t, relative, "robert")
}

func TestHerSOSAtASecondShelterWarnsARelative(t *testing.T) {
	_, home, far := newPair(t)
	relative := far.openAs("", browsertest.Desktop)
	checkIn(home.openAs("", browsertest.Desktop), "Ann Lee")
	seek(relative, "Ann Lee")
	her := far.openAs("", browsertest.Desktop) // another address has other storage, so only her name is the same
	her.Fill("#name", "Ann M. Lee")
	pressSOS(her)
	wantWarned(t, relative, "ann")
}

// Nothing ties that call to her check-in.
func TestARelativeIsToldThatANamelessSOSFromElsewhereWouldNotShow(t *testing.T) {
	_, home, far := newPair(t)
	relative := far.openAs("", browsertest.Desktop)
	checkIn(home.openAs("", browsertest.Desktop), "Ann Lee")
	pressSOS(far.openAs("", browsertest.Desktop))
	seek(relative, "Ann Lee")
	relative.See("#seek", "only as new as its time")
}

func TestHerSOSAfterAWipeWarnsARelative(t *testing.T) {
	mesh, home, far := newPair(t)
	her, relative := home.openAs("", browsertest.Desktop), far.openAs("", browsertest.Desktop)
	checkIn(her, "Ann Lee")
	seek(relative, "Ann Lee")
	home.restart(mesh, "home", os.RemoveAll)
	home.serveRoles()
	pressSOS(her)
	wantWarned(t, relative, "ann")
}

func TestADesksCloseDoesNotMakeHerSafeAgain(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	her, relative := shelter.openAs("", browsertest.Desktop), shelter.openAs("", browsertest.Desktop)
	checkIn(her, "Ann Lee")
	seek(relative, "Ann Lee")
	her.Fill("#name", "Ann Lee")
	pressSOS(her)
	answer(desk, row(ownID(her)), call.Close)
	her.See("#alerts", "Closed")
	wantWarned(t, relative, "ann")
	checkIn(her, "Ann Lee")
	relative.See("#found li:first-child .good", "I am safe")
}

func TestATelephoneNumberIsFoundHoweverItIsWritten(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	id := p.say(call.Body{Text: "On the roof, ring 7575550142", Device: "hers"})
	p.say(call.Body{Text: "In a car, ring 757-555-0143", Device: "his"})
	tab := p.open(browsertest.Desktop)
	tab.See("#calls .feed", "In a car")
	tab.Fill("#search", "757-555-0142")
	tab.See(row(id)[:len(row(id))-1]+":only-child", "On the roof")
	checkIn(tab, "Ann Lee 7575550142")
	seek(tab, "757-555-0142")
}
