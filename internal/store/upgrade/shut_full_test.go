//go:build full

package upgrade_test

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// This folder has given nothing up, so one that had always been of this format would lose nothing with its keys.
func TestKnownBugAnUpgradedFolderThatLosesItsKeysShutsItsInbox(t *testing.T) {
	folder := unpacked("b099ad5/killed")
	with(t, folder, store.Options{}, func(s *store.Store) {
		if _, err := save(t, s, "after the upgrade"); err != nil || s.Mark().Forgotten() || s.Stats().GivenUp > 0 {
			t.Fatalf("%v, with %+v and %+v", err, s.Mark(), s.Stats())
		}
	})
	for _, file := range folder.Names() {
		if strings.HasPrefix(file, "keys.") {
			folder.Delete(file)
		}
	}
	var symptom error
	with(t, folder, store.Options{}, func(s *store.Store) {
		if s.Mark().Forgotten() {
			symptom = errors.New("the application is asked what it has")
		}
	})
	knownbug.Shows(t, symptom)
}
