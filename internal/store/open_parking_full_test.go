//go:build full

package store

import (
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Such a disk takes a new block even to write over an old one.
func TestKnownBugRivalKeepsSOSOutWhereEveryWriteNeedsRoom(t *testing.T) {
	p, folder := crowdedOut(t)
	rival := folder.Fault
	folder.Fault = func(op memfs.Op, name string, from, to int64) error {
		if err := rival(op, name, from, to); op != memfs.Write {
			return err
		}
		return syscall.ENOSPC
	}
	p.save(ownSOS(1, 1)[0])
	knownbug.Shows(t, p.failed)
}

func TestKnownBugFollowerOfHistoryMissesWhatIsFetchedAgain(t *testing.T) {
	p, folder, all := pinchedPhone(t)
	folder.Capacity = 0
	end, gone := p.store.End(), p.store.Stats().GivenUp
	upkeep(p.store, askSeconds)
	p.insist(all)
	upkeep(p.store, 2)
	given, _ := p.store.History(end, len(all))
	shows(t, gone-p.store.Stats().GivenUp-len(given), "messages are back behind a follower")
}
