package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The relay is honest, and sends the same bytes as the liar of TestKnownBugKeyThatANeighbourOnlyNamedKeepsANodeCatchingUp.
func TestNodeIsNotCurrentWhileTheOnlyHolderOfANamedSOSIsAway(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	call := r.message(message.SOS, 50)
	r.diskOf(call)
	relay := r.link(0)
	relay.disk.Miss([]message.Key{call.Key})
	r.run(5 * time.Second)
	relay.leave()
	r.link(wire.Child)
	if r.run(5 * time.Minute); !r.status().CatchingUp {
		t.Error("it says that it is current, and lacks a saved SOS")
	}
	r.link(0, call)
	if r.run(10 * time.Second); !r.disk.Holds(call.Key) || r.status().CatchingUp {
		t.Errorf("once its holder is back, it says %+v", r.status())
	}
}
