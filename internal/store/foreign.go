package store

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/store/vfs"
)

// magicPrefix begins every header.
const magicPrefix = "floodlight "

// checkUnused fails if a folder with no log has a file that the store would replace, and nothing to show that a node made it.
// A first start writes the key before any other, so an interrupted one passes.
func (s *Store) checkUnused(sizes map[string]int64) error {
	taken := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool { return sizes[name] == 0 || !isStoreName(name) })
	if len(taken) == 0 || slices.ContainsFunc(taken, func(name string) bool { return beginsWith(s.folder, name, []byte(magicPrefix)) }) {
		return nil
	}
	return fmt.Errorf("%w, or is another program's: a node would write over the file %q, and there is no key beside it", ErrDamaged, taken[0])
}

// isStoreName reports whether the store may write, rename or remove a file. It leaves out the drafts that a first start may have torn.
func isStoreName(name string) bool {
	if name == identityName+vfs.DraftSuffix || name == formatName+vfs.DraftSuffix {
		return false
	}
	fixed := []string{
		formatName, indexName, checkpointName, sendersName, runsName, homeName, thinningName,
		identityName, spareIdentityName, sharedIdentityName, damagedIdentityName, firstKeyName,
	}
	_, isRun := editionNamed(name, gonePrefix)
	return isRun || isSegmentDraft(name) || strings.HasPrefix(name, strayPrefix) ||
		slices.Contains(slices.Concat(fixed, tableNames[:], ownNames[:]), strings.TrimSuffix(name, vfs.DraftSuffix))
}

// makePrivate mends the modes that a copy of a folder may have lost, once that is known to be a node's.
// Some file systems have none, which is no reason to stop.
func (s *Store) makePrivate(dir string) {
	sizes, _ := s.folder.List()
	for name := range sizes {
		if _, isSegment := segmentNamed(name, 0); !isSegment && !isStoreName(name) {
			continue
		}
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode().Perm() != 0o600 {
			_ = os.Chmod(path, 0o600)
		}
	}
}
