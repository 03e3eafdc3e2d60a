package floodlight

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRadioGivesWayToASyncButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for syncTakes, want := range map[time.Duration]time.Duration{time.Second / 4: time.Second / 4, time.Minute: syncPatience} {
			began := time.Now()
			n := &Node{now: func() time.Duration { return time.Since(began) }, syncing: true}
			ends := time.AfterFunc(syncTakes, func() {
				n.mu.Lock()
				defer n.mu.Unlock()
				n.syncing = false
				n.wakeWaiters()
			})
			n.mu.Lock()
			for range 3 {
				n.giveWay()
			}
			n.mu.Unlock()
			if ends.Stop(); n.now() != want {
				t.Errorf("three reads waited %v for a sync of %v", n.now(), syncTakes)
			}
		}
	})
}

func TestSOSPassesACrowdOfStatusAndKeepsTheNodeToOneThread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, err := Open(Config{Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		send := func(kind Kind) {
			if _, err := n.Send(t.Context(), kind, []byte("here"), ""); err != nil {
				t.Error(err)
			}
		}
		for range largestCrowd {
			n.crowd <- struct{}{}
		}
		go send(KindStatus)
		send(KindSOS)
		if synctest.Wait(); n.Status().Saved != 1 {
			t.Errorf("it has saved %d messages, and only the SOS should have passed", n.Status().Saved)
		}
		n.mu.Lock()
		for range 100 {
			if helpers := n.helpers(); helpers != 0 {
				t.Errorf("it would take %d more threads", helpers)
			}
		}
		n.mu.Unlock()
		<-n.crowd
		if synctest.Wait(); n.Status().Saved != 2 {
			t.Error("the status has not had its turn")
		}
	})
}
