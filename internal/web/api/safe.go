package api

import (
	"net/http"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func (s *server) checkIn(w http.ResponseWriter, r *http.Request) error {
	key, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	var in schema.CheckIn
	if err := readJSON(w, r, &in, `{"name": "Ann Lee", "text": "At my sister's"}`); err != nil {
		return err
	}
	return s.speak(r, schema.Act{Device: in.Device}, func(who call.Speaker) error {
		who.Via, who.Vias = s.via(), s.herald.Names(s.via())
		body, err := s.writer.AsFirstTried(floodlight.KindStatus, who, key, func(who call.Speaker) (call.Body, error) {
			return call.ComposeCheckIn(who, in.Name, in.Text)
		})
		if err != nil {
			return err
		}
		return s.save(w, r, floodlight.KindStatus, body.Encode(), key)
	})
}

func (s *server) withdrawCheckIn(w http.ResponseWriter, r *http.Request) error {
	id, err := floodlight.ParseID(r.PathValue("id"))
	if err != nil {
		return malformed("%v", err)
	}
	var in struct {
		Device string `json:"device"`
	}
	if err := readJSON(w, r, &in, `{"device": "..."}`); err != nil {
		return err
	} else if RoleOf(r).Guest() && in.Device == "" {
		return forbidden("the role %v needs a device for that", RoleOf(r))
	}
	return answerIf(w, &struct{}{}, s.speak(r, schema.Act{Device: in.Device}, func(who call.Speaker) error {
		return s.writer.WithdrawCheckIn(r.Context(), who, id)
	}))
}

func (s *server) people(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "name")
	name := strings.TrimSpace(q.values.Get("name"))
	if len(name) < 2 || len(name) > call.MaxPlaceBytes {
		q.fail("name must have from 2 letters to %d bytes", call.MaxPlaceBytes)
	}
	if q.err != nil {
		return q.err
	}
	var doc schema.People
	return answerIf(w, &doc, s.calls.Read(inRole(r.Context(), func(v *index.View) { doc = desk.People(v, name) })))
}
