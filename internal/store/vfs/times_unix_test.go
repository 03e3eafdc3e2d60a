//go:build unix

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/knownbug"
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

func TestRemovalOfASnapshotIsNoUnpacking(t *testing.T) {
	dir, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "old")
	folder, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	old, then := filepath.Join(dir, "old"), time.Now().Add(-time.Hour)
	if err := errors.Join(os.WriteFile(old, nil, 0o600), os.Chtimes(old, then, then), os.Link(old, snapshot),
		os.WriteFile(filepath.Join(dir, "thinned"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(50 * time.Millisecond) // files' times go by a coarse clock
	if err := os.Remove(snapshot); err != nil {
		t.Fatal(err)
	}
	var symptom error
	if folder.Times("old").UnpackedBeside(folder.Times("thinned")) {
		symptom = errors.New("a file that has only lost a link is taken for one from a backup")
	}
	knownbug.Shows(t, symptom)
}
