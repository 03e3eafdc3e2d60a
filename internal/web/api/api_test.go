package api

import (
	"bytes"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestDescriptionListsExactlyTheRoutes(t *testing.T) {
	doc, err := description()
	check(t, err)
	var described, served []string
	for path, item := range doc.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	for path, route := range new(server).routes() {
		for method := range maps.Keys(route) {
			served = append(served, method+" "+path)
		}
	}
	slices.Sort(described)
	slices.Sort(served)
	if !slices.Equal(described, served) {
		t.Errorf("described %v, served %v", described, served)
	}
	if got := newRig(t).do("GET /openapi.yaml", "").want(http.StatusOK); !bytes.Equal(got.body, openAPI) {
		t.Error("the description that is served is another one")
	}
}

func TestStatus(t *testing.T) {
	r := newRig(t)
	r.save("one", "two")
	got := decoded[schema.Status](r.do("GET /v1/status", "").want(http.StatusOK))
	if !got.CatchingUp || !got.Alone || got.Messages != 2 || got.Counters.Saved != 2 || got.End != r.page("").Next {
		t.Errorf("a node alone with two messages says %+v", got)
	}

	linked := serve(t, route{http.MethodGet: func(w http.ResponseWriter, _ *http.Request) error {
		status := r.node.Status()
		status.Links = []floodlight.Link{{Peer: 0xab, Path: floodlight.PathFull}}
		return answer(w, http.StatusOK, schema.FromStatus(status, ""))
	}})
	if got := decoded[schema.Status](linked.do("GET /v1/status", "")); got.Links[0].Peer != "00000000000000ab" {
		t.Errorf("its links are %+v", got.Links)
	}
}

func TestMetricsPassPrometheusLint(t *testing.T) {
	r := newRig(t)
	r.save("one", "two")
	body := r.do("GET /metrics", "").want(http.StatusOK).body
	problems, err := promlint.New(bytes.NewReader(body)).Lint()
	check(t, err)
	if len(problems) > 0 || !bytes.Contains(body, []byte("\nfloodlight_saved_messages_total 2\n")) {
		t.Errorf("%v in\n%s", problems, body)
	}
}

func TestMetricsCountCallsAndKeys(t *testing.T) {
	r, _ := rolesRig(t)
	var ids []floodlight.ID
	for _, device := range []string{"ann", "bob", "cy"} {
		ids = append(ids, r.sayAs(Resident, call.Body{Text: "help", Device: device}).id())
	}
	r.sayAs(Resident, call.Body{Act: call.Cancel, Call: ids[0], Device: "ann"}).id()
	r.sayAs(Crew, call.Body{Act: call.OnMyWay, Call: ids[1], Device: "boat"}).id()
	time.Sleep(1100 * time.Millisecond) // waits are in whole seconds
	body := r.do("GET /metrics", "", bearer(Desk)).want(http.StatusOK).body
	for _, want := range []string{"open_calls 2", "untaken_calls 1", "trusted_keys 1", "calls_cut 0", `oldest_open_call_wait_seconds [1-9]\d?\d?`, `oldest_untaken_call_wait_seconds [1-9]\d?\d?`} {
		if !regexp.MustCompile("\nfloodlight_" + want + "\n").Match(body) {
			t.Errorf("there is no %s in\n%s", want, body)
		}
	}
}
