package floodlight_test

import (
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/meshtest"
)

func TestADeskKeepsItsKeyThoughTheFileIsLostUnlessItHasACopy(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		trust := call.Trust{}
		desk := must(mesh.Add("desk", withCalls(trust)))
		key := desk.Status().Identity
		trust[[32]byte(key)] = "County"
		wantError(t, mesh.Stop("desk"), nil)
		replaceDir(t, mesh.Dir("copy"), mesh.Dir("desk"))
		replaceDir(t, mesh.Dir("heard"), mesh.Dir("desk"))
		lose := func(name string) { wantError(t, os.Remove(filepath.Join(mesh.Dir(name), "identity")), nil) }

		lose("copy")
		if must(mesh.Add("copy", withCalls(trust))).Status().Identity.Equal(key) {
			t.Error("a copy cannot be given a key of its own")
		}
		lose("desk")
		if desk = must(mesh.Restart("desk")); !desk.Status().Identity.Equal(key) {
			t.Fatal("the desk has a new key")
		}

		heard := must(mesh.Add("heard", withCalls(trust)))
		mesh.Connect("desk", "heard")
		reaches(t, heard, desk)
		wantError(t, mesh.Stop("desk"), nil)
		lose("desk")
		if must(mesh.Restart("desk")).Status().Identity.Equal(key) {
			t.Error("a desk cannot leave a key that a copy shares")
		}
	})
}
