//go:build full

package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// The boat's older messages use up the catch-up's room, so the relay takes only the keys of the town's.
// It then seeks only status that is newer than the middle of its logs, which live messages have made recent.
func TestKnownBugFullRelayKeepsOlderStatusThanItDeclines(t *testing.T) {
	r := newRig(t, wifi)
	r.limit(1e6)
	sent := func(kind message.Kind, count, bodyBytes int, fromS uint32) (all []*message.Message) {
		for i := range count {
			r.made++
			all = append(all, storetest.Unsigned(r.made, kind, puppetSeconds+fromS+uint32(i/25), bodyBytes))
		}
		return all
	}
	older, newer := sent(message.Status, 600, 2000, 0), sent(message.Status, 10, 10, 35)
	boat := r.link(wire.Child, append(sent(message.SOS, 600, 2000, 0), older...)...)
	var town *puppet
	for _, live := range sent(message.Status, 1000, 20, 75) {
		if town == nil && r.countHeld(older) > 0 {
			town = r.link(wire.Child, newer...)
		}
		boat.push(live)
		r.run(step)
	}
	r.run(time.Minute)
	if !keyset.Has(r.disk.Disk, newer[0].Key) {
		t.Fatal("it has not heard of the town's")
	}
	knownbug.Shows(t, symptomIf(r.countHeld(newer) < len(newer) && r.countHeld(older) > 0,
		"it holds %d of the %d newer ones, and %d older", r.countHeld(newer), len(newer), r.countHeld(older)))
}
