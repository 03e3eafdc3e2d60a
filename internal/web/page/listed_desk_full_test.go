//go:build full

package page_test

import (
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestADuplicateThatIsClosedAloneCanBeFoundAndReopened(t *testing.T) {
	t.Parallel()
	for name, mainEnds := range map[string]bool{"of an open call": false, "of a cancelled call": true} {
		t.Run(name, func(t *testing.T) {
			_, p := newDesk(t)
			main := p.say(call.Body{Text: "Basement wet", Device: "hers", People: 1})
			id := p.say(call.Body{Text: "Trapped in the attic", Device: "his", Danger: call.Life, People: 6})
			desk := p.openDesk(laptop)
			desk.Click(deskRow(id))
			joinInto(desk, id, main)
			desk.See(deskRow(main), "2 calls")
			desk.See("#chosen", "A duplicate of")
			if mainEnds {
				p.say(call.Body{Act: call.Cancel, Call: main, Seq: 1, Device: "hers"})
				desk.See(deskRow(id), "LIFE")
			}
			desk.Keys("c")
			if !mainEnds {
				desk.See("#sheet-effect", "The row of "+call.CodeOf(main).String()+" will lose its words, danger and people")
			}
			desk.Keys("\r")
			desk.See("#chosen", "Closed by")
			desk.Keys("6")
			desk.See(deskRow(id), "closed")
			report := browsertest.Eval[string](desk, `fetch("/v1/report?token=desk&format=text").then((answer) => answer.text())`)
			if want := "- " + call.CodeOf(id).String() + "\n    Danger: LIFE\n    State: closed"; !strings.Contains(report, want) {
				t.Errorf("the report lacks %q:\n%s", want, report)
			}
			desk.Keys("r\r")
			desk.Click("#stages [name=open]")
			desk.See("#rows tr:not(.ended)", "LIFE")
		})
	}
}

func TestAJoinOfARealCallToPracticeIsRefusedWithItsReason(t *testing.T) {
	_, p := newDesk(t)
	id, drill := p.say(call.Body{Text: "On the roof", Device: "hers"}), p.say(call.Body{Text: "A drill", Device: "his", Exercise: "ex-drill1"})
	desk := p.openDesk(laptop)
	desk.See(deskRow(drill), "Practice")
	choose(desk, call.CodeOf(id).String())
	desk.Keys("j" + call.CodeOf(drill).String())
	desk.Click("#choices [name=do]:enabled")
	desk.See("#alerts", "one of the calls is real, and one is practice")
	allSaved(desk)
}

func TestADeskHearsThatAnotherHasClosedTheCallThatItAssigned(t *testing.T) {
	v, p, other := twoDesks(t)
	id := p.say(call.Body{Text: "On the roof", Device: guest("hers")})
	desk, spare, boat := p.openDesk(laptop), other.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	spare.See(deskRow(id), "On the roof")
	v.Cut("desk", "spare")
	direct(spare, id, `{act: "close", text: "No answer"}`)
	signOn(boat, "Boat 11")
	assign(desk, id)
	acknowledge(boat, "A job for you")
	answer(boat, "#going ", call.OnMyWay)
	v.Connect("desk", "spare")
	desk.See("#alerts", "Closed the call. No answer")
	boat.See("#alerts", "No answer")
}

func TestAnOrdersFormKeepsItsAreaAndPriority(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	desk.Keys("oLeave now")
	desk.Fill("#order-priority", "-1")
	for i, corner := range [][2]float64{{.4, .3}, {.6, .3}, {.5, .7}} {
		tapMap(desk, "#map", corner[0], corner[1])
		desk.See("#order-area", []string{"1 corner", "2 corners", "3 corners"}[i])
	}
	desk.Click("#back")
	reload(desk)
	desk.See("#totals", "open call")
	desk.Keys("o")
	desk.See("#order-area", "3 corners")
	if got := value(desk, "#order-priority"); got != "-1" {
		t.Errorf("the priority is %q", got)
	}
}

func TestTheAlertOfAnOrderThatFailedNamesItAndEndsOnceItIsSent(t *testing.T) {
	_, p, other := twoDesks(t)
	desk, spare := p.openDesk(laptop), other.openDesk(laptop)
	desk.Keys("oBoil water")
	desk.Click("#choices [name=do]")
	desk.Click("#orders .update")
	desk.Fill("#order-text", "Boil it for a minute")
	spare.Keys("0")
	spare.Click("#orders .update")
	spare.Fill("#order-text", "Boil all water")
	spare.Click("#choices [name=do]")
	desk.Until(`document.querySelector("#orders").textContent.includes("Boil all water")`)
	desk.Click("#choices [name=do]")
	desk.See("#sheet", "what it now says")
	desk.See("#alerts", "Boil it for a minute")
	desk.Click("#choices [name=do]")
	spare.See("#orders", "Boil it for a minute")
	desk.Until(`!document.querySelector("#alerts").textContent.includes("Not sent")`)
}

func TestTheReportOutlastsAReload(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk := p.openDesk(laptop)
	desk.See("#rows", "On the roof")
	browsertest.Eval[int](desk, `{ const open = window.open; window.open = (address) => (window.report = open(address)) } 0`)
	desk.Click("#report")
	shows := func(text string) {
		desk.Until(`report.document.body?.textContent.includes("` + text + `") && !report.location.href.includes("token")`)
	}
	shows("On the roof")
	p.say(call.Body{Text: "In a car", Device: "his"})
	desk.See("#rows", "In a car")
	browsertest.Eval[any](desk, "report.location.reload(), 0")
	shows("In a car")
	if border := browsertest.Eval[string](desk, `report.getComputedStyle(report.document.querySelector("td")).borderTopStyle`); border != "solid" {
		t.Errorf("the report's cells have the border %q", border)
	}

	roles := *p.meddle.Load()
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.URL.Path == "/v1/report" {
			hangUp(w, r, node)
		}
		roles(w, r, node)
	}))
	browsertest.Eval[any](desk, "report.location.reload(), 0")
	shows("did not answer")
}
