//go:build full

package floodlight_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/meshtest"
)

func TestKnownBugRestoredNodeWithASlowClockTakesItselfForACopy(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "spare")
		original, other := must(mesh.Restart("original")), must(mesh.Add("other"))
		mesh.Connect("original", "other", "spare")
		reaches(t, original, other)
		wantError(t, mesh.Stop("original"), nil)
		restored := must(mesh.Add("spare", func(cfg *floodlight.Config) {
			cfg.Clock = func() time.Time { return time.Now().Add(-5 * time.Minute) }
		}))
		eventually(t, "its forgotten SOS", func() bool { return len(history(restored)) == 1 })
		synctest.Wait()
		var symptom error
		if !restored.Status().Identity.Equal(before.Identity) {
			symptom = errors.New("it has taken a new key")
		}
		knownbug.Shows(t, symptom)
	})
}
