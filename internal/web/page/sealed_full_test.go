//go:build full

package page_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/support/browsertest"
)

// keepKeys does for a phone what a station does by itself.
func (p *phone) keepKeys() {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		act.NewWriter(p.Node, p.index).KeepKeys(p.t.Context(), func() bool { return true })
	}()
	p.t.Cleanup(func() { <-stopped })
}

func (p *phone) fetch(path, token string) string {
	request, _ := http.NewRequestWithContext(p.t.Context(), http.MethodGet, p.url+path, nil) // the address is good
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		p.t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // what is cut short fails the test
	return string(text)
}

func TestHerDetailsAreSealedAsHerFormSays(t *testing.T) {
	for language, words := range map[string]struct{ public, open, sealed, closed, unread string }{
		"en": {"Anyone with Floodlight", "Anyone can read these words", "Only County EOC and its crews", "Some details are sealed", "words for the county"},
		"es": {"Cualquiera con Floodlight", "Cualquiera puede leer estas palabras", "Solo County EOC y sus equipos", "Algunos datos van cifrados", "palabras para el condado"},
	} {
		t.Run(language, func(t *testing.T) {
			v, desk := newDesk(t)
			school := v.laptop("school", roll.Setting{Name: "School", Kind: roll.Shelter})
			trustAll([]*phone{school}, desk)
			desk.keepKeys()
			school.keepKeys()
			speaks := `Object.defineProperty(navigator, "languages", {value: ["` + language + `"]})`
			her := school.openAs("", browsertest.Phone, speaks)
			her.See("#details", words.public)
			hidden(t, her, "#sos-text-private")

			v.Connect("desk", "school")
			her.See("#details .who-reads", words.open)
			her.Fill("#sos-text", "We are in the attic")
			her.Fill("#position", "38.31415, -76.42123")
			her.See("#details .who-reads", words.sealed)
			her.Click("#life")
			her.See("#details .who-reads", words.open)
			her.Click("#sos-text-words")
			her.See("#details .who-reads", words.sealed)
			her.Fill("#name", "Ann Lee")
			her.Look("sealed-form-" + language)
			her.Click("#sos-text-hide")
			her.Fill("#sos-text-phone", "555 0100")
			her.Fill("#sos-text-private", "The key is under the heron")
			her.Look("sealed-boxes-" + language)
			her.Click("#sos")
			her.See("#sheet-subject", words.sealed)
			her.Look("sealed-confirm-" + language)
			her.Click("#choices [name=sos]")
			id := ownID(her)
			her.See("#own", "We are in the attic\nTel. 555 0100\nThe key is under the heron")
			her.Until(`document.querySelector("#sos-text-private").value === "" && !document.querySelector("#sos-summary.warn")`)

			clerk := desk.openDesk(laptop)
			choose(clerk, call.CodeOf(id).String())
			clerk.See("#chosen", "under the heron")
			clerk.See("#chosen", "38.31415")
			clerk.Look("sealed-desk-" + language)

			if pins := desk.fetch("/v1/pins", "desk"); !strings.Contains(pins, "38.31415") {
				t.Errorf("the desk's map has %s", pins)
			}

			// Both nodes can open it, and neither does for a sheet.
			for _, p := range []*phone{school, desk} {
				for _, path := range []string{
					"/v1/calls", "/v1/calls?whole=true", "/v1/calls/" + id.String(), "/v1/calls/" + id.String() + "?format=cap", "/v1/pins", "/page/board?device=x&shown=" + id.String(),
				} {
					if got := p.fetch(path, "crew"); !strings.Contains(got, id.String()) || strings.Contains(got, "heron") || strings.Contains(got, "Ann Lee") || strings.Contains(got, "38.314") {
						t.Errorf("with a crews' sheet, %s gives %s", path, got)
					}
				}
				for _, path := range []string{"/v1/calls?search=heron", "/page/board?search=heron"} {
					if strings.Contains(p.fetch(path, "crew"), id.String()) || !strings.Contains(p.fetch(path, "desk"), id.String()) {
						t.Errorf("%s finds it for a crews' sheet, or not for the desk's", path)
					}
				}
			}
			crew := school.openAs("crew", browsertest.Phone, speaks)
			view(crew, "calls")
			crew.See(row(id), words.unread)
			crew.Click(row(id) + ".row")
			crew.See("#sheet", words.closed)
			crew.Look("sealed-closed-" + language)
			crew.Fill("#note", "Ten minutes")
			crew.Click("#choices [name=on_my_way]")
			crew.See("#going", "under the heron")
			her.See("#own .replies", "Ten minutes")

			her.Fill("#sos-text-private", "She needs insulin")
			her.Click("#send-update")
			clerk.See("#chosen", "She needs insulin")
			crew.See("#going", "She needs insulin")
			if all := desk.fetch("/v1/messages", "desk"); !strings.Contains(all, "Ten minutes") || strings.Contains(all, "insulin") || strings.Contains(all, "attic") || strings.Contains(all, "38.314") {
				t.Errorf("the mesh carries %s", all)
			}
		})
	}
}

func TestDraftStaysSealedWhenSheSaysThatALifeIsInDanger(t *testing.T) {
	v, desk := newDesk(t)
	school := v.laptop("school", roll.Setting{Name: "School", Kind: roll.Shelter})
	trustAll([]*phone{school}, desk)
	desk.keepKeys()
	v.Connect("desk", "school")
	her := school.openAs("", browsertest.Phone)
	her.Fill("#position", "38.31415, -76.42123")
	her.See("#details .who-reads", "Only County EOC")
	her.Click("#sos")
	her.Click("#choices [name=sos]")
	her.See("#own .life", "Say that a life is in danger")
	her.Fill("#sos-text", "Her diagnosis")
	her.See("#details .who-reads", "Only County EOC")
	her.Click("#own button.life")
	her.See("#own", "Her diagnosis")
	page, err := school.History(floodlight.Start, floodlight.MaxPage)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range page.Entries {
		if strings.Contains(string(e.Body), "diagnosis") {
			t.Errorf("anyone can read %s", e.Body)
		}
	}
}
