package client

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestARequestIsNotRepeatedOnceItsContextHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancelCause(t.Context())
		end(io.EOF)
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:1/v1/calls", nil)
		began := time.Now()
		response, err := (&Client{transport: &http.Transport{}}).roundTrip(request)
		if err == nil {
			response.Body.Close()
		}
		if took := time.Since(began); err == nil || took > 0 {
			t.Errorf("it returned %v after %v", err, took)
		}
	})
}
