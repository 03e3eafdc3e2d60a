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
