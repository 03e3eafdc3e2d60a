package api

import (
	"bytes"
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
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/radio/inproc"
)

func (r *rig) say(body call.Body) floodlight.ID {
	r.t.Helper()
	id, err := r.node.Send(r.t.Context(), floodlight.KindSOS, body.Encode(), "")
	check(r.t, err)
	return id
}

// changes follows the feed until it has no more, and gives each call as its text and state.
func (r *rig) changes(cursor, query string) (got []string, page schema.Calls) {
	r.t.Helper()
	for page = (schema.Calls{Next: cursor, More: true}); page.More; {
		page = decoded[schema.Calls](r.do("GET /v1/calls?cursor="+page.Next+query, "").want(http.StatusOK))
		for _, c := range page.Calls {
			got = append(got, fmt.Sprint(c.Text, " ", c.State))
		}
	}
	return got, page
}

func TestFeedFiltersAndFollowsAcrossARestart(t *testing.T) {
	config := floodlight.Config{Dir: t.TempDir()}
	r := startRig(t, config, Config{})
	here, far := &call.Position{Lat: 38.3, Lon: -76.4}, &call.Position{Lat: 39, Lon: -76.4}
	gone, roof := r.say(call.Body{Text: "gone"}), r.say(call.Body{Text: "roof", At: far, Device: "ann"})
	taken := r.say(call.Body{Text: "taken", At: here, Device: "bob"})
	r.say(call.Body{Text: "niño", At: here})
	r.save("a status")
	r.say(call.Body{Act: call.Cancel, Call: gone})
	r.say(call.Body{Act: call.OnMyWay, Call: taken, Device: "crew"})
	for query, want := range map[string][]string{
		"":                                {"roof open", "niño open", "gone cancelled", "taken open"},
		"&state=open":                     {"roof open", "niño open", "taken open"},
		"&state=cancelled,closed":         {"gone cancelled"},
		"&untaken=true":                   {"roof open", "niño open"},
		"&search=NINO":                    {"niño open"},
		"&near=38.301,-76.4&within_m=200": {"niño open", "taken open"},
	} {
		for _, limit := range []string{"&limit=1", ""} {
			if got, _ := r.changes("start", query+limit); !slices.Equal(got, want) {
				t.Errorf("%s%s gives %q, want %q", query, limit, got, want)
			}
		}
	}

	// A call that closes while its follower is between two pages still reaches it.
	first := decoded[schema.Calls](r.do("GET /v1/calls?state=open&limit=1", ""))
	r.say(call.Body{Act: call.Resolved, Call: roof, Device: "ann"})
	r.stop()
	r = startRig(t, config, Config{})
	got, last := r.changes(first.Next, "&state=open")
	if want := []string{"niño open", "taken open", "roof resolved"}; !slices.Equal(got, want) || last.Missed {
		t.Errorf("after the first page come %q, want %q", got, want)
	}

	time.AfterFunc(50*time.Millisecond, func() {
		r.save("another status")
		_, _ = r.node.Send(t.Context(), floodlight.KindSOS, call.Body{Text: "moved", Act: call.Update, Call: taken, At: far, Device: "bob"}.Encode(), "")
	})
	if _, page := r.changes(last.Next, "&wait=60"); len(page.Calls) != 1 || page.Calls[0].Updates[0].Text != "moved" || *page.Calls[0].At != *far {
		t.Errorf("the wait ended with %+v", page)
	}
}

func TestFeedPagesStaySmallAndLittleMemoryCostsNoCall(t *testing.T) {
	r := newRig(t)
	const count = 60
	for i := range count {
		r.say(call.Body{Text: fmt.Sprint(i, strings.Repeat("\x01", 2000))})
	}
	if got, last := r.changes("start", "&limit=1000"); len(got) != count || len(last.Calls) == count || last.Missed {
		t.Errorf("got %d calls, %d of them on the last page", len(got), len(last.Calls))
	}
	small := serve(t, New(r.node, Config{Calls: index.New(r.node, index.Options{MaxBytes: 20_000})}))
	if got, last := small.changes("start", ""); len(got) != count || last.Missed {
		t.Errorf("with little memory it gives %d calls", len(got))
	}
}

func TestOneCallAndBadQueries(t *testing.T) {
	r := newRig(t)
	id := r.say(call.Body{Text: "roof"})
	if got := decoded[schema.Call](r.do(fmt.Sprintf("GET /v1/calls/%X", id[:4]), "").want(http.StatusOK)); got.ID != schema.ID(id) {
		t.Errorf("got %+v", got)
	}
	if got := r.do(fmt.Sprintf("GET /v1/calls/%s?format=cap", id), "").want(http.StatusOK).body; !bytes.Contains(got, []byte("<headline>SOS: roof<")) {
		t.Errorf("the alert is %s", got)
	}
	r.do("GET /v1/calls/"+floodlight.ID{}.String(), "").refused(http.StatusNotFound, "not_found", "has no")
	for path, cause := range map[string]string{
		"/abc": "hex digits", "/" + id.String() + "0": "hex digits", "?state=opne": "a state is", "?untaken=1": "true or false",
		"?near=39,42&within_m=5": "decimal points", "?near=38.3,-76.4": "distance", "?within_m=5": "near must", "?near=98.3,0&within_m=5": "near must",
		"?cursor=-1": "cursor", "?cursor=1-x": "cursor",
	} {
		r.do("GET /v1/calls"+path, "").refused(http.StatusBadRequest, "malformed", cause)
	}
}

func TestNoticesAndClosingFollowTheTrustedKeys(t *testing.T) {
	var keys atomic.Pointer[call.Trust]
	keys.Store(&call.Trust{})
	r := startRig(t, floodlight.Config{Dir: t.TempDir()}, Config{Trust: func() call.Trust { return *keys.Load() }})
	help := r.say(call.Body{Text: "roof", Device: "ann"})
	r.say(call.Body{Act: call.Close, Call: help, Device: "desk"})
	r.say(call.Body{Text: "Leave", Act: call.Announce, Topic: "mill", UntilS: 1e9})
	r.say(call.Body{Text: "Over", Act: call.Withdraw, Topic: "mill", Seq: call.MaxSeq})
	notices := func() []schema.Notice {
		return decoded[schema.Notices](r.do("GET /v1/notices", "").want(http.StatusOK)).Notices
	}
	if got, _ := r.changes("start", ""); !slices.Equal(got, []string{"roof open"}) || len(notices()) != 0 {
		t.Errorf("with no key trusted there are %q and %+v", got, notices())
	}

	me := r.node.Status().Identity
	keys.Store(&call.Trust{[32]byte(me): "County EOC"})
	if _, page := r.changes("start", ""); page.Calls[0].State != call.StateClosed || page.Calls[0].ClosedBy != "County EOC" {
		t.Errorf("the calls are %+v", page.Calls)
	}
	if n := notices(); len(n) != 1 || n[0].Verified != "County EOC" || n[0].Withdrawal.Text != "Over" || n[0].Seq != call.MaxSeq || n[0].Until.Unix() != 1e9 {
		t.Errorf("the notices are %+v", n)
	}
	if got := decoded[schema.Trust](r.do("GET /v1/trust", "").want(http.StatusOK)); got.Keys[fmt.Sprintf("%x", me)] != "County EOC" {
		t.Errorf("the keys are %v", got)
	}
	r.do("POST /v1/trust", "{}").refused(http.StatusMethodNotAllowed, "bad_method", "GET")
}

func TestFeedSaysWhenAFullDiskHasGivenUpCalls(t *testing.T) {
	var air inproc.Air
	air.SetRange(1, 2, true)
	small := startRig(t, floodlight.Config{Dir: t.TempDir(), MaxBytes: 4 << 20, Radio: air.NewRadio(inproc.DefaultLimits(1))}, Config{})
	other := startRig(t, floodlight.Config{Dir: t.TempDir(), Radio: air.NewRadio(inproc.DefaultLimits(2))}, Config{})
	for deadline := time.Now().Add(2 * time.Minute); small.node.Status().GivenUp == 0; {
		if other.say(call.Body{Text: strings.Repeat("x", 2000)}); time.Now().After(deadline) {
			t.Fatalf("nothing was given up: %+v", small.node.Status())
		}
	}
	missed := false
	for page := (schema.Calls{Next: "start", More: true}); page.More; missed = missed || page.Missed {
		page = decoded[schema.Calls](small.do("GET /v1/calls?limit=1000&cursor="+page.Next, "").want(http.StatusOK))
	}
	if _, fresh := small.changes("end", ""); !missed || fresh.Missed {
		t.Errorf("missed is %v from the start, and %v from the end", missed, fresh.Missed)
	}

	// A few old calls are kept by lot, and their cancels may not be.
	for deadline := time.Now().Add(2 * time.Minute); ; {
		oldest := decoded[schema.Calls](small.do("GET /v1/calls", "").want(http.StatusOK))
		if slices.ContainsFunc(oldest.Calls, func(c schema.Call) bool { return c.Partial }) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("no old call is marked: %+v", small.node.Status())
		}
		for range 50 {
			other.say(call.Body{Text: strings.Repeat("x", 2000)})
		}
	}
	// The node dates what it has given up to the second, and a fast disk takes the whole flood within one.
	time.Sleep(2 * time.Second)
	own := small.say(call.Body{Text: "new"})
	if decoded[schema.Call](small.do("GET /v1/calls/"+own.String(), "").want(http.StatusOK)).Partial {
		t.Error("a new call is marked")
	}
}
