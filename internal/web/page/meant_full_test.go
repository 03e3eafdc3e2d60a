//go:build full

package page_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAResolvedPracticeCallWithholdsNoRealPosition(t *testing.T) {
	shelter, desk := newShelterAndDesk(t)
	startExercise(desk)
	her := shelter.openAs("", browsertest.Desktop, slowFix)
	her.See("#sos.practice", "")
	pressSOS(her)
	answer(desk, row(ownID(her)), call.Resolved)
	acknowledge(her, "resolved")
	her.Fill("#sos-text", "He really has fallen")
	for _, button := range []string{"#locate", "#real-sos", "#choices [name=sos]"} {
		her.Click(button)
	}
	her.See("#own > li:first-child", "really")
	browsertest.Eval[any](her, "fix(), 0")
	her.See("#own > li:first-child .place", "38.30000° N")
}

func TestALoneHemisphereAmongWordsIsOfferedFirst(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	for _, typed := range []string{"38.314, 76.421 W upstairs", "we are at 38.314 76.421 west", "W 76.421 38.314 upstairs", "-76.421, 38.314 N upstairs"} {
		her.Fill("#position", typed)
		her.Click("#position-choices button")
		her.See("#position-note", "Read as 38.31400° N, 76.42100° W")
	}
}

func TestThanksAfterHerOwnEndMakeNoNewCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	pressSOS(her)
	ownID(her)
	p.meddle.Store(new(hangUp))
	for _, button := range []string{"#own .end", "#choices [name=resolved]", "#own .end"} {
		her.Click(button)
	}
	sendNote(her, "Thank you")
	p.meddle.Store(nil)
	allSaved(her)
	for _, body := range p.said()[1:] {
		if body.Act != call.Resolved && body.Act != call.Note {
			t.Errorf("she has said %+v", body)
		}
	}
}

func TestThanksAfterARescueSendNoCrewBack(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her, crew := p.open(browsertest.Desktop), p.open(browsertest.Desktop)
	pressSOS(her)
	answer(crew, row(ownID(her)), call.Resolved)
	her.Click("#alerts .see")
	sendNoteBy(her, "No more help is needed", "Thank you")
	crew.See("#alerts", "Thank you")
	if got := p.awaitSaid("Thank you"); got.Act != call.Note {
		t.Errorf("she has said %+v", got)
	}
}

func TestAnsweredRequestsThatAreOvertakenRaiseNoAlarm(t *testing.T) {
	tab := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	// Each answer takes 5 s, and the next request is made before it comes.
	got := browsertest.Eval[string](tab, `import("/assets/polls.js").then(({Polls}) => {
		let now = 0;
		performance.now = () => now;
		const polls = new Polls();
		let ended = polls.begin();
		const verdicts = [true, true, true, false, false].map((answered) => {
			const earlier = ended;
			ended = polls.begin();
			now += 5000;
			return earlier(answered);
		});
		delete performance.now;
		return verdicts.join(" ");
	})`)
	if want := "overtaken overtaken overtaken overtaken late"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOldNewsHidesNoNewLifeInDanger(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	for i := range 25 {
		id := p.say(call.Body{Text: "Wet cellar", Device: fmt.Sprint(i)})
		p.say(call.Body{Act: call.Note, Call: id, Seq: 1, Text: "Later", Device: guest("boat")})
	}
	p.say(call.Body{Text: "Not breathing", Device: "hers", Danger: call.Life})
	desk.See("#alerts li:first-child", "Not breathing")
}

func TestTheDeskIsAlertedToWhatCameDuringItsUpgrade(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "Not breathing", Device: "hers"})
	desk := p.openDesk(laptop, `localStorage["floodlight.desk-plea"] = '{"newest":"0","unseen":""}'`)
	desk.See("#alerts", "Not breathing")
}
