package store

import (
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestFarLowerLimitKeepsWhatFits(t *testing.T) {
	t.Parallel()
	const limit, roomFor = 400 << 10, 500
	for name, story := range map[string]struct {
		all   []*message.Message
		group int
	}{
		"a catch-up has written megabytes in one file": {flood(5000, 200, 300), 5000},
		"only the log is too large":                    {flood(1500, 200, 300), 1500},
		"the ledger is larger than the limit":          {flood(25_000, 200, 50), 200},
	} {
		t.Run(name, func(t *testing.T) {
			folder := flooded()
			p := newPhone(t, mustOpen(t, folder))
			p.endure(story.all, story.group)
			var held [2]int
			for start := range held {
				must(t, p.store.Close())
				p.start(openLimited(t, folder, limit))
				p.savesAll(ownSOS(start, 1))
				upkeep(p.store, 3)
				held[start] = len(heldBy(p.store, story.all))
				checkHistory(t, p.store, append(story.all, ownSOS(0, start+1)...))
			}
			if t.Log(held); held[0] < roomFor/2 || held[1] < held[0]*9/10 || folder.Used() > limit {
				t.Errorf("it has %d bytes: %+v", folder.Used(), p.store.Stats())
			}
			for i, name := range filesOn(folder, format.Piece) {
				if b := folder.Bytes(name); i%2 == 0 {
					b[len(b)/2]++
					folder.Put(name, b)
				}
			}
			p.scrubAll()
			checkHistory(t, p.store, append(story.all, ownSOS(0, 2)...))
		})
	}
}

func TestFolderThatMeetsALowerLimitNeverPassesIt(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	folder, all := flooded(), flood(1200, 200, 300)
	p := newPhone(t, mustOpen(t, folder))
	p.endure(all[:500], 500)
	must(t, p.store.Close())
	p.start(openLimited(t, folder, limit))
	folder.Peak = 0
	if p.relay(all[500:]); folder.Peak > limit {
		t.Errorf("it took %d bytes while its one large log went", folder.Peak)
	}
}

func TestPiecesOfAStartThatCannotWriteItsHeadAreNoOtherHistory(t *testing.T) {
	t.Parallel()
	const limit = 400 << 10
	folder := flooded()
	p := newPhone(t, mustOpen(t, folder))
	p.endure(flood(5000, 200, 300), 5000)
	must(t, p.store.Close())
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && strings.HasPrefix(name, format.SpareHeadName) {
			return syscall.EIO
		}
		return nil
	}
	upkeep(openLimited(t, folder, limit), 3)
	if pieces := filesOn(folder, format.Piece); len(pieces) == 0 || openLimited(t, folder.Killed(), limit).Mark().Forgotten() {
		t.Errorf("it has cut %d pieces, or the inbox is shut", len(pieces))
	}
}
