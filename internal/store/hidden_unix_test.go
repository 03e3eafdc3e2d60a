//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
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

func TestEarlierCopyUnderALateMountCutsNoFileShort(t *testing.T) {
	folder, own := flooded(), ownSOS(0, 6)
	p := newPhone(t, mustOpen(t, folder))
	p.savesAll(own[:2])
	dir := realFolder(t, folder.Killed())
	p.savesAll(own[2:])
	disk, name := realFolder(t, folder.Killed()), filesOn(folder, format.Own)[0]

	s := openReal(t, dir, 0).store
	must(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(disk, dir)))
	upkeep(s, 1)
	info, err := os.Stat(filepath.Join(dir, name))
	must(t, errors.Join(err, s.Close()))
	if had := folder.Sizes()[name]; info.Size() != had {
		t.Errorf("the disk had %d bytes of own messages, and has %d", had, info.Size())
	}
}

func TestSOSOutliveTheLateMountOfADiskWithNoFolder(t *testing.T) {
	for _, mounted := range []bool{true, false} {
		dir, own := filepath.Join(t.TempDir(), "data"), ownSOS(0, 4)
		must(t, os.Rename(realFolder(t, flooded()), dir))
		p := openReal(t, dir, 0)
		p.savesAll(own[:2])
		if must(t, os.Rename(dir, dir+".hidden")); mounted {
			p.store.hiding.mountedOver = always
		}
		p.savesAll(own[2:])
		if must(t, p.store.Close()); !mounted {
			if !isVacant(dir) {
				t.Error("a folder that was moved has left its key at the old path")
			}
			continue
		}
		next := openReal(t, dir, 0).store
		if checkHolds(t, next, own); !next.IsIdentity(ownOrigin) {
			t.Error("the node has another key")
		}
		must(t, next.Close())
	}
}

func TestCallsFromUnderALateMountCanBeEndedByTheNextStart(t *testing.T) {
	dir, disk := filepath.Join(t.TempDir(), "data"), realFolder(t, goOn(t, memfs.New(), 0, nil))
	must(t, os.Rename(realFolder(t, flooded()), dir))
	p, key := openReal(t, dir, 0), identity.In(disk)
	must(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(disk, dir)))
	p.savesAll(ownSOS(0, 1))
	next := openReal(t, dir, 0).store
	if checkHolds(t, next, p.saved); !next.SignsAs(ownOrigin) || !next.IsIdentity(key) || next.FirstIdentity() != nil {
		t.Error("the next start cannot sign the call's end, or is another node")
	}
	must(t, errors.Join(next.Close(), p.store.Close()))
}
