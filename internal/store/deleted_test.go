package store

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"floodlight.example/floodlight/internal/store/format"
)

func TestSOSIsNotSavedToAFileThatHasBeenDeleted(t *testing.T) {
	for _, shelves := range [][]format.Shelf{{format.Own, format.Log}, {format.Own}} {
		folder, all := flooded(), ownSOS(0, 2)
		p := newPhone(t, mustOpen(t, folder))
		p.savesAll(all[:1])
		for _, shelf := range shelves {
			folder.Delete(filesOn(folder, shelf)[0])
		}
		if !p.save(all[1]) {
			t.Fatal(p.failed)
		}
		if s := mustOpen(t, folder.Killed()); s.Get(all[1].Key) == nil || len(filesOn(folder, format.Own)) == 0 {
			t.Errorf("without %v, it is not in a file of own messages: %v", shelves, folder.Names())
		}
	}
}

func TestSOSIsRefusedOnceTheFolderHasBeenDeleted(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	s, err := Open(dir, Options{})
	must(t, err)
	defer s.Close()
	p, all := newPhone(t, s), ownSOS(0, 3)
	p.savesAll(all[:1])
	if err := os.RemoveAll(dir); err != nil && runtime.GOOS == "windows" {
		return // where an open folder cannot be deleted
	}
	for _, m := range all[1:] {
		if p.save(m) {
			t.Fatal("it was said to be saved")
		}
	}
}
