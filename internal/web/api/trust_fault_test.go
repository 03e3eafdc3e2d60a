package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/trust"
)

// Virtual time stands still while a file is read, so no machine is slow enough to excuse a stale answer.
func TestTheFirstStatusAfterAnEditTellsOfTheTrustListAsItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		node, err := floodlight.Open(floodlight.Config{Dir: dir})
		check(t, err)
		defer node.Close()
		check(t, trust.Edit(dir, func(keys call.Trust) error { keys[[32]byte(node.Status().Identity)] = "County"; return nil }))
		sound, err := os.ReadFile(trust.Path(dir))
		check(t, err)
		watch := trust.NewWatch(dir, slog.New(slog.DiscardHandler))
		handler := New(node, Config{Trust: watch.Keys, TrustFault: watch.Fault})
		for _, more := range []string{"", "oops\n", ""} {
			check(t, os.WriteFile(trust.Path(dir), []byte(string(sound)+more), 0o600))
			got := httptest.NewRecorder()
			handler.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "http://localhost/v1/status", nil))
			if said := got.Body.String(); got.Code != http.StatusOK || strings.Contains(said, "keys.txt: line") != (more != "") {
				t.Errorf("with %q in the list, status says %s", more, said)
			}
		}
	})
}
