package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
)

func TestAShortTokenWorksAtTheAddressThatTheNodeWasGiven(t *testing.T) {
	const loopback, lan = "127.0.0.1:7911", "192.0.2.1:7911"
	for _, c := range []struct {
		from, to, host string
		want           int
	}{
		{"127.0.0.1:50000", loopback, "0.0.0.0:7911", http.StatusOK},
		{"[::1]:50000", "[::1]:7911", "[::]:7911", http.StatusOK},
		{"192.0.2.1:50000", lan, lan, http.StatusOK},
		{"192.0.2.2:50000", lan, lan, http.StatusForbidden},
		{"192.0.2.2:50000", lan, "0.0.0.0:7911", http.StatusForbidden},
		{"127.0.0.1:50000", loopback, lan, http.StatusForbidden}, // a proxy, and so is the next
		{"192.0.2.1:50000", lan, "192.0.2.1:8080", http.StatusForbidden},
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.to)))
		request, got := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.host+"/v1/status", nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		if OnlyOwnMachine(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(got, request); got.Code != c.want {
			t.Errorf("%+v got %d", c, got.Code)
		}
	}
}
