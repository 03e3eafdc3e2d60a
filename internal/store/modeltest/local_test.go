package modeltest

import (
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/pack"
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
	{"unwritable file", 1, false, (*life).spoilLog},
	{"no inodes", 1, false, (*life).useUpInodes},
	{"claim", 2, false, (*life).claimRoom},
	{"scattered sends", 2, false, (*life).sendScattered},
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

func (l *life) useUpInodes() {
	free := l.random.IntN(4)
	l.disk.set(func() { l.disk.Inodes = len(l.disk.Names()) + free })
	l.filled, l.hidden = true, true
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
	if slices.ContainsFunc(l.disk.Names(), pack.IsName) {
		l.counts["pack"]++
	}
}

// checkBlocks is for a node that has recovered. Its small files may take a fixed number of blocks beyond the limit.
func (l *life) checkBlocks() {
	const smallFiles = 80 // of which it allows itself 32 for others' messages, and 24 for own ones that await a pack
	if l.block == 0 || l.limit == 0 || l.crowded {
		return
	}
	l.run(2 * time.Second)
	var blocks int64
	for name, size := range l.disk.Sizes() {
		if !strings.HasPrefix(name, "aside.") {
			blocks += (size + sectorBytes - 1) / sectorBytes
		}
	}
	if (blocks-smallFiles)*sectorBytes > l.limit {
		l.fail("the folder takes %d blocks, with a limit of %d bytes", blocks, l.limit)
	}
}
