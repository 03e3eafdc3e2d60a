//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestACancelledCallLeadsACrewToTheJoinedOneThatIsOpen(t *testing.T) {
	p, crew, main, duplicate := crewAtAJoinedRow(t)
	answer(crew, row(main), call.OnMyWay)
	p.say(call.Body{Act: call.Cancel, Call: main, Seq: 1, Device: "ann"})
	crew.See("#alerts", "is still open")
	crew.Click("#alerts .see")
	crew.See("#choices", "Open call "+call.CodeOf(duplicate).String())
	crew.Click("#choices button")
	crew.See("#sheet .card > .story", "On oxygen")
	crew.See("#choices [name=on_my_way]", "")
}

func TestACrewIsToldWhyItHasNoDistances(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	boat := p.open(browsertest.Desktop, `Geolocation.prototype.getCurrentPosition = (_, failed) => setTimeout(failed, 0, {code: 1, PERMISSION_DENIED: 1})`)
	p.say(call.Body{Text: "On the roof", Device: "hers", At: &call.Position{Lat: 38.314, Lon: -76.421}})
	boat.See("#reach", "For distances and Nearest")
	boat.Click("#duty")
	boat.Fill("#crew-name", "Boat 7")
	click(boat, "#crew-tracked", "#choices [name=on]")
	boat.See("#on-duty", "The browser does not allow")
	boat.Fill("#position", mill)
	boat.Until(`!document.querySelector("#reach").innerText.includes("Nearest")`)
}

func TestADoubleTapDoesNotFallThroughAClosingSheet(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").openAs("", browsertest.Narrow)
	her.Click("#sos")
	her.Until(`document.querySelector("#choices:not([data-settling]) [name=sos]")`)
	// Both taps are in one turn of the page, so that a busy machine cannot part them.
	hit := browsertest.Eval[string](her, `(() => {
		const button = document.querySelector("#choices [name=sos]"), box = button.getBoundingClientRect();
		button.dispatchEvent(new MouseEvent("click", {bubbles: true, detail: 1}));
		return [.1, .5, .9].map((x) => document.elementFromPoint(box.x + x * box.width, box.y + box.height / 2).closest("button")?.innerText ?? "").join("") })()`)
	if hit != "" {
		t.Errorf("a second tap hits %q", hit)
	}
}

func TestOutOfReachASmallScreenStillShowsAJob(t *testing.T) {
	boat := crewPastTheWarning(t)
	outOfReach(boat, true)
	boat.See("#conditions .reconnect", "")
	boat.Look("unreachable-narrow")
	if height := browsertest.Eval[int](boat, `document.querySelector("main").clientHeight`); height < 280 {
		t.Errorf("its job has %d px", height)
	}
}

func TestWhatAnEndDoesCanBeReadInLargeText(t *testing.T) {
	her := newPhone(t, newMesh(t), "a", "").openAs("", browsertest.Narrow)
	pressSOS(her)
	her.Click("#own .end")
	her.Until(`document.documentElement.style.fontSize = "200%"`)
	for _, title := range []string{"Your SOS", "Su SOS"} {
		her.See("#sheet-title", title)
		her.Look("end-large-" + strings.Fields(title)[0])
		if under := browsertest.Eval[float64](her, `document.querySelector("#sheet-effect").getBoundingClientRect().bottom - document.querySelector("#choices").getBoundingClientRect().top`); under > 1 {
			t.Errorf("in %q, the words end %.0f px under the buttons", title, under)
		}
		her.Click("#language")
	}
}
