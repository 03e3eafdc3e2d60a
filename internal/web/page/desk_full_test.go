//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestDeskFitsALaptopAndAPhone(t *testing.T) {
	_, p := newDesk(t)
	const markup = `<img src=x onerror="document.title='owned'"><b>`
	id := p.say(call.Body{Text: markup, Name: "<i>Chief", Place: markup, Device: "hers", Danger: call.Life})
	p.surge(3, 30)
	desk := p.openDesk(laptop)
	desk.See("#range", "1–25 of 31")
	for _, height := range []int64{768, 640} { // the second is what a browser's bars leave
		desk.Resize(browsertest.Screen{Width: laptop.Width, Height: height})
		whollyOnScreen(desk, "#rows tr:nth-child(25)")
	}
	desk.Keys(kb.ArrowDown)
	desk.See("#chosen", markup)
	desk.See(deskRow(id), markup)
	absent(t, desk, ":is(main, aside) :is(img, b, i)")
	desk.Look("desk-short")
	desk.Keys(kb.ArrowRight)
	desk.See("#range", "26–31 of 31")
	desk.Keys(kb.ArrowLeft + "m")
	painted(desk, "#map", pin)
	desk.Look("desk-large-map")
	desk.Keys("m")

	desk.Resize(browsertest.Narrow)
	desk.Until(`innerWidth < 400`)
	if rows := browsertest.Eval[int](desk, `new Set([...document.querySelectorAll("#panels button")].map((tab) => tab.offsetTop)).size`); rows != 2 {
		t.Errorf("the tabs take %d rows", rows)
	}
	for _, panel := range []string{"list", "map", "crews", "stations", "orders", "call"} {
		desk.Click(fmt.Sprintf("#panels [name=%s]", panel))
		desk.Look("desk-narrow-" + panel)
	}
	for i, opener := range []string{"#acts [name=triage]", "#new-call", "#new-order"} {
		desk.Click(opener)
		whollyOnScreen(desk, "#choices:not([data-settling])")
		desk.Look(fmt.Sprint("desk-narrow-dialog-", i))
		desk.Click("#back")
	}
}

func TestDeskKeysDoNotWaitForTheNode(t *testing.T) {
	_, p := newDesk(t)
	for _, text := range []string{"On the roof", "In the attic", "Up a tree"} {
		p.say(call.Body{Text: text, Device: text})
	}
	desk := p.openDesk(laptop)
	desk.See("#rows", "Up a tree")
	desk.Keys(kb.ArrowDown)
	desk.See("#chosen", "On the roof")
	typed := make(chan struct{})
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		<-typed
		node.ServeHTTP(w, r)
	}))
	desk.Keys(kb.ArrowDown + kb.ArrowDown + "a")
	close(typed)
	desk.See("#sheet", "Assign")
	desk.See("#sheet-subject", "Up a tree")
}

func TestDeskUndoesEachOfItsActs(t *testing.T) {
	v, p := newDesk(t)
	first := p.say(call.Body{Text: "On the roof", Device: "hers", Danger: call.Life})
	second := p.say(call.Body{Text: "My neighbour is on her roof", Device: "his"})
	desk, boat := p.openDesk(laptop), p.openAs("crew", browsertest.Phone)
	signOn(boat, "Boat 7")
	desk.See("#panels [name=crews]", "1")
	desk.Click(deskRow(first))
	desk.See("#chosen", "On the roof")
	desk.Keys("d")
	pickOption(desk, "Low")
	desk.Keys("\r")
	desk.See("#rows tr:last-child", "low")
	desk.See("#chosen", "The caller says that a life is in danger")
	desk.Click("#chosen .untriage")
	desk.See("#rows tr:first-child", "LIFE")

	desk.Keys("a\r")
	boat.See("#alerts", "A job for you")
	v.pass(call.AcceptTime + time.Minute)
	desk.See("#stages [name=overdue]", "1")
	acknowledgeAbout(desk, "Boat 7: overdue at")
	desk.Keys("8")
	desk.Look("desk-crews")
	desk.Keys("7")
	boat.Click("#alerts .see")
	boat.Click("#choices [name=on_my_way]")
	desk.See(deskRow(first), "on the way: Boat 7")
	boat.See("#going .job", "Your job, from County EOC")
	desk.Click("#chosen .unassign")
	acknowledgeAbout(boat, "is no longer your job")

	desk.Keys(kb.ArrowDown)
	desk.See("#chosen", "My neighbour")
	desk.Keys("a\r")
	boat.Click("#alerts .see")
	boat.See("#sheet", "My neighbour")
	boat.Click("#choices [name=withdraw]")
	acknowledgeAbout(desk, "Boat 7: declined")
	desk.Keys("j")
	desk.Click(deskRow(first))
	desk.See("#sheet-subject", "On the roof")
	desk.Click("#choices [name=do]")
	gone(desk, deskRow(second))
	desk.Click("#chosen .main")
	desk.See("#chosen .duplicates", "My neighbour")
	desk.Look("desk-joined")
	desk.Click("#chosen .split")
	desk.See(deskRow(second), "My neighbour")

	// A close answers only what its dialog showed.
	desk.Keys("c")
	p.say(call.Body{Act: call.Update, Call: first, Text: "The roof is giving way", Device: "hers"})
	desk.See(deskRow(first), "giving way")
	desk.Keys("\r")
	desk.See("#chosen", "had not seen the latest news")
	desk.Keys("c\r")
	desk.See("#chosen", "Closed by County EOC")
	desk.Keys("r\r")
	desk.See(deskRow(first), "Open again")
}

func TestDeskSaysThatItsNodeIsAwayAndWhatIsUnsent(t *testing.T) {
	_, p := newDesk(t)
	id := p.say(call.Body{Text: "On the roof", Device: "hers"})
	desk := p.openDesk(laptop, countingAlarms)
	desk.Click(deskRow(id))
	desk.See("#chosen", "On the roof")
	acknowledgeAbout(desk, "This desk is cut off")
	browsertest.Eval[int](desk, "tones = 0")
	p.meddle.Store(new(hangUp))
	desk.See("#away", "This desk's node is not answering")
	desk.Until("tones > 0")
	desk.Keys("nStay there\r")
	desk.See("#outbox", "is not sent yet")
	desk.Look("desk-away")
	desk.Keys("oBoil all water")
	desk.Click("#choices [name=do]")
	desk.See("#alerts", "Not known to be sent")

	p.serveRoles()
	reload(desk)
	desk.See("#chosen .replies", "Stay there")
	desk.See("#conditions", "A new order has been written, and is not sent")
	hidden(t, desk, "#away")
	desk.Keys("o")
	desk.Click("#choices [name=do]")
	desk.Click("#orders .update")
	desk.Fill("#order-text", "Boil all water for a minute")
	desk.Click("#choices [name=do]")
	desk.See("#orders .notice:only-child", "for a minute")

	crew := desk.Another(p.url+"/desk?token=crew", laptop)
	crew.See("#away", "This screen is only for the desk")
	absent(t, crew, "#rows tr")
}

func TestDeskTakesACallAndAnswersAQuestion(t *testing.T) {
	_, p := newDesk(t)
	desk := p.openDesk(laptop)
	desk.Keys("tBy telephone: a man in a tree")
	desk.Click("#taken-life")
	painted(desk, "#map", water)
	tapMap(desk, "#map", .5, .5)
	desk.See("#taken-position-note", "Read as 38.3")
	desk.Look("desk-take")
	desk.Click("#choices [name=do]")
	desk.See("#rows tr", "18S UH")
	desk.See("#chosen", "A life is in danger")
	desk.Keys("c\r")
	desk.See("#chosen", "Closed by County EOC")

	p.relay("cap-1", "Calvert", "")
	p.relay("cap-2", "Leonardtown", "Go home.", "cap-1")
	acknowledgeAbout(desk, "Has this notice ended?")
	desk.Keys("0")
	desk.Click("#orders .asking")
	desk.Look("desk-question")
	desk.Click("#choices [name=end]")
	desk.See("#orders", "No order is in force")
}
