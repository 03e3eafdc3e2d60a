//go:build unix

package whereabouts

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileID leaves out the device's number, which can change at a boot.
func fileID(dir string) string {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Ino)
}
