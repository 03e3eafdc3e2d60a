package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/store/vfs"
)

func hour(n int) time.Time { return time.Unix(floodStart+3600*int64(n), 0) }

// unpackWithTimes is unpack on a file system that has them.
func unpackWithTimes(backup, over *memFolder) *memFolder {
	mixed := unpack(backup, over)
	for name, f := range mixed.names {
		if f.times = (vfs.Times{Written: hour(1), Changed: hour(1)}); backup.names[name] != nil {
			f.times = vfs.Times{Written: hour(0), Changed: hour(2)}
		}
	}
	return mixed
}

func TestFilesTimesTellAnEarlierReleasesBackupFromAnotherCourse(t *testing.T) {
	t.Parallel()
	const limit = 250 << 10
	first := goOn(t, flooded(), limit, course(1, 500))
	var courses []*memFolder
	for i, count := range []int{60, 200, 700} {
		old := unnoted(t, goOn(t, first, limit, course(2+i, count)))
		delete(old.names, sendersName)
		courses = append(courses, old, noted(t, goOn(t, first, limit, course(5+i, count+20))))
	}
	for i, backup := range courses {
		for j, abandoned := range courses {
			t.Run(fmt.Sprint(i, j), func(t *testing.T) {
				checkInPlace(t, openLimited(t, unpackWithTimes(backup, abandoned), 0, spacious()), backup)
			})
		}
	}
	backup := courses[4]
	s := openLimited(t, unpackWithTimes(backup, courses[0]), limit, spacious())
	if slices.ContainsFunc(heldIn(t, backup), func(m *message.Message) bool { return !s.Holds(m.Key) }) {
		t.Error("under its limit it is not whole")
	}
}

func TestFilesTimesTellAnEarlierReleasesBackupFromACrash(t *testing.T) {
	t.Parallel()
	if count := lostToThinning(t, unpackWithTimes, func(backup *memFolder) { delete(backup.names, sendersName) }); count > 0 {
		t.Errorf("%d restores leave the last rounds of thinning done", count)
	}
}
