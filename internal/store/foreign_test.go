package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestStartInAnotherProgramsFolderWritesOverNothing(t *testing.T) {
	const theirs = "what another program keeps here"
	used := noted(t, goOn(t, flooded(), 250<<10, course(1, 900)))
	for _, name := range []string{homeName, thinningName, "log.new", "runs.new"} {
		used.put(name, nil)
	}
	for name := range used.names {
		folder := newMemFolder()
		folder.put(name, []byte(theirs))
		if _, err := open(folder, Options{}, inline()); !errors.Is(err, ErrDamaged) || folder.steps > 0 {
			t.Errorf("beside the file %q, a start gives %v after %d writes", name, err, folder.steps)
		}
	}
}

func TestStartBesideFilesOfOtherNames(t *testing.T) {
	folder := newMemFolder()
	for _, name := range []string{"index.html", "log.txt", "radio.key", "trust"} {
		folder.put(name, []byte("theirs"))
	}
	mustOpen(t, folder, inline())
}

func TestInterruptedFirstStartIsNoOtherPrograms(t *testing.T) {
	whole := newMemFolder()
	mustOpen(t, whole, inline())
	for step := 1; step <= whole.steps; step++ {
		for seed := range uint64(8) {
			folder := newMemFolder()
			folder.cutAt = step
			_, _ = open(folder, Options{}, inline()) // it may get as far as to open
			mustOpen(t, folder.afterCut(rand.New(rand.NewPCG(seed, 0)), 0.5), inline())
		}
	}
}

func TestFolderThatHasLostItsKeysAndItsLogStarts(t *testing.T) {
	folder := noted(t, goOn(t, flooded(), 0, course(1, 50)))
	maps.DeleteFunc(folder.names, func(name string, _ *memFile) bool {
		return name == logName || name == formatName || name == sendersName || name == identityName || name == spareIdentityName
	})
	checkHolds(t, mustOpen(t, folder, inline()), ownOf(course(1, 50)))
}

func TestRefusedStartDoesNotMakeAFolderPassForANodes(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, indexName), []byte("another program's"), 0o600))
	if _, err := Open(dir, Options{}); err == nil || IsIn(dir) {
		t.Errorf("the start returns %v, and the folder is a node's: %v", err, IsIn(dir))
	}
}
