package api

import (
	"cmp"
	"net/http"

	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/web/api/schema"
)

var errNoStation = problem(http.StatusNotFound, "not_found", "this node is not a station")

func (s *server) stations(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	var doc schema.Stations
	return answerIf(w, &doc, s.withNotices(r.Context(), s.readCalls, func(v *index.View, notices *notice.List) {
		doc = desk.Stations(v, notices)
	}))
}

func (s *server) ownStation(w http.ResponseWriter, r *http.Request) error {
	doc, err := s.herald.Setting(), parseQuery(r).err
	if doc == (roll.Setting{}) {
		err = cmp.Or(err, error(errNoStation))
	}
	return answerIf(w, &doc, err)
}

func (s *server) setStation(w http.ResponseWriter, r *http.Request) error {
	var doc roll.Setting
	if s.herald == nil {
		return errNoStation
	} else if r.Method == http.MethodDelete {
		return answerIf(w, &struct{}{}, s.herald.Set(r.Context(), doc))
	}
	err := readJSON(w, r, &doc, `{"name": "Fairview School", "kind": "shelter"}`)
	if err = cmp.Or(err, doc.Check()); err != nil {
		return err
	}
	return answerIf(w, &doc, s.herald.Set(r.Context(), doc))
}

func (s *server) forgetStation(w http.ResponseWriter, r *http.Request) error {
	return answerIf(w, &struct{}{}, s.writer.ForgetStation(r.Context(), r.PathValue("id")))
}

func (s *server) occupancy(w http.ResponseWriter, r *http.Request) error {
	var doc schema.Headcount
	err := parseQuery(r).err
	if s.herald.Setting() == (roll.Setting{}) {
		return errNoStation
	} else if r.Method == http.MethodPut {
		if err = readJSON(w, r, &doc, `{"people": 212}`); err == nil {
			err = s.herald.Count(r.Context(), doc.People)
		}
	}
	doc = schema.Headcount{}
	if count := s.herald.Occupancy(); count != nil {
		doc = schema.Headcount{People: &count.People, Counted: count.Counted}
	}
	return answerIf(w, &doc, err)
}
