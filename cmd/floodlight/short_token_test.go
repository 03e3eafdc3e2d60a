package main

import (
	"net/http"
	"testing"
)

func TestAShortTokenCannotBeTriedFromAfar(t *testing.T) {
	u := newUser(t)
	for token, afar := range map[string]int{"elevenbytes": http.StatusForbidden, "twelve-bytes": http.StatusOK} {
		_, address := u.startNode("--api", "127.0.0.1:0", "--token", token, "--data", token)
		for way, want := range map[string]int{"directly": http.StatusOK, "Host": afar, "X-Forwarded-For": afar, "Forwarded": afar} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address+"/v1/status?token="+token, nil)
			check(t, err)
			if request.Header.Set(way, "desk.example.org"); way == "Host" {
				request.Host = "desk.example.org"
			}
			response, err := http.DefaultTransport.RoundTrip(request)
			check(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s, %s: %d", token, way, response.StatusCode)
			}
		}
	}
}
