package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// deskRig serves the roles at a desk, whose readers' clock a test can put forward.
type deskRig struct {
	*rig
	ahead     atomic.Int64
	untrusted atomic.Bool
}

func newDeskRig(t *testing.T) *deskRig {
	r, dir := new(deskRig), t.TempDir()
	node, err := floodlight.Open(floodlight.Config{Dir: dir})
	check(t, err)
	t.Cleanup(func() { node.Close() })
	calls := index.New(node, index.Options{Now: func() time.Time { return time.Now().Add(time.Duration(r.ahead.Load())) }})
	r.rig = serve(t, WithRoles(testTokens, New(node, Config{Calls: calls, Herald: roll.NewHerald(node, calls, dir), Trust: func() call.Trust {
		if r.untrusted.Load() {
			return nil
		}
		return call.Trust{[32]byte(node.Status().Identity): "County EOC"}
	}})))
	r.node = node
	return r
}

func (r *deskRig) as(role Role, line, body string, args ...any) reply {
	r.t.Helper()
	return r.do(line, fmt.Sprintf(body, args...), bearer(role))
}

func (r *deskRig) screen(query string) schema.Desk {
	r.t.Helper()
	return decoded[schema.Desk](r.as(Desk, "GET /v1/desk?"+query, "").want(http.StatusOK))
}

func (r reply) has(texts ...string) reply {
	r.t.Helper()
	for _, text := range texts {
		if !strings.Contains(string(r.body), text) {
			r.t.Errorf("there is no %q in %s", text, r.body)
		}
	}
	return r
}

func TestADeskDispatchesThroughTheAPI(t *testing.T) {
	r := newDeskRig(t)
	r.as(Desk, "PUT /v1/station", `{"name": "EOC", "kind": "desk"}`).want(http.StatusOK)
	first := r.as(Resident, "POST /v1/calls", `{"device": "ann", "text": "<b>Wet\n== Crews: 9", "people": 3}`).id()
	second := r.as(Resident, "POST /v1/calls", `{"device": "bob", "danger": "life", "at": {"lat": 38.8895, "lon": -77.0352}}`).id()
	screen := r.screen("")
	top := screen.Calls[0]
	if floodlight.ID(top.ID) != second || screen.NewestCall != top.ID || top.Grid != "18S UJ 2348 0648" || top.Via != "EOC" ||
		screen.Counts != (index.Counts{Open: 2, Life: 1, People: 4, Waiting: 2}) {
		t.Fatalf("the screen is %+v", screen)
	}
	acts := "POST /v1/calls/" + strings.ToLower(top.Code) + "/acts"
	r.as(Desk, acts, `{"act": "assign", "crew": "0123456789abcdef"}`).refused(http.StatusNotFound, "not_found", "sign on")
	boat := decoded[schema.Crew](r.as(Crew, "POST /v1/crews", `{"device": "boat", "name": "Boat 7"}`).want(http.StatusOK))

	before := r.node.Status().Messages
	r.as(Crew, "POST /v1/crews", `{"device": "boat", "name": "Boat 7"}`).want(http.StatusOK)
	for _, body := range []string{`"triage"`, `"split"`, `"join", "into": "` + first.String() + `"`, `"assign", "crew": "` + boat.ID.String() + `"`} {
		r.as(Crew, acts, `{"device": "boat", "act": %s}`, body).refused(http.StatusForbidden, "forbidden", "not for the role")
		r.untrusted.Store(true)
		r.as(Desk, acts, `{"act": %s}`, body).refused(http.StatusConflict, "not_trusted", "own key")
		r.untrusted.Store(false)
	}
	for _, body := range []string{`"assign"`, `"join"`, `"join", "into": "` + top.Code + `"`, `"triage", "danger": "dire"`, `"close", "danger": "life"`, `"assign", "crew": "7"`} {
		r.as(Desk, acts, `{"act": %s}`, body).refused(http.StatusBadRequest, "malformed", "")
	}
	for _, act := range []call.Act{call.Here, call.SignOn, call.Strike, call.Assign} {
		r.sayAs(Crew, call.Body{Act: act, Call: call.NoCall, Device: "boat"}).refused(http.StatusForbidden, "forbidden", "")
	}
	if r.as(Resident, acts, `{"device": "bob", "act": "cancel"}`).refused(http.StatusBadRequest, "malformed", "whole id"); r.node.Status().Messages != before {
		t.Error("a repeat or a refusal was saved")
	}

	r.as(Desk, acts, `{"act": "assign", "crew": "%v"}`, boat.ID).want(http.StatusCreated)
	r.as(Desk, "POST /v1/calls/"+first.String()+"/acts", `{"act": "join", "into": %q}`, top.Code).want(http.StatusCreated)
	r.as(Crew, "GET /v1/jobs?device=boat", "").has(`"job":"waiting"`, "Wet", `"state":"assigned"`)
	r.as(Crew, "GET /v1/pins?box=38,-78,39,-77", "").has(`"total":1`, `"stage":"assigned"`)
	r.as(Crew, "GET /v1/pins?box=38,-77,39,-76", "").has(`"total":0`)
	cursor := decoded[schema.Calls](r.as(Crew, "GET /v1/calls", "")).Next
	r.ahead.Store(int64(30 * time.Hour))
	r.as(Crew, "GET /v1/calls?cursor="+cursor, "").has(`"state":"overdue"`)
	if r.screen("show=overdue&search=wet").Total != 1 || r.screen("show=waiting").Total != 0 || r.screen("near=18SUJ2306&within_m=1000").Total != 1 {
		t.Error("a filter picks the wrong rows")
	}
	r.as(Desk, "GET /metrics", "").has("overdue_calls 1\n", "life_in_danger_calls 1\n", "floodlight_stations 1\n", "silent_stations 0\n")
	r.as(Desk, "GET /v1/report?format=json", "").want(http.StatusOK)
	r.as(Desk, "GET /v1/report", "").has(top.Code, "&lt;b&gt;Wet", "Assigned to Boat 7: overdue", "30 h ")
	if text := r.as(Desk, "GET /v1/report?format=text", "").has("\n== Crews: 1\n").body; strings.Contains(string(text), "\n== Crews: 9") {
		t.Errorf("a caller's words pass for the report's own: %s", text)
	}

	r.as(Desk, "DELETE /v1/crews/"+boat.ID.String(), "").want(http.StatusOK)
	r.as(Crew, "GET /v1/crews", "").has("Boat 7")
	r.as(Desk, acts, `{"act": "close"}`).want(http.StatusCreated)
	r.as(Desk, "DELETE /v1/stations/"+screen.Stations[0].ID, "").want(http.StatusOK)
	r.as(Desk, "GET /v1/desk?show=ended", "").has(`"crews":[]`, `"stations":[]`, `"open":0`, `"total":1`)
}

func TestOrdersThroughTheAPI(t *testing.T) {
	r := newDeskRig(t)
	r.as(Desk, "PUT /v1/station", `{"name": "EOC", "kind": "castle"}`).refused(http.StatusBadRequest, "malformed", "kinds")
	r.as(Desk, "PUT /v1/station", `{"name": "EOC", "kind": "desk"}`).want(http.StatusOK)
	const outline = `"outlines":[[{"lat":38.1,"lon":-76.1},{"lat":38.2,"lon":-76.1},{"lat":38.2,"lon":-76.2}]]`
	long := strings.Repeat("Leave now. ", 3000) + "Go."
	send := func() reply {
		return r.as(Desk, "POST /v1/notices", `{"topic": "dam", "text": %q, "priority": 1, %s}`, long, outline)
	}
	sent, count := decoded[schema.Notice](send().has(long, outline)), r.node.Status().Messages
	if send().want(http.StatusOK); r.node.Status().Messages != count {
		t.Error("a repeat was sent")
	}
	r.as(Desk, "POST /v1/notices", `{"topic": "dam", "text": "Other"}`).refused(http.StatusConflict, "notice_stands", "update")
	for _, body := range []string{`" "`, `"a", "for_s": -9`, `"a", "for_s": 9, "forever": true`, `"a", "priority": 2`, `"a", "outlines": [[]]`} {
		r.as(Desk, "POST /v1/notices", `{"text": %s}`, body).refused(http.StatusBadRequest, "malformed", "")
	}
	r.ahead.Store(int64(time.Hour))
	r.as(Desk, "GET /metrics", "").has("stations_lacking_orders 1\n")
	r.as(Crew, "GET /v1/stations", "").has(`"topic":"dam"`, `"alarm":true`)
	if o := r.screen("").Orders[0]; !o.Cut || len(o.Lacking) != 1 {
		t.Errorf("the order is %+v", o)
	}
	for range 2 {
		r.as(Desk, "POST /v1/notices/update", `{"topic": "dam", "text": "North road", "seq": %d}`, sent.Seq).has(outline, `"priority":1`, `"updated":true`)
	}
	r.as(Desk, "POST /v1/notices/withdraw", `{"topic": "dam", "seq": %d}`, sent.Seq).refused(http.StatusConflict, "not_seen", "changed")
	r.as(Desk, "POST /v1/notices/withdraw", `{"topic": "mill"}`).refused(http.StatusNotFound, "not_found", "mill")
	for range 2 {
		r.as(Desk, "POST /v1/notices/withdraw", `{"topic": "dam", "text": "It held"}`).has("It held")
	}
	if r.node.Status().Messages != count+2 || len(r.screen("").Orders) != 0 {
		t.Error("a repeat was sent, or the order stands")
	}
	r.untrusted.Store(true)
	send().refused(http.StatusConflict, "not_trusted", "own key")
}

func TestARelativeFindsWhoIsSafe(t *testing.T) {
	r := newDeskRig(t)
	id := r.as(Resident, "POST /v1/safe", `{"device": "ann", "name": "José O’Neil-Díaz"}`).id()
	r.as(Resident, "POST /v1/safe", `{"device": "ann", "name": "王小明"}`).id()
	r.as(Resident, "POST /v1/safe", `{"device": "ann", "name": " "}`).refused(http.StatusBadRequest, "malformed", "name")
	r.sayAs(Resident, call.Body{Text: "Help", Name: "Jose Diaz", Safe: true}).id()
	found := func(name string) int {
		return len(decoded[schema.People](r.as(Resident, "GET /v1/safe?name="+name, "").want(http.StatusOK)).People)
	}
	for name, want := range map[string]int{"jose": 1, "DIAZ,+jos": 1, "oneil": 1, "ose": 0, "jose+smith": 0, "??": 0, "%E5%B0%8F%E6%98%8E": 1} {
		if got := found(name); got != want {
			t.Errorf("%s finds %d", name, got)
		}
	}
	withdraw := "POST /v1/safe/" + id.String() + "/withdraw"
	r.as(Crew, withdraw, `{"device": "bob"}`).refused(http.StatusConflict, "not_yours", "check-in")
	if r.as(Resident, withdraw, `{"device": "ann"}`).want(http.StatusOK); found("jose") != 0 {
		t.Error("a check-in that was taken back is found")
	}
}

func TestEachWordOfASoughtNameNeedsAWordOfItsOwn(t *testing.T) {
	r := newDeskRig(t)
	for _, name := range []string{"Mary Johnson", "Johnson, John"} {
		r.as(Resident, "POST /v1/safe", `{"device": %q, "name": %q}`, name, name).id()
	}
	found := decoded[schema.People](r.as(Resident, "GET /v1/safe?name=John+Johnson", "").want(http.StatusOK)).People
	if len(found) != 1 || found[0].Name != "Johnson, John" {
		t.Errorf("John Johnson finds %+v", found)
	}
}

func TestACheckInIsFoundByANumberWithItsCountrysCode(t *testing.T) {
	r := newDeskRig(t)
	r.as(Resident, "POST /v1/safe", `{"device": "ann", "name": "Ann 757-555-0142"}`).id()
	for name, want := range map[string]int{"7575550142": 1, "%2B1+757+555+0142": 1, "%2B1+757+555+0143": 0} {
		if found := decoded[schema.People](r.as(Resident, "GET /v1/safe?name="+name, "").want(http.StatusOK)).People; len(found) != want {
			t.Errorf("%s finds %+v", name, found)
		}
	}
}

func TestASearchFindsATelephoneNumberHoweverItIsPunctuated(t *testing.T) {
	r := newDeskRig(t)
	for i, text := range []string{"Ring 7575550142", "Ring (757) 555-0142", "Ring 757-555-0143"} {
		r.say(call.Body{Text: text, Device: fmt.Sprint(i)})
	}
	want := []string{"Ring 7575550142", "Ring (757) 555-0142"}
	for _, sought := range []string{"7575550142", "757-555-0142", "%2B1+757+555+0142"} {
		var got []string
		for _, c := range decoded[schema.Calls](r.as(Desk, "GET /v1/calls?search="+sought, "").want(http.StatusOK)).Calls {
			got = append(got, c.Text)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s finds %q", sought, got)
		}
		if got := r.screen("search=" + sought).Total; got != len(want) {
			t.Errorf("at the desk, %s finds %d", sought, got)
		}
	}
}
