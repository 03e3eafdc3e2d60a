//go:build full

package page_test

import (
	"math"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestResidentLoadsTheMapOnlyToPickHerPlace(t *testing.T) {
	_, p := newDesk(t)
	her := p.openAs("", browsertest.Narrow)
	her.See("#position-picker summary", "")
	if browsertest.Eval[bool](her, `performance.getEntriesByType("resource").some(({name}) => /lib\/|page\/map/.test(name))`) {
		t.Error("she has loaded the map without asking for it")
	}
	her.Click("#position-picker summary")
	painted(her, "#position-picker", water)
	her.See("#position-picker .credit", "© A made-up valley")
	tapMap(her, "#position-picker .map", .5, .5)
	her.See("#position-note", "±") // a finger covers much of a whole county
	her.Look("pick-narrow")
	pressSOS(her)
	her.See("#own .grid", "USNG 18S UH")
	for _, body := range p.said() {
		if body.Act == "" && (math.Hypot(body.At.Lat-38.32, body.At.Lon+76.44) > .01 || body.WithinM < 100) {
			t.Errorf("a tap on the middle of the valley gave %v, within %d m", body.At, body.WithinM)
		}
	}
}

func TestCrewOpensACallFromAGridWithNoMapFile(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	crew := p.openAs("crew", browsertest.Narrow)
	hidden(t, crew, ".picker")
	crew.Click("#open-map")
	crew.See("#map .credit", "only a grid")
	painted(crew, "#map", pin)
	crew.Look("grid-narrow")
	tapMap(crew, "#map", .5, .49)
	crew.See("#sheet .card", "On the roof")
}

func TestATouchChoosesNothingJustAfterAnAlertHasMovedTheMap(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	desk := p.openDesk(laptop)
	painted(desk, "#map", water)
	desk.Click("#totals") // which lets it sound, and so takes a line away
	desk.Until(`document.querySelector("#bars .ability").offsetHeight === 0`)
	const top = `document.querySelector("#map").getBoundingClientRect().top`
	browsertest.Eval[any](desk, `window.was = `+top+`; window.held = performance.now() + 5000; performance.now = () => (held += 0.1); null`) // the map library spins on a clock that stands
	p.say(call.Body{Text: "In a tree", Device: guest("his")})
	desk.See("#alerts", "In a tree")
	desk.Until(top + ` > was && [...document.querySelectorAll("#map canvas")].every((c) => Math.abs(c.getBoundingClientRect().height - document.querySelector("#map").clientHeight) < 2)`)
	// The only pin is in the middle. The map takes a tap for a single one after 250 ms.
	const touchChooses = `(async () => {
		const target = document.querySelector("#map .ol-viewport"), box = target.getBoundingClientRect();
		const touch = { bubbles: true, pointerType: "touch", pointerId: 9, clientX: box.left + box.width / 2, clientY: box.top + box.height / 2 };
		for (const type of ["pointerdown", "pointerup"]) target.dispatchEvent(new PointerEvent(type, touch));
		await new Promise((wake) => setTimeout(wake, 600));
		return document.querySelector("#rows .chosen") !== null })()`
	if browsertest.Eval[bool](desk, touchChooses) {
		t.Error("a touch that was aimed before the alert has chosen a call")
	}
	browsertest.Eval[any](desk, "held += 1000")
	desk.Until("await " + touchChooses)
}

func TestAnAlertMovesNoPinFromUnderTheMouse(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	desk := p.openDesk(laptop)
	painted(desk, "#map", water)
	// The top of the call's mark on the screen, once the map is drawn at its present size.
	const pins = `[...document.querySelectorAll("#map canvas")].flatMap((canvas) => {
		const box = canvas.getBoundingClientRect(), data = canvas.getContext("2d").getImageData(0, 0, canvas.width || 1, canvas.height || 1).data, rows = [];
		for (let i = 0; i < data.length; i += 4) if (data.subarray(i, i + 3).join() === "` + pin + `") rows.push(Math.floor(i / 4 / canvas.width));
		return rows.length > 0 && Math.abs(box.height - document.querySelector("#map").clientHeight) < 2 ? box.top + rows[0] * box.height / canvas.height : [] })[0]`
	const centred = `((box) => Math.abs(box.top + box.height / 2 - ` + pins + `) < 15)(document.querySelector("#map").getBoundingClientRect())`
	desk.Until(centred)
	browsertest.Eval[int](desk, `window.aiming = setInterval((function move() { document.querySelector("#map").dispatchEvent(new MouseEvent("mousemove")); return move })(), 100)`)
	before := browsertest.Eval[float64](desk, pins)

	p.say(call.Body{Text: "In a tree", Device: "his", Danger: call.Life})
	p.say(call.Body{Text: "In a car", Device: "theirs"})
	desk.See("#alerts", "In a car")
	desk.Until(pins)
	if after := browsertest.Eval[float64](desk, pins); math.Abs(after-before) > 2 {
		t.Errorf("the pin has moved from %v to %v", before, after)
	}
	browsertest.Eval[any](desk, "clearInterval(aiming)")
	desk.Until(centred)
}
