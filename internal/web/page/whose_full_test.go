//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestALostAnswerDoesNotMakeASecondPersonsCallHers(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	sendSOS(her, "Basement is wet")
	ann := ownID(her)
	p.meddlePosts(loseAnswer)
	her.Fill("#sos-text", "Chest pain")
	click(her, "#sos", "#choices [name=other]")
	her.See("#own", "Chest pain")
	p.meddle.Store(nil)
	allSaved(her)
	sendSOS(her, "I got out")
	allSaved(her)
	p.wantSaid("Basement is wet", "Chest pain", "update:I got out")
	if got := p.awaitSaid("I got out"); got.Call != ann {
		t.Errorf("her news is %+v", got)
	}
}

func TestARealCallIsNotTakenForABlankOneThatWasStopped(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	p.meddlePosts(hangUp)
	pressSOS(her)
	her.Click("#outbox .stop")
	p.meddlePosts(loseAnswer)
	her.Fill("#position", "12 Mill Road")
	sendSOS(her, "12 Mill Road")
	ownID(her)
	p.meddle.Store(nil)
	allSaved(her)
	if said := p.said(); len(said) != 1 {
		t.Errorf("she has said %+v", said)
	}
}

func TestTwoTabsThatSendAtOneInstantMakeOneCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	first := p.open(browsertest.Desktop)
	first.Fill("#sos-text", "On the roof")
	first.Click("#sos")
	second := first.Another(p.url, browsertest.Desktop)
	second.See("#fingerprint", p.Status().Fingerprint)
	second.Click("#sos")
	second.See("#choices [name=sos]", "")
	before := browsertest.Eval[string](second, "JSON.stringify(localStorage)")
	first.Until(fmt.Sprintf(`localStorage["floodlight.next-key"] === (%s)["floodlight.next-key"]`, before))
	browsertest.Eval[any](first, `document.querySelector("#choices [name=sos]").click(), 0`)
	p.awaitSaid("On the roof")
	second.See("#own", "On the roof")
	allSaved(second)
	first.Close()
	// The second tab acts on storage as it was before the first had sent.
	browsertest.Eval[any](second, fmt.Sprintf(`localStorage.clear(), Object.assign(localStorage, %s), document.querySelector("#choices [name=sos]").click(), 0`, before))
	allSaved(second)
	p.wantSaid("On the roof")

	endCall(second, "#own ", call.Cancel)
	second.Click("#own .dismiss")
	sendSOS(second, "On the roof")
	allSaved(second)
	p.wantSaid("On the roof", "cancel:", "On the roof")
}

func TestAPositionFollowsASecondPersonsCall(t *testing.T) {
	mesh := newMesh(t)
	for _, saved := range []bool{true, false} {
		p := newPhone(t, mesh, fmt.Sprint(saved), "")
		her := p.open(browsertest.Desktop, slowFix)
		sendSOS(her, "Broken leg")
		ownID(her)
		her.Click("#locate")
		if !saved {
			p.refusePosts(http.StatusInsufficientStorage)
		}
		her.Fill("#sos-text", "Chest pain")
		click(her, "#sos", "#choices [name=other]")
		if saved {
			allSaved(her)
		}
		browsertest.Eval[any](her, "fix(), 0")
		p.meddle.Store(nil)
		her.Until(`document.querySelectorAll("#own > li:has(.place)").length === 2`)
	}
}

func TestANeighboursCallDoesNotMoveHerBack(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop, slowFix)
	her.Fill("#position", mill)
	sendSOS(her, "Water is coming in")
	ownID(her)
	her.Click("#locate")
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#own .place", "38.30000° N")
	her.Fill("#sos-text", "Mr Diaz cannot walk")
	her.Fill("#position", "40 Oak Lane")
	click(her, "#separate", "#choices [name=theirs]", "#choices [name=sos]")
	sendSOS(her, "Baby is cold")
	if got := p.awaitSaid("Baby"); got.At == nil || got.At.Lat != 38.3 {
		t.Errorf("her news is %+v", got)
	}
}

// calledAgain is a desk at which a caller who never moved has called again, after news and a close.
func calledAgain(t *testing.T) (p *phone, desk *browsertest.Tab) {
	_, p = newDesk(t)
	desk, her := p.openDesk(laptop), p.openAs("", browsertest.Desktop)
	her.Fill("#position", mill)
	sendSOS(her, "On the roof")
	choose(desk, call.CodeOf(ownID(her)).String())
	sendSOS(her, "Baby is cold")
	desk.See("#chosen", "Baby is cold")
	desk.Keys("c\r")
	her.See("#again", "On the roof")
	sendSOS(her, "Still here")
	desk.See("#rows", "Still here")
	return p, desk
}

func TestCallingAgainDoesNotSayThatSheHasMoved(t *testing.T) {
	p, desk := calledAgain(t)
	desk.See("#rows", "Earlier:")
	if browsertest.Eval[bool](desk, `import("/assets/node.js").then(({request}) => request("/v1/desk")).then(({value: {calls: [c]}}) => c.moved === true || !c.at)`) {
		t.Error("she has never moved, and her call has no pin")
	}
	crew := p.openAs("crew", browsertest.Desktop)
	crew.See(firstRow, "Still here")
	crew.Click(firstRow + ".row")
	crew.See("#sheet .facts", "38.32400° N")
	crew.See("#sheet .facts", "before the latest news")
}

func inNamedZone(name string, offsetMinutes int) string {
	return fmt.Sprintf(`Date.prototype.getTimezoneOffset = () => %d;
		{ const resolved = Intl.DateTimeFormat.prototype.resolvedOptions;
		Intl.DateTimeFormat.prototype.resolvedOptions = function () { return {...resolved.call(this), timeZone: %q} } }`, -offsetMinutes, name)
}

func TestThePlaceThatSheMeansIsOfferedFirst(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	for zone, cases := range map[string][][2]string{
		inNamedZone("America/New_York", -300): {
			{"Route 5 38.314, -76.421", "38.31400° N, 76.42100° W"}, {"piso 2 38,314 -76,421", "38.31400° N, 76.42100° W"},
			{"Route 5 38.314 N, 76.421 W by the barn", "38.31400° N, 76.42100° W"}, {"barn at N 38 18.84 W 76 25.26", "38.31400° N, 76.42100° W"},
			{"38 18 50.4 N 76.421 W by the barn", "38.31400° N, 76.42100° W"}, {"38 18.84 N 76.421 W", "38.31400° N, 76.42100° W"},
			{"38.314, 76.421 west side", "38.31400° N, 76.42100° W"}, {"38.314, 76.421 east side", "38.31400° N, 76.42100° W"},
		},
		inNamedZone("Europe/Berlin", 60):       {{"52.52, 13.405 west side", "52.52000° N, 13.40500° E"}, {"52.52, 13.405 south side", "52.52000° N, 13.40500° E"}},
		inNamedZone("Australia/Sydney", 600):   {{"33.87, 151.21", "33.87000° S, 151.21000° E"}},
		inNamedZone("America/Sao_Paulo", -180): {{"23.55, -46.63", "23.55000° S, 46.63000° W"}, {"23.55, 46.63", "23.55000° S, 46.63000° W"}},
	} {
		her := p.open(browsertest.Desktop, zone)
		for _, c := range cases {
			her.Fill("#position", c[0])
			offered := browsertest.Eval[[]string](her, `[...document.querySelectorAll("#position-choices button")].map((b) => b.textContent.split(" (")[0].split(" ±")[0])`)
			if slices.Index(offered, c[1]) != 0 {
				t.Errorf("%q offers %q, want %s first", c[0], offered, c[1])
			}
		}
		her.Close()
	}
}

func TestSheIsAlertedWhenAnotherEndsHerCallAsItsCaller(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	sendSOS(her, "On the roof")
	p.say(call.Body{Act: call.Cancel, Call: ownID(her), Seq: 1, Device: p.said()[0].Device})
	her.See("#alerts", "Ended in your name")
	acknowledge(her, "send SOS again")
	gone(her, "#alerts li")
}

func TestWordsCanBeLeftOutWhileHerEndWaits(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	sendSOS(her, "On the roof")
	ownID(her)
	p.meddlePosts(hangUp)
	endCall(her, "#own ", call.Resolved)
	her.Click("#afresh")
	sendSOS(her, "The boat capsized")
	p.meddle.Store(nil)
	allSaved(her)
	if got := p.awaitSaid("capsized"); got.Text != "The boat capsized" {
		t.Errorf("the call is %+v", got)
	}
}
