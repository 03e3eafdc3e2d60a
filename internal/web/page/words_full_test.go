//go:build full

package page_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestPositionsAsPeopleWriteThem(t *testing.T) {
	tab := newPhone(t, newMesh(t), "a", "").open(browsertest.Phone)
	for want, written := range map[string][]string{
		"38.314,-76.421": {
			"38.314, -76.421", " 38.314 -76.421\n", "(38.3140000, -76.4210000)", "+38.314,−76.421", "38.314; -76.421", "38.314/-76.421",
			"38.31400° N, 76.42100° W", "38.314N 76.421W", "N38.314 W76.421", "76.421 W, 38.314 N", "38.314 north, 76.421 west",
			"38.314 N, -76.421 W", "38.314 norte, 76.421 oeste", "\u200e38.31400°\u00a0N, 76.42100°\u00a0W",
			`38°18'50.4"N 76°25'15.6"W`, "38° 18′ 50.4″ N, 76° 25′ 15.6″ W", "38º18’50,4” N 76º25’15,6” W", "38°18'50.4''N 76°25'15.6''W",
			"N 38° 18.840 W 076° 25.260", "38 18.84 N 76 25.26 W", "38° 18,84' N, 76° 25,26' W", "+38 18.84, -76 25.26", "38:18:50.4N 76:25:15.6W",
			"38,314 -76,421", "38,314, -76,421", "38,314;-76,421", "38,314,-76,421", "38,31400° N, 76,42100° W",
			"lat: 38.314, lon: -76.421", "Longitude -76.421 Latitude 38.314", "latitud=38,314 longitud=-76,421",
			"geo:38.314,-76.421;u=10", "geo:0,0?q=38.314,-76.421(Home)",
			"https://www.google.com/maps/@38.314,-76.421,15z", "https://maps.google.com/?q=38.314%2C-76.421", "https://maps.google.com/?q=38.314°, -76.421°",
			"https://www.google.com/maps/place/Mill/@38.2,-76.1,17z/data=!3m1!8m2!3d38.314!4d-76.421",
			"https://www.google.com/maps/search/?api=1&query=38.314,+-76.421", "https://maps.apple.com/?ll=38.314,-76.421&q=Dropped%20Pin",
			"https://maps.apple.com/place?coordinate=38.314,-76.421", "https://www.bing.com/maps?cp=38.314~-76.421&lvl=16",
			"https://www.openstreetmap.org/?mlat=38.314&mlon=-76.421#map=9/38.1/-76.1", "https://www.openstreetmap.org/#map=17/38.314/-76.421",
			"https://www.google.com/maps/place/38%C2%B018'50.4%22N+76%C2%B025'15.6%22W/@38.3140041,-76.4231883,17z/data=!4m14!1m7!3m6!2sTidewater!8m2!3d38.54!4d-76.81!3m5!8m2!3d38.314!4d-76.421",
			"https://www.google.com/maps/place/38%C2%B018'50.4%22N+76%C2%B025'15.6%22W/@38.2,-76.1,9z", "https://maps.google.com/maps?ll=38.2,-76.1&z=10&q=38.314,-76.421",
			"https://www.bing.com/maps?cp=38.2~-76.1&sp=point.38.314_-76.421_Mill", "https://www.openstreetmap.org/?mlon=-76.421&mlat=38.314#map=9/38.1/-76.1",
			"Dropped pin\nhttps://maps.google.com/?q=38.314, -76.421", "maps.google.com/?q=38.314N,76.421W", "38.314 N - 76.421 W", "38.314N/76.421W",
			"https://www.bing.com/maps?cp=38.5~-76.9&lvl=11&ppois=38.314_-76.421_Home_~", "Long -76.421, 38.314", "maps.google.com/?ll=38.5, -76.9&q=38.314, -76.421", "maps.apple.com/?sll=38.5, -76.9&ll=38.314, -76.421", "lat 38.314, -76.421",
		},
		"-33.86,151.21":   {"-33.86, 151.21", "33.86 S 151.21 E", "33,86° sur 151,21° este"},
		"48.2,16.37":      {"48.2, 16.37", "48,2 16,37", "48,2,16,37"},
		"-77.85,66.67":    {"77.85 S 66.67 E", "lat -77.85 lon 66.67", "geo:-77.85,66.67"},
		"-0.5,-0.25":      {"-0 30, -0 15", "0°30'S 0°15'W"},
		"51.4779,-0.0005": {"geo:51.4779,-5.0E-4"},

		"ask 48.2,-16.37 48.2,16.37":              {"48.2 - 16.37", "48.2-16.37", "48,2 – 16,37"},
		"ask 38.3,-76.4":                          {"near 38.3 -76.4 I think", "https://www.google.com/maps/search/church/@38.3,-76.4,10z", "geo:38.3,-76.4?q=church", "https://www.google.com/maps?ll=38.3,-76.4&z=11&cid=1234567890", "https://www.openstreetmap.org/node/12#map=9/38.3/-76.4"},
		"ask 38.3,-76.4 38.5,-76.6":               {"https://www.openstreetmap.org/?lat=38.3&lon=-76.4#map=9/38.5/-76.6", "geo:38.3,-76.4 geo:38.5,-76.6"},
		"ask -76.4,38.3 38.3,-76.4":               {"https://maps.example/?ll=-76.4,38.3"},
		"ask 39,42":                               {"39,42", "39 42"},
		"ask 37.7,-122.4":                         {"-122.4, 37.7"},
		"ask -76.421,38.314 38.314,-76.421":       {"-76.421, 38.314", "-76,421 38,314", "-76.421, lat 38.314", "Long: 38.314, -76.421"},
		"ask 38.3,-76.4 38.3,76.4":                {"38.3 N 76.4 O"},
		"ask 38.3,76.4 38.3,-76.4":                {"38.3 N, 76.4", "38.3 N, -76.4 E"},
		"ask 38.3,-76.4 -38.3,-76.4":              {"38 18, -76 24"},
		"ask 1.5,2.5 1.5,-2.5 -1.5,2.5 -1.5,-2.5": {"1°30' 2°30'"},

		"ask": {
			"https://www.openstreetmap.org/directions?engine=fossgis_osrm_car&route=38.314%2C-76.421%3B38.5%2C-76.6#map=11/38.407/-76.510",
			"https://www.google.com/maps/dir/?api=1&origin=38.314,-76.421&destination=38.5,-76.6", "https://maps.apple.com/?saddr=38.3,-76.4&daddr=38.5,-76.6",
			"https://www.bing.com/maps?rtp=pos.38.314_-76.421~pos.38.5_-76.6&cp=38.407~-76.51&lvl=11",
			"https://www.google.com/maps/dir/Home/Mill/data=!4m2!3d38.5!4d-76.6",
			"", "38.314", "14 Mill Lane", "38.3, -76.4, 12.5, 9.5", "91.5, 181.5", "38°61'N 76°0'W", "38.3 N 76.4 S", "https://maps.app.goo.gl/AbC123", "https://www.google.com/maps/dir/Home/Mill/@38.3,-76.45,10z", strings.Repeat("1 ", 5000),
		},
	} {
		for _, text := range written {
			got := browsertest.Eval[string](tab, fmt.Sprintf(`import("/assets/position.js").then(({readPosition}) => {
				const {at, choices} = readPosition(%+q, false), write = ({lat, lon}) => lat + "," + lon;
				return at ? write(at) : ["ask", ...choices.map(write)].join(" ") })`, text))
			if got != want {
				t.Errorf("%.60q is read as %s, want %s", text, got, want)
			}
		}
	}
}

func TestAmbiguousPositionIsAskedAboutAndNeverSentAsOne(t *testing.T) {
	phones := newChain(t)
	tab, crew := phones[0].open(browsertest.Narrow), phones[3].open(browsertest.Phone)
	view(tab, "help")
	tab.Fill("#position", "39,42")
	tab.See("#position-note", "That is not clear")
	pressSOS(tab)
	crew.Click(firstRow + ".row")
	crew.See("#sheet .in-words", "Position: 39,42")
	absent(t, crew, "#sheet .place")

	tab.Fill("#position", "38 18.84 N, 76 25.26")
	tab.Press("#position-note")()
	tab.Look("ambiguous-narrow")
	tab.Click("#position-choices button:last-child")
	tab.Click("#send-update")
	crew.See("#sheet .place", "38.31400° N, 76.42100° W")
}

func TestWordsBesideAMapLinkGoAlong(t *testing.T) {
	p := newPhone(t, newMesh(t), "a", "")
	tab := p.open(browsertest.Desktop)
	const link = "https://maps.google.com/?q=38.314, -76.421"
	for _, typed := range []string{link, "2 miles north of " + link + " upstairs, third house"} {
		tab.Fill("#position", typed)
		pressSOS(tab)
		tab.See("#own .place", "38.31400° N")
	}
	tab.See("#own .story", "third house")
	p.wantSaid("SOS", "update:2 miles north of 38.31400° N, 76.42100° W upstairs, third house")
	tab.Fill("#position", "https://www.google.com/maps/@38.314,-76.421,15z, 12 Mill Lane")
	pressSOS(tab)
	tab.See("#own .story", "12 Mill Lane")
}

func TestHouseNumberAfterAMapLinkAndACommaGoesAlong(t *testing.T) {
	tab := newPhone(t, newMesh(t), "a", "").open(browsertest.Phone)
	for _, link := range []string{
		"https://maps.google.com/?q=38.314,-76.421&z=17", "https://www.openstreetmap.org/#map=17/38.314/-76.421", "https://maps.google.com/?q=38.314, -76.421",
		"https://www.openstreetmap.org/?mlat=38.314&mlon=-76.421", "https://www.bing.com/maps?cp=38.314~-76.421&lvl=16", "geo:38.314,-76.421;u=10",
		"https://maps.google.com/maps?ll=38.2,-76.1&z=10&q=38.314, -76.421", "https://maps.google.com/?q=38.314, -76.421&ll=38.314, -76.421&z=17",
	} {
		got := browsertest.Eval[string](tab, fmt.Sprintf(`import("/assets/position.js").then(({readPosition, besidePlace}, text = %+q) =>
			besidePlace(text, Object.values(readPosition(text, false).at ?? {}).join()))`, link+", 12 Mill Lane"))
		if got != "38.314,-76.421, 12 Mill Lane" {
			t.Errorf("after %s her words are %q", link, got)
		}
	}
}

func tooWide(tab *browsertest.Tab) []string {
	return browsertest.Eval[[]string](tab, `[...document.querySelectorAll("main, #sheet, #sheet-body, #bars, header, footer, button")]
		.filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.outerHTML.slice(0, 80))`)
}

func TestEveryScreenFitsASmallPhoneInEachLanguage(t *testing.T) {
	t.Parallel()
	for language, words := range map[string][3]string{
		"en-GB": {"Ask for help", "1 helper says they are on the way", "2 open calls"},
		"es-MX": {"Pedir ayuda", "1 persona dice que va en camino", "2 llamadas abiertas"},
	} {
		t.Run(language, func(t *testing.T) {
			phones := newChain(t)
			phones[0].index.SetTrust(call.Trust{[32]byte(phones[2].Status().Identity): "St. Mary's County Emergency Operations"})
			phones[2].enrol(phones[3])
			tab := phones[0].open(browsertest.Narrow, fmt.Sprintf(`Object.defineProperty(navigator, "languages", {value: ["de", %q]})`, language))
			look := func(name string) {
				t.Helper()
				tab.Look(name + "-narrow-" + language)
				cut := tooWide(tab)
				jargon := regexp.MustCompile(`(?i)\b(nodes?|mesh|bytes?|undefined|nodos?|malla)\b`).FindString(browsertest.Eval[string](tab, "document.body.innerText"))
				if len(cut) > 0 || jargon != "" {
					t.Errorf("on %s, these are too wide: %q; and this is no plain word: %q", name, cut, jargon)
				}
			}
			view(tab, "help")
			tab.See("#details", words[0])
			tab.Fill("#position", "38,314 -76,421")
			look("details")
			pressSOS(tab)
			answer(phones[3].open(browsertest.Phone), firstRow, call.OnMyWay)
			tab.See("#own", words[1])
			look("answered")
			tab.Click("#alerts .ok")
			id := phones[3].say(call.Body{Text: strings.Repeat("W", 900), Name: strings.Repeat("W", 40), People: 9999, At: &call.Position{}})
			view(tab, "calls")
			tab.See("#calls-title", words[2])
			look("calls")
			answer(tab, row(id), call.OnMyWay)
			tab.Click("#going .row")
			tab.See("#choices [name=withdraw]", "")
			look("sheet")
			tab.Click("#back")
			phones[2].say(call.Body{Act: call.Announce, Topic: "t", Text: "Evacuate Mill Lane now."})
			phones[2].send(floodlight.KindStatus, strings.Repeat("line\n", 400))
			view(tab, "statuses")
			tab.See("#notices", "Evacuate")
			tab.See("#statuses .link", "")
			look("notice")
			tab.Click("#alerts .ok")
			for _, topic := range []string{"t", "roads", "water"} {
				phones[2].say(call.Body{Act: call.Announce, Topic: topic, Seq: call.MaxSeq, Text: "Keep off the " + topic + " until noon."})
			}
			tab.See("#notices h2", "3")
			look("notices")
			for range 3 {
				tab.Click("#alerts .ok")
			}
			view(tab, "help")
			tab.Click("#separate")
			tab.Fill("#another", "Mr Lee")
			tab.Click("#with-me")
			tab.See("#another-position-note", "38.31400° N")
			look("another")
			tab.Click("#choices [name=sos]")
			tab.See("#own", "Mr Lee")
			look("theirs")
			tab.Press("#separate")
			look("news")
		})
	}
}
