//go:build unix

package store

import (
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/store/format"
)

func TestLogsThatAreSymbolicLinksLoseNoMessage(t *testing.T) {
	all := course(1, 300)
	folder := goOn(t, flooded(), 0, all)
	dir, elsewhere := realFolder(t, folder), t.TempDir()
	for _, name := range filesOn(folder, format.Log) {
		must(t, os.Rename(filepath.Join(dir, name), filepath.Join(elsewhere, name)))
		must(t, os.Symlink(filepath.Join(elsewhere, name), filepath.Join(dir, name)))
	}
	checkReal(t, dir, all)
}
