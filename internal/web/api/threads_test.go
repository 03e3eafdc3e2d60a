package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestASheetsCrewHasOnlyItsOwnThread(t *testing.T) {
	r, _ := rolesRig(t)
	const words = `{"text": "Need <b>fuel</b>", "device": "boat"}`
	r.do("POST /v1/crews", `{"name": "Boat 7", "device": "boat"}`, bearer(Crew)).want(http.StatusOK)
	sent := decoded[talk.Sent](r.do("POST /v1/threads/own", words, bearer(Crew), "Idempotency-Key: a").want(http.StatusCreated))
	r.do("POST /v1/threads/own", words, bearer(Crew), "Idempotency-Key: a").want(http.StatusCreated)
	path := fmt.Sprint("/v1/threads/", sent.Thread)

	r.do("GET "+path+"?device=other", "", bearer(Crew)).refused(http.StatusNotFound, "not_found", "only a desk")
	r.do("POST "+path, `{"text": "Go home", "device": "other"}`, bearer(Crew)).refused(http.StatusNotFound, "not_found", "only a desk")
	r.do("POST "+path, `{"text": "Go home"}`, bearer(Crew)).refused(http.StatusForbidden, "forbidden", "device")
	r.do("POST /v1/threads/own", words, bearer(Desk)).refused(http.StatusBadRequest, "malformed", "no thread of its own")
	r.do("GET /v1/threads/7", "", bearer(Desk)).refused(http.StatusBadRequest, "malformed", "16 hex digits")
	r.do("GET /v1/log?since=yesterday", "", bearer(Desk)).refused(http.StatusBadRequest, "malformed", "since")
	r.sayAs(Crew, call.Body{Act: call.Say, Call: call.NoCall, Device: "boat"}).refused(http.StatusForbidden, "forbidden", "")
	if other := decoded[schema.Threads](r.do("GET /v1/threads?device=other", "", bearer(Crew)).want(http.StatusOK)).Threads; len(other) != 1 || !other[0].Last.IsZero() {
		t.Errorf("another crew lists %+v", other)
	}

	if screen := decoded[schema.Desk](r.do("GET /v1/desk", "", bearer(Desk))); screen.Crews[0].Thread != sent.Thread || screen.Threads[0].Unread != 1 || screen.Threads[0].Name != "Boat 7" {
		t.Errorf("the desk has %+v and %+v", screen.Crews, screen.Threads)
	}
	r.do("POST "+path+"/read", fmt.Sprintf(`{"lines": ["%v"]}`, sent.ID), bearer(Desk)).want(http.StatusOK)
	r.do("POST "+path, `{"text": "At the bridge"}`, bearer(Desk)).want(http.StatusCreated)
	if own := decoded[talk.Thread](r.do("GET /v1/threads/own?device=boat&limit=2", "", bearer(Crew))); own.More || own.Lines[0].Text != "At the bridge" || own.Lines[1].Read.IsZero() {
		t.Errorf("the crew has %+v", own)
	}
	for query, want := range map[string]string{
		"log?incident=Spring+flood": "Need &lt;b&gt;fuel", "log?format=text&incident=Spring": "1. Incident name: Spring\n", "report?format=text": "Message: At the bridge",
		"log?format=json&until=2001-01-01T00:00:00Z": `"lines":[]`, "log?format=json&since=2001-01-01T00:00:00Z": "At the bridge",
	} {
		if got := r.do("GET /v1/"+query, "", bearer(Desk)).want(http.StatusOK).body; !strings.Contains(string(got), want) {
			t.Errorf("%s lacks %q: %s", query, want, got)
		}
	}
}
