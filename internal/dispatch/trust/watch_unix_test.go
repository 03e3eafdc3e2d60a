//go:build unix

package trust

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestWatchFollowsAFolderThatIsRenamed(t *testing.T) {
	dir, moved, elsewhere := filepath.Join(t.TempDir(), "desk"), filepath.Join(t.TempDir(), "moved"), filepath.Join(t.TempDir(), "keys")
	w := NewWatch(dir, slog.New(slog.DiscardHandler))
	expect := func(story string, want call.Trust, errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil || !maps.Equal(w.Keys(), want) {
			t.Fatalf("%s, the keys are %v: %v", story, w.Keys(), err)
		}
	}
	expect("at first", county, Edit(dir, func(keys call.Trust) error { maps.Copy(keys, county); return nil }))
	defer w.Hold()()
	expect("after the rename", county, os.Rename(dir, moved))
	expect("after a removal", nil, Edit(moved, func(keys call.Trust) error { clear(keys); return nil }))
	expect("through a link out of the folder", county,
		os.Rename(moved, dir), os.WriteFile(elsewhere, []byte(Format(county)), 0o600), os.Remove(Path(dir)), os.Symlink(elsewhere, Path(dir)))
}

// A pipe with no writer hangs whoever opens it, as a disk may.
func TestListThatHangsHoldsNoNodeUp(t *testing.T) {
	dir := t.TempDir()
	if err := Edit(dir, func(keys call.Trust) error { maps.Copy(keys, county); return nil }); err != nil {
		t.Fatal(err)
	}
	w := NewWatch(dir, slog.New(slog.DiscardHandler))
	if err := errors.Join(os.Remove(Path(dir)), syscall.Mkfifo(Path(dir), 0o600)); err != nil {
		t.Fatal(err)
	}
	for range 10_000 { // which would take 40 minutes if each waited
		if keys := w.Promptly(); !maps.Equal(keys, county) {
			t.Fatal("meanwhile the keys are", keys)
		}
	}
	writer, err := os.OpenFile(Path(dir), os.O_WRONLY, 0)
	if err := errors.Join(err, os.Remove(Path(dir)), writer.Close()); err != nil {
		t.Fatal(err)
	}
	for len(w.Promptly()) > 0 { // until the list is found gone
		time.Sleep(time.Millisecond)
	}
}
