package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	homeName  = "home" // where the key was made, or has last signed
	homeMagic = "floodlight home\n"

	unknownCursor = math.MaxUint64
)

// readHead takes either copy of the head, or else makes one for the files that there are.
func (s *Store) readHead(sizes map[string]int64, files []segment.File) (format.Head, error) {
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
			s.found.headDigest.Store(format.Digest(format.Small(format.HeadMagic, version, value)))
		case !errors.Is(err, format.ErrDamaged) && !errors.Is(err, fs.ErrNotExist):
			unread = err
		}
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

// startAgain comes before the numbers of a failed sync are used again. A copy of the folder may have what that
// wrote, so what follows is another history, with files and cursors of its own.
func (s *Store) startAgain() {
	s.closeSegment()
	for _, p := range s.open().parts { // a segment that has no more than a loose seal begins again
		s.remove(s.open(), p)
	}
	for _, a := range s.appending {
		if a != nil && a.file != nil {
			a.bytes, a.stale = 0, true
		}
	}
	s.closeAppending()
	line := s.head.Line
	if s.start() != s.named { // it has had no good sync
		line = line[:len(line)-1]
	}
	s.head.Line = append(slices.Clip(line), format.Start{ID: format.NewID(), Segment: s.open().Segment, From: s.End()})
	s.starts[s.start()] = true
	var files []segment.File
	for _, g := range s.segments {
		files = append(files, g.files()...)
	}
	for _, r := range s.runs {
		files = append(files, r.File)
	}
	s.pruneLine(files, format.MostStarts)
	s.line.Store(new(s.head.Line))
	s.undone = false
}

// namer is the start that names a file which cannot wait for the head. After a kill, one that the head on the disk
// lacks would pass for another history's.
func (s *Store) namer() uint64 {
	if line := s.head.Line; s.headDue && len(line) > 1 {
		return line[len(line)-2].ID
	}
	return s.named
}

// foundFiles is what a start has found. A killed node or a restore may have left it only in the kernel's cache.
type foundFiles struct {
	folder vfs.Folder
	synced atomic.Bool

	headDigest atomic.Int64 // of the last that was read, written or parked
}

// secure must work once before anything is built on those files, or deleted because of them.
func (f *foundFiles) secure() error {
	if f.synced.Load() {
		return nil
	}
	if err := errors.Join(f.folder.SyncFiles(), f.folder.Sync()); err != nil {
		return fmt.Errorf("%w: %w", inbox.ErrNeverSynced, err)
	}
	f.synced.Store(true)
	return nil
}

func (f *foundFiles) writeHead(head format.Head) error {
	if err := f.secure(); err != nil {
		return err
	}
	err := head.Write(f.folder)
	if err == nil {
		f.headDigest.Store(format.Digest(head.Bytes()))
	}
	return err
}

// pruneLine drops the starts that wrote nothing, and old ones that have no files left. It spares the latest few.
func (s *Store) pruneLine(files []segment.File, spared int) {
	writers := map[uint64]bool{}
	for _, f := range files {
		writers[f.Start] = true
	}
	var line []format.Start
	for i, start := range s.head.Line {
		last := i >= len(s.head.Line)-spared
		idle := !last && start.Segment == s.head.Line[i+1].Segment && uint64(start.From) >= s.head.Base
		bounds := i > 0 && writers[s.head.Line[i-1].ID] // it says where that one's files end
		if last || writers[start.ID] || !idle && (bounds || len(s.head.Line)-i <= format.MostStarts || i == 0) {
			line = append(line, start)
		}
	}
	s.head.Line = line
}

// checkUnused fails if a folder with no head has a file that the store would replace, and nothing to show
// that a node made it. A first start writes the key before any other, so an interrupted one passes.
func (s *Store) checkUnused(sizes map[string]int64, files []segment.File) error {
	taken := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		return sizes[name] == 0 || !isStoreName(name) || name == identity.Name+vfs.DraftSuffix
	})
	if len(taken) == 0 || len(files) > 0 || slices.ContainsFunc(taken, s.hasMagic) {
		return nil
	}
	const text = "%w, or is another program's: a node would write over the file %q, and there is no key beside it"
	return fmt.Errorf(text, ErrDamaged, taken[0])
}

func (s *Store) hasMagic(name string) bool {
	file, err := s.folder.Read(name)
	if err != nil {
		return false
	}
	defer file.Close()
	b := make([]byte, len(format.MagicPrefix))
	_, err = file.ReadAt(b, 0)
	return err == nil && bytes.Equal(b, []byte(format.MagicPrefix))
}

// isStoreName reports whether the store may write, rename or remove a file.
func isStoreName(name string) bool {
	name = strings.TrimSuffix(name, vfs.DraftSuffix)
	_, once := format.ParseName(strings.TrimPrefix(name, asidePrefix))
	small := []string{format.HeadName, format.SpareHeadName, format.SendersName, homeName, reserveName, mixedName, pinchedName, format.SpentName, format.RestoredName}
	return once || pack.IsName(name) || slices.Contains(small, name) || identity.IsName(name)
}

// makePrivate mends the modes that a copy of a folder may have lost, once that is known to be a node's.
// Some file systems have none, which is no reason to stop.
func (s *Store) makePrivate(dir string) {
	_ = os.RemoveAll(filepath.Join(dir, format.StageName)) // a restore that was killed has left a backup's files, and its key
	sizes, _ := s.folder.List()
	for name := range sizes {
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); err == nil && isStoreName(name) && info.Mode().IsRegular() && info.Mode().Perm() != 0o600 {
			_ = os.Chmod(path, 0o600)
		}
	}
}

// IsIn reports whether a store has been opened in a real folder.
func IsIn(dir string) bool {
	return slices.ContainsFunc([]string{format.SpareHeadName, identity.Name}, func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err == nil && info.Size() > 0
	})
}

// Name tells this history from every other but its copies. It outlives a new key, and does not reveal the secret.
func (s *Store) Name() [16]byte {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("floodlight log name"), s.head.Secret))
	return [16]byte(sum[:])
}

// Starts says which start of the node wrote each stretch of history. Two histories can part only at a start,
// so those that agree on the one that led up to a place agree on all before it.
type Starts struct {
	name uint64
	line *atomic.Pointer[[]format.Start]
	cuts []format.Cut
}

// Starts may be used beside any call. What it says of synced history never changes.
func (s *Store) Starts() Starts {
	name := s.Name()
	return Starts{binary.LittleEndian.Uint64(name[:]), &s.line, s.head.Cuts}
}

// Before stands for all of history before a place, unless that is from before the first start that was noted.
func (s Starts) Before(at inbox.Cursor) (check uint64, noted bool) {
	for _, start := range slices.Backward(*s.line.Load()) {
		if start.From < at {
			return s.name ^ start.ID ^ s.cutsBefore(at), true
		}
	}
	return 0, false
}

// cutsBefore makes another history of all after a cut. What that took is fetched again, and a follower may have it.
func (s Starts) cutsBefore(at inbox.Cursor) (check uint64) {
	for _, cut := range s.cuts {
		if cut.From < uint64(at) {
			check ^= format.Mix(format.Mix(cut.From) + cut.Bytes)
		}
	}
	return check
}

// Home returns what SetHome was last given, if that had this length, or else nil.
func (s *Store) Home(length int) []byte {
	if home, _, _ := format.ReadSmall(s.folder, homeName, homeMagic); len(home) == length {
		return home
	}
	return nil
}

// SetHome records a place durably. On a disk that has hung that is done once it answers, and no error is known.
func (s *Store) SetHome(place []byte) error {
	before := s.homeWritten
	written := begin(func() (struct{}, error) {
		if before != nil {
			<-before
		}
		return struct{}{}, format.WriteSmall(s.folder, homeName, homeMagic, place)
	})
	if s.homeWritten = written.done; s.wake == nil {
		<-written.done
	} else if !written.endsWithin(stallWait) {
		return nil
	}
	return written.err
}

// NewIdentity writes a new key beside the store's calls, which go on with the old one. Tidy then changes over
// and calls then, unless the store is closing. After an error, Identity is as before.
func (s *Store) NewIdentity(then func(error)) {
	if s.busy[rekeying] > 0 {
		return
	}
	var next *identity.Keys
	var err error // which is not the chore's, since nothing tries again
	keys := s.Keys
	s.aside(rekeying, func() error { next, err = keys.Renewed(); return nil }, func(error) {
		if s.Keys = next; !s.closing {
			then(err)
		}
	})
}
