package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

const (
	// maxSendBytes has room for the longest body with every byte escaped as \u0000.
	maxSendBytes = 8 * floodlight.MaxBodyBytes
	maxKeyBytes  = 255
	// decideWithin leaves a status time for its sync and its answer within 30 s, however late the node has come to read it.
	decideWithin = 27 * time.Second

	draftExample = `{"kind": "sos", "text": "..."}`
	rawExample   = "Content-Type: " + schema.BinaryType + " and ?kind=sos or ?kind=status"
)

func (s *server) send(w http.ResponseWriter, r *http.Request) error {
	key, err := idempotencyKey(r.Header)
	if err != nil {
		return err
	}
	kind, body, err := readMessage(w, r)
	if err != nil {
		return err
	}
	if RoleOf(r).Guest() {
		if kind, body, err = s.vet(r, kind, body, key); err != nil {
			return err
		}
	} else if RoleOf(r) == Desk {
		body = s.asBefore(r.Context(), kind, body, key)
	}
	if err := s.writer.RoomForRest(kind, body, key); err != nil {
		return err
	}
	return s.save(w, r, kind, body, key)
}

func (s *server) save(w http.ResponseWriter, r *http.Request, kind floodlight.Kind, body []byte, key string) error {
	// A message that has been written is answered even while the node stops, so that its sender learns the id.
	defer gate.HoldStop(r.Context())()
	limits := floodlight.WaitLimits{Most: s.capacity.WaitingSends, GiveUp: r.Context().Done()}
	if kind == floodlight.KindStatus {
		limits.Until = gate.ArrivalOf(r).Add(decideWithin)
	}
	id, err := s.sender.SendLimited(context.WithoutCancel(r.Context()), kind, body, key, limits, act.Sealed{})
	if err != nil {
		return err
	}
	return answer(w, http.StatusCreated, schema.Saved{ID: schema.ID(id)})
}

func idempotencyKey(header http.Header) (string, error) {
	keys := header.Values("Idempotency-Key")
	switch {
	case len(keys) == 0:
		return "", nil
	case len(keys) > 1 || keys[0] == "" || len(keys[0]) > maxKeyBytes:
		return "", malformed("give one Idempotency-Key, of 1 to %d bytes", maxKeyBytes)
	}
	return keys[0], nil
}

// readMessage takes every type but the binary one for JSON, because curl -d calls whatever it sends a form.
func readMessage(w http.ResponseWriter, r *http.Request) (floodlight.Kind, []byte, error) {
	q := parseQuery(r, "kind")
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	binary := mediaType == schema.BinaryType
	if binary != q.values.Has("kind") {
		q.fail("a raw body needs both %s; JSON needs neither", rawExample)
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		q.fail("Content-Encoding %.40q is not supported; send the body as it is", encoding)
	}
	if q.err != nil {
		return 0, nil, q.err
	}
	body, err := readBody(w, r)
	if err != nil {
		return 0, nil, err
	}
	kindText := q.values.Get("kind")
	if !binary {
		if kindText, body, err = decodeDraft(body); err != nil {
			return 0, nil, err
		}
	}
	kind, err := floodlight.ParseKind(kindText)
	if err != nil {
		return 0, nil, problem(http.StatusBadRequest, "bad_kind", "%v", err)
	}
	if len(body) > floodlight.MaxBodyBytes {
		return 0, nil, fmt.Errorf("%w: it has %d", floodlight.ErrTooLong, len(body))
	}
	return kind, body, nil
}

func readBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	most := maxSendBytes
	if strings.HasPrefix(r.URL.Path, "/v1/notices") {
		most *= call.MaxParts
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(most)))
	switch {
	case errors.Is(context.Cause(r.Context()), floodlight.ErrClosed): // its token was replaced while the body came
		return nil, floodlight.ErrClosed
	case err == nil:
		return body, nil
	case len(body) == most:
		return nil, fmt.Errorf("%w: the request has over %d", floodlight.ErrTooLong, most)
	}
	return nil, explainBody(err, draftExample)
}

func decodeDraft(doc []byte) (kind string, body []byte, err error) {
	var draft schema.Draft
	doc = bytes.TrimPrefix(doc, []byte("\uFEFF")) // Windows editors begin a file with this
	if err := json.Unmarshal(doc, &draft, json.RejectUnknownMembers(true)); err != nil {
		return "", nil, explainBody(err, draftExample)
	}
	switch from := (call.Body{Name: draft.Name, Device: draft.Device}); {
	case (draft.Text == nil) == (draft.Base64 == nil):
		return "", nil, malformed(`give either "text" or "base64", as in %s`, draftExample)
	case from != call.Body{}:
		body, err = withSender(draft.Text, from)
		return draft.Kind, body, err
	case draft.Text != nil:
		return draft.Kind, []byte(*draft.Text), nil
	}
	return draft.Kind, draft.Base64, nil
}

func withSender(text *string, from call.Body) ([]byte, error) {
	if text == nil || *text == "" || len(from.Device) > maxDeviceBytes {
		return nil, malformed(`"name" and "device" need some "text", and a device has at most %d bytes`, maxDeviceBytes)
	}
	from.Text = *text
	if err := from.CheckDetails(); err != nil {
		return nil, malformed("%v", err)
	}
	return from.Encode(), nil
}
