package store

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A node may start just before its disk is mounted. It keeps to the folder that it has opened, but its next start
// finds the one on the disk. So it leaves copies of its own messages there, which that start takes in as foreign.

// hiding looks after that. Only syncs change it.
type hiding struct {
	dir    string
	opened fs.FileInfo
	folder vfs.Folder
	logger *slog.Logger
	warned bool

	mountedOver func() bool
	founding    bool // the path had no node's folder, and has yet to get a whole one
}

// hidden reports whether the path leads to the folder no longer.
func (h *hiding) hidden() bool {
	now, err := os.Stat(h.dir)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(h.opened, now)
}

// after adds to a sync. Its messages are saved whether or not they can be copied.
func (h *hiding) after(sync func() error) func() error {
	return func() error {
		if err := sync(); err != nil || !h.hidden() {
			return err
		}
		if !h.warned {
			h.warned = true
			h.logger.Error("the data folder has been moved, or hidden by a disk that was mounted over it; restart the node", "folder", h.dir)
		}
		if err := h.copyOwn(); err != nil {
			h.logger.Error("the next start will not find this run's own messages, which are in the hidden folder", "cause", err)
		}
		return nil
	}
}

func (h *hiding) copyOwn() error {
	h.founding = h.founding || isVacant(h.dir) && h.mountedOver()
	if _, err := os.Stat(filepath.Join(h.dir, format.HeadName)); err != nil && !h.founding {
		return err
	}
	to, err := vfs.Lock(h.dir)
	if err != nil {
		return err
	}
	defer to.Close()
	theirs, err := to.List() // which may be longer, if the hidden folder is an earlier copy of the disk's
	if err != nil {
		return err
	}
	sizes, err := h.folder.List()
	if err == nil && h.founding {
		err = h.found(to, sizes)
	}
	if err != nil {
		return err
	}
	err = h.lendKey(to, theirs)
	for text, size := range sizes {
		if name, ok := format.ParseName(text); ok && name.Shelf == format.Own && size > theirs[text] {
			err = errors.Join(err, h.copy(to, text, size))
		}
	}
	return err
}

// lendKey lets the folder at the path end this run's calls.
func (h *hiding) lendKey(to vfs.Folder, theirs map[string]int64) error {
	data := identity.Present(func(name string) []byte {
		file, err := h.folder.Read(name)
		if err != nil {
			return nil
		}
		defer file.Close()
		data, _ := io.ReadAll(io.NewSectionReader(file, 0, format.MaxRecordBytes)) // or else it is no key
		return data
	})
	key := identity.Public(data)
	if key == nil || key.Equal(identity.In(h.dir)) || theirs[identity.GuestName(key)] > 0 {
		return nil
	}
	return vfs.Replace(to, identity.GuestName(key), vfs.Bytes(data))
}

// found makes a folder with the node's keys, and no history.
func (h *hiding) found(to vfs.Folder, sizes map[string]int64) error {
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if identity.IsName(name) {
			if err := h.copy(to, name, sizes[name]); err != nil {
				return err
			}
		}
	}
	err := newHead().Write(to)
	h.founding = err != nil
	return err
}

func (h *hiding) copy(to vfs.Folder, name string, size int64) error {
	return vfs.Replace(to, name, func(w io.Writer) error {
		from, err := h.folder.Read(name)
		if err != nil {
			return err
		}
		defer from.Close()
		_, err = io.Copy(w, io.NewSectionReader(from, 0, size))
		return err
	})
}

// isVacant reports whether a path leads to nothing, or to what a new disk has.
func isVacant(dir string) bool {
	entries, err := os.ReadDir(dir)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != "lost+found" })
}

// passesOntoAnotherDisk tells a mount from a folder that was moved or wiped, and from a disk that was unmounted.
// In those cases nobody wants the key at the path.
func (h *hiding) passesOntoAnotherDisk() bool {
	passed := false
	for dir := h.dir; ; dir = filepath.Dir(dir) {
		if info, err := os.Stat(dir); err == nil && vfs.Device(info) == vfs.Device(h.opened) {
			return passed
		} else if passed = passed || err == nil; filepath.Dir(dir) == dir {
			return false
		}
	}
}

// watchPath follows the opening of a real folder.
func (s *syncer) watchPath(dir string) {
	dir, _ = filepath.Abs(dir) // or else Stat fails
	if opened, err := os.Stat(dir); err == nil {
		s.hiding = &hiding{dir: dir, opened: opened, folder: s.folder, logger: s.logger}
		s.hiding.mountedOver = s.hiding.passesOntoAnotherDisk
	}
}

// reviewPath has a sync follow the hiding of the folder, for the messages that were saved before.
func (s *syncer) reviewPath() {
	if s.hiding == nil || s.foundHidden {
		return
	}
	s.foundHidden, _ = briefly(&s.disk, &s.lookingAtPath, func() (bool, error) { return s.hiding.hidden(), nil })
	s.restless = s.restless || s.foundHidden
	s.copyDue = s.foundHidden
}
