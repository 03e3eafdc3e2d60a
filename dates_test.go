package floodlight_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func TestSOSFromAClockThatWasSetBackReachesAForgetfulPhone(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var receipt floodlight.Receipt
		phone, caller := must(mesh.Add("phone", small)), must(mesh.Add("caller"))
		mesh.Connect("caller", "phone")
		send(t, caller, "All is well", 50)
		outlive(t, mesh)
		wantError(t, mesh.Stop("caller"), nil)
		drain(t, phone, &receipt)
		replaceDir(t, mesh.Dir("set back"), mesh.Dir("caller"))
		call := send(t, must(mesh.Add("set back", behind(time.Hour))), "Two on the roof", 1)
		time.Sleep(time.Minute)
		mesh.Connect("set back", "phone")
		time.Sleep(time.Minute)
		if handed, _ := drain(t, phone, &receipt); !slices.Equal(handed, call) {
			t.Errorf("%d were handed over, where only the SOS is new", len(handed))
		}
	})
}

func TestFastClockThatIsPutRightGivesTrueDatesAtOnce(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		other, fast := must(mesh.Add("other")), must(mesh.Add("fast", behind(-time.Hour)))
		mesh.Connect("fast", "other")
		send(t, other, "All is well", 1)
		send(t, fast, "All is well here too", 1)
		time.Sleep(time.Minute)
		wantError(t, mesh.Stop("fast"), nil)
		replaceDir(t, mesh.Dir("right"), mesh.Dir("fast"))
		right := must(mesh.Add("right"))
		send(t, right, "Two on the roof", 1)
		if sent := must(right.Newest(floodlight.End, 1)).Entries[0].Sent; time.Since(sent).Abs() > 2*time.Second {
			t.Errorf("it is dated %v ahead", time.Until(sent))
		}
	})
}
