package tables

import (
	"errors"
	"os"
	"path/filepath"

	"floodlight.example/floodlight/internal/dispatch/index/tables/tree"
)

// slackBytes are claimed beyond what the changes of a save should take.
const slackBytes = 512 << 10

// file is a tree.File with a seal beside it, which says how the file system described the file
// after the last write. A copy may have been made during a write, and a write through a hard link would
// go into a backup. Copying, linking, overwriting and deleting all break the seal, and then the file is not used.
type file struct {
	path    string
	claim   func(bytes int64) bool
	db      *tree.File // nil until there is a file
	seal    string
	claimed int64
	partial bool // it has only some of a save's changes, so the next start must not take it up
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
	_ = os.Remove(f.sealPath()) // it may be linked too
	if !f.partial {
		_ = os.WriteFile(f.sealPath(), []byte(f.seal), 0o600) // without it the next start is only slower
	}
}

func (f *file) reopen() {
	if f.path == "" {
		return
	}
	seal, _ := os.ReadFile(f.sealPath())
	if f.seal = string(seal); f.seal == "" || f.seal != describe(f.path) || f.open() != nil || !f.grow(f.db.Size()) {
		f.remove()
	}
}

func (f *file) open() (err error) {
	_ = os.Mkdir(filepath.Dir(f.path), 0o700) // Open says if it is missing
	f.db, err = tree.Open(f.path)
	return err
}

func (f *file) close() {
	if f.db != nil {
		_ = f.db.Close() // every write was synced
		if f.db = nil; describe(f.path) != f.seal {
			f.reseal() // Windows may date a write only now
		}
	}
}

func (f *file) remove() {
	if f.db != nil {
		_ = f.db.Close()
	}
	if f.db = nil; f.path != "" {
		_, _ = os.Remove(f.sealPath()), os.Remove(f.path) // write tries again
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

// write makes all of the changes or none. A claim that is too large takes room from messages, and one that is too
// small costs a second try.
func (f *file) write(changes []tree.Change) error {
	more := int64(slackBytes)
	for _, c := range changes {
		more += c.Bytes()
	}
	if f.db == nil {
		if err := f.create(more); err != nil {
			f.remove()
			return err
		}
	}
	for need := f.db.Size() + more; f.grow(max(need, f.claimed)); need = f.claimed + max(more, f.claimed/16) {
		if err := f.db.Write(changes, f.claimed); !errors.Is(err, tree.ErrNoRoom) {
			return err
		}
	}
	return tree.ErrNoRoom
}

func (f *file) create(bytes int64) error {
	if err := os.RemoveAll(f.path); err != nil {
		return err
	}
	if !f.grow(bytes) {
		return tree.ErrNoRoom
	}
	return f.open()
}
