package trust

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// knownName has a line for each key that the list has had, and for each date that its file has had. A restore tells by
// those a removed key from one that was never here, and an edit from an older list that has been put back.
const knownName = "known.txt"

func knownPath(dir string) string { return filepath.Join(filepath.Dir(Path(dir)), knownName) }

// MayHaveRemoved returns what tells whether a folder may have done that to a key. Any may be if no edit has been noted.
func MayHaveRemoved(dir string) func(Key) bool {
	if known, _ := os.ReadFile(knownPath(dir)); len(known) == 0 {
		return func(Key) bool { return true }
	}
	return HasRemoved(dir)
}

// HasRemoved is MayHaveRemoved for the keys of which that is sure.
func HasRemoved(dir string) func(Key) bool {
	known, _ := os.ReadFile(knownPath(dir))
	trusted, _ := Load(dir)
	return func(key Key) bool {
		return trusted[key] == "" && strings.Contains(string(known), hex.EncodeToString(key[:]))
	}
}

// NoteInForce notes a list that has come by other means than Edit.
func NoteInForce(dir string) {
	keys, _ := Load(dir)
	noteInForce(dir, keys)
}

// noteInForce begins no record, which would deny the keys that were removed before it. Nor does it wait for the disk,
// since the next start does the same.
func noteInForce(dir string, keys call.Trust) {
	known, _ := os.ReadFile(knownPath(dir))
	if lines := unnoted(dir, known, keys); len(known) > 0 && lines != nil {
		_ = appendKnown(dir, lines, false)
	}
}

// noteKnown deletes a record that it cannot keep whole, since that must not stop an edit.
func noteKnown(dir string, lists ...call.Trust) {
	known, _ := os.ReadFile(knownPath(dir))
	if lines := unnoted(dir, known, lists...); lines != nil && appendKnown(dir, lines, true) != nil {
		_ = os.Remove(knownPath(dir)) // a disk that refuses this takes no edit either
	}
}

// unnoted returns the lines that a record lacks for some keys, and for the present file.
func unnoted(dir string, known []byte, lists ...call.Trust) (lines []byte) {
	noted := map[string]bool{}
	for line := range strings.FieldsSeq(string(known)) {
		noted[line] = true
	}
	note := func(text string) {
		if !noted[text] {
			lines, noted[text] = append(lines, "\n"+text...), true
		}
	}
	for _, keys := range lists {
		for key := range keys {
			note(hex.EncodeToString(key[:]))
		}
	}
	if info, err := os.Stat(Path(dir)); err == nil && len(noted) > 0 {
		note(info.ModTime().UTC().Format(time.RFC3339Nano))
	}
	return lines
}

func appendKnown(dir string, lines []byte, durably bool) error {
	file, err := os.OpenFile(knownPath(dir), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(lines); err == nil && durably {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
