package trust

import (
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// knownName has a line for each key that the list has had at an edit.
const knownName = "known.txt"

func knownPath(dir string) string { return filepath.Join(filepath.Dir(Path(dir)), knownName) }

// MayHaveRemoved returns what tells whether a folder may have done that to a key. Any may be if no edit has been noted.
func MayHaveRemoved(dir string) func(Key) bool {
	known, _ := os.ReadFile(knownPath(dir))
	trusted, _ := Load(dir)
	return func(key Key) bool {
		return len(known) == 0 || trusted[key] == "" && strings.Contains(string(known), hex.EncodeToString(key[:]))
	}
}

// noteKnown deletes a record that it cannot keep whole, since that must not stop an edit.
func noteKnown(dir string, lists ...call.Trust) {
	known, _ := os.ReadFile(knownPath(dir))
	noted := map[string]bool{}
	for line := range strings.FieldsSeq(string(known)) {
		noted[line] = true
	}
	var lines []byte
	for _, keys := range lists {
		for key := range keys {
			if text := hex.EncodeToString(key[:]); !noted[text] {
				lines, noted[text] = append(lines, "\n"+text...), true
			}
		}
	}
	if lines == nil {
		return
	}
	file, err := os.OpenFile(knownPath(dir), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(lines)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		_ = os.Remove(knownPath(dir)) // a disk that refuses this takes no edit either
	}
}
