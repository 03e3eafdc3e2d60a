//go:build !android && !arm

package whereabouts

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birth tells a file from a deleted one whose number it has been given, as ext4 does at once.
func birth(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintln(stat.Btime.Sec, stat.Btime.Nsec)
}
