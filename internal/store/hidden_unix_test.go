//go:build unix

package store

import (
	"errors"
	"os"
	"testing"
)

func TestSOSThatAreSavedUnderALateMountAreFoundByTheNextStart(t *testing.T) {
	for _, sendsLater := range []bool{false, true} {
		dir, disk, own := t.TempDir(), realFolder(t, goOn(t, flooded(), 0, ownSOS(0, 2))), ownSOS(0, 4)
		must(t, errors.Join(os.Remove(dir), os.Rename(realFolder(t, flooded()), dir)))
		p := openReal(t, dir, 0)
		p.savesAll(own[2:])
		must(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(disk, dir)))
		if sendsLater {
			own = ownSOS(0, 6)
			p.savesAll(own[4:])
		} else {
			upkeep(p.store, 1)
		}
		next := openReal(t, dir, 0).store // as after a kill
		checkHolds(t, next, own)
		must(t, errors.Join(next.Close(), p.store.Close()))
	}
}
