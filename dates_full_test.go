//go:build full

package floodlight_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/meshtest"
)

// The folders are the same as if both clocks had been right, and had then been set back.
func TestKnownBugFastClockThatIsPutRightKeepsItsDatesAmongOtherFastOnes(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		other, fast := must(mesh.Add("other", behind(-time.Hour))), must(mesh.Add("fast", behind(-time.Hour)))
		mesh.Connect("fast", "other")
		send(t, other, "All is well", 1)
		send(t, fast, "All is well here too", 1)
		time.Sleep(time.Minute)
		right := restartAs(t, mesh, "fast", "right")
		restartAs(t, mesh, "other", "right too")
		mesh.Connect("right", "right too")
		time.Sleep(10 * time.Second)
		send(t, right, "Two on the roof", 1)
		var symptom error
		if ahead := time.Until(must(right.Newest(floodlight.End, 1)).Entries[0].Sent); ahead > 2*time.Second {
			symptom = fmt.Errorf("it is dated %v ahead", ahead)
		}
		knownbug.Shows(t, symptom)
	})
}
