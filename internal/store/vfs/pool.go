package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"
)

// closeWait is the longest that one file waits for another to close, which can hang on a network's disk.
const closeWait = time.Second / 8

// ErrAway says that a file which the folder had, and has not removed, cannot be found. It may yet come back.
var ErrAway = errors.New("a file is missing")

// Pool is a folder that keeps files open for reading: at most so many, unless more than that are being read at once.
// When the process runs out of files, those make way for any that is opened through it.
// It tells a file that is away from one that there never was.
type Pool struct {
	Folder
	most int

	mu    sync.Mutex // never held during a call on the disk
	open  []*Pooled
	reads uint64
	names sync.Map // of the files that there should be
}

// NewPool takes over a folder.
func NewPool(folder Folder, most int) *Pool {
	return &Pool{Folder: folder, most: min(most, mostFiles()/4)} // sockets cannot make them give way
}

// Expect takes the name of a file that the folder has.
func (p *Pool) Expect(name string) { p.names.Store(name, true) }

// Rename implements Folder.
func (p *Pool) Rename(from, to string) error {
	err := p.Folder.Rename(from, to)
	if err == nil {
		p.names.Delete(from)
		p.Expect(to)
	}
	return err
}

// Remove implements Folder.
func (p *Pool) Remove(name string) error {
	p.names.Delete(name)
	return p.Folder.Remove(name)
}

// Open implements Folder.
func (p *Pool) Open(name string) (File, error) {
	file, err := p.insist(p.Folder.Open, name)
	if err == nil {
		p.Expect(name)
	}
	return file, err
}

// Read implements Folder.
func (p *Pool) Read(name string) (File, error) {
	file, err := p.insist(p.Folder.Read, name)
	if _, expected := p.names.Load(name); expected && errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", ErrAway, name)
	}
	return file, err
}

// IsOutOfFiles reports whether err means that no more files may be open.
func IsOutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (p *Pool) insist(open func(string) (File, error), name string) (File, error) {
	for {
		file, err := open(name)
		if !IsOutOfFiles(err) || !p.closeOne(0) {
			return file, err
		}
	}
}

// closeOne closes the file that has been idle for longest, if more than keep are open. It reports whether it has.
func (p *Pool) closeOne(keep int) bool {
	p.mu.Lock()
	var oldest *Pooled
	for _, f := range p.open {
		if len(p.open) > keep && f.readers == 0 && (oldest == nil || f.lastRead < oldest.lastRead) {
			oldest = f
		}
	}
	if oldest == nil {
		p.mu.Unlock()
		return false
	}
	file, closed := oldest.detach(), make(chan struct{})
	p.mu.Unlock()
	go func() { _ = file.Close(); close(closed) }() // it was only read
	select {
	case <-closed:
	case <-time.After(closeWait):
	}
	return true
}

// Pooled is a file for reading, which is opened whenever that needs it. One that the folder never had reads as empty.
// It is safe for concurrent use.
type Pooled struct {
	pool *Pool
	name string

	file     File // nil unless it is among the pool's open ones
	readers  int
	lastRead uint64
	closed   bool
}

// File makes no call on the disk.
func (p *Pool) File(name string) *Pooled { return &Pooled{pool: p, name: name} }

// ReadAt implements io.ReaderAt.
func (f *Pooled) ReadAt(b []byte, offset int64) (int, error) {
	file, closed := f.use(1)
	defer f.use(-1)
	if closed {
		return 0, fs.ErrClosed
	} else if file != nil {
		return file.ReadAt(b, offset)
	}
	file, err := f.pool.Read(f.name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, io.EOF
	} else if err != nil {
		return 0, err
	}
	if !f.attach(file) {
		defer file.Close()
	}
	for f.pool.closeOne(f.pool.most) {
		continue
	}
	return file.ReadAt(b, offset)
}

// Shift makes no call on the disk.
func (f *Pooled) Shift() int64 {
	if packs, is := f.pool.Folder.(interface{ ShiftOf(string) int64 }); is {
		return packs.ShiftOf(f.name)
	}
	return 0
}

// ReadCached fills b, if it can do that without waiting for the disk.
func (f *Pooled) ReadCached(b []byte, offset int64) (whole bool) {
	file, _ := f.use(0) // one that is closed meanwhile gives nothing
	cached, can := file.(interface{ ReadCached([]byte, int64) bool })
	return can && cached.ReadCached(b, offset)
}

// Close is for good. A read that is under way may fail.
func (f *Pooled) Close() error {
	f.pool.mu.Lock()
	file := f.detach()
	f.closed = true
	f.pool.mu.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}

// use notes that the file is wanted, and changes the count of its readers.
func (f *Pooled) use(readers int) (_ File, closed bool) {
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	f.pool.reads++
	f.readers, f.lastRead = f.readers+readers, f.pool.reads
	return f.file, f.closed
}

// attach reports false if another read, or Close, has come first.
func (f *Pooled) attach(file File) bool {
	f.pool.mu.Lock()
	defer f.pool.mu.Unlock()
	if f.file != nil || f.closed {
		return false
	}
	f.file, f.pool.open = file, append(f.pool.open, f)
	return true
}

// detach needs the pool's lock.
func (f *Pooled) detach() File {
	file := f.file
	f.file, f.pool.open = nil, slices.DeleteFunc(f.pool.open, func(o *Pooled) bool { return o == f })
	return file
}
