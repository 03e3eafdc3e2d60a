package floodlight_test

import (
	"fmt"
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

func inMeshAs(t *testing.T, name any, test func(*testing.T, *meshtest.Mesh)) {
	t.Run(fmt.Sprint(name), func(t *testing.T) { inMesh(t, test) })
}

// restartAs stops a node, and starts its folder under another name.
func restartAs(t *testing.T, mesh *meshtest.Mesh, name, next string, options ...meshtest.Option) *floodlight.Node {
	wantError(t, mesh.Stop(name), nil)
	replaceDir(t, mesh.Dir(next), mesh.Dir(name))
	return must(mesh.Add(next, options...))
}

// The caller's one neighbour has either sent nothing, or has had its clock set back too.
func TestSOSFromAClockThatWasSetBackReachesAForgetfulPhoneThroughANeighbour(t *testing.T) {
	for _, both := range []bool{false, true} {
		inMeshAs(t, both, func(t *testing.T, mesh *meshtest.Mesh) {
			var receipt floodlight.Receipt
			phone, caller := must(mesh.Add("phone", small)), must(mesh.Add("caller"))
			mesh.Connect("caller", "phone")
			send(t, caller, "All is well", 50)
			var lag time.Duration
			if time.Sleep(time.Minute); both {
				lag = time.Hour
			} else {
				mesh.Cut("caller", "phone")
			}
			outlive(t, mesh)
			drain(t, phone, &receipt)
			caller = restartAs(t, mesh, "caller", "set back", behind(time.Hour))
			must(mesh.Add("neighbour", behind(lag)))
			mesh.Connect("set back", "neighbour")
			time.Sleep(time.Minute)
			call := send(t, caller, "Two on the roof", 1)
			time.Sleep(time.Minute)
			mesh.Connect("neighbour", "phone")
			time.Sleep(time.Minute)
			if handed, _ := drain(t, phone, &receipt); !slices.Equal(handed, call) {
				t.Errorf("%d were handed over, where only the SOS is new (both set back: %v)", len(handed), both)
			}
		})
	}
}

// A power cut takes both back alike, and neither has heard how busy the mesh has been since.
func TestSOSFromTwoClocksThatWereSetBackWhileCutOffReachesAForgetfulPhone(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var receipt floodlight.Receipt
		phone, caller, other := must(mesh.Add("phone", small)), must(mesh.Add("caller")), must(mesh.Add("other"))
		mesh.Connect("other", "caller", "phone")
		send(t, caller, "All is well", 20)
		send(t, other, "All is well here too", 1)
		time.Sleep(time.Minute)
		mesh.Cut("caller", "phone")
		outlive(t, mesh)
		drain(t, phone, &receipt)
		caller = restartAs(t, mesh, "caller", "set back", behind(time.Hour))
		restartAs(t, mesh, "other", "set back too", behind(time.Hour))
		mesh.Connect("set back", "set back too")
		time.Sleep(time.Minute)
		call := send(t, caller, "Two on the roof", 1)
		time.Sleep(time.Minute)
		mesh.Connect("set back too", "phone")
		time.Sleep(time.Minute)
		if handed, _ := drain(t, phone, &receipt); !slices.Equal(handed, call) {
			t.Errorf("%d were handed over, where only the SOS is new", len(handed))
		}
	})
}

// The neighbour has sent nothing. Its clock is years ahead, or is an hour ahead until it is put right too.
func TestNeighboursWrongClockDoesNotKeepDatesAhead(t *testing.T) {
	for _, ahead := range []time.Duration{5 * 365 * 24 * time.Hour, time.Hour} {
		inMeshAs(t, ahead, func(t *testing.T, mesh *meshtest.Mesh) {
			send(t, must(mesh.Add("fast", behind(-time.Hour))), "All is well", 1)
			right := restartAs(t, mesh, "fast", "right")
			must(mesh.Add("other", behind(-ahead)))
			mesh.Connect("right", "other")
			if time.Sleep(time.Minute); ahead == time.Hour {
				send(t, right, "The water is rising", 1)
				restartAs(t, mesh, "other", "right too")
				mesh.Connect("right", "right too")
				time.Sleep(time.Minute)
			}
			send(t, right, "Two on the roof", 1)
			if sent := must(right.Newest(floodlight.End, 1)).Entries[0].Sent; time.Since(sent).Abs() > 2*time.Second {
				t.Errorf("it is dated %v ahead", time.Until(sent))
			}
		})
	}
}
