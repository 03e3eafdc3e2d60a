package api

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

const (
	maxDeviceBytes = 64
	// maxActs may wait at once for the calls to be read, or for the disk.
	maxActs     = gate.SpareConnections / 2
	callExample = `{"text": "Two on the roof", "people": 2, "at": {"lat": 38.314, "lon": -76.421}}`
	actExample  = `{"act": "on_my_way", "text": "Ten minutes"}`
)

func (s *server) makeCall(w http.ResponseWriter, r *http.Request) error {
	return s.write(w, r, callExample, func(doc schema.Act, who call.Speaker, key string) (act.Saved, error) {
		if doc.Continues == nil {
			return s.writer.Call(r.Context(), who, doc.Intent, key)
		}
		s.updateTrust()
		return s.writer.CallAgain(r.Context(), floodlight.ID(*doc.Continues), who, doc.Intent, key)
	})
}

func (s *server) act(w http.ResponseWriter, r *http.Request) error {
	id, notWhole := floodlight.ParseID(r.PathValue("id"))
	if notWhole != nil && RoleOf(r) == Resident { // who must not learn which codes there are
		return malformed("an act needs the whole id of its call: %v", notWhole)
	}
	return s.write(w, r, actExample, func(doc schema.Act, who call.Speaker, key string) (saved act.Saved, err error) {
		if doc.Continues != nil || doc.Exercise != "" || doc.Earlier != "" || doc.ForOther || doc.Unsure {
			return act.Saved{}, malformed("continues, earlier, unsure, exercise and for_other are only for a new call")
		}
		if notWhole != nil {
			if id, err = s.writer.FindFor(r.Context(), r.PathValue("id"), who, doc.Intent, key); err != nil {
				return saved, err
			}
		}
		return s.writer.Act(r.Context(), id, who, doc.Intent, key)
	})
}

// within has a handler that reads the calls wait in a room, and brings the trusted keys up to date for it.
func (s *server) within(place gate.Room, handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		// A client that is slow to send must hold no place.
		body, err := readBody(w, r)
		if err == nil {
			err = place.Enter(r.Context())
		}
		if err != nil {
			return err
		}
		w, leave := gate.UntilWrite(w, place.Leave)
		defer leave()
		s.updateTrust()
		r.Body = io.NopCloser(bytes.NewReader(body))
		return handle(w, r)
	}
}

// write reads what a user did, and saves it if her role and her ration allow.
func (s *server) write(w http.ResponseWriter, r *http.Request, example string, save func(schema.Act, call.Speaker, string) (act.Saved, error)) error {
	key, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	var doc schema.Act
	if err := readJSON(w, r, &doc, example); err != nil {
		return err
	}
	if role := RoleOf(r); role.Guest() {
		if err := role.mayDo(&doc); err != nil {
			return err
		}
	}
	return s.speak(r, doc, func(who call.Speaker) error {
		saved, err := save(doc, who, key)
		if err != nil {
			return err
		}
		return answer(w, http.StatusCreated, schema.Acted{ID: schema.ID(saved.ID), Call: schema.ID(saved.Call), As: saved.As, Sealed: saved.Sealed})
	})
}

// speak has something saved for a phone.
func (s *server) speak(r *http.Request, from schema.Act, save func(call.Speaker) error) error {
	if len(from.Device) > maxDeviceBytes {
		return malformed("a device has at most %d bytes", maxDeviceBytes)
	}
	who := s.speakerOf(r, from)
	if err := s.asListed(r, from, &who); err != nil {
		return err
	}
	defer gate.HoldStop(r.Context())()
	return save(who)
}

func (s *server) via() string { return cmp.Or(s.station, s.herald.Setting().Name) }

func (s *server) speakerOf(r *http.Request, doc schema.Act) call.Speaker {
	who := SpeakerOf(r, doc.Device)
	if who.As = doc.As; RoleOf(r).Guest() {
		who.Via = s.via()
	}
	if RoleOf(r) != Owner {
		who.Vias = s.herald.Names(s.via())
	}
	if doc.Side == call.AsCaller && FromOwnMachine(r) { // the calls of the node's programs belong to its own screen
		who.Callers = append(who.Callers, "")
	}
	return who
}

// mayDo refuses a guest every act that it does not know, and keeps a resident to her own calls.
func (role Role) mayDo(doc *schema.Act) error {
	callers := []call.Act{"", call.Update, call.Cancel, call.Resolved, call.Note}
	switch {
	case doc.Device == "" && (doc.Act != "" || doc.Continues != nil):
		return forbidden("the role %v needs a device for that", role)
	case role == Resident && doc.Side == call.AsHelper,
		!slices.Contains(callers, doc.Act) && (role == Resident || doc.Act != call.OnMyWay && doc.Act != call.Withdraw):
		return forbidden("the act %.40q is not for the role %v", doc.Act, role)
	case role == Resident:
		doc.Side = call.AsCaller
	}
	return nil
}

func readJSON(w http.ResponseWriter, r *http.Request, doc any, example string) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	body, err := readBody(w, r)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), doc, json.RejectUnknownMembers(true)); err != nil {
		return explainBody(err, example)
	}
	return nil
}
