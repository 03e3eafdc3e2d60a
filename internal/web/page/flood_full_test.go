//go:build full

package page_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// surge sends calls from along the valley's river.
func (p *phone) surge(seed uint64, calls int) {
	texts := []string{
		"Water in the kitchen and rising", "Car stalled at the bridge", "Road is gone, we cannot get out", "Out of insulin since yesterday",
		"In the attic with two children", "No power, and father's oxygen is low", "Wheelchair, ground floor", "Cut off, but dry. We need drinking water",
	}
	r := rand.New(rand.NewPCG(seed, 43))
	for i := range calls {
		body := call.Body{Text: texts[r.IntN(len(texts))], Device: fmt.Sprint(seed, "-", i), People: 1 + r.IntN(5)}
		body.At = &call.Position{Lat: 38.29 + 0.05*r.Float64(), Lon: -76.50 + 0.11*r.Float64()}
		if i%3 == 0 {
			body.Place = fmt.Sprint(1+r.IntN(90), " ", []string{"Ash", "Elm", "Oak", "Pine"}[r.IntN(4)], " Lane")
		}
		p.say(body)
	}
}

// The county is a line: courthouse, school, annex, Fairview. The link in its middle fails.
func TestCountyRunsAFloodFromTwoDesks(t *testing.T) {
	v := newValley(t)
	courthouse := v.laptop("courthouse", roll.Setting{})
	school := v.laptop("school", roll.Setting{Name: "Lincoln School", Kind: roll.Shelter, At: &call.Position{Lat: 38.288, Lon: -76.478}})
	annex := v.laptop("annex", roll.Setting{Name: "Annex", Kind: roll.Desk})
	fairview := v.laptop("fairview", roll.Setting{Name: "Fairview", Kind: roll.Shelter, At: &call.Position{Lat: 38.338, Lon: -76.487}})
	trustAll([]*phone{courthouse, school, annex, fairview}, courthouse, annex)
	v.Connect("courthouse", "school", "annex", "fairview")
	desk, spare := courthouse.openDesk(laptop, countingAlarms), annex.openDesk(laptop)
	ann, bob, boat := school.openAs("", browsertest.Narrow), fairview.openAs("", browsertest.Narrow), school.openAs("crew", browsertest.Narrow)
	desk.Look("desk-empty")

	// The desk names itself, and a crew signs on.
	desk.Click(".name-station")
	desk.Fill("#station-name", "Courthouse")
	desk.Fill("#station-position", "18S UH 7717 4202")
	desk.See("#station-position-note", "Read as 38.31")
	desk.Keys("\r")
	gone(desk, ".name-station")
	signOn(boat, "Boat 7")
	spare.See("#panels [name=stations]", "4")
	spare.See("#panels [name=crews]", "1")

	// Ann calls after others, and her one tap puts her first.
	school.surge(1, 12)
	desk.See("#totals", "12 open calls")
	acknowledgeNewCalls(desk)
	v.pass(3 * time.Minute)
	browsertest.Eval[int](desk, "tones = 0")
	ann.Fill("#sos-text", "On the roof with my mother")
	ann.Fill("#position", mill)
	pressSOS(ann)
	hers := ownID(ann)
	ann.See("#own .done", "Reached the county desk (County EOC)")
	code := textOf(ann, "#own .code")
	desk.Until("tones > 0")
	ann.Look("reached-narrow")
	ann.Click("#own .life")
	desk.See("#rows tr:first-child", "LIFE")
	desk.See("#rows tr:first-child", code)

	// The link fails. An order does not reach Fairview, and the desk is told.
	spare.See("#rows tr:first-child", code)
	v.Cut("school", "annex")
	desk.Keys("o")
	desk.Type("#order-text", "Evacuate Millton now")
	for i, corner := range [][2]float64{{.6, .25}, {.98, .17}, {.98, .55}, {.62, .62}} {
		tapMap(desk, "#map", corner[0], corner[1])
		desk.See("#order-area", fmt.Sprint(i+1, " corner"))
	}
	desk.Look("desk-order")
	desk.Click("#choices [name=do]")
	acknowledgeAbout(ann, "Evacuate Millton now")
	acknowledgeAbout(boat, "Evacuate Millton now")
	v.pass(12 * time.Minute)
	desk.See("#orders .receipts", "2 of 4. Not yet: Annex, Fairview.")
	desk.Until(`/Fairview: silent for \d\d minutes, lacks “Evacuate Millton now”/.test(document.querySelector("#alerts").innerText)`)
	desk.Look("desk-alarm")
	acknowledgeAbout(desk, "Fairview")
	desk.See("#conditions", "Fairview: silent")
	absent(t, bob, "#notices .notice")

	// Each desk goes on with its own side.
	bob.Click("#language")
	bob.Fill("#sos-text", "Mi vecina Ann está en el techo")
	bob.Click("#life")
	pressSOS(bob)
	his := ownID(bob)
	bob.See("#own .done", "Llegó a la central del condado")
	spare.See(deskRow(his), "LIFE")
	absent(t, desk, deskRow(his))
	bob.Click("#views .open-safe")
	bob.Fill("#safe-name", "Rosa Peña")
	bob.Click("#choices [name=safe]")
	bob.See("#checked-in", "Rosa Peña")

	choose(desk, code)
	desk.Keys("a")
	desk.Type("#note", "Come from the north")
	desk.Look("desk-assign")
	desk.Keys("\r")
	desk.See(deskRow(hers), "asked: Boat 7")
	boat.See("#alerts", "A job for you: call "+code)
	boat.See("#alerts", "Come from the north")
	boat.Look("job-alert-narrow")
	boat.Click("#alerts .see")
	boat.See("#choices [name=on_my_way]", "Accept")
	boat.Look("job-narrow")
	boat.Click("#choices [name=on_my_way]")
	desk.See(deskRow(hers), "on the way: Boat 7")
	acknowledgeAbout(ann, "Boat 7")
	school.surge(2, 24)
	desk.See("#range", "1–25 of 37")
	desk.Click("#map .showAll")
	painted(desk, "#map", water)
	acknowledgeNewCalls(desk)
	desk.Look("desk")

	// The link is back. Bob's call turns out to be about Ann.
	v.Connect("school", "annex")
	acknowledgeAbout(bob, "Evacuate Millton now")
	spare.See(deskRow(hers), "on the way: Boat 7")
	v.pass(5 * time.Minute)
	desk.Keys("0")
	desk.See("#orders .receipts", "4 of 4.")
	gone(desk, "#conditions .bad")
	choose(desk, textOf(bob, "#own .code"))
	desk.Keys("j" + strings.ToLower(code))
	desk.See("#sheet-subject", "On the roof with my mother")
	desk.Look("desk-join")
	desk.Keys("\r")
	spare.See(deskRow(hers), "2 calls")
	gone(spare, deskRow(his))
	acknowledgeAbout(boat, "Mi vecina Ann")
	acknowledgeAbout(bob, "Boat 7")
	bob.Look("joined-narrow-es")
	if text := textOf(bob, "body"); strings.Contains(text, "my mother") {
		t.Errorf("a resident reads another's call:\n%s", text)
	}

	// The crew finishes, and the other desk closes both calls.
	answer(boat, "#going ", call.Resolved)
	spare.See(deskRow(hers), "says done: Boat 7")
	choose(spare, code)
	spare.Keys("cBoth are at the school\r")
	ann.See("#own", "Closed by County EOC")
	bob.See("#own", "Both are at the school")
	gone(desk, deskRow(hers))

	// Ann finds Rosa, who is at the other shelter, and the other desk withdraws the order.
	acknowledgeAbout(ann, "Closed")
	ann.Click("#help .open-seek")
	ann.Fill("#sought", "pena")
	ann.See("#found", "Rosa Peña")
	ann.See("#found", "Fairview")
	ann.Look("found-narrow")
	spare.Keys("0")
	spare.Click("#orders .withdraw")
	spare.Type("#note", "The dam holds\r")
	ann.See("#alerts", "The dam holds")
	desk.Keys("0")
	desk.See("#orders", "No order is in force")

	// The report has the night in it, and no token in the address that is printed with it.
	browsertest.Eval[int](desk, `{ const open = window.open; window.open = (address) => (window.report = open(address)) } 0`)
	desk.Click("#report")
	desk.Until(fmt.Sprintf(`report.location?.href.endsWith("/report.html") && ["Fairview", "Boat 7", "Evacuate Millton", %q].every((text) => report.document.body?.textContent.includes(text))`, code))
}
