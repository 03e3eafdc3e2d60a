//go:build unix

package vfs

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// Hold lets other programs see that a file is open here, so that deleting it would free nothing. Not every file system can.
func Hold(file *os.File) { _ = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) }

// Held takes the result of opening a file, and reports whether it is under Hold elsewhere. It closes the file.
func Held(file io.Closer, err error) bool {
	if err != nil {
		return false
	}
	defer file.Close()
	opened, is := file.(interface{ Fd() uintptr })
	return is && errors.Is(syscall.Flock(int(opened.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
