package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestTheDeskSavesTheLongestNoticeInOneRequest(t *testing.T) {
	r, _ := rolesRig(t)
	text := strings.Repeat("Leave now.", 6000)
	bodies, err := notice.Bodies(call.Body{Topic: "mill", Seq: 1, Text: text})
	check(t, err)
	send := func(role Role, bodies ...[]byte) reply {
		doc, err := json.Marshal(schema.Parts{Bodies: bodies})
		check(t, err)
		return r.do("POST /v1/notices/parts", string(doc), bearer(role))
	}
	before := r.node.Status().Messages
	send(Crew).want(http.StatusForbidden)
	for _, wrong := range [][][]byte{nil, bodies[1:], bodies[:2], {[]byte("Help"), []byte("Help")}} {
		send(Desk, wrong...).want(http.StatusBadRequest)
	}
	send(Desk, bodies...).want(http.StatusOK)
	send(Desk, bodies...).want(http.StatusOK)
	got := decoded[schema.Notices](r.do("GET /v1/notices?topics=mill", "").want(http.StatusOK)).Notices[0]
	if saved := r.node.Status().Messages - before; got.Text != text || saved != len(bodies) {
		t.Errorf("it has saved %d messages, and lacks %d", saved, got.MissingParts)
	}
}
