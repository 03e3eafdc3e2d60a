// Package refuge saves writes inside the reserve, while a disk has no room to make or lengthen a file. To write
// over blocks that a file has needs none, and no other program can take those.
package refuge

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// ErrNotUndone says that a Save has failed, and a start may find its patches all the same.
var ErrNotUndone = errors.New("a write to the reserve cannot be undone")

// Folder shows its files with the patches that the reserve has for them. Those stay there until Clear, so that a copy
// of the folder which is under way finds them in one place or the other.
type Folder struct {
	vfs.Folder
	changing chan struct{} // held, across calls on the disk, by whatever changes the reserve or a patched file
	doubted  atomic.Bool
	fenced   atomic.Bool // the head's spare, as far as it could be

	unread bool                      // the reserve may have patches that Load could not get
	unfit  map[string]format.Patches // all of each file for which Load found some past its end

	mu      sync.Mutex
	end     format.RowEnd
	waiting map[string]format.Patches // that their files lack
	named   map[string]bool           // files that any patch adds to
}

// Over takes over a folder. It shows no patch of an earlier start until Load.
func Over(folder vfs.Folder) *Folder {
	return &Folder{Folder: folder, changing: make(chan struct{}, 1), waiting: map[string]format.Patches{}, named: map[string]bool{}}
}

func (d *Folder) lock() (unlock func()) {
	d.mu.Lock()
	return d.mu.Unlock
}

func (d *Folder) change() (done func()) {
	d.changing <- struct{}{}
	return func() { <-d.changing }
}

// Load comes before any other call. It may be tried again after an error.
func (d *Folder) Load() error {
	var all format.Patches
	err := d.onDisk(format.ReserveName, func(file io.ReaderAt, size int64) (err error) {
		if size > 0 {
			all, d.end, err = format.ReadRow(file, size)
		}
		return err
	})
	files := ByFile(all)
	d.unread, d.unfit = err != nil, map[string]format.Patches{}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		patches := files[name]
		d.named[name] = patches[0].Kind == format.Adds
		err = cmp.Or(d.onDisk(name, func(file io.ReaderAt, size int64) (err error) {
			patches, err = fitting(file, size, patches)
			return err
		}), err)
		if d.named[name] && len(patches) < len(files[name]) {
			d.unfit[name] = files[name]
		}
		if d.waiting[name] = patches; len(patches) == 0 {
			delete(d.waiting, name)
		}
	}
	return err
}

// Unfit is a view for reading of the files that were too short for their patches at Load, or were away. It has those
// patches in their places, and zeros before them.
func (d *Folder) Unfit() (view vfs.Folder, sizes map[string]int64) {
	sizes = map[string]int64{}
	for name, patches := range d.unfit {
		sizes[name] = apply(nil, 0, patches).Size()
	}
	return patchesOnly{d.Folder, d.unfit}, sizes
}

// State is how many bytes of the reserve are taken, and whether some file lacks its patches. It makes no call on the disk.
func (d *Folder) State() (bytes int64, waiting bool) {
	defer d.lock()()
	return d.end.Taken(d.voidsAfter(nil)), len(d.waiting) > 0
}

// voidsAfter counts the files that will have patches to void. The reserve keeps room for that, or a start would find
// the beginning of a file that has been given up. It needs the lock.
func (d *Folder) voidsAfter(patches format.Patches) (count int) {
	named := maps.Clone(d.named)
	for _, p := range patches {
		named[p.Name] = p.Kind == format.Adds
	}
	for _, added := range named {
		if added {
			count++
		}
	}
	return count
}

func (d *Folder) waitingFor(name string) format.Patches {
	defer d.lock()()
	return d.waiting[name]
}

// Save makes some patches durable, and leaves so many bytes of the reserve for later ones.
func (d *Folder) Save(patches format.Patches, leave int64) error {
	defer d.change()()
	if d.unread || d.end.Taken(0) == 0 && d.Shared(format.ReserveName) { // a node that runs on a snapshot could write over them
		return syscall.ENOSPC
	}
	for i, p := range patches {
		if p.Kind != format.Replaces {
			continue
		}
		_ = d.view(p.Name, func(old *io.SectionReader) error { // or else the caller's word stands
			if digest, err := digestOf(old); err == nil {
				patches[i].At = digest
			}
			return nil
		})
	}
	if !d.fenced.Load() {
		d.setFence(true)
	}
	if err := d.add(patches, leave); err != nil {
		return err
	}
	defer d.lock()()
	for _, p := range patches {
		d.waiting[p.Name], d.named[p.Name] = append(d.waiting[p.Name], p), p.Kind == format.Adds
	}
	return nil
}

// add needs the right to change.
func (d *Folder) add(patches format.Patches, leave int64) error {
	file, err := d.Folder.Open(format.ReserveName)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	from := d.end.In(size)
	copies, end := from.Entry(patches)
	unlock := d.lock()
	needs := end.Taken(d.voidsAfter(patches)) + leave
	if unlock(); needs > size {
		return syscall.ENOSPC
	}
	if err := put(file, copies[0]); err != nil {
		return err
	}
	_ = put(file, slices.Concat(copies[1:]...)) // one copy is better than a refusal
	if err := errors.Join(file.Sync(), d.Sync()); err != nil || vfs.Deleted(file) {
		if endRow(file, from) != nil {
			return fmt.Errorf("%w: %w", ErrNotUndone, cmp.Or(err, vfs.ErrDeleted))
		}
		return cmp.Or(err, vfs.ErrDeleted)
	}
	defer d.lock()()
	d.end = end
	return nil
}

func put(reserve vfs.File, stretches []format.Stretch) error {
	for _, s := range stretches {
		if _, err := reserve.WriteAt(s.Data, s.At); err != nil {
			return err
		}
	}
	return nil
}

func endRow(reserve vfs.File, end format.RowEnd) error {
	if err := put(reserve, slices.Concat(end.Stop()...)); err != nil {
		return err
	}
	return reserve.Sync()
}

// Drain durably gives each file its patches, as far as it can. It fails only if one of those that are named still lacks any.
// Nothing may replace a small file meanwhile.
func (d *Folder) Drain(needed ...string) (failure error) {
	unlock := d.lock()
	names := slices.Sorted(maps.Keys(d.waiting))
	unlock()
	var full error // a write that finds no room can be slow, and an SOS may be waiting
	doubted := len(names) > 0 && d.doubted.Swap(false)
	defer d.reviewFence(doubted)
	if len(names) > 0 && !doubted && d.IsFull() {
		full = syscall.ENOSPC
	}
	for _, name := range names {
		err := full
		if err == nil {
			err = d.drain(name)
		}
		if vfs.IsFull(err) {
			full = err
		}
		if slices.Contains(needed, name) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

// IsFull reports whether the disk says that it has not a block left.
func (d *Folder) IsFull() bool {
	free, known := d.Free()
	return known && free < segment.SectorBytes
}

// Doubt has the next Drain try, whatever the disk says. The room that ext4 keeps for root is not in that.
func (d *Folder) Doubt() { d.doubted.Store(true) }

func (d *Folder) drain(name string) (err error) {
	if len(d.waitingFor(name)) == 0 {
		return nil
	}
	defer d.change()()
	switch patches := d.waitingFor(name); {
	case len(patches) == 0:
	case patches[0].Kind == format.Replaces:
		fenced := name == format.SpareHeadName // until the other files have theirs
		d.fenced.CompareAndSwap(false, fenced)
		err = vfs.Replace(d.Folder, name, vfs.Bytes(format.Fenced(patches[len(patches)-1].Data, fenced)))
	default:
		err = d.write(name, patches)
	}
	defer d.lock()()
	if err == nil {
		delete(d.waiting, name)
	}
	return err
}

func (d *Folder) write(name string, patches format.Patches) error {
	file, err := d.Folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, p := range patches {
		if _, err := file.WriteAt(p.Data, p.At); err != nil {
			return err
		}
	}
	return errors.Join(file.Sync(), d.Sync())
}

// Clear empties the reserve of patches, unless some file lacks them. It deletes one that a snapshot may need as it is.
func (d *Folder) Clear() (deleted bool, err error) {
	defer d.change()()
	if bytes, waiting := d.State(); bytes == 0 || waiting {
		return false, nil
	}
	if err := d.Sync(); err != nil { // for the files that have replaced patched ones
		return false, err
	}
	var file vfs.File
	if d.Shared(format.ReserveName) {
		err = d.Folder.Remove(format.ReserveName)
		deleted = err == nil
	} else if file, err = d.Folder.Open(format.ReserveName); err == nil {
		err = errors.Join(endRow(file, d.end.Start()), file.Close())
	}
	defer d.lock()()
	if err == nil {
		d.end = format.RowEnd{}
		clear(d.named)
	}
	return deleted, err
}

// Renew replaces a reserve that has no patches, and the head's spare, if their blocks cannot be written over.
func (d *Folder) Renew(fill func(vfs.File) error) error {
	return errors.Join(d.renew(format.ReserveName, fill), d.renew(format.SpareHeadName, d.copySpare))
}

func (d *Folder) renew(name string, fill func(vfs.File) error) error {
	const draft = format.ReserveName + vfs.DraftSuffix
	cloned, _ := vfs.Cloned(d.Folder, name)
	if !cloned && !d.Shared(name) && !vfs.IsCopiedOnWrite(d.Folder, name) {
		return nil
	}
	defer d.change()()
	if taken, waiting := d.State(); waiting || taken > 0 && name == format.ReserveName || d.unread {
		return nil
	}
	if err := d.Folder.Remove(draft); err != nil {
		return err
	}
	file, err := d.Folder.Open(draft)
	if err != nil {
		return err
	}
	vfs.WriteInPlace(file)
	if err = errors.Join(fill(file), file.Sync(), file.Close()); err == nil {
		err = d.Folder.Rename(draft, name)
	}
	return errors.Join(err, d.Folder.Remove(draft))
}

// Read implements vfs.Folder.
func (d *Folder) Read(name string) (vfs.File, error) {
	if len(d.waitingFor(name)) > 0 {
		return shown{d, name}, nil
	}
	return d.Folder.Read(name)
}

// Open implements vfs.Folder. The reserve cannot be cut so short that it loses a patch.
func (d *Folder) Open(name string) (vfs.File, error) {
	if err := d.drain(name); err != nil {
		return nil, err
	}
	file, err := d.Folder.Open(name)
	if err != nil || name != format.ReserveName {
		return file, err
	}
	vfs.WriteInPlace(file)
	return reserve{file, d}, nil
}

type reserve struct {
	vfs.File
	folder *Folder
}

func (r reserve) Truncate(size int64) error {
	defer r.folder.change()()
	if taken, _ := r.folder.State(); size < taken {
		return syscall.ENOSPC
	}
	return r.File.Truncate(size)
}

// List implements vfs.Folder.
func (d *Folder) List() (map[string]int64, error) {
	unlock := d.lock()
	waiting := maps.Clone(d.waiting)
	unlock()
	sizes, err := d.Folder.List()
	if err != nil {
		return nil, err
	}
	for name, patches := range waiting {
		sizes[name] = apply(nil, sizes[name], patches).Size()
	}
	return sizes, nil
}

// Rename implements vfs.Folder.
func (d *Folder) Rename(from, to string) error {
	if err := d.drain(from); err != nil {
		return err
	}
	return d.supersede(func() error {
		if _, waiting := d.State(); waiting && to == format.SpareHeadName {
			d.fenced.Store(true)
			_ = d.fence(from, true) // as in setFence
		}
		return d.Folder.Rename(from, to)
	}, from, to)
}

// Remove implements vfs.Folder.
func (d *Folder) Remove(name string) error {
	return d.supersede(func() error { return d.Folder.Remove(name) }, name)
}

// supersede makes a change after which some files' patches no longer count.
func (d *Folder) supersede(do func() error, names ...string) error {
	unlock := d.lock()
	names = slices.DeleteFunc(names, func(name string) bool {
		return !d.named[name] && d.waiting[name] == nil && name != format.SpareHeadName // which a fence or Renew may be changing
	})
	if unlock(); len(names) == 0 {
		return do()
	}
	defer d.change()()
	if err := do(); err != nil {
		return err
	}
	for _, name := range names {
		unlock := d.lock()
		added := d.named[name]
		delete(d.named, name)
		delete(d.waiting, name)
		if unlock(); added && !d.Shared(format.ReserveName) && d.Sync() == nil { // a snapshot may have the file only there
			_ = d.add(format.Patches{{Kind: format.Voids, Name: name}}, 0) // or else a start finds it, as if it had been put back
		}
	}
	return nil
}
