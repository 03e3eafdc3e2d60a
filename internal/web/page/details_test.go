//go:build full

package page_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// slowFix makes Locate me answer when a test calls fix, with the accuracy that it gives, or noFix.
const slowFix = `Geolocation.prototype.getCurrentPosition = (found, failed) => {
	window.noFix = () => failed({code: 2});
	window.fix = (accuracy = 9) => found({coords: {latitude: 38.3, longitude: -76.4, accuracy}}) }`

// openCrew opens a page that has a position, 1.6 km south-west of the mill.
func openCrew(p *phone) *browsertest.Tab {
	return p.open(browsertest.Phone, `localStorage["floodlight.drafts"] ??= '{"position":"38.3140 -76.4210"}'`)
}

const mill = "38.3240, -76.4083"

func TestMoveInWordsTakesTheOldDistanceAway(t *testing.T) {
	phones := newChain(t)
	caller, crew := phones[0].open(browsertest.Desktop), openCrew(phones[3])
	caller.Fill("#position", mill)
	pressSOS(caller)
	crew.See(firstRow, "\n1.6 km north-east")

	// The page cannot read her words, so crews are told that the position is older than they are.
	caller.Fill("#sos-text", "We are walking to the church")
	caller.Click("#send-update")
	crew.See(firstRow, "as of ")
	answer(crew, firstRow, call.OnMyWay)
	crew.Click("#going .row")
	crew.See("#sheet .facts", "before the latest news")

	caller.Click("#moved")
	caller.Fill("#position", "the church tower")
	caller.Click("#send-update")
	crew.See("#alerts", "Now at: the church tower")
	crew.See("#sheet .facts", "Moved: read the news. The last position was 38.32400° N")
	absent(t, crew, "#sheet .fact, #sheet .place")
	crew.Look("moved-phone")
	crew.Click("#back")
	crew.See(firstRow, "Now at: the church tower")

	caller.Fill("#position", mill)
	caller.Click("#send-update")
	crew.See(firstRow, "\n1.6 km north-east")
}

func TestOlderTabSendsNothingOld(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	// A tab that the phone has frozen hears of no change.
	older := p.open(browsertest.Desktop, `addEventListener("storage", (event) => event.stopImmediatePropagation(), true)`)
	older.Fill("#position", mill)
	older.Fill("#people", "2")
	pressSOS(older)
	allSaved(older)
	newer := older.Another(p.url, browsertest.Desktop, asIOS15)
	newer.Fill("#position", "38.5, -76.5")
	newer.Fill("#people", "6")
	pressSOS(newer)
	allSaved(newer)
	newer.Close()
	older.Until(`document.querySelector("#people").value === "6"`)

	// Nor does her form undo what the shelter's program has put right since.
	p.say(call.Body{Act: call.Update, Call: p.said()[1].Call, Seq: p.said()[1].Seq + 1, People: 7})
	older.See("#own .facts", "7 people")
	pressSOS(older)
	allSaved(older)
	p.wantSaid("SOS", "update:", "update:", "update:")
	if last := p.said()[3]; last.At == nil || *last.At != *p.said()[1].At || last.AtS != p.said()[1].AtS || last.People != 7 || last.Moved || last.Uncounted {
		t.Errorf("the older tab sent %+v", last)
	}
	older.See("#own .facts", "7 people\n38.50000° N, 76.50000° W")
}

func TestFixReplacesNoBetterPosition(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Phone, slowFix)
	view(tab, "help")
	kept := func(metres int) {
		t.Helper()
		browsertest.Eval[any](tab, fmt.Sprintf("fix(%d), 0", metres))
		tab.See("#position-note", "What you wrote stays")
		if got := value(tab, "#position"); got != mill {
			t.Errorf("a fix to within %d m made the position %q", metres, got)
		}
	}
	tab.Click("#locate")
	tab.Fill("#position", mill)
	pressSOS(tab)
	allSaved(tab)
	kept(9) // late
	tab.Click("#locate")
	kept(3000) // coarse
	tab.Press("#position-note")()
	tab.Look("fix-phone")
	p.wantSaid("SOS")

	tab.Click("#position-choices .fix")
	tab.Click("#send-update")
	tab.See("#own .place", "38.30000° N, 76.40000° W ±3 km")
}

func TestOldPositionGoesWithItsAge(t *testing.T) {
	phones := newChain(t)
	caller, crew := phones[0].open(browsertest.Phone, `const now = Date.now; window.behind = 0; Date.now = () => now() - behind`), openCrew(phones[3])
	view(caller, "help")
	browsertest.Eval[int](caller, "behind = 864e5")
	caller.Fill("#position", mill)
	reload(caller)
	caller.See("#position-note", "others will be told so")
	caller.Press("#position-note")()
	caller.Look("old-position-phone")
	pressSOS(caller)
	crew.See(firstRow, "as of ")
	crew.Look("old-position-row-phone")
	if age := time.Since(time.Unix(phones[0].said()[0].AtS, 0)); age < 24*time.Hour || age > 25*time.Hour {
		t.Errorf("the position went as %v old", age)
	}
	crew.Click(firstRow + ".row")
	crew.See("#sheet .facts", "This position is from")
	crew.Click("#back")

	caller.Click("#position-choices .still")
	caller.Click("#send-update")
	crew.See(firstRow, "\n1.6 km north-east")
}

func TestCorrectionsWhileTheNodeIsDownAllGo(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	p.meddle.Store(new(hangUp))
	for _, people := range []string{"3", "4", "3", "3", "10-12", "10-1", "10-1", "3"} {
		tab.Fill("#people", people)
		pressSOS(tab)
	}
	p.meddle.Store(nil)
	allSaved(tab)
	p.wantSaid("SOS", "update:", "update:", "update:People: 10-12", "update:People: 10-1", "update:")
	var counts []int
	for _, body := range p.said() {
		counts = append(counts, body.People)
	}
	if got := fmt.Sprint(counts); got != "[3 4 3 0 0 3]" {
		t.Errorf("the counts are %s", got)
	}
}

// An update changes only what she has, so one that is lost, repeated or stopped must not leave an old detail standing.
func TestCrewEndsWithWhatHerFormHoldsWhateverFails(t *testing.T) {
	phones := newChain(t)
	p := phones[0]
	tab := p.open(browsertest.Desktop)
	pressSOS(tab)
	id := ownID(tab)
	rush(t, phones[1], phones[2])
	crew := phones[3].open(browsertest.Phone, fmt.Sprintf(`localStorage["floodlight.drafts"] ??= '{"call":"%v"}'`, id))
	send := func() { tab.Click("#send-update") }
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 6 {
		var people, position int
		for range 3 {
			people, position = random.IntN(3), random.IntN(3)
			tab.Fill("#people", []string{"3", "4", "10-12"}[people])
			tab.Fill("#position", []string{mill, "38.500, -76.500", "the church"}[position])
			switch random.IntN(4) {
			case 0:
				p.meddle.Store(new(hangUp))
			case 1:
				p.meddle.Store(nil)
			case 2:
				p.meddlePosts(loseAnswer)
			case 3: // it is saved, and she stops it. Whatever she sends next must put that right.
				p.meddle.Store(nil)
				allSaved(tab)
				p.meddlePosts(loseAnswer)
				send()
				tab.Click("#outbox .stop")
				acknowledge(tab, "It may already have gone out")
				tab.Fill("#people", "3")
				tab.Fill("#position", mill)
				people, position = 0, 0
			}
			send()
		}
		p.meddlePosts(hangUp) // the page itself must be served
		reload(tab)
		p.meddle.Store(nil)
		allSaved(tab)
		tab.Fill("#sos-text", fmt.Sprintf("Round %d.", round))
		send()
		crew.See("#sheet .story", fmt.Sprintf("Round %d.", round))
		want := []string{"3 people", "4 people", ""}[people] + "|" + []string{"38.32400° N, 76.40830° W", "38.50000° N, 76.50000° W", ""}[position]
		crew.Until(fmt.Sprintf(`[".fact", ".place"].map((part) => document.querySelector("#sheet " + part)?.textContent).join("|") === %q`, want))
	}
}

// The outbox grows upward when a send fails, and the button is at the foot of what can be seen.
func TestTapReachesAButtonThatTheOutboxHasJustCovered(t *testing.T) {
	t.Parallel()
	for name, screen := range map[string]browsertest.Screen{"phone": browsertest.Phone, "desktop": browsertest.Desktop} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t, newMesh(t), "a", "")
			tab := p.open(screen, `localStorage["floodlight.drafts"] ??= '{"view":"help","status-text":"Cold"}'`)
			pressSOS(tab)
			tab.See("#own", "Saved")
			allSaved(tab)
			p.meddlePosts(hangUp)
			// Whatever the footer will cover, the outbox must show first, so nothing of the footer may lie above it.
			if strip := browsertest.Eval[float64](tab, `(tops => tops[1] - tops[0])(["footer", "#outbox"].map((e) => document.querySelector(e).getBoundingClientRect().top))`); strip > 0 {
				t.Errorf("the footer has %v px above the outbox", strip)
			}
			tab.Fill("#sos-text", "Now in the loft")
			tab.Until(`!document.querySelector("[data-settling]")`)
			// However slow the machine, the page's wait outlasts the tap.
			browsertest.Eval[any](tab, `{ const wait = setTimeout; setTimeout = (then, ms) => wait(then, ms === 700 ? 60_000 : ms) }
				document.querySelector("#send-update").scrollIntoView({block: "end"}), 0`)
			release := tab.Press("#send-update")
			browsertest.Eval[any](tab, `document.querySelector("#send-status").click(), 0`)
			tab.Until(`document.querySelector("#outbox .stop")?.closest("li").getBoundingClientRect().top < document.querySelector("#send-update").getBoundingClientRect().top`)
			release()
			tab.See("#outbox li + li", "")
		})
	}
}

func TestNothingTypedIsCutShort(t *testing.T) {
	phones := newChain(t)
	caller, crew := phones[0].open(browsertest.Desktop), phones[3].open(browsertest.Phone)
	caller.Fill("#people", "3")
	pressSOS(caller)
	crew.See(firstRow, "3 people")
	const name = "Maria de los Angeles Fernandez de la Torre y Ruiz"
	caller.Fill("#people", "")
	caller.Type("#people", "10-12")
	caller.Type("#name", name)
	caller.Click("#send-update")
	crew.See(firstRow, "The number of people has changed")
	crew.Click(firstRow + ".row")
	crew.See("#sheet .story", "People: 10-12\nName: "+name)
	crew.See("#sheet .name", name[:39]+"…")
	absent(t, crew, "#sheet .fact")
}

func TestEveryWayToSayStillNeededTakesWhatSheTyped(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	pressSOS(tab)
	tab.See("#own", "Saved")
	p.say(call.Body{Act: call.Resolved, Call: ownID(tab), Device: "a stranger"})
	tab.Fill("#sos-text", "Nobody came")
	tab.Fill("#people", "4")
	tab.Click("#own .primary")
	tab.See("#own .facts", "4 people")

	tab.Fill("#sos-text", "The water is rising")
	tab.Click("#own .end")
	tab.Fill("#note", "Hurry")
	tab.Click("#choices [name=update]")
	allSaved(tab)
	p.wantSaid("SOS", "resolved:", "update:Nobody came", "update:The water is rising\nHurry")
}

func TestOverlongSOSSaysSoInEveryView(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Narrow)
	view(tab, "help")
	tab.Fill("#sos-text", strings.Repeat("Help us. ", 300))
	view(tab, "calls")
	release := tab.Press("#sos")
	tab.See("#alerts", "Not sent: the text is too long")
	release()
	onScreen(tab, "#sos-room")
	tab.Look("overlong-narrow")
	p.wantSaid()
	tab.Fill("#sos-text", "Help us.")
	pressSOS(tab)
	tab.See("#own", "Saved")
	absent(t, tab, "#alerts li")
}

func TestCallForANeighbourLeavesRoomForHerName(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	tab.Fill("#name", strings.Repeat("𠮷", 40))
	tab.Click("#separate")
	for letters := floodlight.MaxBodyBytes; letters > 0; letters -= 16 {
		if tab.Fill("#another", strings.Repeat("x", letters)); !browsertest.Eval[bool](tab, `document.querySelector("#choices [name=sos]").disabled`) {
			break
		}
	}
	tab.Click("#choices [name=sos]")
	tab.See("#own", "Saved")
}

func TestCallForANeighbourIsNeverHers(t *testing.T) {
	phones := newChain(t)
	caller, crew := phones[0].open(browsertest.Phone), openCrew(phones[3])
	view(caller, "help")
	caller.Fill("#position", "39, -77.5")
	caller.Fill("#people", "9")
	caller.Click("#separate")
	caller.Click("#choices [name=mine]")
	typed := map[string]string{"#another": "Mr Lee cannot leave his bed", "#another-people": "1", "#another-position": mill}
	for field, text := range typed {
		caller.Fill(field, text)
	}
	phones[0].refuseForGood(http.StatusInsufficientStorage)
	caller.Click("#choices [name=sos]")
	caller.Click("#outbox .stop")
	acknowledge(caller, "It was not sent")
	phones[0].meddle.Store(nil)
	caller.Click("#separate")
	for field, text := range typed {
		if got := value(caller, field); got != text {
			t.Errorf("after stopping, %s holds %q", field, got)
		}
	}
	caller.Look("neighbour-form-phone")
	caller.Click("#choices [name=sos]")

	crew.See(firstRow, "1 person · 1.6 km north-east")
	crew.Click(firstRow + ".row")
	crew.See("#sheet", "Sent for someone else")
	crew.Click("#choices [name=on_my_way]")
	caller.See("#alerts", "Your call for someone else: 1 on the way")
	caller.See("#own .done", "going to them, not to you")
	caller.See("#sos", "Hold to send")
	caller.Look("neighbour-phone")
	if text := browsertest.Eval[string](caller, "document.body.innerText"); strings.Contains(text, "Your SOS") {
		t.Errorf("the page says: %s", text)
	}

	caller.Click("#own .add-news")
	caller.Fill("#another-position", "the barn behind his house")
	caller.Click("#choices [name=sos]")
	crew.See("#going", "Now at: the barn behind his house")
	pressSOS(caller)
	crew.See("#calls-title", "2 open calls")
	crew.See(firstRow, "9 people")
}

func TestCoarsePositionKeepsItsMargin(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop, slowFix)
	tab.Click("#locate")
	browsertest.Eval[any](tab, "fix(3000), 0")
	tab.See("#position-note", "3,000 m")
	found := value(tab, "#position")
	tab.Fill("#position", found+" upstairs")
	tab.Fill("#position", found+" ")
	for _, next := range []string{"geo:38.314,-76.421;u=2000", mill, ""} {
		pressSOS(tab)
		allSaved(tab)
		tab.Fill("#position", next)
	}
	if said := p.said(); len(said) != 3 || said[0].WithinM != 3000 || said[1].WithinM != 2000 || said[2].WithinM != 0 {
		t.Errorf("she has sent %+v", said)
	}
}

func TestAddressInWordsIsNewsOnlyOnce(t *testing.T) {
	phones := newChain(t)
	trustAll(phones, phones[3])
	her, desk := phones[0].open(browsertest.Desktop), phones[3].open(browsertest.Desktop)
	her.Fill("#position", "12 Mill Lane")
	for _, text := range []string{"Water", "We moved to the loft", ""} {
		sendSOS(her, text)
		allSaved(her)
	}
	her.Fill("#people", "10-12")
	sendSOS(her, "")
	desk.See(firstRow, "10-12")
	answer(desk, firstRow, call.Close)
	acknowledge(her, "Closed by")
	pressSOS(her)
	allSaved(her)
	phones[0].wantSaid("Water\n12 Mill Lane", "update:We moved to the loft", "update:", "update:People: 10-12",
		"Water\n12 Mill Lane\nWe moved to the loft\nPeople: 10-12\nEarlier position, may have left it: 12 Mill Lane")
}

func TestAddressInWordsOutlastsLongNews(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{p}, p)
	her := p.open(browsertest.Desktop)
	her.Fill("#position", "12 Mill Lane")
	for _, letter := range "abcd" {
		sendSOS(her, strings.Repeat(string(letter), 700))
		allSaved(her)
	}
	last, id := p.said()[3], ownID(her)
	p.meddle.Store(new(hangUp))
	her.Until(`document.querySelector("#conditions .bad")`)
	p.say(call.Body{Act: call.Cancel, Call: id})
	sendSOS(her, "Still here")
	p.meddle.Store(nil)
	allSaved(her)
	for _, words := range []string{last.Place + last.Earlier, p.said()[5].Text} {
		if !strings.Contains(words, "12 Mill Lane") || !strings.Contains(words, "ccc") {
			t.Errorf("her words are repeated as %.60q", words)
		}
	}
}

func TestNewAddressInWordsStaysWithTheCall(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	her := p.open(browsertest.Desktop)
	for _, address := range []string{"12 Mill Lane", "Church loft"} {
		her.Fill("#position", address)
		her.Fill("#people", "10-"+fmt.Sprint(len(address)))
		pressSOS(her)
		allSaved(her)
	}
	id, seq := ownID(her), p.said()[1].Seq
	for i := range int64(30) {
		p.say(call.Body{Act: call.Update, Call: id, Device: p.said()[0].Device, Seq: seq + 1 + i, Text: fmt.Sprint("News ", i)})
	}
	var updates []call.Post
	p.await(func(v *index.View) bool {
		c, _ := v.Call(id, 0)
		updates = c.Updates
		return len(updates) > 0 && updates[0].Text == "News 29"
	})
	if got := updates[len(updates)-1].Text; got != "People: 10-11\nChurch loft" {
		t.Errorf("her earliest news that is kept is %q", got)
	}
}
