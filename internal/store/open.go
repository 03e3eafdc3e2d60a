package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// readHead takes either copy of the head, or else makes one for the files that there are.
func (s *starter) readHead(sizes map[string]int64, files []segment.File) (format.Head, error) {
	var sound []byte
	var unread error
	for _, name := range []string{format.SpareHeadName, format.HeadName} {
		switch value, version, err := format.ReadSmall(s.folder, name, format.HeadMagic); {
		case errors.Is(err, format.ErrNewer):
			return format.Head{}, err
		case err == nil && version < format.Version:
			return format.Head{}, fmt.Errorf("%w: it has not been brought up from version %d", ErrDamaged, version)
		case err == nil:
			sound = value
			s.outage = patience(deadRounds * time.Second)
		case !errors.Is(err, format.ErrDamaged) && !errors.Is(err, fs.ErrNotExist):
			unread = err
		}
	}
	if value, _, err := format.ParseSmall(s.own.Head(), format.HeadMagic); err == nil {
		sound = value
	}
	switch {
	case sound != nil:
		return format.Decode[format.Head](sound), nil
	case unread != nil:
		return format.Head{}, fmt.Errorf("%w: its head cannot be read: %w", ErrDamaged, unread)
	case len(files) > 0:
		s.logger.Warn("both copies of the folder's head were damaged, and are made again from the names of its files")
	}
	head := newHead()
	head.Line = lineOf(files)
	return head, s.checkUnused(sizes, files)
}

func newHead() format.Head { return format.Head{Secret: format.NewID(), First: 1, Last: 1, Base: 1} }

// lineOf finds a line of starts that leads to all of some files. There is none if two logs have one place.
func lineOf(files []segment.File) (line []format.Start) {
	ends, logs := map[uint64]uint64{}, map[uint64]bool{}
	for _, f := range files {
		if f.Shelf == format.Log && logs[f.Segment] {
			return nil
		}
		logs[f.Segment] = logs[f.Segment] || f.Shelf == format.Log
		if ends[f.Start] = max(ends[f.Start], f.Segment+1); f.Shelf == format.Keys {
			ends[f.Start] = max(ends[f.Start], f.Extra)
		}
	}
	var first uint64
	for _, id := range slices.SortedFunc(maps.Keys(ends), func(a, b uint64) int { return cmp.Compare(ends[a], ends[b]) }) {
		line, first = append(line, format.Start{ID: id, Segment: first}), ends[id]
	}
	return line
}

// checkUnused fails if a folder with no head has a file that the store would replace, and nothing to show
// that a node made it. A first start writes the key before any other, so an interrupted one passes.
func (s *starter) checkUnused(sizes map[string]int64, files []segment.File) error {
	taken := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		return sizes[name] == 0 || !isStoreName(name) || name == identity.Name+vfs.DraftSuffix
	})
	if len(taken) == 0 || len(files) > 0 || slices.ContainsFunc(taken, s.hasMagic) {
		return nil
	}
	const text = "%w, or is another program's: a node would write over the file %q, and there is no key beside it"
	return fmt.Errorf(text, ErrDamaged, taken[0])
}

func (s *starter) hasMagic(name string) bool {
	file, err := s.folder.Read(name)
	if err != nil {
		return false
	}
	defer file.Close()
	b := make([]byte, len(format.MagicPrefix))
	_, err = file.ReadAt(b, 0)
	return err == nil && bytes.Equal(b, []byte(format.MagicPrefix))
}

// list returns the files of the folder, with those in its logs of own messages.
func (s *starter) list() (sizes map[string]int64, err error) {
	if sizes, err = s.folder.List(); err != nil {
		return nil, err
	}
	retries := patience(startPatience)
	s.unloaded = map[string]error{}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		for began := time.Now(); ownlog.IsName(name) && s.own.Load(name, false) != nil; began = time.Now() {
			if !retries.allows(began) {
				if err := s.own.Load(name, true); err != nil {
					s.unloaded[name] = err
					s.logger.Error("a file of the node's own messages cannot be read, and will be tried again", "file", name, "cause", err)
				}
				break
			}
		}
	}
	return s.folder.List()
}
