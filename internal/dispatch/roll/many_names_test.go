package roll_test

import (
	"fmt"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/roll"
)

func TestAStationRemembersTheNameOfAFirstTryThroughManyOthers(t *testing.T) {
	dir := t.TempDir()
	h := roll.NewHerald(nil, nil, dir)
	for i := range 20 {
		h.Names(fmt.Sprint("School ", i))
	}
	if names := roll.NewHerald(nil, nil, dir).Names(""); !slices.Contains(names, "School 0") {
		t.Errorf("it has only %v", names)
	}
}
