//go:build full

package page_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// clickSettling clicks on a button as if it had only just moved, however long the machine takes.
func clickSettling(tab *browsertest.Tab, selector string) {
	tab.See(selector, "")
	gone(tab, "#bars [data-settling]")
	at := browsertest.Eval[[2]float64](tab, fmt.Sprintf(`((e) => (e.toggleAttribute("data-settling"),
		((box) => [box.x + box.width / 2, box.y + box.height / 2])(e.getBoundingClientRect())))(document.querySelector(%q))`, selector))
	tab.Do(chromedp.MouseClickXY(at[0], at[1]))
	browsertest.Eval[any](tab, fmt.Sprintf(`document.querySelector(%q)?.removeAttribute("data-settling"), 0`, selector))
}

func TestAnIgnoredClickOnSeeLeavesNoOtherCallChosen(t *testing.T) {
	_, p := newDesk(t)
	code := call.CodeOf(p.say(call.Body{Text: "Child on the roof", Device: "hers"})).String()
	desk := p.openDesk(laptop)
	choose(desk, code)
	p.say(call.Body{Text: "Trapped", Device: "his", Danger: call.Life})
	desk.See("#alerts", "Trapped")
	clickSettling(desk, "#alerts .ok")
	desk.See("#chosen", "Child on the roof")
	clickSettling(desk, "#alerts .see")
	desk.See("#chosen", "Choose a call")
	absent(t, desk, "#acts button")
}

func TestTheBarOfAlertsStaysWhereItWasScrolledTo(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	news := func(i int) {
		device := guest(fmt.Sprint("caller", i))
		p.say(call.Body{Act: call.Update, Call: p.say(call.Body{Text: "Wet", Device: device}), Text: fmt.Sprint("Rising ", i), Device: device})
		desk.See("#alerts", fmt.Sprint("Rising ", i))
	}
	for i := range 8 {
		news(i)
	}
	browsertest.Eval[any](desk, `document.querySelector("#bars").scrollTop = 150`)
	news(8)
	if top := browsertest.Eval[float64](desk, `document.querySelector("#bars").scrollTop`); top < 100 {
		t.Errorf("the bar has jumped to %v", top)
	}
}

func TestWordsThatAreTypedIntoNoFieldDoNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		chosen bool
		typed  string
	}{
		"no call is chosen":    {false, "nIs anyone there with a boat?\r"},
		"a call is chosen":     {true, "Who is a swimmer?\r"},
		"it begins with a key": {true, "Are you hurt?\r"},
	} {
		t.Run(name, func(t *testing.T) {
			_, p := newDesk(t)
			code := call.CodeOf(p.say(call.Body{Text: "Child on the roof", Device: "hers"})).String()
			p.signOnCrew("Boat 7")
			desk := p.openDesk(laptop)
			desk.Until(`document.querySelector("#crews").textContent.includes("Boat 7")`)
			if desk.See("#rows", code); c.chosen {
				choose(desk, code)
			}
			desk.Keys(c.typed)
			desk.See("#typing", "What you are typing goes nowhere")
			desk.Keys(kb.Escape)
			choose(desk, code)
			desk.Keys("nAre you hurt?\r")
			desk.See("#chosen .replies", "Are you hurt?")
			for _, body := range p.said() {
				if body.Act.Directs() || body.Act == call.Close {
					t.Errorf("the desk has said %s", body.Act)
				}
			}
		})
	}
}

func TestACodeChoosesItsOwnCallAndNoneThatQuotesIt(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	code := call.CodeOf(p.say(call.Body{Text: "Wet cellar", Device: guest("hers")})).String()
	p.say(call.Body{Text: "Next door to " + code, Device: guest("his"), Danger: call.Life})
	desk.See("#alerts", "Wet cellar")
	desk.See("#rows", "Next door")
	choose(desk, code)
	closeChosen(desk, "Pumped out")
	desk.Until(`!document.querySelector("#alerts").innerText.includes("Wet cellar")`)

	desk.Keys("/pumped\r")
	desk.See("#rows", "A closed call is under Ended")
	desk.Keys("6")
	desk.See("#rows", "Wet cellar")
}

func TestAListTakesAnotherInitialAfterAPause(t *testing.T) {
	_, p := newDesk(t)
	code := call.CodeOf(p.say(call.Body{Text: "Wet cellar", Device: guest("hers")})).String()
	desk := p.openDesk(laptop)
	desk.See("#rows", code)
	choose(desk, code)
	desk.Keys("dn")
	desk.Until(`document.querySelector("#options").value === "normal"`)
	time.Sleep(1200 * time.Millisecond) // after which the browser starts a new word
	desk.Keys("l\r")
	desk.See("#chosen", "set the danger to “low”")
}
