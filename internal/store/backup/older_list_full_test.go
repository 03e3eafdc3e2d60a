//go:build full

package backup_test

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAnOlderListThatIsPutBackWithItsDateRevokes(t *testing.T) {
	const name = "trust/keys.txt"
	n := newNode(t).start().stop()
	n.put(name, "county\nsheriff\n")
	archive := opened(n.backUp())
	n.put(name, "county\n")
	n.date(name, 24*time.Hour)
	must(archive.Restore(t.Context(), n.dir, backup.Options{Revoke: keepLater}))
	var symptom error
	if n.files()[name] == "county\n" {
		symptom = errors.New("the backup's later key stays out")
	}
	knownbug.Shows(t, symptom)
}
