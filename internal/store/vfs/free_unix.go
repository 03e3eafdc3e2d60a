//go:build linux || darwin || freebsd

package vfs

import "golang.org/x/sys/unix"

func (d osFolder) DiskBytes() int64 {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(d.dir.Fd()), &stat) != nil {
		return 0
	}
	return int64(float64(stat.Blocks) * fragmentBytes(&stat))
}

func (d osFolder) Free() (bytes int64, known bool) {
	var stat unix.Statfs_t
	err := unix.Fstatfs(int(d.dir.Fd()), &stat)
	return freeBytes(&stat), err == nil && stat.Blocks > 0
}

func freeBytes(stat *unix.Statfs_t) int64 { return int64(float64(stat.Bavail) * fragmentBytes(stat)) }
