package store

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	mostBlanks = 16
	// mostInodeTries is how often the owner's SOS waits for the chores that free inodes, before it is refused.
	mostInodeTries = 8
)

var errNoInode = errors.New("no file can be made")

// blanksLeftBy says how many a kind of file must leave. The last are for those that soon free another inode, and then
// come those that save an SOS.
func blanksLeftBy(name string) int {
	switch kind, _, _ := strings.Cut(name, "."); kind {
	case format.HeadName, format.SpareHeadName, format.SendersName, format.SpentName, mixedName, "pack":
		return 0
	case format.Keys.String():
		return 1
	case format.Sent.String(), format.Order.String(), format.Own.String():
		return 2
	case format.Log.String():
		return 3
	}
	return mostBlanks / 4 * 3
}

// blanks is a folder that keeps a few empty files. When the disk has no inode for a new file, it renames one of them.
type blanks struct {
	vfs.Folder
	has     [mostBlanks]atomic.Bool
	tries   int         // of the SOS that is waiting
	freed   bool        // some inodes, since the last refill began
	ranOut  atomic.Bool // since it last had them all
	refused atomic.Bool // a file, in that time
}

// blankName is like a draft's, so that no backup has it.
func blankName(i int) string { return fmt.Sprint(reserveName, ".", i, vfs.DraftSuffix) }

// find takes the sizes of the folder's files.
func (b *blanks) find(sizes map[string]int64) {
	for i := range b.has {
		size, there := sizes[blankName(i)]
		b.has[i].Store(there && size == 0)
	}
}

// short reports whether the disk has run out of inodes.
func (b *blanks) short() bool { return b.ranOut.Load() }

func (b *blanks) lacksAny() (lacks bool) {
	for i := range b.has {
		lacks = lacks || !b.has[i].Load()
	}
	return lacks || b.short()
}

func (b *blanks) Open(name string) (vfs.File, error) {
	file, err := b.Folder.Open(name)
	for i := mostBlanks - 1; vfs.IsFull(err) && i >= blanksLeftBy(name); i-- {
		if b.ranOut.Store(true); b.has[i].Swap(false) && !b.Shared(blankName(i)) && b.Rename(blankName(i), name) == nil {
			return b.Folder.Open(name)
		}
	}
	if vfs.IsFull(err) {
		b.refused.Store(true)
		err = fmt.Errorf("%w: %w", errNoInode, err)
	}
	return file, err
}

func (b *blanks) refill() error {
	var lacking []int
	for i := range b.has {
		if !b.has[i].Load() {
			lacking = append(lacking, i)
		}
	}
	for _, i := range lacking { // a snapshot's may have got the bytes of the file that it became
		if err := b.Remove(blankName(i)); err != nil {
			return err
		}
	}
	for _, i := range lacking {
		if err := vfs.Touch(b.Folder, blankName(i)); err != nil {
			return err
		}
		b.has[i].Store(true)
	}
	b.ranOut.Store(false)
	b.refused.Store(false)
	return nil
}

func (s *packer) beginBlanks() {
	if s.block > 1 && s.idle(blanking) && s.blanks.lacksAny() {
		var failed error
		freed := s.blanks.freed
		s.blanks.freed = false
		s.aside(blanking, func() error { failed = s.blanks.refill(); return nil }, func(error) {
			if s.resting[blanking] = failed != nil && !s.blanks.freed; failed != nil && freed {
				s.retrySeals()
			}
		})
	}
}

func (s *packer) freedInodes() { s.resting[blanking], s.blanks.freed = false, true }

// retryFreeing wakes those chores that have failed, and reports false instead if that has not been helping.
func (s *packer) retryFreeing() bool {
	if s.blanks.tries++; s.blanks.tries > mostInodeTries {
		s.blanks.tries = 0
		return false
	}
	s.resting, s.mayBegin = [lanes]bool{}, true
	s.retrySeals()
	return true
}
