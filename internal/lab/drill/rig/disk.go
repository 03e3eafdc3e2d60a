//go:build unix

package rig

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Folder is a phone's data folder.
func (r *Rig) Folder(phone int) string { return r.path(phone, "") }

// Wipe empties the disk of a phone that is switched off.
func (r *Rig) Wipe(phone int) error {
	return errors.Join(os.RemoveAll(r.Folder(phone)), Sync(r.Dir))
}

// Backup copies a phone's disk aside. Its node, if it has one, stands still meanwhile, so that the copy
// is of one instant.
func (r *Rig) Backup(phone int, node *Node) error {
	if node != nil && !node.paused {
		node.freeze(true)
		defer node.freeze(false)
	}
	return r.replace(r.path(phone, ".backup"), r.Folder(phone))
}

// Restore puts back the last backup of a phone that is switched off.
func (r *Rig) Restore(phone int) error { return r.replace(r.Folder(phone), r.path(phone, ".backup")) }

// replace makes one folder a durable copy of another, with the same permissions. A missing one is empty.
func (r *Rig) replace(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return Sync(r.Dir)
	}
	source := os.DirFS(from)
	if err := os.CopyFS(to, source); err != nil {
		return err
	}
	err := fs.WalkDir(source, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := fs.Stat(source, name)
		if err != nil {
			return err
		}
		path := filepath.Join(to, name)
		return errors.Join(os.Chmod(path, info.Mode().Perm()), Sync(path))
	})
	return errors.Join(err, Sync(r.Dir))
}

// Sync makes a file, or a folder's list of names, durable.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
