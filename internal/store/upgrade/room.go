package upgrade

import (
	"fmt"
	"math"
	"slices"
	"syscall"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/vfs"
)

func roomIn(folder vfs.Folder) int64 {
	if free, known := folder.Free(); known {
		return free
	}
	return math.MaxInt64 / 4
}

func (u *upgrade) seemsCloned() bool {
	return u.regained < u.released/2 && roomIn(u.folder) < u.roomAtFirst-u.roomAtFirst/16
}

// next returns the first job that there is room for.
//
// A snapshot keeps the old bytes, so that converting them is a copy. That may take only half of the
// room, or the store would give up history for it. Some clones show only in room that does not come back.
func (u *upgrade) next() (*job, error) {
	room := roomIn(u.folder)
	mayCopy := copyFits(u.pending, room)
	for _, j := range u.pending {
		if j.bytes+blocksBytes <= room && (mayCopy || !u.waits(j) && !u.copies(j)) {
			return j, nil
		}
	}
	return nil, fmt.Errorf("%d bytes are left to convert, and %d are free: %w", bytesOf(u.pending), room, syscall.ENOSPC)
}

func bytesOf(jobs []*job) (bytes int64) {
	for _, j := range jobs {
		bytes += j.bytes
	}
	return bytes
}

func copyFits(jobs []*job, room int64) bool {
	return int64(retention.LimitOnDisk(0, room)) >= 2*bytesOf(jobs)
}

// copies reports whether a job's old bytes would stay on the disk.
func (u *upgrade) copies(j *job) bool {
	for name := range j.reads {
		cloned, known := vfs.Cloned(u.folder, name)
		if cloned || !known && u.seemsCloned() || u.folder.Shared(name) {
			return true
		}
	}
	return false
}

// waits reports whether a job's old bytes can go only with later ones, since their file can only be cut from its end.
func (u *upgrade) waits(j *job) bool {
	for name, end := range j.reads {
		if !u.punches && u.readsPast(name, end) {
			return true
		}
	}
	return false
}

func (u *upgrade) readsPast(name string, end int64) bool {
	return slices.ContainsFunc(u.pending, func(j *job) bool { return j.reads[name] > end })
}

// canPunch tries it on the lock, which is empty.
func canPunch(folder vfs.Folder) bool {
	const lock = "lock"
	there, _ := folder.Exists(lock)
	return there && vfs.Punch(folder, lock, 0, 1) == nil
}
