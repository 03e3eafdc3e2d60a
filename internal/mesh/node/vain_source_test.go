package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
)

// One source lists 20,000 keys, and sends nothing when it is asked for them.
func TestKeysThatNobodyHoldsDoNotHoldUpAnotherSource(t *testing.T) {
	t.Parallel()
	const vain = 0
	r, asked := newRig(t, wifi), false
	relay, held, lost := r.link(wire.Child).stand(wire.Short, [2]uint64{}), r.messages(100), r.messages(20_000)
	relay.supply(func(q wire.Piped) bool {
		ignored := q.Source == vain && q.Type == wire.TypeWant
		asked = asked || ignored
		return ignored
	}, r.diskOf(lost...), r.diskOf(held...))
	relay.disk.Miss(keysOf(slices.Concat(held, lost)))
	if r.run(30 * time.Second); r.countHeld(held) != len(held) || !asked {
		t.Errorf("it has %d of the boat's %d, and has asked the other: %v", r.countHeld(held), len(held), asked)
	}
}
