package verdict

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"floodlight.example/floodlight/test/record"
)

// One node shows a message each second for 90 s. The other has no viewer, gives them all up, and counts each after a lag.
func TestANodeWithNoViewerIsJudgedByItsCounts(t *testing.T) {
	for _, c := range []struct {
		name          string
		blind, broken bool
		lagS          int
	}{
		{"on time", true, false, 29},
		{"late", true, true, 31},
		{"its viewer was there", false, true, 0},
	} {
		events := []record.Event{{Op: record.Wire, Peer: 1}, {Op: record.Start}, {Op: record.Start, Node: 1, Quota: 1_000_000}}
		if c.blind {
			events = append(events, record.Event{Op: record.Blind, Node: 1})
		}
		for s := 1; s <= 90; s++ {
			at := settling + time.Duration(s)*time.Second
			events = append(events,
				record.Event{Op: record.Stream, At: at, Code: http.StatusOK, Messages: []record.Message{{ID: fmt.Sprint(s), Next: fmt.Sprint(s)}}},
				record.Event{Op: record.Status, At: at, Node: 1, Code: http.StatusOK, State: &record.State{GivenUp: max(0, s-c.lagS)}})
		}
		v := Judge(append(events, record.Event{Op: record.Cut, Peer: 1, At: settling + 91*time.Second}))
		if reach := v.Tallies[Reach]; reach.Checked == 0 || reach.Broken > 0 != c.broken {
			t.Errorf("%s:\n%s", c.name, v.Report([]Promise{Reach}))
		}
	}
}
