package api

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// forgetful is a node that lacks some SOS, which it or its neighbours have given up.
type forgetful struct {
	*floodlight.Node
	givenUp int
}

func (n forgetful) Status() floodlight.Status {
	status := n.Node.Status()
	status.GivenUp, status.SOSKeptSince = n.givenUp, time.Unix(1_700_000_000, 0)
	return status
}

func TestADeskThatHasGivenUpCallsWarnsInItsReportAndItsMetrics(t *testing.T) {
	node := newRig(t).node
	r := serve(t, New(node, Config{Calls: index.New(forgetful{node, 1}, index.Options{})}))
	for request, want := range map[string]string{"GET /v1/report?format=text": "has given up calls", "GET /metrics": "\nfloodlight_calls_cut 1\n"} {
		if body := string(r.do(request, "").want(http.StatusOK).body); !strings.Contains(body, want) {
			t.Errorf("there is no %q in\n%s", want, body)
		}
	}
}

func TestADeskWhoseNeighboursHaveGivenUpCallsAsksForNoDisk(t *testing.T) {
	node := newRig(t).node
	r := serve(t, New(node, Config{Calls: index.New(forgetful{node, 0}, index.Options{})}))
	for request, want := range map[string]string{"GET /v1/report?format=text": "this one or another", "GET /metrics": "\nfloodlight_calls_cut 0\n"} {
		if body := string(r.do(request, "").want(http.StatusOK).body); !strings.Contains(body, want) {
			t.Errorf("there is no %q in\n%s", want, body)
		}
	}
}
