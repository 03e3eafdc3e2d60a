//go:build unix

package vfs

import (
	"time"

	"golang.org/x/sys/unix"
)

func (d osFolder) Times(name string) Times {
	var stat unix.Stat_t
	if unix.Fstatat(int(d.dir.Fd()), name, &stat, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return Times{}
	}
	return Times{time.Unix(stat.Mtim.Unix()), time.Unix(stat.Ctim.Unix())}
}
