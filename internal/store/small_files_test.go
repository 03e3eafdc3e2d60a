package store

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

const scatteredLimit = 1 << 20

// scatter saves each of some messages in a segment of its own, until one is refused.
func (p *phone) scatter(own []*message.Message) error {
	for _, m := range own {
		for i := range uint64(10) {
			p.receive(storetest.Unsigned(m.Key.Tag+i, message.SOS, floodStart, 1800))
		}
		if p.flush(); !p.save(m) {
			return fmt.Errorf("an SOS was refused after %d: %w", len(p.saved), p.failed)
		}
		upkeep(p.store, 1)
	}
	return nil
}

func TestKnownBugSmallFilesOfOwnMessagesTakeMoreBlocksThanTheLimit(t *testing.T) {
	t.Parallel()
	const block = 4 << 10
	folder := flooded()
	must(t, newPhone(t, openLimited(t, folder, scatteredLimit)).scatter(ownSOS(0, 300)))
	var taken int64
	for _, size := range folder.Sizes() {
		taken += (size + block - 1) / block * block
	}
	var symptom error
	if taken > scatteredLimit+scatteredLimit/8 {
		symptom = fmt.Errorf("a folder with a limit of %d bytes takes %d", scatteredLimit, taken)
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugDiskWithNoInodesKeepsAnSOSOut(t *testing.T) {
	t.Parallel()
	folder := flooded()
	p := newPhone(t, openLimited(t, folder, scatteredLimit))
	must(t, p.scatter(ownSOS(0, 1)))
	inodes := len(folder.Names())
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Open && len(folder.Names()) >= inodes && !slices.Contains(folder.Names(), name) {
			return syscall.ENOSPC
		}
		return nil
	}
	knownbug.Shows(t, p.scatter(ownSOS(1, 200)))
}
