package api

import (
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func TestGatewayIsInStatusMetricsAndTheDesk(t *testing.T) {
	state := gatewayhost.Status{Modem: "kiss:localhost", Fault: "unplugged", Amateur: true, Heard: []gatewayhost.Neighbour{{Name: "K3ABC", Quality: 0.5}}, WaitS: 90}
	r := startRig(t, floodlight.Config{Dir: t.TempDir()}, Config{Gateway: func() gatewayhost.Status { return state }})
	status, desk := decoded[schema.Status](r.do("GET /v1/status", "").want(http.StatusOK)), decoded[schema.Desk](r.do("GET /v1/desk", "").want(http.StatusOK))
	if status.Gateway.Heard[0].Name != "K3ABC" || desk.Gateway.WaitS != 90 {
		t.Errorf("they have %+v and %+v", status.Gateway, desk.Gateway)
	}
	for _, line := range []string{"floodlight_gateway_fault 1\n", "floodlight_gateway_neighbours 1\n", "floodlight_gateway_wait_seconds 90\n"} {
		if !strings.Contains(string(r.do("GET /metrics", "").body), line) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}
