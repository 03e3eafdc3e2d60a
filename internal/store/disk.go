package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/refuge"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A start tells a disk that is resetting from one that has lost data by trying again.
const (
	retryPause    = 100 * time.Millisecond
	startPatience = briefRounds * time.Second
	// adoptedAtStart bounds the others' messages that a start waits for. The rest come back while the node runs.
	adoptedAtStart = 32 << 20
	// mergedAtStart bounds each merge that a start waits for, since a large one can take seconds. A node that is
	// stopped again at once makes no others, and each start adds a run.
	mergedAtStart = 1 << 20
)

// disk reads the folder for the store's calls, none of which a bad disk may hold up for long.
type disk struct {
	agenda
	clock  func() time.Time
	logger *slog.Logger

	folder *vfs.Pool
	blanks *blanks
	refuge *refuge.Folder
	packs  *pack.Folder
	block  int64 // in bytes
	found  foundFiles
	litter []litter

	unloaded    map[string]error // the packs that the start could not read, and why
	outage      patience         // see awaitDisk
	homeWritten chan struct{}    // closed when the latest SetHome has ended

	late     []*lateRead
	buffer   []byte        // for the next read, unless a late one has taken it
	lateAt   int           // the last round in which one was begun, or under way
	wasted   time.Duration // on reads that failed or were slow in this round, since many add up
	probe    *task[[]byte] // see diskAnswers
	someDead bool          // a file has had a dead sector since the start
	trying   bool
	cutShort error // why the present reader has stopped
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

// isStoreName reports whether the store may write, rename or remove a file.
func isStoreName(name string) bool {
	name = strings.TrimSuffix(name, vfs.DraftSuffix)
	_, once := format.ParseName(strings.TrimPrefix(name, asidePrefix))
	small := []string{format.HeadName, format.SpareHeadName, format.SendersName, homeName, reserveName, mixedName, pinchedName, format.SpentName, format.RestoredName}
	return once || pack.IsName(name) || slices.Contains(small, name) || identity.IsName(name)
}

// makePrivate mends the modes that a copy of a folder may have lost, once that is known to be a node's.
// Some file systems have none, which is no reason to stop.
func (s *disk) makePrivate(dir string) {
	_ = os.RemoveAll(filepath.Join(dir, format.StageName)) // a restore that was killed has left a backup's files, and its key
	sizes, _ := s.folder.List()
	for name := range sizes {
		path := filepath.Join(dir, name)
		if info, err := os.Stat(path); err == nil && isStoreName(name) && info.Mode().IsRegular() && info.Mode().Perm() != 0o600 {
			_ = os.Chmod(path, 0o600)
		}
	}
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

// lostPacks counts those that still show no member. As with any file, a read must fail for a while to be damage.
func (s *disk) lostPacks() (lost int) {
	for name, cause := range s.unloaded {
		if !s.packs.Knows(name) && (errors.Is(cause, ErrDamaged) || s.round >= deadRounds) {
			lost++
		}
	}
	return lost
}

// lacksAPack reports whether one is there, and has yet to be loaded.
func (s *disk) lacksAPack() bool {
	for name := range s.unloaded {
		if !s.packs.Knows(name) {
			return true
		}
	}
	return false
}

func (s *disk) inBlocks(bytes int64) int64 { return (bytes + s.block - 1) / s.block * s.block }

// litter is a file that no longer counts.
type litter struct {
	name  string
	bytes int64
	aside bool // it is to be kept under another name
	tries int  // that have failed, on a disk that took other writes
	last  bool // it goes only once those before it have durably gone
}

func (s *disk) litterBytes() (bytes int64) {
	for _, l := range s.litter {
		bytes += l.bytes
	}
	return bytes
}

// isLitter reports whether a file is about to be deleted, so that its name must not be used.
func (s *disk) isLitter(name format.Name) bool {
	return slices.ContainsFunc(s.litter, func(l litter) bool { return l.name == name.String() })
}

// patience is the time that a start may still spend on reads that fail, each of which can take seconds.
type patience time.Duration

// allows takes the beginning of a try that has failed. It pauses and reports true if there is time for another.
func (p *patience) allows(began time.Time) bool {
	if *p -= patience(time.Since(began) + retryPause); *p < 0 {
		return false
	}
	time.Sleep(retryPause)
	return true
}

// awaitDisk follows a failed read at a start, and reports whether it has waited. While the head cannot be read either,
// the failure shows no dead sector. A start waits so for a minute in all.
func (s *disk) awaitDisk() (waited bool) {
	for ; ; waited = true {
		began := time.Now()
		for _, name := range []string{format.HeadName, format.SpareHeadName} {
			if _, _, err := format.ReadSmall(s.folder, name, format.HeadMagic); err == nil || errors.Is(err, ErrDamaged) {
				return waited
			}
		}
		if !s.outage.allows(began) {
			return waited
		}
	}
}

// mayRetry is allows, but for a disk that does not answer at all.
func (s *disk) mayRetry(retries *patience, began time.Time) bool {
	return s.awaitDisk() || retries.allows(began)
}

// readPatiently returns a file's messages, and reports whether all of it could be read.
func (s *disk) readPatiently(f segment.File, retries *patience) (found []segment.Stored, whole bool) {
	for {
		began := time.Now()
		reader := segment.Reader{Folder: s.folder, Tries: 2}
		found = nil
		for m := range reader.Messages([]segment.File{f}, unknownCursor) {
			found = append(found, m)
		}
		if whole = reader.Err == nil && len(reader.Dead) == 0; whole || !s.mayRetry(retries, began) {
			return found, whole
		}
	}
}

func (s *disk) unixSeconds() uint32 { return uint32(min(max(s.clock().Unix(), 1), math.MaxUint32)) }
