//go:build full

package floodlight_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

// Which of the town's status the relay keeps depends on timing: see TestKnownBugFullRelayKeepsOlderStatusThanItDeclines, in package node.
func TestFullRelayPassesOnStatusThatItDeclinesAndDoesNotClaimIt(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		status := func(node *floodlight.Node, size, count int, gap time.Duration) (ids []floodlight.ID) {
			for i := range count {
				ids = append(ids, must(node.Send(t.Context(), floodlight.KindStatus, fmt.Append(bytes.Repeat([]byte("x"), size), i), "")))
				time.Sleep(gap)
			}
			return ids
		}
		boat, town := must(mesh.Add("boat")), must(mesh.Add("town"))
		time.Sleep(40 * time.Second)
		for i := range 600 {
			send(t, boat, fmt.Sprintf("%2000d", i), 1)
			status(boat, 2000, 1, 40*time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		newerAt, newer := time.Now(), status(town, 10, 10, 0)
		time.Sleep(40 * time.Second)

		relay := must(mesh.Add("relay", func(cfg *floodlight.Config) { cfg.MaxBytes = 1_000_000 }))
		mesh.Connect("boat", "relay")
		status(boat, 20, 3, 100*time.Millisecond)
		mesh.Connect("relay", "town")
		status(boat, 20, 27, 100*time.Millisecond)
		time.Sleep(reachDeadline)

		if len(history(boat)) != len(history(town)) {
			t.Error("the relay has not passed everything on")
		}
		has := history(relay)
		held := func(ids []floodlight.ID) int {
			return len(slices.DeleteFunc(ids, func(id floodlight.ID) bool { return !slices.Contains(has, id) }))
		}
		if held(newer) < len(newer) {
			if since := relay.Status().KeptSince; since.Before(newerAt) {
				t.Errorf("it says that it has everything since %v", since)
			}
		}
	})
}
