package store

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// spoilNextLog has some calls fail for good, on the next log that is written.
func spoilNextLog(folder *memfs.Folder, ops map[memfs.Op]error) {
	bad := ""
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if bad == "" && op == memfs.Write && strings.HasPrefix(name, format.Log.String()) {
			bad = name
		}
		if name != bad || bad == "" {
			return nil
		}
		return ops[op]
	}
}

func TestFailedWriteAndAPowerCutLeaveTheInboxOpen(t *testing.T) {
	all := someMessages(30)
	p, folder := stored(t, all[:10])
	p.drain()
	must(t, p.store.Close())
	p.start(mustOpen(t, folder))
	spoilNextLog(folder, map[memfs.Op]error{memfs.Sync: syscall.EIO, memfs.Truncate: syscall.EIO})
	p.receiveUnread(all[10:20])
	p.receiveUnread(all[20:])
	p.start(mustOpen(t, folder.AfterCut(rand.New(rand.NewPCG(0, 0)), 1)))
	if p.catchUp(all); p.resumes > 0 {
		t.Error("the application was asked what it has")
	}
}

func TestLogThatCanNeitherBeCutNorDeletedKeepsOutOnlyOneSOS(t *testing.T) {
	p, folder := stored(t, []*message.Message{})
	spoilNextLog(folder, map[memfs.Op]error{memfs.Sync: syscall.EIO, memfs.Truncate: syscall.EIO, memfs.Remove: syscall.EIO})
	p.save(ownSOS(0, 1)[0])
	p.savesAll(ownSOS(1, 5))
	checkHolds(t, mustOpen(t, folder.Killed()), p.saved)
}

func TestNewLogThatTakesNoWritesStopsNoHandOver(t *testing.T) {
	all := someMessages(10)
	p, folder := stored(t, all)
	spoilNextLog(folder, map[memfs.Op]error{memfs.Sync: syscall.EIO})
	for range 2 * deadSyncs {
		p.drain()
	}
	if len(p.handed) != len(all) {
		t.Errorf("%d messages were handed over", len(p.handed))
	}
}
