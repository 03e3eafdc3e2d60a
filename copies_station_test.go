package floodlight_test

import (
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/meshtest"
)

func TestACopiedStationThatHasOnlyReportedTakesAKeyOfItsOwn(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "copy")
		original, copied := must(mesh.Restart("original")), must(mesh.Add("copy", withCalls(nil)))
		must(copied.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Here, Call: call.NoCall, Name: "School"}.Encode(), ""))
		mesh.Connect("original", "copy")
		if reaches(t, original, copied); copied.Status().Identity.Equal(before.Identity) {
			t.Error("the two stations have one key")
		}
	})
}
