package whereabouts

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// fileLife has a time, since ext4 gives a new file the number of one that was deleted. Where none of birth is
// shown, a file's last change does, which a hard link is too.
func fileLife(path string) string {
	var full unix.Statx_t
	if runtime.GOOS != "android" && // whose older versions end a process that makes this call
		unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &full) == nil && full.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintln(full.Ino, full.Btime.Sec, full.Btime.Nsec)
	}
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil || stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return ""
	}
	return fmt.Sprintln(stat.Ino, stat.Ctim.Nano())
}
