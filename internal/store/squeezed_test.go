package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

func othersSOS(from, count int) (all []*message.Message) {
	for i := from; i < from+count; i++ {
		all = append(all, storetest.Unsigned(uint64(i), message.SOS, uint32(floodStart+i/200), 1200))
	}
	return all
}

// blocky has a few blocks free that are of no use, since each new file takes a whole one.
type blocky struct{ *memFolder }

func (d blocky) Free() (int64, bool) {
	free, known := d.memFolder.Free()
	return free + 3*sectorBytes, known
}

func TestDiskThatAnotherProgramFillsOnce(t *testing.T) {
	t.Parallel()
	const held = 25_700 // more than the 32 MB that a node keeps of a full disk, with a short last segment
	before := flooded()
	first := newPhone(t, mustOpen(t, before, inline()))
	first.endure(othersSOS(0, held), 200)
	must(t, first.store.Close())
	later := othersSOS(held+200, 3000)
	// Thinning takes one step at each Tidy, as it does in a node.
	filled := func(t *testing.T, left int) *phone {
		folder := before.copied()
		folder.capacity, folder.tellsFree = 300e6, true
		s, err := open(blocky{folder}, Options{Wake: func() {}}, inline())
		must(t, err)
		p := first.twin(s)
		p.endure(othersSOS(held, 200), 10)
		folder.capacity = folder.used() + left
		return p
	}
	takesSOS := func(t *testing.T, p *phone) {
		if refused := p.endure(ownSOS(0, 60), 1); refused > 0 {
			t.Errorf("it refuses %d SOS: %+v", refused, p.store.Stats())
		}
	}
	for name, left := range map[string]int{"is thinned with no useful room": 0, "is thinned with a little": 300e3} {
		t.Run(name, func(t *testing.T) {
			p := filled(t, left)
			checkpoint := p.store.checkpointAt
			for second := range slices.Chunk(later, 200) {
				for some := range slices.Chunk(second, 4) {
					p.endure(some, len(some))
					if p.store.Tidy(); p.store.checkpointAt != checkpoint && p.store.squeezed() {
						t.Fatal("a checkpoint takes the room that thinning needs")
					}
				}
				p.store.Maintain()
			}
			if takesSOS(t, p); p.store.Stats().Bytes > p.store.Stats().Limit || p.store.checkpointAt == checkpoint {
				t.Errorf("it is over its limit, or has no new checkpoint: %+v", p.store.Stats())
			}
		})
	}
	t.Run("takes no more of others' messages meanwhile", func(t *testing.T) {
		p := filled(t, 300e3)
		p.store.Maintain()
		if refused := p.endure(later[:100], 4); refused < 100 {
			t.Errorf("it refuses only %d: %+v", refused, p.store.Stats())
		}
		takesSOS(t, p)
	})
}
