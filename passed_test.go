package floodlight_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

// journal/bugs/passed-never-asked.md
func TestSOSSavedJustBeforeAKillPassesThoughAnEarlierOneIsDamaged(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		caller, neighbour := must(mesh.Add("caller")), must(mesh.Add("neighbour"))
		mesh.Connect("caller", "neighbour")
		allPassed := func() bool {
			return !slices.ContainsFunc(must(neighbour.History(floodlight.Start, 0)).Entries,
				func(e floodlight.Entry) bool { return !caller.Passed(e.Message) })
		}
		await := func(count int) {
			eventually(t, fmt.Sprint("the neighbour to have ", count), func() bool { return len(history(neighbour)) == count })
			eventually(t, fmt.Sprint(count, " to pass"), allPassed)
		}
		send(t, caller, "earlier", 1)
		await(1)
		mesh.Cut("caller", "neighbour")
		send(t, caller, "later", 4)

		synctest.Wait()
		dir, killed := mesh.Dir("caller"), t.TempDir()
		for _, file := range must(os.ReadDir(dir)) {
			data := bytes.ReplaceAll(must(os.ReadFile(filepath.Join(dir, file.Name()))), []byte("earlier"), []byte("damaged"))
			wantError(t, os.WriteFile(filepath.Join(killed, file.Name()), data, 0o600), nil)
		}
		mesh.Connect("caller", "neighbour") // it gets them, but its word of that is lost with the kill
		await(5)
		wantError(t, mesh.Stop("caller"), nil)
		replaceDir(t, dir, killed)
		caller = must(mesh.Restart("caller"))
		mesh.Connect("caller", "neighbour")
		await(5)
	})
}
