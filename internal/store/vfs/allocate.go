package vfs

import "errors"

// Allocate sets room aside for later writes to a file, whose size stays as it is. A Truncate gives that back.
// Not every system or file system can.
func Allocate(file File, offset, bytes int64) error {
	if able, is := file.(interface {
		Allocate(offset, bytes int64) error
	}); is {
		return able.Allocate(offset, bytes)
	}
	return errors.ErrUnsupported
}
