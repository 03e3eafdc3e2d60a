package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"math"
	"sync"
)

// Lifter is a folder that can move a file into memory, to free its room. It can be read there until it is removed.
type Lifter struct {
	Folder
	lifted sync.Map // of bytes, by name
}

// Lift reads a file, calls first, and then deletes the file from the disk. After an error it is still there.
func (l *Lifter) Lift(name string, first func() error) error {
	file, err := l.Folder.Read(name)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if _ = file.Close(); err == nil { // it was only read
		err = first()
	}
	if err != nil {
		return err
	}
	l.lifted.Store(name, data)
	if err = l.Folder.Remove(name); err != nil {
		l.lifted.Delete(name)
	}
	return err
}

// Read implements Folder.
func (l *Lifter) Read(name string) (File, error) {
	held, _ := l.lifted.Load(name)
	if data, is := held.([]byte); is {
		return liftedFile{bytes.NewReader(data)}, nil
	}
	return l.Folder.Read(name)
}

// Remove implements Folder.
func (l *Lifter) Remove(name string) error {
	l.lifted.Delete(name)
	return l.Folder.Remove(name)
}

type liftedFile struct{ *bytes.Reader }

func (f liftedFile) Size() (int64, error)             { return f.Reader.Size(), nil }
func (liftedFile) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (liftedFile) Truncate(int64) error               { return fs.ErrPermission }
func (liftedFile) Sync() error                        { return nil }
func (liftedFile) Close() error                       { return nil }
