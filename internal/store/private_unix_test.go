//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRefusedStartLeavesAnotherProgramsModes(t *testing.T) {
	dir := t.TempDir()
	names := []string{formatName, indexName, homeName}
	for _, name := range names {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte("theirs"), 0o600))
		must(t, os.Chmod(filepath.Join(dir, name), 0o755))
	}
	if _, err := Open(dir, Options{}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the start gives %v", err)
	}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, name))
		if must(t, err); info.Mode() != 0o755 {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
}
