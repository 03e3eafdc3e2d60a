package portal

import (
	"bytes"
	"context"
	"net/http"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/web/api/schema"
)

// ask makes a request of the API from the phone's address, with none of the phone's headers. It returns any refusal.
func (v *visit) ask(ctx context.Context, method, path, key string, doc, answer any) *schema.Problem {
	var body []byte
	if doc != nil {
		body, _ = json.Marshal(doc) // each is a plain struct
	}
	r, err := http.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
	if err != nil {
		return schema.FromError(err)
	}
	if r.RemoteAddr, r.Host = v.r.RemoteAddr, v.r.Host; key != "" {
		r.Header.Set("Idempotency-Key", key)
	}
	w := &recorder{header: http.Header{}, status: http.StatusOK}
	v.API.ServeHTTP(w, r)
	if w.status < http.StatusMultipleChoices && json.Unmarshal(w.Bytes(), answer) == nil {
		return nil
	}
	refusal := &schema.Problem{Status: max(w.status, http.StatusBadRequest)}
	_ = json.Unmarshal(w.Bytes(), refusal) // or else the status says enough
	return refusal
}

type recorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (w *recorder) Header() http.Header    { return w.header }
func (w *recorder) WriteHeader(status int) { w.status = status }
