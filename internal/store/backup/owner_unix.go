//go:build unix

package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"floodlight.example/floodlight/internal/store/identity"
)

// owner is the user whose node has a folder in which root is working. It is nil in any other case.
type owner struct{ user, group int }

func ownerOf(dir string) *owner {
	for _, path := range []string{filepath.Join(dir, identity.Name), dir} {
		if info, err := os.Stat(path); err == nil && os.Geteuid() == 0 {
			if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Uid != 0 {
				return &owner{int(stat.Uid), int(stat.Gid)}
			}
		}
	}
	return nil
}

// OtherOwner returns whose a folder is, if root is running this and it is not root's.
func OtherOwner(dir string) (user int, other bool) {
	if o := ownerOf(dir); o != nil {
		return o.user, true
	}
	return 0, false
}

func (o *owner) take(file *os.File) error {
	if o == nil {
		return nil
	}
	return file.Chown(o.user, o.group)
}

// takeAll durably gives the owner whatever root has made in a folder.
func (o *owner) takeAll(dir string) error {
	if o == nil {
		return nil
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, _ error) error {
		info, err := root.Lstat(name)
		if err == nil && info.IsDir() && (name == "lost+found" || info.Name() == stageName) {
			return fs.SkipDir
		} else if err != nil || !isRoots(info) {
			return nil
		}
		file, err := root.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		if opened, err := file.Stat(); err != nil || !os.SameFile(opened, info) {
			return err
		}
		return errors.Join(o.take(file), file.Sync())
	})
}

// isRoots is false for a file with another name, which may be one of the system's that the owner has linked here.
func isRoots(info fs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Uid == 0 && (info.IsDir() || info.Mode().IsRegular() && stat.Nlink == 1)
}
