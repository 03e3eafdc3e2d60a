//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// newCounty gives a desk, and the open page of a phone that trusts it.
func newCounty(t *testing.T, screen browsertest.Screen) (desk *phone, tab *browsertest.Tab) {
	phones := newChain(t)
	trustAll(phones, phones[0])
	return phones[0], phones[3].open(screen)
}

func TestWithdrawalIsToldAmongManyNoticesInForce(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	for i := range 60 {
		desk.say(call.Body{Act: call.Announce, Topic: fmt.Sprint(i), Text: fmt.Sprint("Leave zone ", i), Seq: 1})
	}
	tab := desk.open(browsertest.Desktop)
	tab.See("#notices h2", "60 official notices in force")
	tab.Until(`localStorage["floodlight.visited"] === "true"`) // until then, nothing is news
	desk.say(call.Body{Act: call.Withdraw, Topic: "7", Text: "The bridge is down", Seq: 2})
	tab.See("#alerts", "The bridge is down")
}

func TestAnOrderThatStandsAgainOnceAKeyIsRemovedIsAnAlert(t *testing.T) {
	t.Parallel()
	for _, act := range []call.Act{call.Withdraw, call.Announce} {
		t.Run(string(act), func(t *testing.T) {
			phones := newChain(t)
			desk, stolen := phones[0], phones[1]
			trustAll(phones, desk, stolen)
			tab := desk.open(browsertest.Desktop)
			tab.Until(`localStorage["floodlight.visited"] === "true"`)
			desk.say(call.Body{Act: call.Announce, Topic: "go", Seq: 1, Text: "Leave now"})
			acknowledge(tab, "Leave now")
			stolen.say(call.Body{Act: act, Topic: "go", Seq: 2, Text: "Stay home"})
			acknowledge(tab, "Stay home")
			gone(tab, "#alerts li")
			trustAll(phones, desk)
			acknowledge(tab, "Leave now")
			gone(tab, "#alerts li")
		})
	}
}

func TestACorrectedWithdrawalIsAnAlertThoughTheFirstWasPutAway(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Desktop)
	desk.say(call.Body{Act: call.Announce, Topic: "go", Seq: 1, Text: "Leave now"})
	acknowledge(tab, "Leave now")
	desk.say(call.Body{Act: call.Withdraw, Topic: "go", Seq: 2, Text: "Go home"})
	acknowledge(tab, "Go home")
	tab.Click("#notices .dismiss")
	desk.say(call.Body{Act: call.Withdraw, Topic: "go", Seq: 3, Text: "But not to Mill Lane"})
	acknowledge(tab, "not to Mill Lane")
	tab.See("#notices", "not to Mill Lane")
	gone(tab, "#alerts li")
}

func TestStandingOrderIsNeverPushedOffThePage(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Narrow)
	desk.say(call.Body{Act: call.Announce, Topic: "mill-lane", Text: "Leave Mill Lane now"})
	acknowledge(tab, "Leave Mill Lane now")
	for i := range 60 {
		desk.say(call.Body{Act: call.Announce, Topic: fmt.Sprint("storm ", i), Text: "Storm warning", UntilS: time.Now().Add(-time.Hour).Unix()})
	}
	for _, topic := range []string{"Rubbish", "Recycling"} {
		desk.say(call.Body{Act: call.Announce, Topic: topic, Text: topic + " will not be collected. " + strings.Repeat("Keep your bins in. ", 20)})
		acknowledge(tab, topic+" will not")
	}
	tab.See("#notices summary", "50 notices that have ended")
	acknowledge(tab, "50 expired notices")
	absent(t, tab, "#alerts li")
	tab.See("#notices h2", "3 official notices in force")
	const order = `#notices > ol > [data-key$="mill-lane"] `
	onScreen(tab, order+".lines")
	tab.Look("many-notices-narrow")
	tab.Click(order + ".row")
	tab.See("#sheet", "Leave Mill Lane now")
}

func TestNoticeAlertGoesBeforeCallAlerts(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Phone)
	for i := range 4 {
		id := desk.say(call.Body{Text: fmt.Sprint("House ", i), Device: fmt.Sprint(i)})
		answer(tab, row(id), call.OnMyWay)
		desk.say(call.Body{Act: call.Update, Call: id, Device: fmt.Sprint(i)})
	}
	tab.See("#alert-count", "4 alerts")
	browsertest.Eval[int](tab, `document.querySelector("#bars").scrollTop = 999`)
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Text: "The dam has failed. All boats return."})
	tab.See("#alerts li:first-child", "The dam has failed")
	onScreen(tab, "#alerts li:first-child strong")
	tab.Look("alerts-phone")
}

func TestUpdatedNoticeSaysSoAndWhatIsNew(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Phone)
	opening := "Flood warning for the whole valley. " + strings.Repeat("Do not drive through water. ", 12)
	for i, edition := range [][2]string{
		{"Boats leave from the school at 3.30. Bring no pets.", "Official notice: County EOC\n\nFlood warning"},
		{"Boats leave from the church at 3.30. Bring no pets.", "Notice updated: County EOC\n\nBoats leave from the church at 3.30.\nIt no longer says: Boats leave from the school at 3.30.\n\nFlood warning"},
		{"Boats leave from the church at 3.30.", "Notice updated: County EOC\n\nIt no longer says: Bring no pets."},
	} {
		desk.say(call.Body{Act: call.Announce, Topic: "valley", Seq: int64(1 + i), Text: opening + edition[0]})
		tab.See("#alerts", edition[1])
		if marked := browsertest.Eval[bool](tab, `!!document.querySelector("#notices .updated")`); marked != (i > 0) {
			t.Errorf("edition %d is marked as updated: %v", 1+i, marked)
		}
		tab.Look(fmt.Sprint("edition-phone-", i))
		tab.Click("#alerts .ok")
	}
}

func TestPhoneThatDoesNotTrustTheDeskShowsItsWithdrawal(t *testing.T) {
	phones := newChain(t)
	tab := phones[3].open(browsertest.Phone)
	view(tab, "statuses")
	phones[0].say(call.Body{Act: call.Announce, Topic: "mill-lane", Seq: 1, Text: "Leave Mill Lane now"})
	tab.See("#statuses .feed", "Leave Mill Lane now")
	phones[0].say(call.Body{Act: call.Withdraw, Topic: "mill-lane", Seq: 2, Text: "The water has gone down"})
	tab.See("#statuses .feed", "cannot verify its sender.\n\nIts sender withdraws an earlier notice.\n\nThe water has gone down")
	tab.See("#statuses .replaced", "Its sender has since changed or withdrawn it.\n\nLeave Mill Lane now")
	tab.Look("untrusted-withdrawal-phone")
}

func TestOpenNoticeLosesItsMarkWithItsKeysTrust(t *testing.T) {
	_, home, desk := newPair(t)
	trustAll([]*phone{home}, desk)
	tab := home.open(browsertest.Phone)
	tab.See("#links", "1 phone in reach")
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Text: "Leave now"})
	tab.Click("#alerts .see")
	tab.See("#sheet", "Verified")
	trustAll([]*phone{home})
	tab.See("#sheet", "no longer has that as an official notice")
	absent(t, tab, ".verified")
}

func TestPhoneWithAFastClockShowsAnOrderInForce(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	desk.say(call.Body{Act: call.Announce, Topic: "storm", Text: "Storm warning", UntilS: time.Now().Add(-time.Hour).Unix()})
	desk.say(call.Body{Act: call.Announce, Topic: "mill-lane", Text: "Leave Mill Lane now", UntilS: time.Now().Add(time.Hour).Unix()})
	tab := desk.open(browsertest.Phone, `const now = Date.now; Date.now = () => now() + 5 * 3600e3`)
	tab.See(`#notices [data-key$="storm"]`, "Expired")
	tab.See(`#notices [data-key$="mill-lane"]`, "Until")
}

func TestAnotherDesksFastClockExpiresNoOrderOnAFastPhone(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	desk.say(call.Body{Act: call.Announce, Topic: "mill-lane", Text: "Leave Mill Lane now", UntilS: time.Now().Add(time.Hour).Unix()})
	desk.say(call.Body{Act: call.Announce, Topic: "water", Text: "Boil your water"})
	tab := desk.open(browsertest.Phone, `const [now, json] = [Date.now, Response.prototype.json]; Date.now = () => now() + 5 * 3600e3;
		Response.prototype.json = async function () {
			const board = await json.call(this), water = board.notices?.find(({ topic, same }) => !same && topic.endsWith("water"));
			if (water) Object.assign(water, { fingerprint: "0123-4567-89ab-cdef", sent_s: water.sent_s + 5 * 3600 });
			return board;
		}`)
	tab.See(`#notices [data-key$="water"]`, "Boil")
	tab.See(`#notices [data-key$="mill-lane"]:not(.ended)`, "Expired, by this phone's clock")
}

func TestSlowNodeShowsNoExpiredOrderAsSurelyInForce(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	for topic, lasts := range map[string]time.Duration{"bridge": -time.Hour, "school": 3 * time.Hour, "water": 9 * time.Hour, "mill-lane": 9 * time.Hour} {
		desk.say(call.Body{Act: call.Announce, Topic: topic, Text: "About the " + topic, UntilS: time.Now().Add(lasts).Unix()})
	}
	desk.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		w.Header().Set("Date", time.Now().Add(-24*time.Hour).UTC().Format(http.TimeFormat))
		node.ServeHTTP(w, r)
	}))
	tab := desk.open(browsertest.Phone, `const now = Date.now; Date.now = () => now() + 5 * 3600e3`)
	tab.See("#notices h2", "3 official notices in force")
	tab.See(`#notices [data-key$="school"]`, "Expired, by this phone's clock")
}

func TestPhoneThatSleepsWithAnAnswerOnItsWayTrustsItsClock(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	desk.say(call.Body{Act: call.Announce, Topic: "bridge", Text: "The bridge is open", UntilS: time.Now().Add(time.Hour).Unix()})
	tab := desk.open(browsertest.Phone, `const [now, ask] = [Date.now, fetch]; let slept = 0;
		Date.now = () => now() + slept;
		window.fetch = (...request) => slept ? Promise.reject(new Error()) : ask(...request).finally(() => (slept = 2 * 3600e3));`)
	tab.See(`#notices .ended[data-key$="bridge"]`, "Expired")
}

func TestRestOfANoticeThatWasAcknowledgedInPartIsAnAlert(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Phone)
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Seq: 1, Part: 1, Parts: 2, Text: "The dam is being watched. "})
	tab.See("#alerts", "The dam is being watched.")
	tab.Click("#alerts .ok")
	tab.Until(`!document.querySelector("#alerts .ok")`)
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Seq: 1, Part: 2, Parts: 2, Text: "Leave Mill Lane now."})
	tab.See("#alerts", "Official notice: County EOC\n\nLeave Mill Lane now.")
	tab.Click("#alerts .ok")
	tab.Until(`!document.querySelector("#alerts .ok")`)
}

func TestOneNoticeAmongManySaysThatItLacksAPart(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	for i, parts := range []int{1, 1, 2} {
		desk.say(call.Body{Act: call.Announce, Topic: fmt.Sprint("zone", i), Seq: 1, Part: 1, Parts: parts, Text: "Stay at home, "})
	}
	tab := desk.open(browsertest.Phone)
	tab.See("#notices h2", "3 official notices in force")
	tab.See(`#notices [data-key$="zone2"]`, "Part of this notice has not arrived yet.")
	absent(t, tab, `#notices [data-key$="zone1"] .warn`)
}

func TestPartOfANoticeThatStillLacksAnotherIsAnAlert(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Phone)
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Seq: 1, Part: 1, Parts: 3, Text: "The dam is being watched. "})
	tab.See("#alerts", "The dam is being watched.")
	tab.Click("#alerts .ok")
	tab.Until(`!document.querySelector("#alerts .ok")`)
	desk.say(call.Body{Act: call.Announce, Topic: "dam", Seq: 1, Part: 2, Parts: 3, Text: "Leave Mill Lane now."})
	tab.See("#notices", "Leave Mill Lane now.")
	tab.See("#alerts", "Official notice: County EOC\n\nLeave Mill Lane now.\n\n")
	tab.Click("#alerts .ok")
	tab.Until(`!document.querySelector("#alerts .ok")`)
}

func TestNoticeAlertGivesWholeSentencesAndTellsOfDroppedOnes(t *testing.T) {
	desk, tab := newCounty(t, browsertest.Phone)
	for i, c := range []struct{ sentence, was, is string }{
		{"Do not take U.S. 301 %s.", "north", "south"},
		{"Nobody may go to St. Mary's by Dr. King Blvd. %s until 6 p.m. Friday.", "North", "South"},
		{"Do not drink the water in\n%s or beyond.", "Ash", "Birch"},
		{"No tome la Av. Juárez hacia el %s.", "norte", "este"},
	} {
		say := func(seq int64, word string) string {
			sentence := fmt.Sprintf(c.sentence, word)
			desk.say(call.Body{Act: call.Announce, Topic: fmt.Sprint(i), Seq: seq, Text: "The river is rising. " + sentence + " Take water."})
			return strings.ReplaceAll(sentence, "\n", " ")
		}
		was := say(1, c.was)
		acknowledge(tab, "Official notice")
		acknowledge(tab, "Notice updated: County EOC\n\n"+say(2, c.is)+"\nIt no longer says: "+was+"\n\n")
	}
}

func TestPollsAmongHundredsOfNoticesAreSmallAndHoldUpNoUpdate(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	var sends sync.WaitGroup
	for i := range 300 {
		sends.Go(func() {
			desk.say(call.Body{Act: call.Announce, Topic: fmt.Sprint("zone", i), Seq: 1, Text: strings.Repeat("Stay at home. ", 50)})
		})
	}
	sends.Wait()
	her := desk.openAs("", browsertest.Desktop)
	her.See("#notices h2", "300 official notices in force")
	sendSOS(her, "On the roof")
	sendSOS(her, "Two more have come")
	her.See("#own", "Two more have come")
	her.Until(`performance.getEntriesByType("resource").filter((r) => r.name.includes("/page/board")).pop().decodedBodySize < 5000`)
}

func TestACorrectedWithdrawalIsAnAlertAtANodeThatHasHadNoLink(t *testing.T) {
	desk := newPhone(t, newMesh(t), "a", "")
	trustAll([]*phone{desk}, desk)
	tab := desk.open(browsertest.Desktop)
	tab.Until(`localStorage["floodlight.visited"] === "true"`)
	desk.say(call.Body{Act: call.Announce, Topic: "go", Seq: 1, Text: "Leave now"})
	acknowledge(tab, "Leave now")
	for i, words := range []string{"Go home", "But not to Mill Lane"} {
		desk.say(call.Body{Act: call.Withdraw, Topic: "go", Seq: int64(2 + i), Text: words})
		acknowledge(tab, words)
	}
	gone(tab, "#alerts li")
}
