// Package tree keeps sorted tables in one file, each as a B+ tree that is copied on write.
//
// It reads by system calls, and maps nothing. A page fault that hangs would stop every goroutine, where a call
// stops only its own. The first page has the tables' roots. Each reference to a node has that node's checksum, so a
// node that is damaged, or left from another write, is never parsed. A page is free if no root in use leads to it.
package tree

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
)

const (
	magic = "floodlight tables 1\n"
	// keptBranches are enough for about 100 MB of leaves. Those are left to the system's cache.
	keptBranches = 256
)

var (
	// ErrDamaged says that the file could not be read, or gave nonsense.
	ErrDamaged = errors.New("the index's file is damaged")
	// ErrNoRoom says that the file would have had to grow.
	ErrNoRoom = errors.New("the index may not grow")
)

// failure is the panic that ends some work on a file.
type failure struct{ error }

// Guard returns the error with which a Reader has ended f, or else f's own.
func Guard(f func() error) (err error) {
	defer func() {
		cause := recover()
		if failed, is := cause.(failure); is {
			err = failed.error
		} else if cause != nil {
			panic(cause)
		}
	}()
	return f()
}

// Damaged ends the function that Guard has called with ErrDamaged.
func Damaged(cause any) { panic(failure{fmt.Errorf("%w: %v", ErrDamaged, cause)}) }

// roots is one version of all the tables. It is never edited once a reader may have it.
type roots [1 << 8]ref

// File has one writer, and any number of Readers beside it.
type File struct {
	disk     *os.File
	size     int64
	branches [keptBranches]atomic.Pointer[node] // by page
	readers  sync.WaitGroup

	mu     sync.Mutex
	latest *roots
	read   map[*roots]int // by so many Readers
}

// Open makes the file if it is missing or empty.
func Open(path string) (*File, error) {
	disk, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &File{disk: disk, latest: new(roots), read: map[*roots]int{}}
	if f.size, err = disk.Seek(0, io.SeekEnd); err == nil && f.size > 0 {
		err = Guard(f.readHead)
	}
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return f, nil
}

func (all *roots) head() []byte {
	head := append(make([]byte, 0, pageBytes), magic...)
	for _, root := range all {
		head = root.appendTo(head)
	}
	return le.AppendUint32(head, sum(head))[:pageBytes]
}

func (f *File) readHead() error {
	head := make([]byte, pageBytes)
	f.readAt(head, 0)
	for table := range f.latest {
		f.latest[table] = parseRef(head[len(magic)+table*refBytes:])
	}
	if !bytes.Equal(head, f.latest.head()) {
		return ErrDamaged
	}
	return nil
}

func (f *File) readAt(into []byte, page uint32) {
	if _, err := f.disk.ReadAt(into, int64(page)*pageBytes); err != nil {
		Damaged(err)
	}
}

// branch returns a node that is no leaf. It stays good.
func (f *File) branch(at ref) *node {
	kept := &f.branches[at.page%keptBranches]
	n := kept.Load()
	if n == nil || n.ref != at {
		data := make([]byte, at.bytes)
		f.readAt(data, at.page)
		n = new(parseNode(at, data))
		kept.Store(n)
	}
	return n
}

// Size is for the writer.
func (f *File) Size() int64 { return f.size }

// Sync makes every Write so far durable. A crash before that may leave the file damaged.
func (f *File) Sync() error { return f.disk.Sync() }

// WriteTo copies the file, whatever a Write that failed has left of its head. It is for the writer.
func (f *File) WriteTo(out io.Writer) (int64, error) {
	nodes := io.NewSectionReader(f.disk, pageBytes, max(f.size-pageBytes, 0))
	return io.Copy(out, io.MultiReader(bytes.NewReader(f.latest.head()), nodes))
}

// Close waits for the Readers.
func (f *File) Close() error {
	f.readers.Wait()
	return f.disk.Close()
}
