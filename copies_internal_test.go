package floodlight

import (
	"testing"
	"testing/synctest"
	"time"
)

// A node that cannot read its own message has it fetched for the neighbour that asks.
func TestOwnMessageThatComesBackOnAnErrandIsNoCopy(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		n, err := Open(Config{Dir: dir})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		id, err := n.Send(t.Context(), KindSOS, []byte("help"), "")
		if err != nil {
			t.Fatal(err)
		}
		n.mu.Lock()
		m := n.store.Find(id)
		good := n.checker.Verify(m)
		n.noteHeard(m, 0)
		n.mu.Unlock()
		if status := n.Status(); n.Close() != nil || !good || status.SharedKey {
			t.Errorf("the message is good: %t, and the status is %+v", good, status)
		}
	})
}
