package vfs

import "errors"

// ErrDeleted says that a file which is open has no name left, so that nothing written to it can be found again.
var ErrDeleted = errors.New("a file of the data folder has been deleted")

// Deleted reports whether a file has had a name, and now has none. Not every system tells.
func Deleted(file File) bool {
	able, is := file.(interface{ Deleted() bool })
	return is && able.Deleted()
}

func (f osFile) Deleted() bool { return f.linked && f.hasNoLinks() }

func (f osFile) hasNoLinks() bool {
	info, err := f.Stat()
	return err == nil && links(info) == 0
}

// writable notes whether the file's system counts links. Some say zero of all their files.
func writable(file File, err error) (File, error) {
	if f, is := file.(osFile); is {
		f.linked = !f.hasNoLinks()
		return f, nil
	}
	return file, err
}
