package api

import (
	"net/http"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const maxSignOns = 4

func (s *server) crews(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	var doc schema.Crews
	return answerIf(w, &doc, s.readCalls(r.Context(), func(v *index.View) { doc.Crews = desk.Crews(v) }))
}

func (s *server) signOn(w http.ResponseWriter, r *http.Request) error {
	var in schema.SignOn
	if err := readJSON(w, r, &in, `{"device": "boat-7", "name": "Boat 7"}`); err != nil {
		return err
	} else if RoleOf(r).Guest() && in.Device == "" {
		return forbidden("the role %v needs a device for that", RoleOf(r))
	}
	var doc schema.Crew
	return answerIf(w, &doc, s.speak(r, schema.Act{Device: in.Device, Intent: call.Intent{Act: call.SignOn}}, func(who call.Speaker) error {
		id, err := s.writer.SignOn(r.Context(), who, in.Name, in.At, in.Off)
		if err != nil {
			return err
		}
		return s.calls.ReadCrews(r.Context(), func(v *index.View) {
			doc = desk.Crew(v, id)
			doc.Reading = v.Reading()
		})
	}))
}

func (s *server) jobs(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "device")
	if q.err != nil {
		return q.err
	}
	var doc schema.Jobs
	return answerIf(w, &doc, s.readCalls(r.Context(), func(v *index.View) {
		crew := v.OwnCrew(RoleOf(r).CrewDevice(v, q.values.Get("device")))
		if RoleOf(r).Guest() {
			v.ReadAsGuest(nil, crew)
		}
		doc = desk.Jobs(v, crew)
	}))
}

func (s *server) forgetCrew(w http.ResponseWriter, r *http.Request) error {
	var id call.Crew
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return err
	}
	return answerIf(w, &struct{}{}, s.writer.ForgetCrew(r.Context(), id))
}
