//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/web/page"
)

func TestListWorksInARush(t *testing.T) {
	phones := newChain(t)
	var early []string
	for i := range 65 {
		early = append(early, phones[0].say(call.Body{Text: fmt.Sprint("early ", i)}).String())
	}
	tab := phones[3].open(browsertest.Phone)
	tab.See("#calls .pager", "1–20 of 65")
	tab.Do(chromedp.MouseEvent(chromedp.MouseMoved, 200, 400))
	rush(t, phones[0], phones[1], phones[2])
	tab.See("#calls .more", "new")
	tab.Click("#calls .more")
	tab.See(firstRow, "rush")

	// A reader takes a second and a half to choose a row. Meanwhile the one above it gains news, and is cancelled.
	for i := 1; i <= 3; i++ {
		ids := listed(tab)
		at := browsertest.Eval[float64](tab, fmt.Sprintf(`(() => { const e = document.querySelectorAll("#calls .feed > li")[%d];
			e.scrollIntoView({block: "nearest"}); return e.getBoundingClientRect().top + 10 })()`, i))
		above, _ := floodlight.ParseID(ids[i-1])
		for _, p := range phones[:3] {
			p.say(call.Body{Act: call.Update, Call: above, Text: strings.Repeat("long news ", 50)})
			p.say(call.Body{Act: call.Cancel, Call: above})
		}
		tab.See(row(above), "Cancelled by the caller")
		time.Sleep(1500 * time.Millisecond)
		tab.Do(chromedp.MouseClickXY(200, at))
		tab.See(fmt.Sprintf(`#sheet [data-key="%s"]`, ids[i]), "")
		tab.Click("#back")
	}
	tab.Look("rush-phone")

	// While it is paged, calls move both up and down.
	var seen []string
	for page := 0; ; page++ {
		tab.See("#calls .pager", fmt.Sprintf("%d–", 20*page+1))
		seen = append(seen, listed(tab)...)
		if browsertest.Eval[bool](tab, `document.querySelector("#calls .next").disabled`) {
			break
		}
		unseen, _ := floodlight.ParseID(early[page])
		last, _ := floodlight.ParseID(seen[len(seen)-1])
		phones[0].say(call.Body{Act: call.Update, Call: unseen})
		phones[3].say(call.Body{Act: call.Resolved, Call: last, Device: "another"})
		tab.Click("#calls .next")
	}
	tab.See("#calls .pager", fmt.Sprintf("–%d of %[1]d", len(seen)))
	if slices.Sort(seen); len(slices.Compact(slices.Clone(seen))) != len(seen) || slices.ContainsFunc(early, func(id string) bool { return !slices.Contains(seen, id) }) {
		t.Errorf("the pages repeat or skip calls: %v", seen)
	}
}

func TestListHoldsStillWhileItIsScrolled(t *testing.T) {
	phones := newChain(t)
	p := phones[0]
	for i := range 25 {
		p.send(floodlight.KindSOS, fmt.Sprint("early ", i))
	}
	tab := phones[3].open(browsertest.Desktop)
	tab.See("#calls .pager", "1–20 of 25")
	tab.Click("#calls .next")
	tab.See("#calls .pager", "21–25 of 25")
	tab.Click("#calls .previous")
	tab.See("#calls .pager", "1–20 of 25")

	browsertest.Eval[int](tab, `document.querySelector("#calls").scrollTop = 300`)
	before := listed(tab)
	top, _ := floodlight.ParseID(before[0])
	for i := range 25 {
		p.send(floodlight.KindSOS, fmt.Sprint("late ", i))
	}
	p.say(call.Body{Act: call.Cancel, Call: top})
	tab.See("#calls-title", "49 open calls")
	tab.See(firstRow, "Cancelled by the caller")
	time.Sleep(6 * time.Second) // a lull, in which a list that nobody is reading takes in what is new
	if after := listed(tab); !slices.Equal(after, before) {
		t.Errorf("the list moved from %s to %s", before, after)
	}
	tab.Click("#calls .more")
	tab.See(firstRow, "late ")
}

func TestSearchFilterAndLongCalls(t *testing.T) {
	phones := newChain(t)
	tab := phones[3].open(browsertest.Phone)
	long := phones[0].say(call.Body{Text: "Ático. " + strings.Repeat("The water is rising. ", 90) + "Bring insulin."})
	taken, done := phones[1].say(call.Body{Text: "In the attic"}), phones[1].say(call.Body{Text: "On the roof"})
	for i := range 40 {
		phones[2].say(call.Body{Act: call.OnMyWay, Call: taken, Device: fmt.Sprint(i), Text: fmt.Sprintf("boat %d.", i), Seq: int64(1 + i)})
	}
	phones[2].say(call.Body{Act: call.Resolved, Call: done})
	tab.See("#calls .feed > li:nth-child(3)", "1 says resolved")
	tab.See(row(taken), "40 on the way")

	want := func(ids ...floodlight.ID) {
		t.Helper()
		tab.Until(fmt.Sprintf(`"[" + [...document.querySelectorAll("#calls .feed > li")].map((card) => card.dataset.key).join(" ") + "]" === "%v"`, ids))
	}
	tab.Fill("#filter", "untaken")
	want(long)
	tab.Fill("#search", "roof")
	tab.See("#calls .empty", "No call matches")
	tab.Fill("#filter", "all")
	want(done)
	tab.Fill("#search", "INSULIN atico")
	want(long)

	tab.Until(`((e) => e.scrollHeight > e.clientHeight && getComputedStyle(e).webkitLineClamp === "2")(document.querySelector(".feed .lines"))`)
	tab.Click(row(long) + ".row")
	tab.Until(`((e) => e.innerText.endsWith("Bring insulin.") && e.scrollHeight === e.clientHeight)(document.querySelector("#sheet .text"))`)
	tab.Click("#back")
	tab.Fill("#search", "attic")
	tab.Click(row(taken) + ".row")
	tab.See("#sheet .replies li:first-child", "boat 39.")
	tab.See("#sheet", "and 10 earlier answers")
}

func TestFlooderLeavesRealCallsOnTheFirstPage(t *testing.T) {
	phones := newChain(t)
	honest, own := phones[0].say(call.Body{Text: "On the roof"}), phones[3].open(browsertest.Desktop)
	pressSOS(own)
	stop := rush(t, phones[1], phones[1])
	own.Until(`Number(document.querySelector("#open-count").textContent) > 100`)
	stop()
	reload(own)
	own.See(row(honest), "On the roof")
	own.See("#own", "Your SOS")
}

func TestOrdersMeanWhatTheySayAndAFlooderCanBeHidden(t *testing.T) {
	phones := newChain(t)
	tab := openCrew(phones[3])
	for i := range 40 { // a shelter's callers: the first is the nearest
		phones[0].say(call.Body{Text: fmt.Sprintf("caller %d.", i), Device: fmt.Sprint(i), At: &call.Position{Lat: 38.314 + float64(i)/200, Lon: -76.421}})
		tab.See(firstRow, "caller") // so it is also the first to arrive
	}
	far := phones[1].say(call.Body{Text: "On the roof", At: &call.Position{Lat: 39, Lon: -76.421}})
	tab.See("#calls-title", "41 open calls")
	reload(tab)
	tab.See("#crowds", "40 open calls are from 1 sender. 30 of them are listed later.")
	tab.Look("crowd-phone")
	tab.Fill("#order", "wait")
	tab.See(firstRow, "caller 0.")
	tab.Until(`document.querySelector("#crowds .lines").innerText === "40 open calls are from 1 sender."`)
	tab.Fill("#order", "distance")
	tab.Until(`[...document.querySelectorAll("#calls .feed > li")].every((card, i) => card.innerText.includes("caller " + i + "."))`)

	tab.Click("#crowds")
	tab.See("#sheet", "40 open calls come from one sender, "+phones[0].Status().Fingerprint)
	tab.Look("crowd-sheet-phone")
	tab.Click("#sheet .hide")
	reload(tab)
	tab.See("#crowds", "You have hidden 40 calls.")
	if got := listed(tab); !slices.Equal(got, []string{far.String()}) {
		t.Errorf("with the shelter hidden, the list is %v", got)
	}
	tab.Click("#crowds")
	tab.Click("#sheet .show")
	tab.See(firstRow, "caller 0.")
}

func TestPageComesBackAfterTheNodeWasBusy(t *testing.T) {
	phones := newChain(t)
	tab := phones[3].open(browsertest.Phone)
	phones[3].meddle.Store(new(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	tab.See("#links", "Not connected")
	id := phones[0].say(call.Body{Text: "On the roof"})
	phones[3].meddle.Store(nil)
	tab.See(row(id), "On the roof")
	tab.See("#links", "1 phone in reach")
}

func TestLateJoinerSeesLiveCallsFirstAndThenTheLatest(t *testing.T) {
	mesh := newMesh(t)
	var ago atomic.Int64
	source := newPhone(t, mesh, "a", "", func(cfg *floodlight.Config) {
		cfg.Clock = func() time.Time { return time.Now().Add(-time.Duration(ago.Load())) }
	})
	var want []string
	for i := range 300 {
		ago.Store(int64(time.Duration(400-i) * time.Minute))
		want = append(want, source.say(call.Body{Text: fmt.Sprint("old ", i)}).String())
	}
	slices.Reverse(want)
	// A restart makes them history, whose ages the node no longer knows.
	if _, err := mesh.Restart("a"); err != nil {
		t.Fatal(err)
	}
	wrong := newPhone(t, mesh, "b", "", func(cfg *floodlight.Config) { cfg.Clock = func() time.Time { return time.Unix(1000, 0) } })
	newPhone(t, mesh, "c", "")
	tab := newPhone(t, mesh, "d", "").open(browsertest.Phone)
	mesh.Connect("b", "c", "d")
	tab.Until(`document.querySelector("#links").matches(".good")`)
	want = slices.Insert(want, 0, wrong.say(call.Body{Text: "live, from a phone that thinks it is 1970"}).String())
	tab.See(firstRow, "live")
	mesh.Connect("a", "b")
	tab.See("#calls .pager", "of 301")
	if got := listed(tab); !slices.Equal(got, want[:20]) {
		t.Errorf("the list begins %v, want %v", got, want[:20])
	}
}

func TestFullPhoneListsWhatItKeepsAndSaysHowFarBack(t *testing.T) {
	mesh := newMesh(t)
	var ago atomic.Int64
	source := newPhone(t, mesh, "a", "", func(cfg *floodlight.Config) {
		cfg.Clock = func() time.Time { return time.Now().Add(-time.Duration(ago.Load())) }
	})
	newPhone(t, mesh, "b", "")
	small := newPhone(t, mesh, "c", "", func(cfg *floodlight.Config) { cfg.MaxBytes = 2 << 20 })
	mesh.Connect("a", "b", "c")
	tab := small.open(browsertest.Phone)
	pressSOS(tab)
	const batches, each = 30, 100
	for batch := range batches {
		ago.Store(int64(time.Duration(batches-batch) * time.Minute))
		var sends sync.WaitGroup
		for i := range each {
			sends.Go(func() {
				source.say(call.Body{Text: fmt.Sprintf("call %d.%d %s", batch, i, strings.Repeat("x", 1900))})
			})
		}
		sends.Wait()
	}
	ago.Store(0)
	source.say(call.Body{Text: "the latest"})
	tab.See("#own", "Your SOS")
	view(tab, "calls")
	tab.See("#reach", "This phone keeps calls back to")
	tab.Fill("#search", "the latest")
	tab.See(firstRow, "the latest")
	for deadline := time.Now().Add(time.Minute); ; { // until the page counts just the calls that the node still has
		kept := 0
		for page, _ := small.History(floodlight.Start, 0); len(page.Entries) > 0; page, _ = small.History(page.Next, 0) {
			kept += len(page.Entries)
		}
		if browsertest.Eval[bool](tab, fmt.Sprintf(`new Promise((wake) => setTimeout(wake, 500)).then(() => document.querySelector("#open-count").textContent.replace(",", "") === "%d")`, kept)) {
			if kept > batches*each/2 {
				t.Errorf("%d calls are kept", kept)
			}
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the node has %d calls, and the page %s", kept, browsertest.Eval[string](tab, "document.title"))
		}
	}
	tab.Look("full-phone")
}

// behind is a node that is catching up, for as long as a test needs.
type behind struct{ *floodlight.Node }

func (n behind) Status() floodlight.Status {
	status := n.Node.Status()
	status.CatchingUp, status.Missing = true, 3_670_000
	return status
}

func TestPageSaysHowMuchIsStillToCome(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	handler := page.New(behind{p.Node}, p.index)
	p.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { handler.ServeHTTP(w, r) }))
	p.open(browsertest.Phone).See("#reach", "About 3,670,000 more messages are still to come")
}

func TestListGoesBackToItsStartWhenARestoreEmptiesItsPage(t *testing.T) {
	mesh := newMesh(t)
	p := newPhone(t, mesh, "a", "")
	help := func(n int) {
		for i := range n {
			p.say(call.Body{Text: "On the roof", Device: fmt.Sprint(n, i)})
		}
	}
	help(5)
	restore := p.backUp(mesh, "a")
	help(20)
	tab := p.open(browsertest.Desktop)
	tab.See("#calls .pager", "1–20 of 25")
	tab.Click("#calls .next")
	tab.See("#calls .pager", "21–25 of 25")
	p.restart(mesh, "a", restore)
	tab.Until(`document.querySelector("#calls .pager").hidden && document.querySelectorAll("#calls .feed > li").length === 5`)
}

func TestCallWithoutItsFirstMessageIsLiveAndMarked(t *testing.T) {
	_, home, far := newPair(t)
	id := floodlight.ID{1}
	home.say(call.Body{Act: call.Update, Call: id, Device: "hers", Text: "Now in the loft"})
	crew := far.open(browsertest.Phone)
	crew.See(row(id)+".state", "Incomplete · Nobody is on the way")
	absent(t, crew, "#calls .claimed, #calls .news")
	crew.Click(row(id) + ".row")
	crew.See("#sheet", "The first message of this call is missing")
	absent(t, crew, "#sheet .story li + li")
}
