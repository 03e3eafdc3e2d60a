package modeltest

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// localSteps are faults of one file, and shortages of other things than bytes.
var localSteps = []step{
	{"files away", 2, false, func(l *life) {
		l.cast(spell{name: "missing file", ops: []memfs.Op{memfs.Open}, err: fs.ErrNotExist})
	}},
	{"failing stat", 1, false, func(l *life) {
		l.cast(spell{name: "failed stat", ops: []memfs.Op{memfs.Stat, memfs.Open}, err: syscall.EIO})
		l.restart()
	}},
	{"files overlooked by a start", 1, false, (*life).overlookFiles},
	{"unwritable file", 1, false, (*life).spoilLog},
	{"no inodes", 1, false, (*life).useUpInodes},
	{"rival", 1, false, (*life).fillForGood},
	{"claim", 2, false, (*life).claimRoom},
	{"scattered sends", 2, false, (*life).sendScattered},
}

// overlookFiles has some files of messages away during a start. What was saved is owed again once they are back.
func (l *life) overlookFiles() {
	if l.harmed || l.crashes || l.pinned {
		return
	}
	l.stop()
	saved, away := slices.Clone(l.saved), map[string][]byte{}
	for _, text := range l.disk.Names() {
		if name, ok := format.ParseName(text); (ok && name.Shelf <= format.Piece || ownlog.IsName(text)) && l.oneIn(3) {
			away[text] = l.disk.Bytes(text)
			l.disk.Delete(text)
		}
	}
	l.note("away are %v", slices.Sorted(maps.Keys(away)))
	l.harm()
	l.start()
	l.run(l.upTo(pick(l, time.Second, time.Minute)))
	l.disk.set(func() { l.disk.Capacity, l.disk.Inodes = max(l.disk.Capacity, roomyDisk), 0 })
	for text, data := range away {
		l.disk.Put(text, data)
	}
	l.harm()
	l.saved, l.withinLimit = saved, false
	l.makeRoom()
	l.run(140 * time.Second)
	l.await("the reading of history", l.checkAll)
	l.disk.watch(l.checkSaved)
	l.restart() // since only a start counts and deletes a file that has no place
}

// spoilLog has the latest log fail every sync from now on. That may cost a send, but not the next few.
func (l *life) spoilLog() {
	logs := slices.DeleteFunc(l.disk.Names(), func(name string) bool { return !strings.HasPrefix(name, "log.") })
	if len(logs) == 0 {
		return
	}
	number := func(name string) string { return name[strings.LastIndex(name, "."):] }
	last := slices.MaxFunc(logs, func(a, b string) int { return strings.Compare(number(a), number(b)) })
	l.disk.set(func() { l.disk.unwritable, l.disk.excuses = last, 8 })
}

// fillForGood is a program that takes whatever is freed, before the store's next write.
func (l *life) fillForGood() {
	l.disk.set(func() { l.disk.Capacity, l.disk.Quota, l.disk.Greedy, l.disk.rival = l.disk.Used(), false, true, true })
	l.filled = true
	l.runShort()
}

func (l *life) useUpInodes() {
	free := l.random.IntN(4)
	l.disk.set(func() { l.disk.Inodes = len(l.disk.Names()) + free })
	l.filled, l.hidden, l.everNoInodes = true, true, true
	l.runShort()
}

// runShort excuses the giving up of all that has come so far, and of what comes until there is room again.
func (l *life) runShort() { l.everShort, l.shortages, l.roomyFrom = true, l.shortages+1, time.Time{} }

// claimRoom is an index that never gives its room back.
func (l *life) claimRoom() {
	if l.limit > 0 && l.store.ClaimRoom(l.random.Int64N(l.limit*3/5)) {
		l.count("claim granted")
		for range pick(l, 1, 40) {
			l.sendAny()
		}
		l.store.ClaimRoom(0)
	}
}

// sendScattered gives each of some short messages a segment of its own, in a small folder.
func (l *life) sendScattered() {
	for range 1 + l.random.IntN(20) {
		if l.copying != nil && l.copying.links == nil {
			l.copySome(l.random.IntN(60))
		}
		if !l.disk.off() {
			_ = l.send(l.compose(l.own, message.SOS, l.clock(), leastBody, plain))
		}
		if !l.disk.off() {
			l.hearLive()
		}
	}
	if slices.ContainsFunc(l.disk.Names(), ownlog.IsName) {
		l.counts["pack"]++
	}
}

// checkBlocks is for a node that has recovered. Only its small files may take blocks beyond the limit.
func (l *life) checkBlocks() {
	const partFilled, mostUnpacked = 32, 24 // that the documents allow, and small own files that await a pack
	if l.block == 0 || l.limit == 0 || l.crowded {
		return
	}
	l.run(2 * time.Second)
	var blocks, unpacked, fixed int64
	for name, size := range l.disk.Sizes() {
		if !strings.HasPrefix(name, "aside.") {
			blocks += (size + sectorBytes - 1) / sectorBytes
		}
		if _, isRecords := format.ParseName(name); !isRecords && !ownlog.IsName(name) && size > 0 {
			fixed++
		} else if strings.HasPrefix(name, "own.") && size < 2*sectorBytes {
			unpacked++
		}
	}
	if allowed := partFilled + min(unpacked, mostUnpacked) + fixed + 1; (blocks-allowed)*sectorBytes > l.limit { // and the open log
		l.fail("the folder takes %d blocks, with a limit of %d and %d allowed beyond", blocks, l.limit/sectorBytes, allowed)
	}
}
