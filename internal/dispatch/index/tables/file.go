package tables

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tidwall/btree"
)

const (
	slackBytes = 512 << 10
	entryBytes = 16 // about what a block adds to a value
)

var errNoRoom = errors.New("the index may not grow")

// file is a database with a seal beside it, which says how the file system described the file
// after the last write. A copy that was made during a save could pass for sound, and a write would go
// through a hard link into a backup. Copying, linking, overwriting and deleting all break the seal,
// and then the file is never parsed.
type file struct {
	path    string
	claim   func(bytes int64) bool
	db      *database // nil until there is a file
	seal    string
	claimed int64
	// nameless is for a file of Scratch, which nothing else can reach, and which needs no seal and no sync.
	nameless bool
}

func (f *file) sealPath() string { return f.path + ".seal" }

func (f *file) intact() bool {
	return f.db == nil || f.nameless || f.seal != "" && describe(f.path) == f.seal
}

func (f *file) reseal() {
	if f.nameless {
		return
	}
	f.seal = describe(f.path)
	_ = os.Remove(f.sealPath())                           // it may be linked too
	_ = os.WriteFile(f.sealPath(), []byte(f.seal), 0o600) // without it the next start is only slower
}

func (f *file) reopen() {
	if f.path == "" {
		return
	}
	seal, _ := os.ReadFile(f.sealPath())
	if f.seal = string(seal); f.seal == "" || f.seal != describe(f.path) || f.open(0) != nil || !f.db.whole() || !f.grow(f.db.pages.size) {
		f.remove()
	}
}

func (f *file) open(flags int) error {
	opened, err := os.OpenFile(f.path, os.O_RDWR|flags, 0o600)
	if err == nil {
		f.db, err = openDatabase(opened)
	}
	return err
}

func (f *file) close() {
	if f.nameless {
		f.remove()
	} else if f.db != nil {
		f.db.close()
		if f.db = nil; describe(f.path) != f.seal {
			f.reseal() // Windows may date a write only now
		}
	}
}

func (f *file) remove() {
	if f.db != nil {
		f.db.close()
	}
	if f.db = nil; f.path != "" {
		_, _ = os.Remove(f.sealPath()), os.Remove(f.path) // create tries again
	}
	f.grow(0)
}

func (f *file) grow(bytes int64) bool {
	granted := bytes == f.claimed || f.claim(bytes)
	if granted {
		f.claimed = bytes
	}
	return granted
}

func (f *file) create(bytes int64) error {
	if err := os.RemoveAll(f.path); err != nil {
		return err
	}
	if !f.grow(bytes) {
		return errNoRoom
	}
	_ = os.Mkdir(filepath.Dir(f.path), 0o700) // open says if it is missing
	return f.open(os.O_CREATE | os.O_EXCL)
}

// save writes changes. If it fails, the file is good only together with them, and the next start does not take it up.
func (f *file) save(changes *btree.BTreeG[change]) error {
	more := int64(slackBytes)
	changes.Scan(func(c change) bool {
		more += fileBytes(c)
		return true
	})
	if f.nameless {
		return f.write(changes, more)
	}
	if f.db == nil {
		if err := f.create(more); err != nil {
			f.remove()
			return err
		}
	}
	defer f.reseal()
	if err := f.db.mark(false); err != nil {
		return err
	}
	if err := f.write(changes, more); err != nil {
		return err
	}
	return f.db.mark(true)
}

// fileBytes is about what a change adds to the file. A claim that is too large takes room from messages,
// and one that is too small may begin a save that cannot end.
func fileBytes(c change) int64 {
	entry := entryBytes + len(c.value)
	if entry > blockBytes {
		return int64(entry + pageBytes/2)
	}
	return int64(pageBytes / (blockBytes / entry))
}

// write expects the file to need some more bytes. If it may not have them, as on a full node, which
// loses as many messages as it gains, the deletions go first.
func (f *file) write(changes *btree.BTreeG[change], more int64) error {
	defer func() { f.db.pages.spare = nil }()
	if !f.grow(max(f.db.used()+more, f.claimed)) {
		if err := f.inSteps(changes, true); err != nil {
			return err
		}
	}
	return f.inSteps(changes, false)
}

func (f *file) inSteps(changes *btree.BTreeG[change], onlyDeletions bool) error {
	s := step{db: f.db, changes: changes.Iter(), onlyDeletions: onlyDeletions}
	defer s.changes.Release()
	for from, blocks := (spot{}), mostPerStep; from != lastSpot; {
		switch err := f.db.transact(f.claimed, func() error { return s.run(from, blocks) }); {
		case err == nil:
			from = s.next
		case !errors.Is(err, errNoRoom):
			return err
		case f.grow(f.claimed + max(slackBytes, f.claimed/64)):
		case blocks > leastPerStep:
			blocks /= 4
		default:
			return err
		}
	}
	return nil
}
