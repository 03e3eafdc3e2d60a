//go:build full

package page_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/support/browsertest"
	"floodlight.example/floodlight/internal/support/power"
)

// The colours of a sole link, and of one that is cut.
const amber, red = "255,200,87", "255,107,94"

// keepThreads does for some laptops what a station does by itself, with the first as their desk.
func keepThreads(all []*phone, names ...string) {
	trustOnly(all, all[0])
	for i, p := range all {
		if i > 0 && names[i-1] != "" {
			all[0].say(call.Body{Act: call.Enrol, Call: call.NoCall, Name: names[i-1], Grant: &call.Grant{Holder: call.HolderOf(p.Status().Identity), Role: call.RoleStation}})
		}
		p.keepKeys()
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			talk.Keep(p.t.Context(), p.Node, p.index, func() bool { return true })
		}()
		p.t.Cleanup(func() { <-stopped })
	}
}

func write(tab *browsertest.Tab, text string) {
	tab.Fill("#thread-text", text)
	tab.Until(`!document.querySelector("#thread-send").disabled`)
	tab.Click("#thread-send")
	tab.See("#sheet-subject", text)
}

func TestTheCotsRaiseAnAlertGetAnAnswerAndAppearInTheLog(t *testing.T) {
	const cots = "212 inside, need 40 cots and insulin"
	v, desk := newDesk(t)
	school := v.laptop("school", roll.Setting{Name: "Lincoln School", Kind: roll.Shelter})
	keepThreads([]*phone{desk, school}, "Lincoln School")
	v.Connect("desk", "school")
	clerk, staff := desk.openDesk(laptop, countingAlarms), school.open(laptop)
	clerk.Click("#panels [name=threads]")
	clerk.See("#threads", "Nobody has written")

	staff.Click("#to-thread")
	staff.Fill("#inside", "212")
	staff.Click("#save-inside")
	staff.See("#inside-note", "212, as of")
	write(staff, cots)
	staff.See("#sheet-subject", "not read yet")
	clerk.See("#alerts", "Message from Lincoln School")
	clerk.Until("tones > 0")
	reload(clerk)
	clerk.See("#alerts", cots)
	clerk.Look("threads-alert")

	clerk.Click("#alerts .see")
	clerk.See("#sheet-subject", cots)
	staff.See("#sheet-subject", "✓✓ read")
	write(clerk, "40 cots and insulin leave by truck at 16:00")
	staff.See("#alerts", "leave by truck")
	clerk.See("#sheet-subject", "not read yet") // though it is on the shelter's screen, where nobody may be
	staff.Look("threads-staff")
	acknowledge(staff, "Message from County EOC")
	clerk.See("#sheet-subject", "✓✓ read")
	clerk.Look("threads-desk")

	clerk.Click("#back")
	clerk.Click("#panels [name=stations]")
	clerk.See("#stations", "212 inside")
	clerk.Click("#panels [name=threads]")
	clerk.See("#threads", "Lincoln School: all read")
	absent(t, clerk, "#alerts li")
	browsertest.Eval[bool](clerk, `!!(window.open = (address) => (window.opened = address))`)
	clerk.Click("#log")
	clerk.Click("#choices [name=hours-12]")
	clerk.Until("window.opened")
	for address, title := range map[string]string{browsertest.Eval[string](clerk, "opened"): "ICS 309", "/assets/desk/report.html": "Floodlight log"} {
		log := clerk.Another(desk.url+address, laptop)
		for _, want := range []string{title, cots, "leave by truck", "County EOC (Courthouse)"} {
			log.See("body", want)
		}
		log.Look("threads-" + title[:3])
		log.Close()
	}
}

func TestASheetsCrewWritesInSpanishFromOutOfReach(t *testing.T) {
	v, desk := newDesk(t)
	school, hut := v.laptop("school", roll.Setting{Name: "Escuela", Kind: roll.Shelter}), v.laptop("hut", roll.Setting{Name: "Escuela", Kind: roll.Shelter})
	keepThreads([]*phone{desk, school, hut}, "Escuela", "")
	v.Connect("school", "desk", "hut")
	school.serveRoles()
	clerk, crew := desk.openDesk(laptop), browsertest.Open(t, school.url+"/?token=crew", browsertest.Phone, asIOS15)
	view(crew, "calls")
	absent(t, crew, "#to-thread:not([hidden])")
	signOn(crew, "Lancha 7")
	crew.Click("#language")
	clerk.Click("#panels [name=crews]")
	clerk.Click("#crews .write")
	write(clerk, "¿Les queda combustible?")
	clerk.See("#sheet-subject", "at its station")
	crew.See("#alerts", "Mensaje de County EOC")
	crew.Look("threads-crew-alert")
	crew.Click("#alerts .see")
	crew.See("#sheet-subject", "combustible")
	clerk.See("#sheet-subject", "✓✓ read")
	absent(t, crew, "#thread .staff:not([hidden])")

	inRoles := *school.meddle.Load()
	school.meddle.Store(new(func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		inRoles(w, r, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				loseAnswer(w, r, node)
			}
			node.ServeHTTP(w, r)
		}))
	}))
	write(crew, "Para una hora")
	crew.See("#sheet-subject", "Aún sin enviar")
	crew.Look("threads-crew")
	clerk.See("#alerts", "Para una hora")
	reload(crew)
	view(crew, "calls")
	crew.See("#to-thread", "Aún sin enviar")
	school.serveRoles()
	crew.Until(`!document.querySelector("#to-thread .warn")`)
	acknowledge(clerk, "Message from Lancha 7")
	if lines := browsertest.Eval[int](clerk, `document.querySelectorAll("#sheet-subject .said").length`); lines != 2 {
		t.Errorf("the thread has %d lines", lines)
	}

	stranger := hut.open(browsertest.Phone)
	view(stranger, "calls")
	stranger.Click("#to-thread")
	stranger.See("#sheet-subject", "Not enrolled")
	write(stranger, "Send the boats here")
	clerk.See("#alerts .quiet", "Message from “Escuela”, NOT ENROLLED")

	resident := browsertest.Open(t, school.url, browsertest.Phone, asIOS15)
	loaded(resident)
	absent(t, resident, "#to-thread:not([hidden])")
}

func TestACutInAChainOfFiveIsNamedOnTheMap(t *testing.T) {
	v, names := newValley(t), []string{"Courthouse", "Lincoln School", "Fairview Church", "Mill", "Dam"}
	var all []*phone
	for i, name := range names {
		s := roll.Setting{Name: name, Kind: roll.Shelter, At: &call.Position{Lat: 38.30 + 0.02*float64(i%2) + 0.008*float64(i), Lon: -76.40 - 0.03*float64(i)}}
		if i == 0 {
			s.Kind = roll.Desk
		}
		all = append(all, v.laptop(name, s))
		all[i].herald.SetPower(power.Of(60, i < 3))
		if err := all[i].herald.Count(t.Context(), new(40*i)); err != nil {
			t.Fatal(err)
		}
	}
	keepThreads(all, names[1:]...)
	v.Connect(names...)
	// Time passes in steps, as a station that has used up its words waits for its next turn.
	passUntil := func(tab *browsertest.Tab, selector, text string) {
		for range 20 {
			for range 25 {
				if time.Sleep(200 * time.Millisecond); browsertest.Eval[bool](tab, fmt.Sprintf(`document.querySelector(%q).textContent.includes(%q)`, selector, text)) {
					return
				}
			}
			v.pass(50 * time.Second)
		}
		tab.See(selector, text)
	}
	for _, p := range all {
		p.await(func(v *index.View) bool { return len(v.Stations()) == len(all) })
	}
	clerk := all[0].openDesk(laptop)
	clerk.Click("#panels [name=stations]")
	passUntil(clerk, "#stations", "Courthouse – Lincoln School is the only known way to Lincoln School, Fairview Church, Mill, Dam")
	clerk.See("#stations", "battery 60%")
	painted(clerk, "#map", amber)
	clerk.Look("network-whole")

	browsertest.Eval[bool](clerk, `!!(window.written = new Set(), window.fill = CanvasRenderingContext2D.prototype.fillText,
		CanvasRenderingContext2D.prototype.fillText = function (text, ...at) { written.add(text); fill.call(this, text, ...at) })`)
	v.Cut("Fairview Church", "Mill")
	passUntil(clerk, "#alerts", "A link is cut")
	clerk.See("#alerts", "Fairview Church – Mill went down")
	clerk.See("#alerts", "Not heard since: Mill, Dam, with 280 people inside.")
	painted(clerk, "#map", red)
	clerk.Look("network-cut")
	clerk.Until(`written.has("CUT: Fairview Church – Mill")`)
	acknowledgeAbout(clerk, "A link is cut")
	// A station speaks at the first turn of the clock that is half a period after its last word.
	step := roll.Period
	heardLately := func(v *index.View) bool {
		s, _ := v.Station(call.HolderOf(all[2].Status().Identity).Tag())
		turn := s.Heard.Add(roll.Period/2 + 2*time.Second).Truncate(roll.Period).Add(roll.Period)
		step = max(roll.Period, turn.Sub(v.Now())+time.Second)
		return v.Now().Sub(s.Heard) < roll.Period
	}
	all[0].await(func(v *index.View) bool { heardLately(v); return true })
	for range 4 {
		v.pass(step)
		all[0].await(heardLately)
	}
	clerk.See("#stations", "Dam: cut off, silent for")
	clerk.Until(`[...written].some((text) => /^1\d minutes ago/.test(text))`)
	gone(clerk, "#alerts li")
	clerk.Click("#enlarge")
	painted(clerk, "#map", red)
	clerk.Look("network-large")

	v.Connect("Fairview Church", "Mill")
	passUntil(clerk, "#stations", "Mill – Dam is the only known way")
	gone(clerk, "#stations .cut")
}
