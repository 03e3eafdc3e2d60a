package store

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// missedByACopy lists a folder whose disk then runs out of inodes, and copies it after something has happened.
// It counts the own messages that the folder had, and that the copy lacks.
func missedByACopy(t *testing.T, meanwhile func(*phone)) (missed int, after *memfs.Folder) {
	t.Helper()
	own := ownSOS(0, 12)
	folder := packed(t, flooded(), own)
	for _, shelf := range []format.Shelf{format.Log, format.Spare} { // as a full folder gives them up
		for _, name := range filesOn(folder, shelf) {
			folder.Delete(name)
		}
	}
	folder.Put(format.SpentName, nil)
	p := newPhone(t, openLimited(t, folder, packedLimit))
	upkeep(p.store, 1)
	names, copied := folder.Names(), memfs.New()
	folder.Inodes = len(names) - 8 // another program takes the first that are freed
	meanwhile(p)
	for _, name := range names {
		if there, _ := folder.Exists(name); there {
			copied.Put(name, folder.Bytes(name))
		}
	}
	return len(own) - len(heldBy(openLimited(t, copied, packedLimit), own)), folder
}

func TestCopyHasAllOwnMessagesWhileADiskWithNoInodesHasBlanks(t *testing.T) {
	var s *Store
	missed, folder := missedByACopy(t, func(p *phone) {
		p.savesAll([]*message.Message{ownSOS(12, 1)[0]})
		s = p.store
		upkeep(s, copyRounds-2)
	})
	if missed > 0 || len(packsOf(folder)) == 0 {
		t.Errorf("the copy lacks %d, of a folder with %q", missed, folder.Names())
	}
	if upkeep(s, 4); len(filesOn(folder, format.Own)) > 12 {
		t.Errorf("no inode is freed: %q", folder.Names())
	}
}
