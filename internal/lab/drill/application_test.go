//go:build unix

package drill

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/scenario"
)

func TestASendThatABackupHeldUpIsStillMade(t *testing.T) {
	const now = 10 * live.FreezeGap
	for backedUp, want := range map[time.Duration]bool{now: true, now - 2*live.FreezeGap: false} {
		m := &machine{}
		m.World, m.run.Zero = &scenario.Scenario{Sends: []scenario.Send{{At: time.Second}}}, time.Now().Add(-now)
		made := false
		s := &session{client: func() (*client.Client, error) { made = true; return nil, errors.ErrUnsupported }}
		(&phone{machine: m, session: s, backedUp: backedUp}).send(0)
		if s.tasks.Wait(); made != want {
			t.Errorf("%v after a backup, the send is made: %v", now-backedUp, made)
		}
	}
}
