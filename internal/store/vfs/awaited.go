package vfs

import (
	"bytes"
	"sync"
)

// Awaited stands for a file that cannot be made yet, and would have some contents. Each change tries to open it.
func Awaited(contents []byte, open func() (File, error)) File {
	return &awaitedFile{contents: contents, open: open}
}

type awaitedFile struct {
	contents []byte
	open     func() (File, error)

	mu   sync.Mutex
	file File // once it is open
}

func (f *awaitedFile) opened() File {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file
}

func (f *awaitedFile) made() (File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		file, err := f.open()
		if err != nil {
			return nil, err
		}
		f.file = file
	}
	return f.file, nil
}

func (f *awaitedFile) ReadAt(b []byte, at int64) (int, error) {
	if file := f.opened(); file != nil {
		return file.ReadAt(b, at)
	}
	return bytes.NewReader(f.contents).ReadAt(b, at)
}

func (f *awaitedFile) Size() (int64, error) {
	if file := f.opened(); file != nil {
		return file.Size()
	}
	return int64(len(f.contents)), nil
}

func (f *awaitedFile) Close() error {
	if file := f.opened(); file != nil {
		return file.Close()
	}
	return nil
}

func (f *awaitedFile) WriteAt(b []byte, at int64) (int, error) {
	file, err := f.made()
	if err != nil {
		return 0, err
	}
	return file.WriteAt(b, at)
}

func (f *awaitedFile) Truncate(size int64) error {
	file, err := f.made()
	if err != nil {
		return err
	}
	return file.Truncate(size)
}

func (f *awaitedFile) Sync() error {
	file, err := f.made()
	if err != nil {
		return err
	}
	return file.Sync()
}
