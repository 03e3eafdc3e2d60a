package vfs

import (
	"errors"
	"runtime"
	"syscall"
)

// IsBadInode reports whether a file's name can be neither used nor replaced until its disk is repaired.
func IsBadInode(err error) bool {
	const needsCleaning = syscall.Errno(117) // EUCLEAN, which other systems lack
	return runtime.GOOS == "linux" && (errors.Is(err, needsCleaning) || errors.Is(err, syscall.EBADMSG))
}
