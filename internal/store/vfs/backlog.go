package vfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"syscall"
)

// IsRefusal reports whether err means that the disk takes no change for now, being full or read-only.
func IsRefusal(err error) bool { return IsFull(err) || errors.Is(err, syscall.EROFS) }

// Change is a step that may be tried again if it has failed.
type Change struct {
	do       func(Folder) error
	from, to string // the name that it takes away, and the one that it gives
	contents []byte // of a new file
}

// Renaming is the Change that renames a file.
func Renaming(from, to string) Change {
	return Change{do: func(d Folder) error { return d.Rename(from, to) }, from: from, to: to}
}

// Making is the Change that makes a file which is absent.
func Making(name string, contents []byte) Change {
	return Change{to: name, contents: contents, do: func(d Folder) error {
		if len(contents) == 0 {
			return Touch(d, name)
		}
		return Replace(d, name, func(w io.Writer) error {
			_, err := w.Write(contents)
			return err
		})
	}}
}

// Cutting is the Change that shortens a file. Until it is made, the file reads as it was.
func Cutting(name string, size int64) Change {
	return Change{do: func(d Folder) error { return Cut(d, name, size) }}
}

// Syncing is the Change that makes the names durable.
func Syncing() Change { return Change{do: Folder.Sync} }

// Make carries a change out.
func (c Change) Make(folder Folder) error { return c.do(folder) }

// Backlog is a folder that reads as if some changes had been made, which its disk has refused. It takes no other until
// CatchUp has made those, in order. So the disk is never in a state that a crash among them could not have left.
type Backlog struct {
	Folder
	mu    sync.Mutex
	due   []Change
	cause error // nil once it has caught up
}

// Add takes a change, and why it was refused.
func (d *Backlog) Add(c Change, cause error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.due, d.cause = append(d.due, c), cause
}

// CatchUp durably makes the changes that are due.
func (d *Backlog) CatchUp() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.cause == nil {
		return nil
	}
	for ; len(d.due) > 0; d.due = d.due[1:] {
		if err := d.due[0].Make(d.Folder); err != nil {
			d.cause = err
			return err
		}
	}
	d.cause = d.Folder.Sync()
	return d.cause
}

// source says what a name stands for: a file on the disk, or one that is yet to be made, or neither.
func (d *Backlog) source(name string) (onDisk string, made *Change) {
	for _, c := range slices.Backward(d.due) {
		switch {
		case c.to == name && c.from == "":
			return "", &c
		case c.to == name:
			name = c.from
		case c.from == name:
			return "", nil
		}
	}
	return name, nil
}

// Open implements Folder.
func (d *Backlog) Open(name string) (File, error) {
	d.mu.Lock()
	if d.cause == nil {
		d.mu.Unlock()
		return d.Folder.Open(name)
	}
	defer d.mu.Unlock()
	onDisk, made := d.source(name)
	if made != nil {
		return Awaited(made.contents, func() (f File, _ error) {
			err := d.unlessDue(func() (err error) {
				f, err = d.Folder.Open(name)
				return err
			})
			return f, err
		}), nil
	}
	if exists, err := d.exists(name); err != nil {
		return nil, err
	} else if !exists {
		return nil, &fs.PathError{Op: "open", Path: name, Err: d.cause}
	}
	f, err := d.Folder.Open(onDisk)
	if err != nil {
		return nil, err
	}
	return heldFile{f, d}, nil
}

func (d *Backlog) exists(name string) (bool, error) {
	onDisk, made := d.source(name)
	if onDisk == "" {
		return made != nil, nil
	}
	return d.Folder.Exists(onDisk)
}

// Exists implements Folder.
func (d *Backlog) Exists(name string) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.exists(name)
}

// Shared implements Folder.
func (d *Backlog) Shared(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	onDisk, _ := d.source(name)
	return onDisk != "" && d.Folder.Shared(onDisk)
}

// List implements Folder.
func (d *Backlog) List() (map[string]int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sizes, err := d.Folder.List()
	if err != nil {
		return sizes, err
	}
	for _, c := range d.due {
		if c.from != "" {
			sizes[c.to] = sizes[c.from]
			delete(sizes, c.from)
		} else if c.to != "" {
			sizes[c.to] = int64(len(c.contents))
		}
	}
	return sizes, nil
}

func (d *Backlog) unlessDue(change func() error) error {
	d.mu.Lock()
	cause := d.cause
	d.mu.Unlock()
	if cause != nil {
		return cause
	}
	return change()
}

// Rename implements Folder.
func (d *Backlog) Rename(from, to string) error {
	return d.unlessDue(func() error { return d.Folder.Rename(from, to) })
}

// Remove implements Folder.
func (d *Backlog) Remove(name string) error {
	return d.unlessDue(func() error { return d.Folder.Remove(name) })
}

// Sync implements Folder.
func (d *Backlog) Sync() error { return d.unlessDue(d.Folder.Sync) }

// heldFile takes no change until its folder has caught up.
type heldFile struct {
	File
	in *Backlog
}

func (f heldFile) WriteAt(b []byte, at int64) (n int, _ error) {
	err := f.in.unlessDue(func() (err error) {
		n, err = f.File.WriteAt(b, at)
		return err
	})
	return n, err
}

func (f heldFile) Truncate(size int64) error {
	return f.in.unlessDue(func() error { return f.File.Truncate(size) })
}

func (f heldFile) Sync() error { return f.in.unlessDue(f.File.Sync) }
