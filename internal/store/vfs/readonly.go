package vfs

import (
	"errors"
	"fmt"
	"os"
)

// readOnlyFile was opened on a read-only disk, whose messages must still be passed on. Each change
// opens it anew, and so works once the disk is writable again.
type readOnlyFile struct {
	osFile
	open func(flag int) (*os.File, error)
}

func (f readOnlyFile) change(do func(osFile) error) error {
	again, err := f.open(os.O_RDWR)
	if err != nil {
		return err
	}
	was, _ := f.Stat()
	if is, _ := again.Stat(); !os.SameFile(was, is) {
		return errors.Join(fmt.Errorf("%s has been replaced since it was opened", f.Name()), again.Close())
	}
	return errors.Join(do(newFile(again)), again.Close())
}

func (f readOnlyFile) WriteAt(b []byte, at int64) (n int, _ error) {
	err := f.change(func(to osFile) (err error) {
		n, err = to.WriteAt(b, at)
		return err
	})
	return n, err
}

func (f readOnlyFile) Truncate(size int64) error {
	return f.change(func(to osFile) error { return to.Truncate(size) })
}

func (f readOnlyFile) Sync() error { return f.change(osFile.Sync) }
