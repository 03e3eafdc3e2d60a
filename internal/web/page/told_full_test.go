//go:build full

package page_test

import (
	"net/http"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestNoAlertOfTheDeskReplacesAnother(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "My father is unwell", Device: "hers"})
	desk := p.openDesk(laptop)
	p.say(call.Body{Act: call.Update, Call: id, Seq: 1, Text: "He has stopped breathing", Device: "hers"})
	p.say(call.Body{Act: call.Note, Call: id, Seq: 1, Text: "Engine dead", Name: "Boat 10", Device: guest("boat")})
	p.say(call.Body{Text: "Cat in a tree", Device: "his"})
	p.surge(1, 30)
	desk.See("#alerts", "New SOS: ")
	reload(desk)
	desk.Look("desk-alerts")
	desk.See("#alerts li:first-child", "Engine dead")
	acknowledge(desk, "He has stopped breathing")
	desk.See("#alerts li:first-child", "Cat in a tree")
	keyOnAlert(desk, "s")
	desk.See("#chosen", "Cat in a tree")
	desk.See("#alerts", "New SOS: ")
}

func TestKeysDoNotHideAHungNode(t *testing.T) {
	_, p := newDesk(t)
	desk, crew := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	p.meddle.Store(new(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }))
	browsertest.Eval[any](desk, `setInterval(() => document.querySelector("#stages button").click(), 500)`)
	browsertest.Eval[any](crew, `setInterval(() => document.querySelector("#search").dispatchEvent(new Event("input")), 500)`)
	desk.See("#away", "is not answering")
	crew.See("#links", "Not connected")
}

func TestACrewsOwnTurningBackRaisesNoAlert(t *testing.T) {
	t.Parallel()
	for name, acts := range map[string][]call.Act{"decline": {call.Withdraw}, "turn back": {call.OnMyWay, call.Withdraw}} {
		t.Run(name, func(t *testing.T) {
			_, boat, desk, id := withJob(t)
			for _, act := range acts {
				answer(boat, "#going ", act)
			}
			desk.See(deskRow(id), "declined")
			gone(boat, "#going li")
			reload(boat)
			boat.See(row(id), "Nobody is on the way")
			absent(t, boat, "#alerts li")
		})
	}
}

func TestACrewsNameCannotReverseAnAlarm(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	p.say(call.Body{Act: call.SignOn, Call: call.NoCall, Name: "\u2069\u202eقارب 7", Device: "boat"})
	desk := p.openDesk(laptop)
	assign(desk, id)
	desk.See(deskRow(id), "asked")
	p.clock.ahead.Add(int64(call.AcceptTime + time.Minute))
	desk.See("#alerts", "\u2068قارب 7\u2069: overdue at")
}

func TestNobodyFindsHerSafeDuringHerSOS(t *testing.T) {
	_, home, far := newPair(t)
	her, relative := home.openAs("", browsertest.Narrow), far.openAs("", browsertest.Narrow)
	for _, name := range []string{"María José Núñez", "Ana Núñez"} {
		her.Click("#views .open-safe")
		her.Fill("#safe-name", name)
		her.Click("#choices [name=safe]")
		her.See("#checked-in", name)
	}
	relative.Click("#help .open-seek")
	relative.Fill("#sought", "nunez")
	relative.See("#found li:nth-child(2)", "Núñez")
	her.Fill("#name", "Maria Nunez")
	pressSOS(her)
	relative.See("#found li:only-child", "Ana")
	her.See("#alerts", "You have an open SOS, and have said that María José Núñez is safe")
}

func TestAnOrderThatRepeatsOrMovesASentenceIsAlertedWhole(t *testing.T) {
	tab := newPhone(t, newMesh(t), "a", "").open(browsertest.Phone)
	const before = "Mill Lane is flooding. Leave now. Oak Street is at risk. Stay indoors."
	for _, now := range []string{
		"Mill Lane is flooding. Leave now. Oak Street is at risk. Leave now.", "Mill Lane is flooding. Stay indoors. Oak Street is at risk. Leave now.",
	} {
		if got := browsertest.Eval[string](tab, `import("/assets/difference.js").then((m) => m.difference("`+before+`", "`+now+`").added)`); got != now {
			t.Errorf("the alert of %q says %q", now, got)
		}
	}
}
