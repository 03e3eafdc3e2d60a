package api

import (
	"net/http"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func (s *server) enrolment(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	var doc schema.Enrolment
	err := s.readCalls(r.Context(), func(v *index.View) { doc = desk.Enrolment(v) })
	county := s.calls.County()
	doc.SealedFor, doc.SealTo = county.Offices(), county.SealTo()
	return answerIf(w, &doc, err)
}

func (s *server) roster(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	var doc schema.Roster
	return answerIf(w, &doc, s.readCalls(r.Context(), func(v *index.View) { doc = desk.Roster(v) }))
}

func (s *server) enrol(w http.ResponseWriter, r *http.Request) error {
	var in act.Enrolment
	if err := readJSON(w, r, &in, `{"code": "what 'floodlight enrol code' prints", "name": "Boat 7"}`); err != nil {
		return err
	} else if err := s.writer.Enrol(r.Context(), in); err != nil {
		return err
	}
	return s.answerMember(w, r, in.Code)
}

func (s *server) revoke(w http.ResponseWriter, r *http.Request) error {
	holder, err := call.ParseHolder(r.PathValue("code"))
	if err != nil {
		return err
	}
	var in schema.Revocation
	if err := readJSON(w, r, &in, `{}`); err != nil {
		return err
	} else if err := s.writer.Revoke(r.Context(), holder, in.Doubt); err != nil {
		return err
	}
	return s.answerMember(w, r, holder)
}

func (s *server) answerMember(w http.ResponseWriter, r *http.Request, holder call.Holder) error {
	var doc schema.Member
	return answerIf(w, &doc, s.calls.ReadAll(r.Context(), func(v *index.View) { doc = desk.Member(v, holder) }))
}
