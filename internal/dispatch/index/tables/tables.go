// Package tables keeps a few sorted tables that can always be made again from something else.
//
// Changes go to memory, and Save writes them to an SQLite file in the background. Readers see both
// together, so a disk that is full or slow changes no answer and holds up no reader.
package tables

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// ErrDamaged says that the file gave nonsense. Intact is false from then on, until Clear.
var ErrDamaged = errors.New("the index's file is damaged")

// Table names a table. The last value is not to be used.
type Table byte

// Key orders the entries of a table.
type Key struct{ A, B uint64 }

func (k Key) compare(other Key) int {
	if k.A != other.A {
		return cmp.Compare(k.A, other.A)
	}
	return cmp.Compare(k.B, other.B)
}

// change is an entry that the file may not have yet.
type change struct {
	table Table
	turn  uint32 // how many saves had begun
	key   Key
	value []byte // nil if the entry was deleted
}

// bytes is the memory that a change takes, in a tree whose nodes are half full.
func (c change) bytes() int { return 120 + cap(c.value) }

func newChanges() *btree.BTreeG[change] {
	return btree.NewBTreeGOptions(func(a, b change) bool {
		return a.table < b.table || a.table == b.table && a.key.compare(b.key) < 0
	}, btree.Options{NoLocks: true})
}

// Set is the tables of one file. Its owner calls its methods in turn, but each Tx that Begin has
// given can be read meanwhile.
type Set struct {
	home    file // before it exists
	damaged atomic.Bool
	saver   sync.WaitGroup
	saved   chan struct{} // closed when the latest Save has ended
	// Scratch may be set before the first Save.
	Scratch Scratch

	mu      sync.Mutex // against the saver
	file    file
	changes *btree.BTreeG[change] // replaced and never edited, since readers share it
	unsaved int                   // about the bytes of the changes since a save last began
	held    int                   // and of all the changes
	turn    uint32
	saving  bool
}

// Open takes up the file at a path if it is exactly as Save left it, and otherwise starts empty.
// With no path, all stays in memory. claim is asked before the file grows to a size.
func Open(path string, claim func(bytes int64) bool) *Set {
	s := &Set{changes: newChanges(), home: file{path: path, claim: claim}}
	s.file = s.home
	s.file.reopen()
	return s
}

// Intact reports whether the file is still this Set's alone, and has given nothing but sense.
func (s *Set) Intact() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.damaged.Load() && (s.saving || s.file.intact())
}

// OnDisk reports whether there is a file.
func (s *Set) OnDisk() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.db != nil
}

// Unsaved is about how much memory the changes since the last Save take.
func (s *Set) Unsaved() int { return s.unsaved }

// Held is about how much memory all changes take that no file has yet.
func (s *Set) Held() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.held
}

// HasPath reports whether Open was given one.
func (s *Set) HasPath() bool { return s.home.path != "" }

// Wait returns once no Save is under way.
func (s *Set) Wait() { s.saver.Wait() }

// Saved is closed once the Save that is under way has ended. It is nil before the first.
func (s *Set) Saved() <-chan struct{} { return s.saved }

// Clear empties the tables and deletes the file. It waits for their readers.
func (s *Set) Clear() {
	s.saver.Wait()
	s.file.remove()
	s.file, s.changes, s.unsaved, s.held = s.home, newChanges(), 0, 0
	s.damaged.Store(false)
}

// Close waits for a Save and for the readers. What was not saved is lost.
func (s *Set) Close() {
	s.saver.Wait()
	if s.Intact() {
		s.file.close()
	} else {
		s.file.remove()
	}
}

// Begin returns the tables as they are now. Call its Run, once.
func (s *Set) Begin() *Tx {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.begin()
}

func (s *Set) begin() *Tx {
	tx := &Tx{set: s, changes: s.changes, idle: map[Table]*cursor{}}
	if s.file.db != nil {
		tx.db, tx.readers = s.file.db, s.file.db.readers
		tx.readers.Add(1)
	}
	return tx
}

// Update makes all of f's changes, or none if it fails.
func (s *Set) Update(f func(*Tx) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	tx := s.begin()
	tx.changes = s.changes.Copy()
	err := tx.Run(func() error { return f(tx) })
	if err == nil {
		s.changes, s.unsaved, s.held = tx.changes, s.unsaved+tx.bytes, s.held+tx.bytes-tx.freed
	}
	return err
}

// Saving reports whether a Save is under way.
func (s *Set) Saving() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saving
}

// Save waits for the one before, and begins to write the changes. If that fails they stay in
// memory for the next.
//
// The file keeps no old versions. A Tx that begins from now on has all of these changes, which hide
// whatever the file says of their keys meanwhile. So the writing only has to wait for those that began earlier.
func (s *Set) Save() {
	s.saver.Wait()
	if s.unsaved = 0; s.file.path == "" || s.changes.Len() == 0 || !s.Intact() {
		return
	}
	f, changes, mayMove := s.file, s.changes, s.Scratch.Dir != "" && !s.file.nameless && s.held > s.Scratch.Bytes
	saved := make(chan struct{})
	s.saving, s.saved, s.turn = true, saved, s.turn+1
	earlier := new(readers)
	if f.db != nil {
		earlier, f.db.readers = f.db.readers, earlier
	}
	s.saver.Go(func() {
		defer close(saved)
		earlier.finish()
		err := f.save(changes)
		if err != nil && mayMove && !errors.Is(err, ErrDamaged) {
			if moved, failed := s.Scratch.moved(f, changes); failed == nil {
				left := f
				defer left.remove() // which waits for its readers
				f, err = moved, nil
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.file, s.saving = f, false; err == nil {
			s.forgetSaved()
		} else if errors.Is(err, ErrDamaged) {
			s.damaged.Store(true)
		}
	})
}

func (s *Set) forgetSaved() {
	rest := newChanges()
	s.held = 0
	s.changes.Scan(func(c change) bool {
		if c.turn == s.turn {
			rest.Load(c)
			s.held += c.bytes()
		}
		return true
	})
	s.changes = rest
}
