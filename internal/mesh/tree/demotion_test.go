package tree_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestRootWithRareHeartbeatsWaitsForItsSubtreeToBeCountedAgain(t *testing.T) {
	m := newMesh(t, 1, 1)
	root := m.phones[0]
	root.SetPeriod(0, 4)
	root.Linked(0, 0)
	report := func(size uint32, seconds int) uint32 {
		for range seconds {
			m.now += time.Second
			a := root.Advert(0)
			a.Flags, a.Size, a.Distance = wire.Child, size, 16
			root.Heard(m.now, 0, &a, step)
			root.Tick(m.now)
		}
		return m.label(root)
	}
	label := report(2000, 20)
	if report(100, 12) != label {
		t.Error("it has given up its label within three heartbeats")
	}
	if report(100, 8) == label {
		t.Error("it has kept a rank that it is far too small for")
	}
}
