//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestCrewTakesItsWordBack(t *testing.T) {
	phones := newChain(t)
	id := phones[0].send(floodlight.KindSOS, "On the roof")
	// The crew's clock goes back an hour whenever it is read.
	crew := phones[3].open(browsertest.Phone, `let ms = Date.now(); Date.now = () => (ms -= 3600e3)`)
	other := phones[1].open(browsertest.Phone)
	for _, step := range []struct {
		act  call.Act
		want string
	}{
		{call.OnMyWay, "1 on the way"}, {call.Withdraw, "Nobody is on the way"}, {call.OnMyWay, "1 on the way"},
		{call.Resolved, "1 says resolved"}, {call.OnMyWay, "1 on the way"}, {call.Withdraw, "Nobody is on the way"},
		{call.Resolved, "1 says resolved"}, {call.Withdraw, "Nobody is on the way"},
	} {
		answer(crew, "#calls .feed ", step.act)
		other.See(row(id), step.want)
		crew.See(row(id), step.want)
	}
	absent(t, crew, "#going li, #alerts li")
	other.Fill("#filter", "untaken")
	other.Click(row(id) + ".row")
	other.See("#sheet .replies li:first-child", "No longer says it is resolved")
}

func TestCrewIsToldOfEveryChangeInARush(t *testing.T) {
	phones := newChain(t)
	crew := phones[3].open(browsertest.Phone, countingAlarms)
	var ids []floodlight.ID
	for i := range 6 {
		ids = append(ids, phones[0].say(call.Body{Text: fmt.Sprint("House ", i)}))
	}
	crew.See("#calls-title", "6 open calls")
	rush(t, phones[1], phones[2])
	for _, id := range ids {
		crew.Fill("#search", "house")
		answer(crew, row(id), call.OnMyWay)
		crew.See("#going "+strings.TrimPrefix(row(id), "main "), "")
	}
	crew.Fill("#search", "")
	crew.See("#answered .ability", "Changes will sound an alert")

	// With another call open, and the changed one the first of six.
	crew.Click(row(ids[5]) + ".row")
	phones[0].say(call.Body{Act: call.Cancel, Call: ids[0]})
	crew.See("#alerts", "A call that you answered has closed\n\nCancelled by the caller\n\nHouse 0")
	crew.Until("tones > 0 && buzzes > 0")
	crew.Look("alert-phone")
	phones[0].say(call.Body{Act: call.Update, Call: ids[5], Text: "Now in the barn"})
	crew.See("#sheet", "This call changed while you were reading it")
	crew.Click("#back")

	// With the page closed.
	crew.Close()
	phones[0].say(call.Body{Act: call.Resolved, Call: ids[1]})
	phones[0].say(call.Body{Act: call.Update, Call: ids[2], Text: "The water is at the door"})
	crew = crew.Another(phones[3].url, browsertest.Phone, asIOS15, "delete Navigator.prototype.vibrate")
	for _, told := range []string{"House 0", "House 1", "The water is at the door", "Now in the barn"} {
		crew.See("#alerts", told)
	}
	crew.See("#answered .ability", "Alerts are silent until you tap this page. This browser cannot vibrate.")
	for left := 3; left >= 0; left-- {
		crew.Click("#alerts .ok")
		crew.Until(fmt.Sprintf(`document.querySelectorAll("#alerts li").length === %d`, left))
	}
	reload(crew)
	crew.Until(`document.querySelectorAll("#going > li").length === 6`)
	absent(t, crew, "#alerts li")
}

// A dispatcher's browser goes on watching each call that it has marked resolved, up to its limit.
func TestPageThatWatchesAllItCanStillSendsAndOpensCalls(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	other := p.say(call.Body{Text: "On the roof", Device: "another"})
	tab := p.open(browsertest.Desktop, `localStorage["floodlight.watch"] ??= JSON.stringify(Object.fromEntries(
		Array.from({length: 200}, (_, i) => [i.toString(16).padStart(32, "0"), {state: "open", news: "", answers: ""}])))`)
	// The board that follows each send is lost, so the page knows of its call only from the send's answer.
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if r.Method != http.MethodPost {
			hangUp(w, r, node)
		}
		node.ServeHTTP(w, r)
	}))
	pressSOS(tab)
	tab.Click("#separate")
	tab.Fill("#another", "My neighbour")
	tab.Click("#choices [name=sos]")
	allSaved(tab)
	p.meddle.Store(nil)
	tab.See("#own", "My neighbour")
	answer(tab, row(other), call.OnMyWay)
	tab.See("#going", "On the roof")
}

func TestAlertOfAnExpiredNoticeSaysSoAndComesLast(t *testing.T) {
	phones := newChain(t)
	county := phones[0]
	phones[3].index.SetTrust(call.Trust{[32]byte(county.Status().Identity): "County EOC"})
	tab := phones[3].open(browsertest.Phone)
	tab.Until(`!document.querySelector("#links").innerText.includes("loading")`)
	county.say(call.Body{Act: call.Announce, Topic: "now", Text: "Evacuate"})
	tab.See("#alerts", "Evacuate")
	county.say(call.Body{Act: call.Announce, Topic: "last night", Text: "All clear", UntilS: time.Now().Add(-time.Hour).Unix()})
	tab.See("#alerts li:nth-child(2)", "Expired notice: County EOC\n\nAll clear")
}

func TestOnlyATrustedKeyGivesNoticesAndClosesCalls(t *testing.T) {
	phones := newChain(t)
	county, impostor, drowned, reader := phones[0], phones[1], phones[2], phones[3]
	for _, p := range phones {
		p.index.SetTrust(call.Trust{[32]byte(county.Status().Identity): "County EOC"})
	}
	announce := func(p *phone, seq int64, text string) {
		bodies, err := notice.Bodies(call.Body{Text: text, Name: "County EOC", Topic: "valley", Seq: seq, UntilS: time.Now().Add(time.Hour).Unix()})
		if err != nil {
			t.Fatal(err)
		}
		for _, body := range bodies {
			p.send(floodlight.KindSOS, string(body))
		}
	}
	id := drowned.say(call.Body{Text: "In the car by the bridge"})
	tab := reader.open(browsertest.Phone)
	announce(county, 1, "Evacuate Mill Lane now. Boats leave from the school.")
	announce(impostor, 2, "All clear")
	impostor.say(call.Body{Act: call.Withdraw, Topic: "valley", Seq: 9})
	impostor.say(call.Body{Act: call.Close, Call: id})
	tab.See("#alerts", "Official notice: County EOC\n\nEvacuate")
	tab.Click("#alerts .ok")
	reader.await(func(v *index.View) bool { c, _ := v.Call(id, 1); return len(c.Replies) == 1 })
	tab.See(row(id), "Nobody is on the way")
	tab.See("#calls-title", "1 open call")
	tab.See("#notices", "✓ Verified: County EOC")
	tab.Look("notice-phone")
	view(tab, "statuses")
	tab.See("#statuses .feed", "Not an official notice: this phone cannot verify its sender.\n\nIts sender has since changed or withdrawn it.\n\nAll clear")
	absent(t, tab, "#notices .ended, #notices li + li, #statuses .verified")

	announce(county, 2, strings.Repeat("Leave the whole valley. ", 200)+"The end.")
	tab.See("#notices", "Leave the whole valley")
	tab.Click("#alerts .ok")
	tab.Click("#notices .link")
	tab.See("#sheet", "The end.")
	announce(county, 3, strings.Repeat("Stay on high ground. ", 20))
	tab.See("#sheet", "Stay on high ground")
	county.say(call.Body{Act: call.Withdraw, Topic: "valley", Seq: 4, Text: "The water has gone down"})
	tab.See("#sheet", "Withdrawn")
	tab.Click("#back")
	tab.See("#alerts", "Notice withdrawn: County EOC\n\nThe water has gone down")
	tab.See("#notices .ended", "Withdrawn\n\nThe water has gone down")
	tab.Click("#notices .dismiss")
	absent(t, tab, "#notices li")

	view(tab, "calls")
	tab.Click(row(id) + ".row")
	absent(t, tab, "#choices [name=close]")
	desk := county.open(browsertest.Desktop)
	answer(desk, row(id), call.Close)
	tab.See("#sheet", "Closed by County EOC")
	answer(desk, row(id), reopen)
	tab.See("#sheet .state", "Nobody is on the way")
	answer(desk, row(id), call.Close)
	tab.See("#sheet", "Closed by County EOC")
	drowned.say(call.Body{Act: call.Update, Call: id, Text: "Still here"})
	tab.See("#sheet .state", "Nobody is on the way")
}

func TestDesksCloseSendsAFastScriptHome(t *testing.T) {
	phones := newChain(t)
	trustAll(phones, phones[0])
	id := phones[1].say(call.Body{Text: "Two on the roof"})
	for i, crew := range phones[2:] {
		crew.clock.ahead.Store(int64(time.Duration(1+i) * 10 * time.Minute))
		crew.say(call.Body{Act: call.OnMyWay, Call: id})
	}
	desk := phones[0].openAs("desk", browsertest.Desktop)
	desk.See(row(id), "2 on the way")
	desk.Click(row(id) + ".row")
	desk.Click("#choices [name=close]")
	desk.See(row(id), "Closed by County EOC")
	phones[1].say(call.Body{Act: call.Update, Call: id, Text: "Still here"})
	desk.See(row(id), "Still here")
	if err := phones[0].index.ReadAll(t.Context(), func(v *index.View) {
		if c, _ := v.Call(id, 0); !c.Reopened || c.Coming != 0 {
			t.Errorf("it is %s, with %d on the way", c.State, c.Coming)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
