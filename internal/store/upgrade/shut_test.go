package upgrade_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

// This folder has given nothing up, so one that had always been of this format would lose nothing with its keys.
func TestAnUpgradedFolderThatLosesItsKeysKeepsItsInboxOpen(t *testing.T) {
	folder := unpacked("b099ad5/killed")
	var mark inbox.Mark
	var owed []*message.Message
	with(t, folder, store.Options{}, func(s *store.Store) {
		mark = s.Mark()
		if _, err := save(t, s, "after the upgrade"); err != nil || s.Mark().Forgotten() || s.Stats().GivenUp > 0 {
			t.Fatalf("%v, with %+v and %+v", err, s.Mark(), s.Stats())
		}
		owed, _ = s.Unhanded(1000, nil)
	})
	for _, file := range folder.Names() {
		if strings.HasPrefix(file, "keys.") {
			folder.Delete(file)
		}
	}
	with(t, folder, store.Options{}, func(s *store.Store) {
		if now, _ := s.Unhanded(1000, nil); s.Mark() != mark || len(now) != len(owed) {
			t.Errorf("the mark was %+v before %d messages, and is %+v before %d", mark, len(owed), s.Mark(), len(now))
		}
	})
}

// Its ids are gone, so a message that comes again could be handed over twice.
func TestAnUpgradedFolderThatLosesMessagesWithItsKeysShutsItsInbox(t *testing.T) {
	for _, shelf := range []string{"log.", "sos.", "own."} {
		folder := unpacked("b099ad5/killed")
		with(t, folder, store.Options{}, func(*store.Store) {})
		for _, file := range folder.Names() {
			if strings.HasPrefix(file, "keys.") || strings.HasPrefix(file, shelf) || shelf == "own." && strings.HasPrefix(file, "spare.") {
				folder.Delete(file)
			}
		}
		with(t, folder, store.Options{}, func(s *store.Store) {
			if !s.Mark().Forgotten() {
				t.Errorf("without %s*, the mark is %+v", shelf, s.Mark())
			}
		})
	}
}
