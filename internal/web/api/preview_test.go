package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// inPieces notes its longest write.
type inPieces struct {
	*httptest.ResponseRecorder
	longest int
}

func (w *inPieces) Write(p []byte) (int, error) {
	w.longest = max(w.longest, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestAPreviewOfAllCallsIsNeverHeldWhole(t *testing.T) {
	const calls = 450
	r := newRig(t)
	var sending sync.WaitGroup
	for range calls {
		sending.Go(func() {
			if _, err := r.node.Send(t.Context(), floodlight.KindSOS, []byte(strings.Repeat("x", 2000)), ""); err != nil {
				t.Error(err)
			}
		})
	}
	sending.Wait()
	got := &inPieces{ResponseRecorder: httptest.NewRecorder()}
	New(r.node, Config{}).ServeHTTP(got, httptest.NewRequest(http.MethodGet, "http://localhost/v1/exercise?unmarked=true&all=true", nil))
	var preview schema.Preview
	check(t, json.Unmarshal(got.Body.Bytes(), &preview))
	if len(preview.Latest) != calls || preview.Open != calls || got.longest > got.Body.Len()/10 {
		t.Errorf("it lists %d of %d, in %d bytes, of which %d went at once", len(preview.Latest), preview.Open, got.Body.Len(), got.longest)
	}
}
