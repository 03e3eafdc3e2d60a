package floodlight_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func TestRestoredNodeWithASlowClockKeepsItsKey(t *testing.T) {
	const slow = 5 * time.Minute
	for story, waits := range map[string]struct{ off, alone time.Duration }{
		"at once":                         {off: 2 * time.Second},
		"after a while":                   {off: 3 * time.Minute},
		"and is linked only after a time": {off: 2 * time.Second, alone: 3 * time.Minute},
	} {
		t.Run(story, func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				before := copyFolder(t, mesh, "spare")
				original, other := must(mesh.Restart("original")), must(mesh.Add("other"))
				mesh.Connect("original", "other")
				reaches(t, original, other)
				wantError(t, mesh.Stop("original"), nil)
				time.Sleep(waits.off)
				restored := must(mesh.Add("spare", func(cfg *floodlight.Config) {
					cfg.Clock = func() time.Time { return time.Now().Add(-slow) }
				}))
				time.Sleep(waits.alone)
				mesh.Connect("other", "spare")
				eventually(t, "its forgotten SOS", func() bool { return len(history(restored)) == 1 })
				synctest.Wait()
				if !restored.Status().Identity.Equal(before.Identity) {
					t.Error("it has taken a new key")
				}
			})
		})
	}
}

func TestRestoredNodeWhoseClockIsSetAfterItsStartKeepsItsKey(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "spare")
		original, other := must(mesh.Restart("original")), must(mesh.Add("other"))
		mesh.Connect("original", "other")
		reaches(t, original, other)
		wantError(t, mesh.Stop("original"), nil)
		time.Sleep(10 * time.Second)
		var slow atomic.Int64
		slow.Store(int64(24 * time.Hour))
		restored := must(mesh.Add("spare", func(cfg *floodlight.Config) {
			cfg.Clock = func() time.Time { return time.Now().Add(-time.Duration(slow.Load())) }
		}))
		time.Sleep(3 * time.Minute)
		slow.Store(0)
		mesh.Connect("other", "spare")
		eventually(t, "its forgotten SOS", func() bool { return len(history(restored)) == 1 })
		if synctest.Wait(); !restored.Status().Identity.Equal(before.Identity) {
			t.Error("it has taken a new key")
		}
	})
}
