package api

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestThousandsOfCallsAreEndedAndBroughtBack(t *testing.T) {
	const senders, each = 100, 30
	var keys atomic.Pointer[call.Trust]
	keys.Store(&call.Trust{})
	r := startRig(t, floodlight.Config{Dir: t.TempDir()}, Config{Trust: func() call.Trust { return *keys.Load() }})
	var sending sync.WaitGroup
	for phone := range senders {
		sending.Go(func() {
			for range each {
				r.say(call.Body{Text: "drill", Device: fmt.Sprint(phone)})
			}
		})
	}
	sending.Wait()
	spared := r.say(call.Body{Text: "not a drill"})
	r.say(call.Body{Text: "roof"})
	preview := func(query string) schema.Preview {
		return decoded[schema.Preview](r.do("GET /v1/exercise?unmarked=true"+query, "").want(http.StatusOK))
	}
	post := func(path, body string) reply { return r.do("POST /v1/exercise/"+path, body, "Content-Type: "+jsonType) }
	end := func(seen string) reply {
		return post("end", fmt.Sprintf(`{"seen":%q,"search":"drill","except":[%q],"note":"Over"}`, seen, spared))
	}

	untrusted := preview("").Seen
	end(untrusted).refused(http.StatusConflict, "not_trusted", "own key")
	keys.Store(&call.Trust{[32]byte(r.node.Status().Identity): "County EOC"})
	end(untrusted).refused(http.StatusConflict, "not_seen", "look again")
	end("end").refused(http.StatusConflict, "not_seen", "look again")
	end("").refused(http.StatusBadRequest, "malformed", "preview")
	post("undo", `{"note":"`+strings.Repeat("x", 201)+`"}`).refused(http.StatusBadRequest, "malformed", "at most 200")
	r.do("GET /v1/exercise?except=12", "").refused(http.StatusBadRequest, "malformed", "32 hex digits")

	saved, seen := r.node.Status().Messages, preview("&search=drill&except="+spared.String())
	if seen.Open != senders*each || len(seen.Latest) != previewCalls || saved != senders*each+2 {
		t.Fatalf("the preview has %d calls, of %d messages", seen.Open, saved)
	}
	r.say(call.Body{Text: "a late drill"})
	for _, want := range []int{senders * each, 0} {
		if got := decoded[schema.Ended](end(seen.Seen).want(http.StatusOK)); got.Calls != want {
			t.Errorf("%d calls were closed, want %d", got.Calls, want)
		}
	}
	if got := preview(""); got.Open != 3 || got.Undoable != senders*each {
		t.Errorf("after the end, %d are open and %d can be undone", got.Open, got.Undoable)
	}
	post("undo", "{}").want(http.StatusOK)
	if got := preview(""); got.Open != senders*each+3 || got.Undoable != 0 {
		t.Errorf("after the undo, %d are open and %d can be undone", got.Open, got.Undoable)
	}
}

func (r *rig) preview(query string) schema.Preview {
	r.t.Helper()
	return decoded[schema.Preview](r.do("GET /v1/exercise"+query, "", bearer(Desk)).want(http.StatusOK))
}

func (r *rig) exercise(step, format string, args ...any) reply {
	r.t.Helper()
	return r.do("POST /v1/exercise/"+step, fmt.Sprintf(format, args...), bearer(Desk))
}

func (r *rig) wantStates(want string, about ...schema.Acted) {
	r.t.Helper()
	var states []string
	for _, c := range about {
		states = append(states, string(r.now(c).State))
	}
	if got := strings.Join(states, " "); got != want {
		r.t.Errorf("the calls are %s, want %s", got, want)
	}
}

func TestTheEndOfADeclaredExerciseClosesOnlyMarkedCalls(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	r.exercise("start", `{"until_s":5}`).refused(http.StatusBadRequest, "malformed", "future")
	r.exercise("start", `{}`).want(http.StatusOK)
	r.exercise("start", `{}`).refused(http.StatusConflict, "exercise_running", "end that")
	practice := r.callAs(Resident, fmt.Sprintf(`{"text":"EXERCISE: roof","device":"ann","exercise":%q}`, r.preview("").Exercise.ID))
	trapped := r.callAs(Resident, `{"text":"Trapped","device":"bob"}`)
	for range 2 { // a repeat must not go on to the real calls
		r.exercise("end", `{"seen":%q}`, r.preview("").Seen).want(http.StatusOK)
		r.wantStates("closed open", practice, trapped)
	}
	r.exercise("end", `{"seen":%q,"unmarked":true}`, r.preview("").Seen).refused(http.StatusConflict, "not_seen", "look again")
	if e := r.preview("").Exercise; e != nil {
		t.Errorf("%+v is still running", e)
	}

	r.actAs(Resident, practice, `{"act":"update","device":"ann"}`).refused(http.StatusConflict, "call_ended", "closed")
	earnest := r.callAs(Resident, fmt.Sprintf(`{"text":"Fire","device":"ann","continues":%q}`, floodlight.ID(practice.Call)))
	if c := r.now(earnest); c.Text != "Fire" || c.Exercise != "" {
		t.Errorf("her real call is %+v", c)
	}
	r.exercise("undo", `{}`).want(http.StatusOK)
	r.wantStates("open open open", practice, trapped, earnest)
}

func TestAPreviewHasEveryCallByItsCallersLatestWord(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	oldest := r.callAs(Desk, `{}`)
	for range previewCalls {
		r.callAs(Desk, `{}`)
	}
	r.actAs(Desk, oldest, `{"act":"update","text":"This is real"}`).acted()
	if p := r.preview("?all=true&unmarked=true"); !p.Unmarked || len(p.Latest) != previewCalls+1 || p.Latest[0].ID != oldest.Call {
		t.Errorf("it has %d calls, and begins with %+v", len(p.Latest), p.Latest[0])
	}
}

func TestAnEndingClosesOnlyWhatTheDeskSaw(t *testing.T) {
	r := shelterOn(t, t.TempDir())
	var made [7]schema.Acted
	for i := range made {
		made[i] = r.callAs(Desk, `{"text":"drill","device":"ann"}`)
	}
	taken, spoke, wrote, reopened, spared, rescued := made[1], made[2], made[3], made[4], made[5], made[6]
	r.actAs(Desk, spoke, `{"act":"update","device":"ann"}`).acted()
	r.actAs(Desk, reopened, `{"act":"close"}`).acted()
	for _, narrower := range []string{"?search=drill", "?except=" + floodlight.ID(spared.Call).String()} {
		r.exercise("end", `{"seen":%q}`, r.preview(narrower+"&unmarked=true").Seen).refused(http.StatusConflict, "not_seen", "look again")
	}
	seen := r.preview("?unmarked=true").Seen
	late := r.callAs(Desk, `{}`)
	r.actAs(Crew, taken, `{"act":"on_my_way","device":"boat"}`).acted()
	// Its clock has gone back, so this is not her latest news; but the desk has not read it.
	r.sayAs(Desk, call.Body{Act: call.Update, Call: floodlight.ID(spoke.Call), Seq: 1}).id()
	r.actAs(Desk, wrote, `{"act":"note","text":"This is real","device":"ann"}`).acted()
	r.actAs(Desk, reopened, `{"act":"reopen"}`).acted()
	r.exercise("end", `{"seen":%q,"except":[%q]}`, seen, floodlight.ID(spared.Call)).want(http.StatusOK)
	r.wantStates("closed closed open open open open closed open", append(made[:], late)...)

	r.actAs(Desk, rescued, `{"act":"close"}`).acted()
	r.exercise("end", `{"seen":%q}`, r.preview("?unmarked=true").Seen).want(http.StatusOK)
	r.exercise("undo", `{}`).want(http.StatusOK)
	r.wantStates("closed closed open open open open closed open", append(made[:], late)...)
	r.exercise("undo", `{}`).want(http.StatusOK)
	r.wantStates("open open open open open open closed open", append(made[:], late)...)
}
