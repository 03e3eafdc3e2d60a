//go:build full && unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugCallsFromUnderALateMountHaveAKeyThatIsGone(t *testing.T) {
	dir, disk := filepath.Join(t.TempDir(), "data"), realFolder(t, goOn(t, memfs.New(), 0, nil))
	must(t, os.Rename(realFolder(t, flooded()), dir))
	p := openReal(t, dir, 0)
	must(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(disk, dir)))
	p.savesAll(ownSOS(0, 1))
	next := openReal(t, dir, 0).store
	var symptom error
	if checkHolds(t, next, p.saved); !next.SignsAs(ownOrigin) {
		symptom = errors.New("the next start has the call, and cannot sign its end")
	}
	must(t, errors.Join(next.Close(), p.store.Close()))
	knownbug.Shows(t, symptom)
}
