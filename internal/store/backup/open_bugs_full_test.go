//go:build full

package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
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

func TestKnownBugASpareLosesWhatALaterBackupHasForgotten(t *testing.T) {
	if testing.Short() {
		t.Skip("a node must hear much before it forgets")
	}
	desk := newNode(t).limited(200_000).start().hear(20)
	desk.handOver()
	monday, _ := desk.History(0, 1<<20)
	spare := newNode(t).limited(roomy).restore(desk.backUp())
	for range 100 {
		if desk.hear(100).handOver(); desk.Outlook().Forgotten.Has(monday[0].Message.Key) {
			break
		}
	}
	kept := spare.restore(desk.stop().backUp()).start().history()
	spare.stop()
	var lost []message.ID
	for _, e := range monday {
		if !slices.Contains(kept, e.Message.ID) {
			lost = append(lost, e.Message.ID)
		}
	}
	var symptom error
	if len(lost) > 0 {
		symptom = fmt.Errorf("it has lost %d of %d messages, with room for all", len(lost), len(monday))
	}
	knownbug.Shows(t, symptom)
}
