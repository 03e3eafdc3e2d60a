//go:build full

package page_test

import (
	"io"
	"net/http"
	"os"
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

// wantSealed reads a call in every way, and wants none of her details.
func (p *phone) wantSealed(id floodlight.ID, token string, more ...string) {
	for _, path := range append(more,
		"/v1/calls", "/v1/calls?whole=true", "/v1/calls/"+id.String(), "/v1/calls/"+id.String()+"?format=cap", "/v1/pins", "/page/board?device=x&shown="+id.String(),
	) {
		if got := p.fetch(path, token); !strings.Contains(got, id.String()) || strings.Contains(got, "heron") || strings.Contains(got, " Lee") || strings.Contains(got, "38.314") {
			p.t.Errorf("with the token %q, %s gives %s", token, path, got)
		}
	}
}

func TestHerDetailsAreSealedAsHerFormSays(t *testing.T) {
	for language, words := range map[string]struct{ public, open, sealed, closed, unread, answer, aloud, hidden string }{
		"en": {
			"Anyone with Floodlight", "Anyone can read these words", "Only County EOC and its crews", "Some details are sealed", "words for the county",
			"Only the caller, the county", "Anyone can read your words", "(private words)",
		},
		"es": {
			"Cualquiera con Floodlight", "Cualquiera puede leer estas palabras", "Solo County EOC y sus equipos", "Algunos datos van cifrados", "palabras para el condado",
			"Solo quien llama, el condado", "Cualquiera puede leer sus palabras", "(palabras privadas)",
		},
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
				p.wantSealed(id, "crew")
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
			crew.See("#note-row", words.aloud)
			crew.Click("#choices [name=on_my_way]")
			crew.See("#going", "under the heron")

			note := func(text string, open bool) {
				crew.Click(row(id) + ".row")
				crew.See("#note-row", words.answer)
				if open {
					crew.Click("#note-words")
					crew.See("#note-row", words.aloud)
				}
				crew.Fill("#note", text)
				crew.Look("sealed-answer-" + language)
				crew.Click("#choices [name=note]")
				her.See("#own .replies", text)
			}
			note("Ten minutes", true)
			note("We have the heron key, Mrs Lee", false)
			clerk.See("#chosen", "Mrs Lee")
			clerk.Click("#acts [name=note]")
			clerk.See("#note-row", "Only the caller, the county")
			clerk.Fill("#note", "Stay by the heron")
			clerk.Look("sealed-desk-note-" + language)
			clerk.Click("#choices [name=do]")
			her.See("#own .replies", "Stay by the heron")
			crew.See("#alerts", "Stay by the heron")

			stranger := v.laptop("stranger", roll.Setting{})
			v.Connect("school", "stranger")
			nosy := stranger.open(browsertest.Phone, speaks)
			view(nosy, "calls")
			nosy.Click(row(id) + ".row")
			nosy.See("#sheet", words.hidden)
			nosy.See("#sheet", "Ten minutes")
			stranger.wantSealed(id, "", "/v1/messages")

			her.Fill("#sos-text-private", "She needs insulin")
			her.Click("#send-update")
			clerk.See("#chosen", "She needs insulin")
			crew.See("#going", "She needs insulin")
			if all := desk.fetch("/v1/messages", "desk"); !strings.Contains(all, "Ten minutes") || strings.Contains(all, "insulin") || strings.Contains(all, "heron") || strings.Contains(all, "attic") || strings.Contains(all, "38.314") {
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

func TestADeskAndACutOffCrewReadHerBoxAndAVolunteerOnlyItsJob(t *testing.T) {
	for language, unread := range map[string]string{"en": "words for the county", "es": "palabras para el condado"} {
		t.Run(language, func(t *testing.T) {
			v, desk := newDesk(t)
			boat, skiff := v.laptop("boat", roll.Setting{}), v.laptop("skiff", roll.Setting{})
			trustOnly([]*phone{boat, skiff}, desk)
			for name, member := range map[string]struct {
				*phone
				role call.Role
			}{"Boat 7": {boat, call.RoleCrew}, "Joe": {skiff, call.RoleVolunteer}} {
				desk.say(call.Body{Act: call.Enrol, Call: call.NoCall, Name: name, Grant: &call.Grant{Holder: call.HolderOf(member.Status().Identity), Role: member.role}})
			}
			for _, p := range []*phone{desk, boat, skiff} {
				p.keepKeys()
			}
			v.Connect("desk", "boat", "skiff")
			speaks := `Object.defineProperty(navigator, "languages", {value: ["` + language + `"]})`

			clerk := desk.openDesk(laptop)
			clerk.Click("#new-call")
			clerk.See("#taking", "Only County EOC and its crews can read the name")
			clerk.Fill("#taken", "In a tree")
			clerk.Fill("#taken-name", "Ann Lee")
			clerk.Fill("#taken-private", "The key is under the heron")
			clerk.Look("sealed-take-" + language)
			clerk.Click("#choices [name=do]")
			clerk.See("#chosen", "Ann Lee")
			clerk.See("#chosen", "under the heron")

			crew, joe := boat.open(browsertest.Phone, speaks), skiff.open(browsertest.Phone, speaks)
			view(crew, "calls")
			view(joe, "calls")
			crew.See("main", "under the heron")
			joe.See("main", unread)
			if got := skiff.fetch("/v1/calls?whole=true", ""); strings.Contains(got, "heron") || strings.Contains(got, "Ann Lee") {
				t.Errorf("before the job is his, the volunteer has %s", got)
			}
			answer(joe, "main [data-key] ", call.OnMyWay)
			joe.See("#going", "under the heron")

			// The desk is out of reach, and the volunteer's phone makes a call.
			v.Cut("desk", "boat")
			v.Cut("desk", "skiff")
			view(joe, "help")
			joe.Fill("#sos-text-private", "My insulin is in the stork")
			pressSOS(joe)
			crew.See("main", "in the stork")
		})
	}
}

func TestACallThatWaitsWhileItsNodeIsWipedIsStillSealed(t *testing.T) {
	v, desk := newDesk(t)
	school := v.laptop("school", roll.Setting{Name: "School", Kind: roll.Shelter})
	trustAll([]*phone{school}, desk)
	desk.keepKeys()
	v.Connect("desk", "school")
	her := school.open(browsertest.Phone)
	view(her, "help")
	her.Fill("#position", "38.31415, -76.42123")
	her.See("#details .who-reads", "Only County EOC")
	her.Fill("#sos-text-private", "The key is under the heron")
	v.Cut("desk", "school")
	school.refusePosts(http.StatusServiceUnavailable)
	pressSOS(her)
	her.See("#outbox", "Do not send")
	school.restart(v.Mesh, "school", os.RemoveAll)
	her.See("#own", "under the heron")
	if all := school.fetch("/v1/messages", ""); strings.Contains(all, "heron") || !strings.Contains(all, "38.314") {
		t.Errorf("the mesh carries %s", all)
	}
	v.Connect("desk", "school")
	desk.openDesk(laptop).See("main", "under the heron")
}

func TestAnAnswerGoesAsItsFormSaidThoughAnOpenCallIsJoined(t *testing.T) {
	v, desk := newDesk(t)
	school, far := v.laptop("school", roll.Setting{Name: "School", Kind: roll.Shelter}), v.laptop("far", roll.Setting{})
	trustAll([]*phone{school}, desk)
	desk.keepKeys()
	v.Connect("desk", "school", "far")
	her := school.openAs("", browsertest.Phone)
	her.Fill("#position", "38.31415, -76.42123")
	her.See("#details .who-reads", "Only County EOC")
	her.Fill("#sos-text-private", "The key is under the heron")
	pressSOS(her)
	id, open := ownID(her), far.say(call.Body{Text: "Next door"})

	// Her shelter could seal them, but its sheet's crew is told that anyone reads them.
	crew := school.openAs("crew", browsertest.Phone)
	view(crew, "calls")
	crew.Click(row(id) + ".row")
	crew.See("#note-row", "Anyone can read your words")
	crew.Fill("#note", "Who has a ladder?")
	crew.Click("#choices [name=note]")
	her.See("#own .replies", "Who has a ladder?")

	clerk := desk.openDesk(laptop)
	clerk.See("main", "Next door")
	desk.direct(open, call.Intent{Act: call.Join, Into: id.String()})
	choose(clerk, call.CodeOf(id).String())
	clerk.Click("#acts [name=note]")
	clerk.See("#note-row", "Anyone can read your words")
	clerk.Fill("#note", "Go to the roof")
	clerk.Look("sealed-mixed-row")
	clerk.Click("#choices [name=do]")
	her.See("#own .replies", "Go to the roof")
	if all := desk.fetch("/v1/messages", "desk"); strings.Contains(all, "heron") || !strings.Contains(all, "ladder") || !strings.Contains(all, "Go to the roof") {
		t.Errorf("the mesh carries %s", all)
	}
}
