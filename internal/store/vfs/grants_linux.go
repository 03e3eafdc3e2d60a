package vfs

import "golang.org/x/sys/unix"

// Grants uses a file with no name, so that no crash can leave the room taken.
func (d osFolder) Grants(bytes int64) bool {
	file, err := unix.Openat(int(d.dir.Fd()), ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	return unix.Fallocate(file, 0, 0, bytes) == nil
}

func (f osFile) Allocate(offset, bytes int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, bytes)
}
