//go:build full

package backup_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAnEditByHandUnderASlowClockRevokesNothing(t *testing.T) {
	n := newNode(t).start().stop()
	n.put("trust/keys.txt", "county\nthief\n")
	archive := opened(n.backUp())
	n.put("trust/keys.txt", "county\n")
	must(0, os.Chtimes(filepath.Join(n.dir, "trust/keys.txt"), time.Time{}, time.Now().Add(-time.Hour)))
	var symptom error
	revoke := func(_ string, _, later []byte) ([]byte, []string) { return later, []string{"thief"} }
	if len(must(archive.Restore(t.Context(), n.dir, backup.Options{Revoke: revoke})).Revoked) == 0 {
		symptom = errors.New("the removed key is back")
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugACopiedFolderKeepsTheLimitOfAnotherDisk(t *testing.T) {
	const ofLargeDisk = 1 << 55
	n := newNode(t).limited(0).start().stop()
	head := n.head()
	head.Limit = ofLargeDisk
	for _, name := range []string{format.HeadName, format.SpareHeadName} {
		n.put(name, string(head.Bytes()))
	}
	var symptom error
	if n.start().stop().head().Limit >= ofLargeDisk {
		symptom = errors.New("its limit is more than this disk has")
	}
	knownbug.Shows(t, symptom)
}
