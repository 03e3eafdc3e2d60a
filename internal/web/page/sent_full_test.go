//go:build full

package page_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/api"
)

// awaitSaid waits until the node has sent a text, and returns its message.
func (p *phone) awaitSaid(text string) call.Body {
	p.t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		for _, body := range p.said() {
			if strings.Contains(body.Text, text) {
				return body
			}
		}
	}
	p.t.Fatalf("the node has not sent %q, only %+v", text, p.said())
	return call.Body{}
}

// guest is a device for which a desk's key does not vouch.
func guest(device string) string { return api.Crew.Device(device) }

// withJob is a crew that has been given a call, and has not answered.
func withJob(t *testing.T) (p *phone, boat, desk *browsertest.Tab, id floodlight.ID) {
	_, p = newDesk(t)
	boat = p.openAs("crew", browsertest.Phone)
	desk = giveJob(p, boat)
	id, _ = floodlight.ParseID(browsertest.Eval[string](boat, `document.querySelector("#going > li").dataset.key`)) // a zero one fails the test
	return p, boat, desk, id
}

// pick answers the crew's first job, and does not wait for the node.
func pick(boat *browsertest.Tab, act call.Act, note string) {
	boat.Click("#going .row")
	boat.Fill("#note", note)
	boat.Click("#choices [name=" + string(act) + "]")
}

func TestACloseDoesNotStandOverTheCallersNote(t *testing.T) {
	_, p := newDesk(t)
	desk, her := p.openDesk(laptop), p.openAs("", browsertest.Phone)
	sendSOS(her, "On the roof")
	choose(desk, call.CodeOf(ownID(her)).String())
	desk.Keys("c")
	her.Click("#own .end")
	sendNote(her, "NO, still here")
	desk.See("#alerts", "NO, still here")
	desk.Keys("\r")
	desk.See("#chosen", "had not seen the latest news")

	// A program, or the page of an earlier release, sends a plain note.
	id := p.say(call.Body{Text: "In the attic", Device: guest("his")})
	desk.Click(deskRow(id))
	desk.See("#chosen", "In the attic")
	desk.Keys("cNo answer")
	p.say(call.Body{Act: call.Note, Call: id, Seq: 1, Text: "Do not leave", Device: guest("his")})
	desk.See("#alerts", "Do not leave")
	desk.Keys("\r")
	desk.See("#sheet .warn", "Not closed. The caller has just written: Do not leave")
	desk.Click("#choices [name=do]")
	desk.See("#chosen .replies", "No answer")
}

func TestAStoppedAllClearGoesWithNoOtherNews(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Click("#life")
	sendSOS(her, "Chest pains")
	her.See("#own", "danger has passed")
	p.refusePosts(http.StatusInsufficientStorage)
	her.Click("#own button.link")
	sendSOS(her, "He is pale")
	her.Click("#outbox li:first-child .stop")
	p.meddle.Store(nil)
	allSaved(her)
	sendSOS(her, "He stopped breathing")
	for _, text := range []string{"He is pale", "He stopped breathing"} {
		if got := p.awaitSaid(text); got.Danger != call.Life {
			t.Errorf("%q went with the danger %q", text, got.Danger)
		}
	}
}

func TestTheDangerMovesWithADraftToTheNeighboursForm(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Fill("#sos-text", "Mr Ortiz is under water")
	for _, button := range []string{"#life", "#separate", "#choices [name=theirs]", "#choices [name=sos]"} {
		her.Click(button)
	}
	if got := p.awaitSaid("Ortiz"); got.Danger != call.Life {
		t.Errorf("the call is %+v", got)
	}
}

func TestASecondPersonsCallIsSentAsItWasShown(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Click("#life")
	her.Fill("#people", "17")
	sendSOS(her, "Water in the house")
	ownID(her)
	her.Fill("#sos-text", "Heart attack")
	her.Click("#sos")
	her.See("#sheet-subject", "Heart attack")
	shown := textOf(her, "#sheet-subject")
	her.Click("#choices [name=other]")
	got := p.awaitSaid("Heart attack")
	if strings.Contains(shown, "in danger") != (got.Danger == call.Life) || strings.Contains(shown, "17 people") != (got.People == 17) {
		t.Errorf("the sheet showed %q, and the call is %+v", shown, got)
	}
}

func TestSigningOffWaitsForEarlierAnswers(t *testing.T) {
	p, boat, desk, id := withJob(t)
	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/acts") {
			hangUp(w, r, node)
		}
		roles(w, r, node)
	}))
	pick(boat, call.OnMyWay, "Leaving now")
	boat.Click("#duty")
	boat.Click("#choices [name=off]")
	boat.See("#outbox", "Your signing off is not sent yet")
	p.serveRoles()
	allSaved(boat)
	p.awaitSaid("Leaving now")
	desk.See(deskRow(id), "declined: Boat 7")
}

func TestARefusedDetailDoesNotHoldAnSOS(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	her.Fill("#position", "geo:38.314,-76.421;u=2147483647")
	sendSOS(her, "On the roof")
	if got := p.awaitSaid("On the roof"); got.At == nil || got.WithinM != call.MaxWithinM {
		t.Errorf("the call is %+v", got)
	}
	his := p.open(browsertest.Desktop, `Date.now = () => 5e12`) // the node refuses a position from that year
	his.Fill("#position", mill)
	sendSOS(his, "In the attic")
	p.awaitSaid("In the attic\nPosition: 38.3")
}

func TestTheWordsOfARefusedAnswerStayInSight(t *testing.T) {
	p, boat, _, id := withJob(t)
	p.meddle.Store(new(hangUp))
	pick(boat, call.OnMyWay, "Gas leak at number 12")
	p.say(call.Body{Act: call.Cancel, Call: id, Seq: 1, Device: "hers"})
	p.serveRoles()
	allSaved(boat)
	reload(boat)
	boat.See("#alerts", call.CodeOf(id).String()+"\nAccept: on my way: Gas leak at number 12")
}

func TestARefusedJoinHoldsNoLaterAct(t *testing.T) {
	_, p := newDesk(t)
	id, other := p.say(call.Body{Text: "On the roof", Device: "hers"}), p.say(call.Body{Text: "On a roof", Device: "his"})
	desk := p.openDesk(laptop)
	for _, pair := range [][2]floodlight.ID{{other, id}, {id, other}} {
		desk.Click(deskRow(pair[0]))
		desk.See("#chosen > .card > .hint > .code", call.CodeOf(pair[0]).String())
		desk.Keys("j" + call.CodeOf(pair[1]).String())
		desk.Click("#choices [name=do]:enabled")
		gone(desk, deskRow(other))
	}
	desk.Keys("nStay there\r")
	desk.See("#chosen .replies", "Stay there")
	desk.See("#alerts", "was refused")
}

func TestAnActWaitsForARestoredNodeToGetItsCallBack(t *testing.T) {
	mesh := newMesh(t)
	p, far := newPhone(t, mesh, "desk", ""), newPhone(t, mesh, "far", "")
	restore := p.backUp(mesh, "desk")
	mesh.Connect("desk", "far")
	crew := p.open(browsertest.Desktop)
	crew.Click(row(far.say(call.Body{Text: "On the roof"})) + ".row")
	crew.Fill("#note", "A boat is coming")
	p.meddle.Store(new(hangUp))
	crew.Click("#choices [name=note]")
	mesh.Cut("desk", "far")
	p.restart(mesh, "desk", restore)
	crew.See("#outbox", "may come back")
	mesh.Connect("desk", "far")
	p.awaitSaid("A boat is coming")
}

func TestAnAbandonedNoteIsNotTheReasonForAClose(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk := p.openDesk(laptop)
	choose(desk, call.CodeOf(id).String())
	desk.Keys("nA boat is coming" + kb.Escape)
	desk.Click("#acts [name=close]")
	desk.Keys("\r")
	desk.See("#chosen", "Closed by")
	if text := textOf(desk, "#chosen"); strings.Contains(text, "boat") {
		t.Errorf("the call reads %q", text)
	}
}
