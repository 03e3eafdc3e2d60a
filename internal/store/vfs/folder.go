package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"
)

const lockName = "lock"

// osFolder holds a real folder by its handle. Its path may come to lead elsewhere, as when a disk is mounted over it.
type osFolder struct {
	root  *os.Root
	dir   *os.File
	locks [2]*flock.Flock
}

// locksOf returns the lock on a folder itself, which outlasts the removal of any file, and that on a file in it.
// Some systems cannot lock a folder, and earlier releases know only the file.
func locksOf(dir string, fileFlag int) [2]*flock.Flock {
	return [2]*flock.Flock{flock.New(dir, flock.SetFlag(os.O_RDONLY)), flock.New(filepath.Join(dir, lockName), flock.SetFlag(fileFlag))}
}

// Lock makes a real folder if it is absent, and holds it until Close or the end of the process.
func Lock(dir string) (Folder, error) {
	if err := MakeDir(filepath.Clean(dir)); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	d := osFolder{root: root, locks: locksOf(dir, os.O_CREATE|os.O_RDWR)}
	if d.dir, err = root.Open("."); err == nil {
		err = d.lock()
	}
	if err != nil {
		_ = d.Close()
		return nil, err
	}
	return d, nil
}

func (d *osFolder) lock() error {
	folderHeld, err := d.locks[0].TryLock()
	if err == nil && !folderHeld {
		return ErrLocked
	}
	if exists, _ := d.Exists(lockName); !exists {
		syncParents(d.root.Name())
	}
	held, err := d.locks[1].TryLock()
	if errors.Is(err, syscall.EROFS) {
		d.locks[1] = locksOf(d.root.Name(), os.O_RDONLY)[1]
		if held, err = d.locks[1].TryLock(); folderHeld && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if folderHeld && IsBadInode(err) {
		return nil
	} else if err != nil || held {
		return err
	}
	return ErrLocked
}

// InUse reports whether some process holds a real folder.
func InUse(dir string) (used bool) {
	for _, lock := range locksOf(dir, os.O_RDONLY) {
		free, err := lock.TryRLock()
		used = used || err == nil && !free
		_ = lock.Close()
	}
	return used
}

func (d osFolder) Close() error {
	return errors.Join(d.locks[1].Close(), d.locks[0].Close(), d.dir.Close(), d.root.Close())
}

// target is where a file is that was moved to another disk, and left a symbolic link. It is empty for any other.
func (d osFolder) target(name string) string {
	to, err := d.root.Readlink(name)
	if err != nil || filepath.IsAbs(to) {
		return to
	}
	return d.root.Name() + string(filepath.Separator) + to // not cleaned, since the folder's path may have links too
}

func (d osFolder) stat(name string) (fs.FileInfo, error) {
	if to := d.target(name); to != "" {
		return os.Stat(to)
	}
	return d.root.Lstat(name)
}

func (d osFolder) Open(name string) (File, error) {
	if to := d.target(name); to != "" { // its disk may be away, and an empty file must not stand in for it
		return writable(opened(os.OpenFile(to, os.O_RDWR, 0)))
	}
	return writable(opened(d.root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)))
}

func (d osFolder) Read(name string) (File, error) {
	f, err := d.root.Open(name)
	if err != nil && d.target(name) != "" {
		f, err = os.Open(d.target(name))
	}
	return opened(f, err)
}

func opened(f *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return newFile(f), nil
}

func (d osFolder) Exists(name string) (bool, error) {
	_, err := d.root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, err
}

func (d osFolder) List() (map[string]int64, error) {
	dir, err := d.root.Open(".")
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0) // ReadDir stops at the first that it cannot look at
	sizes, bad := map[string]int64{}, Unlisted{}
	for _, name := range names {
		switch info, infoErr := d.stat(name); {
		case infoErr == nil:
			sizes[name] = info.Size()
		case d.target(name) != "": // which Open will fail on
			sizes[name] = 0
		case !errors.Is(infoErr, fs.ErrNotExist):
			bad[name] = infoErr
		}
	}
	if err == nil && len(bad) > 0 {
		return sizes, bad
	}
	return sizes, err
}

func (d osFolder) Shared(name string) bool {
	info, err := d.root.Lstat(name)
	return err == nil && (info.Mode().IsRegular() && links(info) > 1 || info.Mode().Type() == fs.ModeSymlink)
}

func (d osFolder) Rename(from, to string) error { return d.root.Rename(from, to) }

func (d osFolder) Remove(name string) error {
	if err := d.root.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// BlockBytes is that of nearly every disk. What ZFS and network disks report is far more than a small file takes.
func (osFolder) BlockBytes() int64 { return 4 << 10 }

func (d osFolder) Sync() error { return syncNames(d.dir) }

type osFile struct {
	*os.File
	reads  *atomic.Int32 // how its file system reads, as far as ReadCached has found out
	linked bool          // when it was opened for writing
}

// newFile has a file block, since Close waits for a read that hangs in one that Go can poll, as it can those of FUSE.
func newFile(f *os.File) osFile {
	f.Fd()
	return osFile{File: f, reads: new(atomic.Int32)}
}

func (f osFile) Size() (int64, error) { return f.Seek(0, io.SeekEnd) }
