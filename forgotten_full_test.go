//go:build full

package floodlight_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/meshtest"
)

func TestKnownBugRetryIsHandedOverAgainOnceItsIDIsForgotten(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var (
			receipt floodlight.Receipt
			first   []floodlight.ID
			symptom error
		)
		phone := must(mesh.Add("phone", small))
		retryOnARestoredDisk(t, mesh, 20, func() { // enough that its lot cannot have them all
			first, _ = drain(t, phone, &receipt)
			outlive(t, mesh)
		})
		if again, _ := drain(t, phone, &receipt); slices.ContainsFunc(again, func(id floodlight.ID) bool { return slices.Contains(first, id) }) {
			symptom = errors.New("an id was handed over twice")
		}
		knownbug.Shows(t, symptom)
	})
}

// The sender has heard nobody else, so it cannot tell that its clock was right before.
func TestKnownBugClockThatIsSetBackIsNotCaughtUpOn(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var symptom error
		phone := must(mesh.Add("phone", small))
		outlive(t, mesh)
		replaceDir(t, mesh.Dir("set back"), mesh.Dir("busy"))
		call := send(t, must(mesh.Add("set back", behind(time.Hour))), "Two on the roof", 1)
		time.Sleep(time.Minute)
		mesh.Connect("set back", "phone")
		if time.Sleep(time.Minute); !phone.Status().Alone && !hasAll(phone, call...) {
			symptom = errors.New("an SOS that was sent while the phone was away is not shown")
		}
		knownbug.Shows(t, symptom)
	})
}
