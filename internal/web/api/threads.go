package api

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

// talker is the device under which a request reads and writes threads. All but a guest speak for the node.
func talker(r *http.Request, device string) (string, error) {
	switch role := RoleOf(r); {
	case len(device) > maxDeviceBytes:
		return "", malformed("a device has at most %d bytes", maxDeviceBytes)
	case !role.Guest():
		return "", nil
	case device == "":
		return "", forbidden("the role %v needs a device for that", role)
	default:
		return role.Device(device), nil
	}
}

func threadOf(r *http.Request, secret string) (device string, id call.Crew, err error) {
	if device, err = talker(r, secret); err == nil {
		id, err = talk.ParseID(r.PathValue("id"))
	}
	return device, id, err
}

func (s *server) threads(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "device")
	device, err := talker(r, q.values.Get("device"))
	if err = cmp.Or(q.err, err); err != nil {
		return err
	}
	var doc schema.Threads
	return answerIf(w, &doc, s.readThreads(r, func(v *index.View) { doc.Threads = talk.NewReader(v, device).Threads() }))
}

// readThreads does not wait for the calls of a long history.
func (s *server) readThreads(r *http.Request, read func(*index.View)) error {
	s.updateTrust()
	return s.inRoom(r.Context(), s.talkers, func() error { return s.calls.ReadCrews(r.Context(), read) })
}

func (s *server) thread(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "device", "limit")
	most := q.limit(schema.ThreadLines, talk.MostLines)
	device, id, err := threadOf(r, q.values.Get("device"))
	if err = cmp.Or(q.err, err); err != nil {
		return err
	}
	var doc talk.Thread
	readErr := s.readThreads(r, func(v *index.View) { doc, err = talk.NewReader(v, device).Thread(id, most) })
	return answerIf(w, &doc, cmp.Or(readErr, err))
}

func (s *server) say(w http.ResponseWriter, r *http.Request) error {
	key, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	var in schema.Saying
	if err := readJSON(w, r, &in, `{"text": "212 inside, need 40 cots"}`); err != nil {
		return err
	}
	device, id, err := threadOf(r, in.Device)
	if err != nil {
		return err
	}
	defer gate.HoldStop(r.Context())()
	sent, err := s.talk.Say(r.Context(), device, id, in.Draft, key)
	if err != nil {
		return err
	}
	return answer(w, http.StatusCreated, sent)
}

func (s *server) markRead(w http.ResponseWriter, r *http.Request) error {
	var in schema.Reading
	if err := readJSON(w, r, &in, `{"lines": ["the id of a line"]}`); err != nil {
		return err
	}
	device, id, err := threadOf(r, in.Device)
	if err != nil {
		return err
	}
	return answerIf(w, &struct{}{}, s.talk.MarkRead(r.Context(), device, id, in.Lines))
}

func (s *server) log(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "format", "since", "until", "incident", "operator")
	format := q.values.Get("format")
	if !slices.Contains([]string{"", "html", "text", "json"}, format) {
		q.fail("format must be html, text or json, not %.40q", format)
	}
	var period [2]time.Time
	for i, name := range []string{"since", "until"} {
		if text := q.values.Get(name); text != "" && period[i].UnmarshalText([]byte(text)) != nil {
			q.fail("%s is a time such as 2027-03-01T06:00:00Z, not %.40q", name, text)
		}
	}
	if q.err != nil {
		return q.err
	}
	var doc schema.Log
	err := s.readCalls(r.Context(), func(v *index.View) { doc = desk.Log(v, period[0], period[1]) })
	if err != nil || format == "json" {
		return answerIf(w, &doc, err)
	}
	form := handover.ICS309{Log: doc, Incident: q.values.Get("incident"), Operator: q.values.Get("operator"), Zone: time.Local}
	render, mediaType := form.HTML, "text/html; charset=utf-8"
	if format == "text" {
		render, mediaType = form.Text, "text/plain; charset=utf-8"
	}
	var out bytes.Buffer
	if err = render(&out); err == nil {
		w.Header().Set("Content-Security-Policy", reportPolicy)
		write(w, http.StatusOK, mediaType, out.Bytes())
	}
	return err
}
