package store

import (
	"slices"
	"testing"
)

// The limit is the disk's, and the folder that the backup is unpacked over has filled that.
func TestFilesThatAreSetAsideLeaveARestoredBackupItsRoom(t *testing.T) {
	backup := goOn(t, flooded(), 1<<20, course(1, 1200))
	for _, later := range []bool{false, true} { // the disk runs short
		folder := unpack(backup, goOn(t, withSalt(99), 2<<20, slices.DeleteFunc(course(2, 2000), isOwn)))
		folder.capacity, folder.tellsFree = folder.used()+20<<10, !later
		s := openLimited(t, folder, 0, inline())
		folder.tellsFree = true
		if upkeep(t, s, 5); s.Stats().GivenUp > 0 || !later && len(filesLike(folder, "aside")) == 0 {
			t.Errorf("it gives up %d of the backup's messages, and leaves %v", s.Stats().GivenUp, filesLike(folder, "aside"))
		}
	}
}

func TestShortDiskKeepsWhatMayBeASavedMessagesOnlyCopy(t *testing.T) {
	others := slices.DeleteFunc(course(2, 100), isOwn)
	logOf := func(folder *memFolder) []byte { return folder.names[logName].data }
	spare := logOf(goOn(t, withSalt(99), 0, others))
	damaged := slices.Clone(spare)
	damaged[5000]++
	needed := map[string][]byte{
		"aside.1.log":   logOf(goOn(t, withSalt(99), 0, course(2, 100))), // whose own messages history lacks
		"aside.2.log":   logOf(loadFolder(t, "testdata/released-e548390")),
		"aside.3.log":   damaged,
		"aside.1.own0":  goOn(t, withSalt(99), 0, course(2, 100)).names[ownNames[0]].data,
		"aside.1.notes": []byte("the operator's"),
	}
	for _, maxBytes := range []int64{0, 200 << 10} {
		folder := goOn(t, flooded(), 1<<20, course(1, 1200))
		for name, data := range needed {
			folder.put(name, data)
		}
		folder.put("aside.4.log", spare)
		folder.capacity, folder.tellsFree = folder.used()+20<<10, true
		upkeep(t, openLimited(t, folder, maxBytes, inline()), 5)
		for name := range needed {
			if folder.names[name] == nil {
				t.Errorf("%s was removed", name)
			}
		}
		if stays := folder.names["aside.4.log"] != nil; stays != (maxBytes > 0) {
			t.Errorf("under a limit of %d, a file of others' messages stays: %v", maxBytes, stays)
		}
	}
}

// The start cannot note the restore, and so leaves the strays alone.
func TestFilesThatWereSetAsideGoFirstAfterAStartThatCouldNotWrite(t *testing.T) {
	folder := goOn(t, flooded(), 1<<20, course(1, 1200))
	folder.put("stray.1.gone.000000000000-000000000001.0", nil)
	folder.put("aside.1.log", goOn(t, withSalt(99), 0, slices.DeleteFunc(course(2, 1000), isOwn)).names[logName].data)
	folder.failSyncs = 1000
	s := openLimited(t, folder, 0, inline())
	folder.failSyncs = 0
	upkeep(t, s, 2)
	folder.capacity, folder.tellsFree = folder.used()+20<<10, true
	newPhone(t, s).endure(course(3, 3000), 50)
	if upkeep(t, s, 5); folder.names["aside.1.log"] != nil {
		t.Errorf("it gives up %d messages, and leaves %v", s.Stats().GivenUp, filesLike(folder, "aside"))
	}
}
