package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

var testTokens = Tokens{Desk: "desk", Crew: "crew"}

// rolesRig serves the roles on a node that trusts its own key. Its owner's token is "owner".
func rolesRig(t *testing.T) (*rig, http.Handler) {
	node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
	check(t, err)
	t.Cleanup(func() { node.Close() })
	trust := call.Trust{[32]byte(node.Status().Identity): "County EOC"}
	page := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, RoleOf(r), FromOwnMachine(r)) })
	handler := WithRoles(testTokens, New(node, Config{Token: "owner", Trust: func() call.Trust { return trust }, Mounts: map[string]http.Handler{"/": page}}))
	r := serve(t, handler)
	r.node = node
	return r, handler
}

func bearer(role Role) string { return "Authorization: Bearer " + testTokens[role] }

func (r *rig) sayAs(role Role, body call.Body) reply {
	r.t.Helper()
	return r.do(post+"?kind=sos", string(body.Encode()), bearer(role), "Content-Type: "+schema.BinaryType)
}

func (r reply) id() floodlight.ID {
	r.t.Helper()
	return floodlight.ID(decoded[schema.Saved](r.want(http.StatusCreated)).ID)
}

func (r *rig) callNow(id floodlight.ID) schema.Call {
	r.t.Helper()
	return decoded[schema.Call](r.do("GET /v1/calls/"+id.String(), "", bearer(Desk)).want(http.StatusOK))
}

func TestEachRoleReachesOnlyItsOwnPaths(t *testing.T) {
	r, _ := rolesRig(t)
	resident := []string{post, "POST /v1/calls", "POST /v1/calls/01234567/acts", "GET /page/board", "GET /v1/notices", "GET /openapi.yaml",
		"GET /v1/position", "GET /v1/station", "GET /v1/safe", "POST /v1/safe", "POST /v1/safe/01234567/withdraw"}
	crew := append([]string{"GET /v1/crews", "POST /v1/crews", "GET /v1/jobs", "GET /v1/pins", "GET /v1/stations", "GET /v1/calls", "GET /v1/calls/01234567",
		"GET /v1/threads", "GET /v1/threads/01234567", "POST /v1/threads/01234567", "POST /v1/threads/01234567/read"}, resident...)
	ownerOnly := []string{"POST /v1/inbox", "POST /v1/inbox/resume", "POST /", "POST /assets/main.js", "GET /assets/inner/file", "GET /sheet/desk"}
	for _, line := range append(slices.Clone(everyCall), "GET /sheet/desk") {
		for role, may := range map[Role]bool{Resident: slices.Contains(resident, line), Crew: slices.Contains(crew, line), Desk: !slices.Contains(ownerOnly, line)} {
			got := r.do(line, sos("a"), bearer(role), "Host: shelter.example")
			if refused := strings.Contains(string(got.body), "is not for the role"); refused == may || refused && got.status != http.StatusForbidden {
				t.Errorf("%s as %v: %d %s", line, role, got.status, got.body)
			}
		}
		r.do(line, sos("a"), bearer(Desk), "Origin: https://evil.example").want(http.StatusForbidden)
	}
	for role, want := range map[Role]string{Resident: "resident false", Crew: "crew false", Desk: "desk true"} {
		if got := r.do("GET /page/board", "", bearer(role)).body; string(got) != want {
			t.Errorf("over loopback, the page sees %q, want %q", got, want)
		}
	}
}

func TestAWrongTokenCanStillCallForHelp(t *testing.T) {
	r, _ := rolesRig(t)
	for _, header := range []string{"Authorization: Bearer last year's", "Authorization: Bearer owner"} {
		r.do(post, sos("help"), header).want(http.StatusCreated)
		r.do("GET /v1/calls", "", header).refused(http.StatusUnauthorized, "bad_token", "token")
	}
}

func TestWhatEachRoleMaySay(t *testing.T) {
	r, _ := rolesRig(t)
	anns := r.sayAs(Resident, call.Body{Text: "roof", Device: "ann"}).id()
	published := Resident.Device("ann")
	for _, c := range []struct {
		body call.Body
		may  []Role
	}{
		{call.Body{Act: call.OnMyWay, Call: anns, Device: "bob"}, []Role{Crew}},
		{call.Body{Act: call.Resolved, Call: anns, Device: "bob"}, []Role{Crew}},
		{call.Body{Act: call.Withdraw, Call: anns, Device: "bob"}, []Role{Crew}},
		{call.Body{Act: call.Resolved, Call: floodlight.ID{1}, Device: "bob"}, []Role{Resident, Crew}}, // hers is saved as a cancel
		{call.Body{Act: call.Update, Call: anns, Device: "bob"}, nil},
		{call.Body{Act: call.Cancel, Call: anns, Device: "bob"}, nil},
		{call.Body{Act: call.Cancel, Call: anns, Device: published}, nil},
		{call.Body{Act: call.Cancel, Call: anns}, nil},
		{call.Body{Act: call.Withdraw, Reopen: true, Call: anns, Device: "bob"}, nil},
		{call.Body{Act: call.Close, Call: anns, Device: "ann"}, nil},
		{call.Body{Act: call.Announce, Topic: "mill", Text: "All clear", Device: "bob"}, nil},
		{call.Body{Act: call.Withdraw, Topic: "mill", Device: "bob"}, nil},
		{call.Body{Text: "\xff"}, nil},
		{call.Body{Act: call.Update, Call: anns, Device: "ann"}, []Role{Resident, Crew}},
	} {
		for _, role := range []Role{Resident, Crew} {
			before := r.node.Status().Messages
			if got := r.sayAs(role, c.body); slices.Contains(c.may, role) {
				got.want(http.StatusCreated)
			} else if got.refused(http.StatusForbidden, "forbidden", ""); r.node.Status().Messages != before {
				t.Errorf("%+v from %v was saved", c.body, role)
			}
		}
	}
	help := r.callNow(anns)
	if help.State != call.StateOpen || len(help.Updates) != 2 || len(help.Replies) == 0 {
		t.Fatalf("her call is %+v", help)
	}
	if got := r.do("GET /v1/calls", "", bearer(Crew)).body; strings.Contains(strings.ReplaceAll(string(got), `"role":"sheet","vouched_by":"County EOC"`, ""), "County EOC") {
		t.Errorf("a guest speaks with the node's trust: %s", got)
	}
	r.sayAs(Desk, call.Body{Act: call.Close, Call: anns, Device: "desk", Seen: floodlight.ID(help.Updates[0].ID)}).id()
	if help = r.callNow(anns); help.State != call.StateClosed {
		t.Errorf("after the desk's word her call is %s", help.State)
	}
	r.sayAs(Crew, call.Body{Act: call.Withdraw, Call: anns, Device: "desk"}).id()
	if help = r.callNow(anns); help.State != call.StateClosed {
		t.Errorf("after a crew has turned back her call is %s", help.State)
	}
	r.sayAs(Resident, call.Body{Act: call.Resolved, Call: anns, Device: "ann"}).id()
	if help = r.callNow(anns); help.State != call.StateResolved {
		t.Errorf("after her own word her call is %s", help.State)
	}
}

func TestARefusedReplyCostsNoRation(t *testing.T) {
	r, _ := rolesRig(t)
	anns, bobs := r.sayAs(Resident, call.Body{Text: "roof", Device: "ann"}).id(), r.sayAs(Resident, call.Body{Text: "barn", Device: "bob"}).id()
	for range 40 {
		r.sayAs(Resident, call.Body{Act: call.Cancel, Call: bobs, Device: "ann"}).want(http.StatusForbidden)
	}
	r.sayAs(Resident, call.Body{Act: call.Update, Call: anns, Device: "ann"}).id()
}

func TestRetriesOfOneCallCostOneRation(t *testing.T) {
	r, _ := rolesRig(t)
	for range 10 {
		r.do(post, sos("roof"), "Idempotency-Key: k").want(http.StatusCreated)
	}
	r.do(post, sos("and the barn"), "Idempotency-Key: k").want(http.StatusCreated)
}

func TestNewsOfACallThatTheNodeHasLostIsTakenAsACall(t *testing.T) {
	r, _ := rolesRig(t)
	id := r.sayAs(Resident, call.Body{Act: call.Update, Call: floodlight.ID{1}, Device: "ann", Text: "on the roof now", Earlier: "4 Mill Lane"}).id()
	if help := r.callNow(id); help.State != call.StateOpen || help.Text != "4 Mill Lane\non the roof now" {
		t.Errorf("her news is %+v", help)
	}
}

func TestAResidentsEndOfACallThatTheNodeHasLostIsSavedAsACancel(t *testing.T) {
	r, _ := rolesRig(t)
	for _, act := range []call.Act{call.Cancel, call.Resolved} { // which from anyone else would hide the call for an hour
		r.sayAs(Resident, call.Body{Act: act, Call: floodlight.ID{1}, Device: "ann"}).id()
		page, err := r.node.Newest(floodlight.End, 1)
		check(t, err)
		if got, want := call.Parse(page.Entries[0].Body), (call.Body{Act: call.Cancel, Call: floodlight.ID{1}, Device: Resident.Device("ann")}); got != want {
			t.Errorf("her %s is saved as %+v", act, got)
		}
	}
}

func TestAGuestsBodyIsSavedOnlyAsUnderstood(t *testing.T) {
	r, _ := rolesRig(t)
	const notice = "\x1e" + `{"floodlight":1,"act":"notice","topic":"t","people":-1}`
	for sent, want := range map[string]string{
		"plain":        "plain\x1e" + `{"floodlight":1,"device":"~"}`,
		"bad" + notice: "bad" + notice + "\x1e" + `{"floodlight":1,"device":"~"}`,
		"more\x1e" + `{"floodlight":1,"device":"ann","DEVICE":"bob","later":"order"}`: "more\x1e" + `{"floodlight":1,"device":"` + Resident.Device("ann") + `"}`,
	} {
		send := func() floodlight.ID {
			return r.do(post+"?kind=sos", sent, "Content-Type: "+schema.BinaryType, "Idempotency-Key: k").id()
		}
		id := send()
		page, err := r.node.Newest(floodlight.End, 1)
		check(t, err)
		if got := string(page.Entries[0].Body); got != want || send() != id {
			t.Errorf("%q was saved as %q, or twice", sent, got)
		}
	}
}

// sendFrom returns the status of a resident's send from an address.
func sendFrom(t *testing.T, handler http.Handler, address, kind string, body call.Body) int {
	draft, err := json.Marshal(schema.Draft{Kind: kind, Text: new(string(body.Encode()))}, json.FormatNilSliceAsNull(true))
	check(t, err)
	request, got := httptest.NewRequest(http.MethodPost, "/v1/messages", strings.NewReader(string(draft))), httptest.NewRecorder()
	request.RemoteAddr = address + ":1234"
	handler.ServeHTTP(got, request)
	if got.Code == http.StatusTooManyRequests && got.Header().Get("Retry-After") == "" {
		t.Errorf("the refusal %s gives no time", got.Body)
	}
	return got.Code
}

func TestOneResidentCannotUseUpAnothersRation(t *testing.T) {
	r, handler := rolesRig(t)
	flood := func(kind string, device func(int) string) {
		t.Helper()
		for i := 0; sendFrom(t, handler, "192.0.2.66", kind, call.Body{Text: "x", Device: device(i)}) != http.StatusTooManyRequests; i++ {
			if i == 500 {
				t.Fatalf("a flood of %s is never refused", kind)
			}
		}
	}
	calls := func(address, device string) {
		t.Helper()
		if got := sendFrom(t, handler, address, "sos", call.Body{Text: "help", Device: device}); got != http.StatusCreated {
			t.Errorf("the SOS of %s at %s got %d", device, address, got)
		}
	}
	began := time.Now()
	one, many := func(int) string { return "runaway" }, func(i int) string { return fmt.Sprint(i) }
	flood("status", one)
	flood("status", many)
	calls("192.0.2.66", "runaway")
	for range 100 {
		flood("sos", one)
	}
	calls("192.0.2.66", "behind the same router")
	// With those two, its burst is 1,000 first calls, and one more for each 6 s that the test has taken.
	firsts := 2
	for ; sendFrom(t, handler, "192.0.2.66", "sos", call.Body{Text: "x", Device: many(firsts)}) != http.StatusTooManyRequests; firsts++ {
		if firsts >= 1000+int(time.Since(began)/(6*time.Second)) {
			t.Fatalf("the first call of phone %d is not refused", firsts+1)
		}
	}
	if firsts < 1000 {
		t.Errorf("the first call of phone %d is refused", firsts+1)
	}
	calls("192.0.2.7", "ann")
	for range 100 {
		r.do(post, sos("the desk has no ration"), bearer(Desk)).want(http.StatusCreated)
	}
}

func TestASendThatFailsCostsNoRation(t *testing.T) {
	r, handler := rolesRig(t)
	check(t, r.node.Close())
	for range 200 {
		if got := sendFrom(t, handler, "192.0.2.7", "sos", call.Body{Text: "help", Device: "ann"}); got != http.StatusServiceUnavailable {
			t.Fatalf("a retry got %d", got)
		}
	}
}
