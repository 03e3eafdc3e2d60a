//go:build unix

package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyAFileFromABackupSeemsUnpacked(t *testing.T) {
	dir := t.TempDir()
	folder, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = folder.Close() }()
	write := func(name string, age time.Duration) Times {
		time.Sleep(20 * time.Millisecond) // the kernel's clock for files is coarse
		if err := Touch(folder, name); err != nil {
			t.Fatal(err)
		}
		if age > 0 {
			if err := os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Now().Add(-age)); err != nil {
				t.Fatal(err)
			}
		}
		return folder.Times(name)
	}
	files := []Times{write("restored long ago", time.Hour), write("made", 0), write("unpacked", time.Hour), write("made since", 0), folder.Times("absent")}
	for i, a := range files {
		for j, b := range files {
			if got := a.UnpackedBeside(b); got != (i == 2 && j == 1) {
				t.Errorf("file %d beside file %d: %v", i, j, got)
			}
		}
	}
}
