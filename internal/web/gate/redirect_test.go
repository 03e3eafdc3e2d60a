package gate

import (
	"net"
	"net/http"
	"testing"
)

// A sheet gives the address for phones on which the name fails, so it must never lead back to the name.
func TestARedirectKeepsTheHostThatWasTyped(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- ServeRedirects(t.Context(), listener) }()
	t.Cleanup(func() { check(t, <-stopped) })
	r := rig{t: t, url: Address(listener)}
	for typed, want := range map[string]string{"192.0.2.7": "192.0.2.7", "[2001:db8::80]:80": "[2001:db8::80]", "help.example.org": "help.example.org"} {
		request := r.request("GET /desk?token=x", "")
		request.Host = typed
		response, err := http.DefaultTransport.RoundTrip(request)
		check(t, err)
		check(t, response.Body.Close())
		if got := response.Header.Get("Location"); got != "https://"+want+"/desk?token=x" {
			t.Errorf("%s is sent on to %q", typed, got)
		}
	}
}
