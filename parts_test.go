package floodlight_test

import (
	"slices"
	"testing"

	"floodlight.example/floodlight"
)

func TestPartsAreSavedInTheSyncOfTheirSOSAndOnlyOnce(t *testing.T) {
	node := must(floodlight.Open(floodlight.Config{Dir: t.TempDir()}))
	defer node.Close()
	parts := func(first floodlight.Message) [][]byte {
		return [][]byte{[]byte("one of " + first.ID.String()), []byte("two"), nil, []byte("after one that is refused")}
	}
	for range 2 {
		id := must(node.SendWithParts(t.Context(), []byte("On the roof"), "key", parts))
		var bodies []string
		for _, e := range must(node.History(floodlight.Start, 0)).Entries { // which has only what is synced
			bodies = append(bodies, string(e.Body))
		}
		if !slices.Equal(bodies, []string{"On the roof", "one of " + id.String(), "two"}) || !node.Repeats(floodlight.KindSOS, []byte("two"), floodlight.PartKey) {
			t.Fatalf("history has %q", bodies)
		}
	}
}
