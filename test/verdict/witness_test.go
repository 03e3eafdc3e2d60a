package verdict

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"floodlight.example/floodlight/test/record"
)

// One node shows a message each second for 90 s. The other has only a witness, who sees the tenth after a lag.
func TestANodeWithNoViewerIsJudgedByItsWitness(t *testing.T) {
	for lagS, late := range map[int]int{29: 0, 31: 1, 1000: 1} {
		events := []record.Event{{Op: record.Wire, Peer: 1}, {Op: record.Start}, {Op: record.Start, Node: 1, Quota: 1_000_000}}
		see := func(op record.Op, node, s, id int) {
			m := []record.Message{{ID: fmt.Sprint(id), Next: fmt.Sprint(s)}}
			events = append(events, record.Event{Op: op, Node: node, At: settling + time.Duration(s)*time.Second, Code: http.StatusOK, Messages: m})
		}
		for s := 1; s <= 90; s++ {
			if see(record.Stream, 0, s, s); s != 10 {
				see(record.Witness, 1, s, s)
			}
			if s == 10+lagS {
				see(record.Witness, 1, s, 10)
			}
		}
		v := Judge(append(events, record.Event{Op: record.Cut, Peer: 1, At: settling + 91*time.Second}))
		if reach := v.Tallies[Reach]; reach.Checked == 0 || reach.Broken != late {
			t.Errorf("after %d s:\n%s", lagS, v.Report([]Promise{Reach}))
		}
	}
}
