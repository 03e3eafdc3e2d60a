//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestRowsKeepTheirPlacesUnderThePointer(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "Basement wet", Device: "hers", Place: "12 Mill Road"})
	desk := p.openDesk(laptop)
	desk.See("#rows", "Basement wet")
	browsertest.Eval[any](desk, `{ const move = () => document.querySelector("#rows").dispatchEvent(new Event("pointermove")); move(); window.aim = setInterval(move, 100) }`)
	grave := p.say(call.Body{Text: "Trapped", Device: "his", Danger: call.Life, People: 5})
	desk.See("#rows tr:nth-child(2)", "Trapped")
	browsertest.Eval[any](desk, "clearInterval(aim), 0")
	desk.See("#rows tr:first-child", "Trapped")

	p.say(call.Body{Act: call.Update, Call: id, Seq: 1, Text: "We have left", Device: "hers"})
	desk.See(deskRow(id), "Earlier: 12 Mill Road")
	choose(desk, call.CodeOf(grave).String())
	desk.Keys("j" + call.CodeOf(id).String())
	desk.Click("#choices [name=do]:enabled")
	desk.Click("#chosen .main")
	desk.See("#chosen > .entry", "A life is in danger · 5 people")
	desk.Resize(browsertest.Narrow)
	desk.Click("#panels [name=list]")
	desk.Until(`document.querySelector("#stages [name=overdue]").getBoundingClientRect().right <= innerWidth`)
}

// twoDesks are of one office, and linked.
func twoDesks(t *testing.T) (v *valley, main, spare *phone) {
	v, main = newDesk(t)
	spare = v.laptop("spare", roll.Setting{})
	trustAll([]*phone{main, spare}, main, spare)
	v.Connect("desk", "spare")
	return v, main, spare
}

func TestAnOrdersFormKeepsItsWork(t *testing.T) {
	v, p, other := twoDesks(t)
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	desk.Keys("oBoil water")
	desk.Fill("#order-lasts", "6")
	desk.Click("#back")
	desk.Keys("o")
	if got := value(desk, "#order-lasts"); got != "6" {
		t.Errorf("after Back, the order lasts %q", got)
	}
	browsertest.Eval[any](desk, `document.body.dispatchEvent(new KeyboardEvent("keydown", {key: "Enter", ctrlKey: true, bubbles: true}))`)
	update := func(tab *browsertest.Tab, text string) {
		tab.Click("#orders .update")
		tab.Fill("#order-text", text)
	}
	update(desk, "Boil it for a minute")
	spare.Keys("0")
	update(spare, "Boil all water")
	spare.Click("#choices [name=do]")
	desk.Until(`document.querySelector("#orders").textContent.includes("Boil all water")`)
	desk.Click("#choices [name=do]")
	desk.See("#sheet", "what it now says: Boil all water")
	desk.Click("#choices [name=do]")
	spare.See("#orders", "Boil it for a minute")

	v.Cut("desk", "spare")
	desk.Click("#orders .withdraw")
	desk.Click("#choices [name=do]")
	desk.See("#orders", "No order is in force")
	update(spare, "Drink none")
	spare.Click("#choices [name=do]")
	spare.See("#orders", "Drink none")
	v.Connect("desk", "spare")
	desk.See("#alerts", "An order that you withdrew is in force again")
}

func TestADeskHearsThatAnotherHasClosedItsCall(t *testing.T) {
	v, p, other := twoDesks(t)
	code := call.CodeOf(p.say(call.Body{Text: "On the roof", Device: guest("hers")})).String()
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	spare.See("#rows", code)
	v.Cut("desk", "spare")
	choose(spare, code)
	spare.Keys("cNo answer\r")
	spare.See("#chosen", "Closed by")
	choose(desk, code)
	desk.Keys("d\r")
	desk.See("#rows", "LIFE")
	v.Connect("desk", "spare")
	desk.See("#alerts", "Closed the call. No answer")
}

func TestTheReportHasThePeopleOfJoinedCallsAndAllThatTheDeskDid(t *testing.T) {
	p, _, desk, id := withJob(t)
	desk.Click("#chosen .unassign")
	code := call.CodeOf(p.say(call.Body{Text: "Trapped", Device: "his", People: 5})).String()
	choose(desk, code)
	desk.Keys("d\r")
	desk.Click("#acts [name=join]")
	desk.Keys(call.CodeOf(id).String())
	desk.Click("#choices [name=do]:enabled")
	allSaved(desk)
	report := browsertest.Eval[string](desk, `fetch("/v1/report?token=desk").then((answer) => answer.text())`)
	for _, want := range []string{"<td>people: 5", " assign Boat 7 by County EOC", " unassign Boat 7 by", " triage " + code + " life by"} {
		if !strings.Contains(report, want) {
			t.Errorf("the report lacks %q:\n%s", want, report)
		}
	}
}

func TestPracticeIsNotCountedAmongLivesAndPeople(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	p.say(call.Body{Text: "Trapped", Device: "hers", Danger: call.Life, People: 3})
	p.say(call.Body{Text: "A drill", Device: "his", Danger: call.Life, People: 32, Exercise: "ex-drill1"})
	desk.See("#totals", "2 open calls")
	if text := textOf(desk, "#totals"); !strings.Contains(text, "1 with a life") || !strings.Contains(text, "at least 3 people") {
		t.Errorf("the desk says %q", text)
	}
	desk.See("#alerts", "Practice")
}
