//go:build !unix

package vfs

import (
	"io"
	"os"
)

// Hold does nothing on this system.
func Hold(*os.File) {}

// Held closes a file that has been opened, and reports false.
func Held(file io.Closer, err error) bool {
	if err == nil {
		_ = file.Close() // it was not written
	}
	return false
}
