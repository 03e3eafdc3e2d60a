package store

import (
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"floodlight.example/floodlight/internal/store/format"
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
	copied map[string]int64 // nil until the folder is hidden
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
		if h.copied == nil {
			h.copied = map[string]int64{}
			h.logger.Error("the data folder has been moved, or hidden by a disk that was mounted over it; restart the node", "folder", h.dir)
		}
		if err := h.copyOwn(); err != nil {
			h.logger.Error("the next start will not find this run's own messages, which are in the hidden folder", "cause", err)
		}
		return nil
	}
}

func (h *hiding) copyOwn() error {
	if _, err := os.Stat(filepath.Join(h.dir, format.HeadName)); err != nil {
		return err
	}
	to, err := vfs.Lock(h.dir)
	if err != nil {
		return err
	}
	defer to.Close()
	sizes, err := h.folder.List()
	for text, size := range sizes {
		if name, ok := format.ParseName(text); !ok || name.Shelf != format.Own || size == h.copied[text] {
			continue
		}
		failed := vfs.Replace(to, text, func(w io.Writer) error {
			from, err := h.folder.Read(text)
			if err != nil {
				return err
			}
			defer from.Close()
			_, err = io.Copy(w, io.NewSectionReader(from, 0, size))
			return err
		})
		if err = errors.Join(err, failed); failed == nil {
			h.copied[text] = size
		}
	}
	return err
}

// watchPath follows the opening of a real folder.
func (s *Store) watchPath(dir string) {
	dir, _ = filepath.Abs(dir) // or else Stat fails
	if opened, err := os.Stat(dir); err == nil {
		s.hiding = &hiding{dir: dir, opened: opened, folder: s.folder, logger: s.logger}
	}
}

// reviewPath has a sync follow the hiding of the folder, for the messages that were saved before.
func (s *Store) reviewPath() {
	if s.hiding == nil || s.foundHidden {
		return
	}
	s.foundHidden, _ = briefly(s, &s.lookingAtPath, func() (bool, error) { return s.hiding.hidden(), nil })
	s.restless = s.restless || s.foundHidden
	s.copyDue = s.foundHidden
}
