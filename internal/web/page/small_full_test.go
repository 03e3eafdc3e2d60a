//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// newChart gives a page a map of its own, 300 px square, that its user has moved.
const newChart = `const {Chart} = await import("/assets/map/chart.js"), element = document.body.appendChild(document.createElement("div"));
	const frames = async () => { for (let i = 0; i < 3; i++) await new Promise(requestAnimationFrame) };
	Object.assign(element, {className: "map"}).style.cssText = "position: fixed; top: 0; width: 300px; height: 300px";
	const chart = new Chart(element, () => {});
	element.firstChild.style.cssText = "width: 300px; height: 300px";
	await frames();
	chart.show([{kind: "call", places: [{lat: 38.314, lon: -76.421}]}]);
	element.click();`

func TestAMapThatIsShownAgainAsksForAllThatIsInView(t *testing.T) {
	crew := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	boxes := browsertest.Eval[[2]string](crew, `(async () => {`+newChart+`
		const before = chart.box;
		element.style.display = "none";
		await frames();
		element.style.display = "";
		return [before, chart.box] })()`)
	if boxes[0] == "" || boxes[0] != boxes[1] {
		t.Errorf("the map had %q in view, and then asks for %q", boxes[0], boxes[1])
	}
}

func TestAChosenPinIsKeptClearOfTheMapsEdge(t *testing.T) {
	crew := newPhone(t, newMesh(t), "a", "").open(browsertest.Desktop)
	share := browsertest.Eval[float64](crew, `(async () => {`+newChart+`
		const view = () => chart.box.split(",").map(Number), [, west, , east] = view(), lon = east - (east - west) / 100;
		chart.reveal({lat: 38.314, lon});
		return (lon - view()[1]) / (east - west) })()`)
	if !(share > .1 && share < .9) {
		t.Errorf("the pin is %.2f of the way across", share)
	}
}

func TestAJobThatWasNeverAnsweredIsNotCalledAnswered(t *testing.T) {
	_, boat, desk, _ := withJob(t)
	desk.Keys("c\r")
	boat.See("#alerts", "A call that you were given has closed")
}

func TestADesksRowOnAPhoneDoesNotSayOnePeople(t *testing.T) {
	_, p := newDesk(t)
	p.say(call.Body{Text: "On the roof", Device: "hers", People: 1})
	desk := p.openDesk(laptop)
	desk.Resize(browsertest.Phone)
	desk.Click("#panels [name=list]")
	desk.See("#rows .people", "1")
	got := browsertest.Eval[string](desk, `((e) => getComputedStyle(e, "::before").content + e.textContent + getComputedStyle(e, "::after").content)(document.querySelector("#rows .people"))`)
	if got != `"People: "1none` {
		t.Errorf("the row says %s", got)
	}
}

func TestADeskIsNotOfferedTheEndOfAnotherOfficesExercise(t *testing.T) {
	_, home, far := newPair(t)
	trust := call.Trust{[32]byte(home.Status().Identity): "County EOC", [32]byte(far.Status().Identity): "Red Cross"}
	home.index.SetTrust(trust)
	far.index.SetTrust(trust)
	ours := home.openAs("desk", browsertest.Desktop)
	startExercise(far.openAs("desk", browsertest.Desktop))
	ours.See("#practising", "Red Cross")
	ours.Click("#exercise")
	ours.See("#choices [name=start]", "")
	absent(t, ours, "#choices [name=end]")
}

func TestADuplicateOfAResolvedCallDoesNotReadAsUntaken(t *testing.T) {
	p, boat, desk, id := withJob(t)
	other := p.say(call.Body{Text: "Bleeding", Device: "his", Danger: call.Life})
	join(desk, other, id)
	answer(boat, "#going ", call.OnMyWay)
	answer(boat, "#going ", call.Resolved)
	crew := p.openAs("crew", browsertest.Desktop)
	crew.See(row(id), "resolved")
	if text := textOf(crew, row(other)); !strings.Contains(text, "resolved") {
		t.Errorf("the duplicate's row reads %q", text)
	}
	p.say(call.Body{Act: call.Update, Call: other, Seq: 1, Text: "Still here", Device: "his"})
	crew.See(row(other), "Nobody is on the way")
}

func TestAPracticeJobSaysSoInItsAlert(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "A drill", Device: "hers", Exercise: "ex-drill1"})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	assign(desk, id)
	boat.See("#alerts", "Practice\nA drill")
}
