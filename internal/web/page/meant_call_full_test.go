//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAnIgnoredClickOrKeyLeavesNoOtherCallChosen(t *testing.T) {
	t.Parallel()
	for within, action := range map[string]string{
		"#rows tr": `(({x, y}) => document.elementFromPoint(x + 4, y + 4).click())(document.querySelector("#rows td").getBoundingClientRect())`,
		"#alerts":  `dispatchEvent(new KeyboardEvent("keydown", {key: "s"}))`,
	} {
		t.Run(within, func(t *testing.T) {
			_, p := newDesk(t)
			p.say(call.Body{Text: "Child on the roof", Device: "hers"})
			desk := p.openDesk(laptop)
			desk.See("#rows", "Child on the roof")
			browsertest.Eval[any](desk, `document.querySelector("#rows td").click()`)
			desk.See("#chosen", "Child on the roof")
			wait := atOnce(desk, within, "Trapped", action)
			p.say(call.Body{Text: "Trapped", Device: "his", Danger: call.Life})
			wait()
			desk.See("#chosen", "Choose a call")
			absent(t, desk, "#acts button")
		})
	}
}

func TestOneKAcknowledgesAllNewCallsThatHaveBeenOnShow(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	p.surge(1, 5)
	desk.See("#alerts", "New SOS: 5 calls")
	browsertest.Eval[any](desk, `import("/assets/dom.js").then(({reactionMs}) => new Promise((wake) => setTimeout(wake, reactionMs + 10)))`)
	keyOnAlert(desk, "k")
	if text := textOf(desk, "#alerts"); strings.Contains(text, "New SOS") {
		t.Errorf("the alerts say %q", text)
	}
}

func TestALatePositionNeverGoesToASecondPerson(t *testing.T) {
	t.Parallel()
	for _, closed := range []string{"Broken leg", "Chest pain", "neither"} {
		t.Run(closed, func(t *testing.T) {
			shelter, desk := newShelterAndDesk(t)
			her := shelter.openAs("", browsertest.Desktop, slowFix)
			sendSOS(her, "Broken leg")
			ownID(her)
			her.Click("#locate")
			her.Fill("#sos-text", "Chest pain")
			click(her, "#sos", "#choices [name=other]")
			her.See("#own", "Chest pain")
			allSaved(her)
			cards := browsertest.Eval[map[string]string](her, `Object.fromEntries([...document.querySelectorAll("#own > li")]
				.map((li) => [li.innerText.includes("Chest pain") ? "Chest pain" : "Broken leg", "[data-key='" + li.dataset.key + "'] "]))`)
			if card, found := cards[closed]; found {
				answer(desk, "#calls "+card, call.Close)
				her.See("#alerts", "Closed")
				reload(her)
				her.See("#own", "Closed")
			} else {
				reload(her)
			}
			browsertest.Eval[any](her, "fix(), 0")
			her.Until(`localStorage["floodlight.owed"] === "false"`)
			allSaved(her)
			placed := 0
			for _, body := range shelter.said() {
				if body.At != nil {
					placed++
				}
			}
			if closed != "Chest pain" {
				her.See("#alerts", "not sent for the other person")
			}
			if closed != "Broken leg" {
				placed-- // her own
			}
			if placed != 0 {
				t.Errorf("the phone has said %+v", shelter.said())
			}
		})
	}
}
