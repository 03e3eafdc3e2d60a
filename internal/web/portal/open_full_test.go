//go:build full

package portal

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugShelterListsACallerWithASealedNameAsSafe(t *testing.T) {
	p := newPoint(t)
	p.makeCountyKey()
	p.open(Path+"/safe").submit("name", "Ann Lee")
	p.open(Path).submit("text", "Trapped", "name", "Ann Lee")
	shelter := must(p.mesh.Add("shelter"))
	for p.mesh.Connect("point", "shelter"); shelter.Status().Messages < p.node.Status().Messages; {
		time.Sleep(10 * time.Millisecond)
	}
	var found []index.CheckIn
	for calls := index.New(shelter, index.Options{}); len(found) == 0; time.Sleep(10 * time.Millisecond) {
		must(0, calls.ReadAll(t.Context(), func(v *index.View) { found, _ = v.CheckIns("Ann Lee", 1) }))
	}
	var symptom error
	if !found[0].CalledSince {
		symptom = errors.New("she is listed as safe, with no warning")
	}
	knownbug.Shows(t, symptom)
}
