//go:build full

package store

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Its keys would need an inode before it could go.
func TestKnownBugLogWithNoKeysKeepsAnSOSOutOfADiskWithNoInodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, folder := withUnsealedLog(t, othersOf(course(1, 80)))
		for _, name := range folder.Names() {
			if strings.HasSuffix(name, vfs.DraftSuffix) || strings.HasPrefix(name, "own.") {
				folder.Delete(name)
			}
		}
		folder.Resize(0)
		folder.Inodes = len(folder.Names())
		p.start(mustOpen(t, folder))
		p.save(ownSOS(0, 1)[0])
		knownbug.Shows(t, p.failed)
	})
}

// They wait for five rounds of upkeep, which is long in a catch-up.
func TestKnownBugFilesOfSendersPileUpWhileNoneCanBeRead(t *testing.T) {
	const limit, block = 100 << 10, 4 << 10
	folder := flooded()
	failReads(folder, "sent", 0, math.MaxInt64, always)
	newPhone(t, openLimited(t, folder, limit)).receiveUnread(othersOf(flood(2000, 200, 200)))
	shows(t, len(filesOn(folder, format.Sent))-limit/block, "blocks of them are over the limit")
}
