package api

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// shelterOn serves the roles from a folder, on a node that trusts its own key.
func shelterOn(t *testing.T, dir string) *rig {
	node, err := floodlight.Open(floodlight.Config{Dir: dir})
	check(t, err)
	trust := call.Trust{[32]byte(node.Status().Identity): "County EOC"}
	r := serve(t, WithRoles(testTokens, New(node, Config{Token: "owner", Station: "Fairview", Trust: func() call.Trust { return trust }})))
	stopServer := r.stop
	r.node, r.stop = node, func() { stopServer(); check(t, node.Close()) }
	t.Cleanup(r.stop)
	return r
}

func (r *rig) callAs(role Role, doc string, headers ...string) schema.Acted {
	r.t.Helper()
	return r.do("POST /v1/calls", doc, append(headers, bearer(role))...).acted()
}

func (r *rig) actAs(role Role, about schema.Acted, doc string, headers ...string) reply {
	r.t.Helper()
	return r.do(fmt.Sprintf("POST /v1/calls/%s/acts", floodlight.ID(about.Call)), doc, append(headers, bearer(role))...)
}

func (r reply) acted() schema.Acted {
	r.t.Helper()
	return decoded[schema.Acted](r.want(http.StatusCreated))
}

func (r *rig) now(about schema.Acted) schema.Call {
	r.t.Helper()
	return r.callNow(floodlight.ID(about.Call))
}

func TestEachRoleDoesOnlyItsOwnActs(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	anns := r.callAs(Resident, `{"text":"Roof","device":"ann","place":"12 Elm St"}`)
	for _, step := range []struct {
		role        Role
		device, act string
		code        string
	}{
		{Resident, "bob", "update", "not_yours"}, {Resident, "bob", "cancel", "not_yours"},
		{Resident, "bob", "resolved", "not_yours"}, {Resident, "bob", "note", "not_yours"},
		{Resident, anns.As, "cancel", "not_yours"}, {Resident, "", "cancel", "forbidden"},
		{Resident, "bob", "on_my_way", "forbidden"}, {Crew, "boat", "cancel", "not_yours"},
		{Crew, "boat", "close", "forbidden"}, {Crew, "boat", "reopen", "forbidden"},
		{Crew, "boat", "notice", "forbidden"}, {Desk, "", "notice", "malformed"}, {Desk, "", "", "malformed"},
		{Desk, "clerk", "cancel", "not_yours"}, {Desk, "", "reopen", "not_closed"},
		{Crew, "boat", "note", ""}, {Resident, "ann", "note", ""}, {Crew, "boat", "on_my_way", ""},
		{Desk, "clerk", "close", ""}, {Crew, "boat", "on_my_way", "call_ended"}, {Desk, "", "reopen", ""},
		{Resident, "ann", "update", ""}, {Resident, "ann", "resolved", ""},
		{Resident, "ann", "update", "call_ended"}, {Desk, "", "close", "call_ended"},
	} {
		saved := r.node.Status().Messages
		got := r.actAs(step.role, anns, fmt.Sprintf(`{"act":%q,"device":%q}`, step.act, step.device))
		if decoded[schema.Problem](got).Code != step.code || (r.node.Status().Messages > saved) != (step.code == "") {
			t.Errorf("%+v gives %s", step, got.body)
		}
	}
	if c := r.now(anns); c.State != call.StateResolved || c.Via != "Fairview" || c.Place != "12 Elm St" || c.Coming != 0 {
		t.Errorf("the call is %+v", c)
	}
}

func TestAResidentTakesNoWordsFromAStrangersCall(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	anns := r.callAs(Resident, `{"text":"12 Elm St","device":"ann"}`)
	for device, want := range map[string]string{"ann": "12 Elm St", "bob": call.BlankCall} {
		made := r.callAs(Resident, fmt.Sprintf(`{"continues":%q,"device":%q}`, floodlight.ID(anns.Call), device))
		if got := r.now(made).Text; got != want {
			t.Errorf("%s's new call says %q", device, got)
		}
	}
}

func TestAWrongActIsRefusedWithItsCause(t *testing.T) {
	r := newRig(t)
	for doc, cause := range map[string]string{
		`{"at":{"lat":38.3}}`: `"lon"`, `{"at":[38.3,-76.4]}`: `"lon"`, `{"at":{"lat":91,"lon":0}}`: "not on Earth",
		`{"people":-1}`: "people", `{"exercise":"yes"}`: "not the id", `{"act":"cancel"}`: "no act", `{"txet":""}`: "txet",
		`{"place":"` + strings.Repeat("x", 201) + `"}`: "200 bytes", `{"continues":"12"}`: "32 hex", ``: "empty",
	} {
		r.do("POST /v1/calls", doc).refused(http.StatusBadRequest, "malformed", cause)
	}
	r.do("POST /v1/calls", `{"people":2,"text":"`+strings.Repeat("x", 2040)+`"}`).refused(http.StatusRequestEntityTooLarge, "too_long", "trailer")
	r.actAs(Owner, schema.Acted{Call: schema.ID{1}}, `{"act":"update"}`).refused(http.StatusNotFound, "not_found", "does not have")
	r.actAs(Owner, schema.Acted{}, `{"act":"cancel"}`).refused(http.StatusNotFound, "not_found", "does not have")
	if saved := r.node.Status().Messages; saved > 0 {
		t.Errorf("%d messages were saved", saved)
	}
}

func TestAGuestsWordsAreNeverAnOrder(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	order := string(call.Body{Text: "Leave", Act: call.Announce, Topic: "t"}.Encode())
	made := r.callAs(Resident, `{"text":`+strings.ReplaceAll(fmt.Sprintf("%q", order), `\x1e`, `\u001e`)+`}`)
	if c := r.now(made); c.Text != order || c.Verified != "" {
		t.Errorf("the call is %+v", c)
	}
}

func TestARetryGetsTheSameAnswerWhateverHasHappenedSince(t *testing.T) {
	dir := t.TempDir()
	var first []schema.Acted
	for range 2 {
		r := shelterOn(t, dir)
		made := r.callAs(Resident, `{"text":"Roof","device":"ann"}`, "Idempotency-Key: 1")
		again := fmt.Sprintf(`{"continues":%q,"device":"ann"}`, floodlight.ID(made.Call))
		answers := []schema.Acted{
			made,
			r.actAs(Resident, made, `{"act":"update","device":"ann"}`, "Idempotency-Key: 2").acted(),
			r.actAs(Resident, made, `{"act":"note","device":"ann"}`, "Idempotency-Key: 2").acted(),
			r.actAs(Resident, made, `{"act":"cancel","device":"ann"}`, "Idempotency-Key: 3").acted(),
			r.callAs(Resident, again, "Idempotency-Key: 4"),
			r.callAs(Resident, again, "Idempotency-Key: 5"),
		}
		answers = append(answers, r.actAs(Resident, answers[4], `{"act":"cancel","device":"ann"}`, "Idempotency-Key: 6").acted())
		if first == nil {
			first = answers
		}
		// The one message more has what the second call takes over from the first.
		if saved := r.node.Status().Messages; fmt.Sprint(answers) != fmt.Sprint(first) || saved != len(answers)+1 || answers[5].Call != answers[4].ID {
			t.Errorf("%d messages are saved, and the answers are %v after %v", saved, answers, first)
		}
		r.stop()
	}
}

func TestTriesAtTheSameMomentMakeOneMessage(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	made := r.callAs(Desk, `{}`)
	var tries sync.WaitGroup
	for i := range 40 {
		tries.Go(func() {
			r.actAs(Desk, made, fmt.Sprintf(`{"act":"update","people":%d}`, 1+i%10), fmt.Sprint("Idempotency-Key: ", i%10)).acted()
		})
	}
	tries.Wait()
	if c := r.now(made); r.node.Status().Messages != 11 || len(c.Rivals) > 0 || c.Missing > 0 {
		t.Errorf("%d messages are saved, and the call is %+v", r.node.Status().Messages, c)
	}
}

func TestAFormerDeskCancelsACallThatItsNodeHasLost(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	shelterOn(t, dir).stop()
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	made := shelterOn(t, dir).callAs(Desk, `{"device":"ann"}`)
	r, cancel := shelterOn(t, backup), fmt.Sprintf(`{"act":"resolved","device":"ann","as":%q}`, made.As)
	if got := r.actAs(Resident, made, cancel, passHeader+": "+passUnder(testTokens[Desk], "ann")).acted(); got.As != made.As {
		t.Errorf("she called as %q, and cancels as %q", made.As, got.As)
	}
	if got := r.actAs(Resident, made, cancel).acted(); got.As != Resident.Device("ann") {
		t.Errorf("with no pass, she speaks as %q", got.As)
	}
}
