//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestReopenedCallAlertsAllWhoKnewItClosed(t *testing.T) {
	phones := newChain(t)
	trustAll(phones, phones[2])
	id := phones[0].say(call.Body{Text: "In the car by the bridge"})
	crew, desk := phones[3].open(browsertest.Phone), phones[2].open(browsertest.Desktop)
	answer(crew, row(id), call.OnMyWay)
	desk.See(row(id), "1 on the way")
	answer(desk, row(id), call.Close)
	acknowledge(crew, "A call that you answered has closed\n\nClosed by County EOC")
	crew.Click("#going .dismiss")
	desk.See(row(id), "Closed by County EOC")
	absent(t, desk, "#alerts li")
	// This browser of the desk's has had nothing to do with the call.
	relief := phones[2].open(browsertest.Desktop)
	reload(crew)

	phones[0].say(call.Body{Act: call.Update, Call: id, Text: "Still here"})
	crew.See("#alerts", "is open again\n\nStill here\n\nYou no longer count as on the way.")
	crew.Look("reopened-phone")
	for _, tab := range []*browsertest.Tab{desk, relief, crew} {
		acknowledge(tab, "is open again\n\nStill here")
		tab.See(row(id), "Open again · Nobody is on the way")
	}
	absent(t, crew, "#going li")
	answer(crew, row(id), call.OnMyWay)
	desk.See(row(id), "1 on the way")
	crew.See("#going", "In the car")
}

func TestCrewIsToldOfACloseThatItsPageNeverSaw(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p)
	id := p.say(call.Body{Text: "Two on the roof", Device: "hers"})
	p.say(call.Body{Act: call.Update, Call: id, Text: "Rising", Device: "hers"})
	crew := p.openAs("crew", browsertest.Phone)
	for range 2 {
		answer(crew, "#calls "+strings.TrimPrefix(row(id), "main "), call.OnMyWay)
		crew.See("#going", "1 on the way")
		absent(t, crew, "#alerts li")
		closing := call.Body{Act: call.Close, Call: id} // by a desk that has not seen her news
		p.await(func(v *index.View) bool { c, _ := v.Call(id, 0); closing.Seq = c.NextSeq; return true })
		p.say(closing)
		acknowledge(crew, "You no longer count as on the way.")
	}
}

func TestDeskIsToldOfAReopeningAfterAnEarlierUndo(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p)
	id := p.say(call.Body{Text: "Practice", Device: "hers"})
	p.say(call.Body{Act: call.Close, Call: id, Seq: 1})
	p.say(call.Body{Act: call.Withdraw, Reopen: true, Call: id, Seq: 2})
	desk := p.open(browsertest.Desktop)
	desk.See(row(id), "Open again")
	absent(t, desk, "#alerts li")
	p.say(call.Body{Act: call.Close, Call: id, Seq: 3, Device: "the spare"})
	p.say(call.Body{Act: call.Update, Call: id, Text: "This is real now", Device: "hers"})
	desk.See("#alerts", "is open again\n\nThis is real now")
}

func TestAnyBrowserOfTheOfficeReopens(t *testing.T) {
	phones := newChain(t)
	trustAll(phones, phones[2], phones[3])
	caller, first := phones[0].open(browsertest.Phone), phones[2].open(browsertest.Desktop)
	pressSOS(caller)
	for _, p := range phones[2:] { // another browser of the same desk, and then the spare desk
		first.See(firstRow, "Nobody is on the way")
		answer(first, firstRow, call.Close)
		acknowledge(caller, "Your SOS: Closed by County EOC")
		second := p.open(browsertest.Desktop)
		second.See(firstRow, "Closed by County EOC")
		answer(second, firstRow, reopen)
		acknowledge(caller, "Your SOS: Open again")
		acknowledge(first, "Reopened the call")
		second.See(firstRow, "Open again")
		absent(t, second, "#alerts li")
	}
}

func TestAlertsSayWhatChanged(t *testing.T) {
	phones := newChain(t)
	caller, crew, other := phones[0].open(browsertest.Desktop), phones[3].open(browsertest.Phone), phones[2].open(browsertest.Desktop)
	caller.Fill("#sos-text", "In the attic")
	caller.Fill("#people", "2")
	pressSOS(caller)
	other.Fill("#name", "Boat 9")
	answer(crew, "#calls .feed ", call.OnMyWay)
	acknowledge(caller, "Your SOS: 1 on the way\n\nA helper: On the way")

	caller.Fill("#people", "5")
	caller.Click("#send-update")
	crew.See("#alerts", "has news\n\nNow 5 people\n\nIn the attic")
	caller.Fill("#position", "38.5, -76.5")
	caller.Click("#send-update")
	crew.See("#alerts", "has news\n\nNow 5 people\n\nNew position\n\nIn the attic")
	crew.Look("changed-phone")
	acknowledge(crew, "New position")

	other.See(firstRow, "New position")
	other.Click(firstRow + ".row")
	other.Fill("#note", "We have them")
	other.Click("#choices [name=resolved]")
	acknowledge(crew, "Someone else says that a call you are going to is resolved\n\nBoat 9 (name not checked): Says it is resolved. We have them\n\nIn the attic")
	acknowledge(caller, "Someone says that your call is resolved")
	answer(crew, "#going ", call.Withdraw)
	caller.See("#alerts strong", "Your SOS: Open · 1 says resolved")
	acknowledge(caller, ": Turned back")
	answer(other, firstRow, call.Withdraw)
	acknowledge(caller, "Your SOS: Nobody is on the way\n\nBoat 9 (name not checked): No longer says it is resolved")
}

func TestDoubleTapDismissesOneThing(t *testing.T) {
	phones := newChain(t)
	crew := phones[3].open(browsertest.Phone)
	var ends []call.Body
	for i := range 3 {
		id := phones[0].say(call.Body{Text: fmt.Sprint("House ", i)})
		answer(crew, row(id), call.OnMyWay)
		ends = append(ends, call.Body{Act: call.Cancel, Call: id})
	}
	for _, end := range ends {
		phones[0].say(end)
	}
	crew.See("#alert-count", "3 alerts")
	for _, list := range []string{"#alerts li", "#going > li"} {
		if left := doubleTap(crew, list+" button:last-child:not(.row)", list); left != 2 {
			t.Errorf("a double tap left %d of 3 in %s", left, list)
		}
		for browsertest.Eval[bool](crew, `!!document.querySelector("#alerts li")`) {
			crew.Click("#alerts .ok")
		}
	}
}

// doubleTap taps twice on one spot, in one turn of the page, so that a busy machine cannot part the taps. It counts what is left.
func doubleTap(tab *browsertest.Tab, button, items string) int {
	return browsertest.Eval[int](tab, fmt.Sprintf(`(async () => { for (;; await new Promise((wake) => setTimeout(wake, 25))) {
		const e = document.querySelector(%q), box = e.getBoundingClientRect(), under = () => document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2);
		if (under() !== e) continue;
		under().click(); under().click();
		return document.querySelectorAll(%q).length } })()`, button, items))
}

func TestLapsedClaimIsToldAndCanBeRenewed(t *testing.T) {
	phones := newChain(t)
	caller, crew, desk := phones[0].open(browsertest.Phone), phones[3].open(browsertest.Desktop), phones[2].open(browsertest.Desktop)
	pressSOS(caller)
	crew.Fill("#name", "Boat 7")
	answer(crew, firstRow, call.OnMyWay)
	acknowledge(caller, "1 on the way")
	desk.Fill("#filter", "untaken")
	desk.See("#calls .empty", "No call matches")

	for _, p := range phones {
		p.clock.ahead.Store(int64(call.ClaimTime) * 11 / 10)
	}
	desk.See(firstRow, "Answer lapsed · Nobody is on the way")
	caller.See("#own .replies", "On the way (lapsed")
	caller.Look("lapsed-phone")
	acknowledge(caller, "Boat 7 (name not checked): Has not said again that they are coming.")
	crew.See("#alerts", "Are you still on your way?")
	crew.Click("#alerts .see")
	crew.See("#sheet", "You no longer count as on the way")
	crew.See("#choices [name=on_my_way]", "Still on my way")
	crew.Click("#choices [name=on_my_way]")
	acknowledge(caller, "Your SOS: 1 on the way")
	phones[3].wantSaid("on_my_way:", "on_my_way:")
}

func TestScrolledListTellsOfACallThatWasTurnedBackFrom(t *testing.T) {
	phones := newChain(t)
	id := phones[1].say(call.Body{Text: "On the roof"})
	phones[2].say(call.Body{Act: call.OnMyWay, Call: id, Seq: 1})
	for i := range 15 {
		phones[0].say(call.Body{Text: fmt.Sprint("House ", i)})
	}
	tab := phones[3].open(browsertest.Desktop)
	tab.See(row(id), "1 on the way")
	tab.Fill("#filter", "untaken")
	tab.Until(`document.querySelectorAll("#calls .feed > li").length === 15 && !document.querySelector("` + strings.ReplaceAll(row(id), `"`, "'") + `")`)
	browsertest.Eval[int](tab, `document.querySelector("#calls").scrollTop = 300`)
	phones[2].say(call.Body{Act: call.Withdraw, Call: id, Seq: 2})
	tab.See("#calls .more", "Show 1 new")
	tab.Click("#calls .more")
	tab.See(row(id), "Nobody is on the way")
}

func TestScriptsAnswerGivesNoPowerOverHerCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	id := p.say(call.Body{Text: "In the attic", Device: "her phone"})
	p.say(call.Body{Act: call.OnMyWay, Call: id})
	tab := p.open(browsertest.Desktop)
	tab.See(firstRow, "1 on the way")
	answer(tab, firstRow, call.Resolved)
	tab.See(firstRow, "1 on the way · 1 says resolved")
	tab.See("#calls-title", "1 open call")
}

func TestBarMovesNoButtonOfTheSheet(t *testing.T) {
	t.Parallel()
	for name, screen := range map[string]browsertest.Screen{"narrow": browsertest.Narrow, "desktop": browsertest.Desktop} {
		t.Run(name, func(t *testing.T) {
			_, p, _ := newPair(t)
			tab := p.open(screen)
			tab.See("#links", "1 phone in reach")
			tab.Click("#sos")
			release := tab.Press("#choices [name=sos]")
			p.meddle.Store(new(hangUp))
			tab.See("#conditions", "not answering")
			release()
			p.meddle.Store(nil)
			allSaved(tab)
			p.wantSaid("SOS")
		})
	}
}

func TestCrewThatTurnsBackAndGoesAfterAllIsToldOfTheEnd(t *testing.T) {
	_, home, far := newPair(t)
	id := home.say(call.Body{Text: "On the roof"})
	crew := far.open(browsertest.Desktop)
	answer(crew, row(id), call.OnMyWay)
	crew.See("#going", "1 on the way")
	far.meddle.Store(new(hangUp))
	for _, act := range []string{"withdraw", "on_my_way"} {
		crew.Click("#going .row")
		crew.Click("#choices [name=" + act + "]")
	}
	home.say(call.Body{Act: call.Cancel, Call: id})
	far.await(func(v *index.View) bool { c, _ := v.Call(id, 0); return c.State == call.StateCancelled })
	far.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method != http.MethodPost {
			hangUp(w, r, node)
		}
		node.ServeHTTP(w, r)
	}))
	allSaved(crew)
	far.meddle.Store(nil)
	crew.See("#alerts", "A call that you answered has closed")
}

func TestButtonThatABarMovesIgnoresTaps(t *testing.T) {
	_, p, _ := newPair(t)
	tab := p.open(browsertest.Phone)
	tab.See("#links", "1 phone in reach")
	tab.Click("#sos")
	tab.Until(`!document.querySelector("[data-settling]")`)
	// However slow the machine, the page's wait outlasts the look.
	browsertest.Eval[any](tab, `{ const wait = setTimeout; setTimeout = (then, ms) => wait(then, ms === 700 ? 600_000 : ms) } 0`)
	p.meddle.Store(new(hangUp))
	tab.See("#conditions", "not answering")
	absent(t, tab, "#back:not([data-settling]), #choices [data-settling]")
}

func TestEarlierNewsThatComesLateIsToldAndUndoesAClose(t *testing.T) {
	_, home, far := newPair(t)
	trustAll([]*phone{home, far}, far)
	tab := far.open(browsertest.Desktop)
	taken, closed := home.say(call.Body{Text: "At the mill"}), home.say(call.Body{Text: "At the school"})
	news := func(body call.Body) {
		for _, id := range []floodlight.ID{taken, closed} {
			body.Act, body.Call = call.Update, id
			home.say(body)
		}
	}
	news(call.Body{Seq: 2, Text: "Hurry"})
	tab.See(row(taken), "Hurry")
	tab.See(row(closed), "Hurry")
	answer(tab, row(taken), call.OnMyWay)
	answer(tab, row(closed), call.Close)
	tab.See(row(closed), "Closed by County EOC")
	absent(t, tab, "#alerts li")
	news(call.Body{Seq: 1, At: &call.Position{Lat: 38.4, Lon: -76.5}})
	tab.See("#alerts", "has only now arrived.\nNew position\n\nAt the mill")
	tab.See(row(closed), "Open again")
}
