// Package memfs is a vfs.Folder in memory, for tests. It has a write cache that a power cut loses,
// and it can fill up, fail and hang.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"floodlight.example/floodlight/internal/store/vfs"
)

// ErrPowerCut is what every change fails with once the power is off.
var ErrPowerCut = errors.New("the power is off")

// Op is a kind of call.
type Op int

// The calls that Fault hears of.
const (
	Open Op = iota
	Read
	Write
	Truncate
	Sync // of the folder if the name is empty
	Rename
	Remove
	Stat Op = -1 // of each file, by List
)

// Folder is safe for concurrent use, but its fields may be used only while no call is under way.
type Folder struct {
	Steps int // changes and syncs so far
	CutAt int // the step from which all fail, if not 0
	// FailSyncs is how many of the next syncs of files fail. As on Linux, some pieces are then on the
	// disk, and the rest are never tried again.
	FailSyncs   int
	Capacity    int64 // in bytes, if not 0
	Block       int64 // for BlockBytes. The Capacity does not count by it
	Inodes      int   // the most files, if not 0
	Quota       bool  // Free does not tell of the Capacity
	Greedy      bool  // another program takes whatever is freed, at the next call of Free
	TellsClones bool  // to vfs.Cloned
	// Fault may fail a call, or block it. A read or write is of the bytes from up to to.
	Fault func(op Op, name string, from, to int64) error

	Peak         int64 // the most bytes that have been used
	Reads, Syncs int

	mu                 sync.Mutex
	openFiles          int
	names, syncedNames map[string]*file
	elsewhere          []*file // that keep their room whatever becomes of their names here
}

type file struct {
	data, synced []byte
	pending      []change
	ahead        int64 // up to which it has room
	kept, linked bool  // it is among those elsewhere, and by a hard link
}

func (f *file) room() int64 { return max(int64(len(f.data)), f.ahead) }

type change struct {
	at   int
	data []byte // nil truncates
}

func (c change) apply(to []byte) []byte {
	to = append(to, make([]byte, max(c.at+len(c.data)-len(to), 0))...)
	if copy(to[c.at:], c.data); c.data == nil {
		return to[:c.at]
	}
	return to
}

// New returns an empty folder.
func New() *Folder { return &Folder{names: map[string]*file{}, syncedNames: map[string]*file{}} }

func (d *Folder) lock() (unlock func()) {
	d.mu.Lock()
	return d.mu.Unlock
}

// AfterCut is the disk when the power is back. Each unsynced piece and name survives with the given
// chance, whatever became of the others. Real sectors are larger, which only makes fewer ways to tear.
func (d *Folder) AfterCut(random *rand.Rand, chance float64) *Folder {
	defer d.lock()()
	names, drawn := map[string]*file{}, map[*file]bool{}
	changed := func(f *file) bool { // a rename is one change
		if _, is := drawn[f]; !is {
			drawn[f] = random.Float64() < chance
		}
		return drawn[f]
	}
	for _, name := range slices.Sorted(maps.Keys(d.syncedNames)) {
		if f := d.syncedNames[name]; d.names[name] != nil || !changed(f) {
			names[name] = f
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.names)) {
		if f := d.names[name]; changed(f) {
			names[name] = f
		}
	}
	after := New()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		data := slices.Clone(names[name].synced)
		for _, c := range names[name].pending {
			if random.Float64() < chance {
				data = c.apply(data)
			}
		}
		after.Put(name, data)
	}
	return after
}

// Killed is the disk after the end of a process, with its write cache as it was.
func (d *Folder) Killed() *Folder {
	defer d.lock()()
	after, twins := New(), map[*file]*file{}
	twin := func(f *file) *file {
		if twins[f] == nil {
			twins[f] = &file{data: slices.Clone(f.data), synced: slices.Clone(f.synced), pending: slices.Clone(f.pending)}
		}
		return twins[f]
	}
	for name, f := range d.names {
		after.names[name] = twin(f)
	}
	for name, f := range d.syncedNames {
		after.syncedNames[name] = twin(f)
	}
	return after
}

// Copy is a copy of the files on a sound disk.
func (d *Folder) Copy() *Folder { return New().Unpack(d) }

// Unpack writes another folder's files over this one's, and returns this one.
func (d *Folder) Unpack(backup *Folder) *Folder {
	for _, name := range backup.Names() {
		d.Put(name, backup.Bytes(name))
	}
	return d
}

// Snapshot has every file keep its room for good, as by hard links or else as by a clone, which
// Shared cannot see.
func (d *Folder) Snapshot(hardLinks bool) {
	defer d.lock()()
	for _, f := range d.names {
		if f.linked = f.linked || hardLinks; !f.kept {
			f.kept, d.elsewhere = true, append(d.elsewhere, f)
		}
	}
}

// DropSnapshots undoes every Snapshot.
func (d *Folder) DropSnapshots() {
	defer d.lock()()
	for _, f := range d.elsewhere {
		f.kept, f.linked = false, false
	}
	d.elsewhere = nil
}

// Names lists the files in order.
func (d *Folder) Names() []string {
	defer d.lock()()
	return slices.Sorted(maps.Keys(d.names))
}

// Bytes is a copy of a file, or nil.
func (d *Folder) Bytes(name string) []byte {
	defer d.lock()()
	if f := d.names[name]; f != nil {
		return slices.Clone(f.data)
	}
	return nil
}

// Put durably makes a file, or changes one under those who have it open.
func (d *Folder) Put(name string, data []byte) {
	defer d.lock()()
	f := d.names[name]
	if f == nil {
		f = new(file)
	}
	f.data, f.synced, f.pending = slices.Clone(data), slices.Clone(data), nil
	d.names[name], d.syncedNames[name] = f, f
}

// Delete durably removes a file.
func (d *Folder) Delete(name string) {
	defer d.lock()()
	delete(d.names, name)
	delete(d.syncedNames, name)
}

// Resize changes the Capacity while the folder is in use.
func (d *Folder) Resize(capacity int64) {
	defer d.lock()()
	d.Capacity = capacity
}

// Used is the bytes of the files and of the snapshots.
func (d *Folder) Used() int64 {
	defer d.lock()()
	return d.used()
}

// OpenFiles counts those that have not been closed.
func (d *Folder) OpenFiles() int {
	defer d.lock()()
	return d.openFiles
}

func (d *Folder) used() (bytes int64) {
	for _, f := range d.names {
		if !f.kept {
			bytes += f.room()
		}
	}
	for _, f := range d.elsewhere {
		bytes += f.room()
	}
	return bytes
}

// call runs a call under the lock, unless it is to fail.
func (d *Folder) call(op Op, name string, from, to int64, do func() error) error {
	if d.Fault != nil {
		if err := d.Fault(op, name, from, to); err != nil {
			return err
		}
	}
	defer d.lock()()
	if op > Read {
		d.Steps++
	}
	if op > Read && d.cut() {
		return ErrPowerCut
	}
	return do()
}

func (d *Folder) cut() bool { return d.CutAt != 0 && d.Steps >= d.CutAt }

// Open implements vfs.Folder.
func (d *Folder) Open(name string) (vfs.File, error) { return d.open(name, true) }

// Read implements vfs.Folder.
func (d *Folder) Read(name string) (vfs.File, error) { return d.open(name, false) }

func (d *Folder) open(name string, create bool) (opened vfs.File, _ error) {
	err := d.call(Open, name, 0, 0, func() error {
		switch {
		case d.names[name] != nil:
		case !create:
			return fs.ErrNotExist
		case d.cut():
			return ErrPowerCut
		case d.Inodes != 0 && len(d.names) >= d.Inodes:
			return syscall.ENOSPC
		default:
			d.names[name] = new(file)
		}
		opened, d.openFiles = handle{d, d.names[name], name}, d.openFiles+1
		return nil
	})
	return opened, err
}

// Exists implements vfs.Folder.
func (d *Folder) Exists(name string) (bool, error) {
	defer d.lock()()
	return d.names[name] != nil, nil
}

// List implements vfs.Folder.
func (d *Folder) List() (map[string]int64, error) {
	sizes, bad := d.Sizes(), vfs.Unlisted{}
	if d.Fault == nil {
		return sizes, nil
	}
	for _, name := range d.Names() {
		if err := d.Fault(Stat, name, 0, 0); err != nil {
			bad[name] = err
			delete(sizes, name)
		}
	}
	if len(bad) > 0 {
		return sizes, bad
	}
	return sizes, nil
}

// Sizes is a List that never fails.
func (d *Folder) Sizes() map[string]int64 {
	defer d.lock()()
	sizes := map[string]int64{}
	for name, f := range d.names {
		sizes[name] = int64(len(f.data))
	}
	return sizes
}

// Shared implements vfs.Folder.
func (d *Folder) Shared(name string) bool {
	defer d.lock()()
	return d.names[name] != nil && d.names[name].linked
}

// Free implements vfs.Folder.
func (d *Folder) Free() (int64, bool) {
	defer d.lock()()
	if d.Greedy {
		d.Capacity = max(d.used(), 1)
	}
	return max(d.Capacity-d.used(), 0), d.Capacity != 0 && !d.Quota
}

// Grants implements vfs.Folder.
func (d *Folder) Grants(bytes int64) bool {
	defer d.lock()()
	return (d.Inodes == 0 || len(d.names) < d.Inodes) && (d.Capacity == 0 || d.used()+bytes <= d.Capacity)
}

// BlockBytes implements vfs.Folder.
func (d *Folder) BlockBytes() int64 { return max(d.Block, 1) }

// Rename implements vfs.Folder.
func (d *Folder) Rename(from, to string) error {
	return d.call(Rename, from, 0, 0, func() error {
		if d.names[from] == nil {
			return fs.ErrNotExist
		}
		d.names[to] = d.names[from]
		delete(d.names, from)
		return nil
	})
}

// Remove implements vfs.Folder.
func (d *Folder) Remove(name string) error {
	return d.call(Remove, name, 0, 0, func() error { delete(d.names, name); return nil })
}

// Sync implements vfs.Folder.
func (d *Folder) Sync() error {
	return d.call(Sync, "", 0, 0, func() error { d.syncedNames = maps.Clone(d.names); return nil })
}

// SyncFiles implements vfs.Folder.
func (d *Folder) SyncFiles() error {
	return d.call(Sync, "", 0, 0, func() error {
		for _, f := range d.names {
			for _, c := range f.pending {
				f.synced = c.apply(f.synced)
			}
			f.pending = nil
		}
		return nil
	})
}

// Close implements vfs.Folder.
func (*Folder) Close() error { return nil }

type handle struct {
	folder *Folder
	*file
	name string
}

func (h handle) Close() error {
	defer h.folder.lock()()
	h.folder.openFiles--
	return nil
}

// Deleted is for vfs.Deleted.
func (h handle) Deleted() bool {
	defer h.folder.lock()()
	return h.folder.names[h.name] != h.file
}

// Cloned tells what Linux does on XFS and btrfs.
func (h handle) Cloned() (cloned, known bool) {
	defer h.folder.lock()()
	return h.kept && !h.linked && h.folder.TellsClones, h.folder.TellsClones
}

func (h handle) Size() (int64, error) {
	defer h.folder.lock()()
	return int64(len(h.data)), nil
}

func (h handle) ReadAt(b []byte, at int64) (n int, _ error) {
	err := h.folder.call(Read, h.name, at, at+int64(len(b)), func() error {
		h.folder.Reads++
		if n = copy(b, h.data[min(int(at), len(h.data)):]); n < len(b) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (h handle) change(c change) { h.data, h.pending = c.apply(h.data), append(h.pending, c) }

func (h handle) WriteAt(b []byte, at int64) (n int, _ error) {
	d := h.folder
	err := d.call(Write, h.name, at, at+int64(len(b)), func() (err error) {
		used, size := d.used(), h.room()
		if room := size - at + max(d.Capacity-used, 0); d.Capacity != 0 && room < int64(len(b)) {
			b, err = b[:max(room, 0)], syscall.ENOSPC
		}
		for piece := range slices.Chunk(slices.Clone(b), max(96, len(b)/64)) {
			h.change(change{int(at) + n, piece})
			n += len(piece)
		}
		d.Peak = max(d.Peak, used+h.room()-size)
		return err
	})
	return n, err
}

func (h handle) Truncate(size int64) error {
	return h.folder.call(Truncate, h.name, size, size, func() error { h.ahead = 0; h.change(change{at: int(size)}); return nil })
}

// Allocate is for vfs.Allocate.
func (h handle) Allocate(offset, bytes int64) error {
	d := h.folder
	defer d.lock()()
	if d.Capacity != 0 && d.used()+offset+bytes-h.room() > d.Capacity {
		return syscall.ENOSPC
	}
	h.ahead = max(h.ahead, offset+bytes)
	return nil
}

func (h handle) Sync() error {
	d := h.folder
	return d.call(Sync, h.name, 0, 0, func() (err error) {
		if d.Syncs++; d.FailSyncs > 0 {
			d.FailSyncs, err = d.FailSyncs-1, syscall.EIO
		}
		for i, c := range h.pending {
			if err == nil || (i+d.Steps)%3 != 0 {
				h.synced = c.apply(h.synced)
			}
		}
		h.pending = nil
		return err
	})
}
