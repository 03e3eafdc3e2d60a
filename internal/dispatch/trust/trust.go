// Package trust keeps the keys that a node trusts, in a text file of its data folder.
//
// Each line has a key's 64 hex digits and then its name. Empty lines, and those that begin with #, are skipped.
// Names that differ only in their capitals are one office's.
package trust

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/support/inert"
	"floodlight.example/floodlight/internal/support/textfile"
)

const (
	fileName = "keys.txt"
	maxBytes = 1 << 20
)

// Key is a node's identity.
type Key = [ed25519.PublicKeySize]byte

// ParseKey reads 64 hex digits.
func ParseKey(text string) (Key, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(Key{}) {
		return Key{}, fmt.Errorf("a key is the 64 hex digits that 'floodlight trust key' prints, not %.70q", text)
	}
	return Key(raw), nil
}

// ParseLine reads a key and its name.
func ParseLine(line string) (key Key, name string, err error) {
	words := strings.Fields(line)
	if len(words) == 0 {
		return key, "", errors.New("a key and a name are needed")
	}
	if key, err = ParseKey(words[0]); err != nil {
		return key, "", err
	}
	name = strings.Join(words[1:], " ")
	if runes := utf8.RuneCountInString(name); runes == 0 || runes > call.MaxNameRunes {
		return key, "", fmt.Errorf("a key needs a name of 1 to %d characters after it", call.MaxNameRunes)
	}
	if strings.ContainsRune(name, unicode.ReplacementChar) || inert.Escape(name, inert.AsJSON) != name {
		return key, "", fmt.Errorf("the name %q is not plain text in UTF-8", name)
	}
	return key, name, nil
}

// Parse reads a list of keys. If some lines are bad, it returns the keys of the others with the error.
func Parse(in io.Reader) (call.Trust, error) {
	l, err := parse(in)
	return l.keys, err
}

type list struct {
	keys call.Trust
	bad  []string // lines
}

func parse(in io.Reader) (list, error) {
	l, number := list{keys: call.Trust{}}, 0
	text, textErr := textfile.Read(in, maxBytes)
	var lineErr error
	for line := range strings.Lines(text) {
		line, number = strings.TrimSpace(line), number+1
		if line == "" || line[0] == '#' {
			continue
		}
		key, name, err := ParseLine(line)
		if old := l.keys[key]; err == nil && old != "" && !strings.EqualFold(old, name) {
			err = fmt.Errorf("this key already has the name %q", old)
		}
		if err != nil {
			l.bad, lineErr = append(l.bad, line), cmp.Or(lineErr, fmt.Errorf("line %d: %w", number, err))
		} else {
			l.keys[key] = name
		}
	}
	spellAlike(l.keys)
	return l, cmp.Or(lineErr, textErr)
}

// spellAlike gives each office one name, whatever the order of its keys.
func spellAlike(keys call.Trust) {
	spellings := map[string]string{}
	for _, name := range keys {
		office := strings.ToUpper(name)
		spellings[office] = min(cmp.Or(spellings[office], name), name)
	}
	for key, name := range keys {
		keys[key] = spellings[strings.ToUpper(name)]
	}
}

// Format is the reverse of Parse.
func Format(keys call.Trust) string {
	var lines []string
	for key, name := range keys {
		lines = append(lines, fmt.Sprintf("%x %s\n", key, name))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// Path is where a data folder keeps its list.
func Path(dir string) string { return filepath.Join(dir, "trust", fileName) }

// Load is Parse for a data folder's list, which is empty if there is none.
func Load(dir string) (call.Trust, error) {
	l, err := load(os.Open(Path(dir)))
	return l.keys, err
}

func load(file *os.File, err error) (list, error) {
	if errors.Is(err, fs.ErrNotExist) {
		return list{keys: call.Trust{}}, nil
	}
	return parseOpened(file, err)
}

// SetAside moves the bad lines of a data folder's list to another file. It is for phones, where nobody can mend them.
func SetAside(dir string) error {
	if _, err := Load(dir); err == nil || unreadable(err) {
		return nil
	}
	return rewrite(dir, func(l list, err error) (string, error) {
		if unreadable(err) {
			return "", err
		}
		return Format(l.keys), os.WriteFile(Path(dir)+".damaged", []byte(strings.Join(l.bad, "\n")), 0o600)
	})
}

// unreadable tells a failure of the system's from a fault in the list.
func unreadable(err error) bool {
	_, is := errors.AsType[*fs.PathError](err)
	return is
}

// ParseFile reads a list of keys from a file.
func ParseFile(path string) (call.Trust, error) {
	l, err := parseOpened(os.Open(path))
	return l.keys, err
}

func parseOpened(file *os.File, err error) (list, error) {
	if err != nil {
		return list{}, err
	}
	defer file.Close()
	l, err := parse(file)
	if err != nil {
		err = fmt.Errorf("%s: %w", file.Name(), err)
	}
	return l, err
}

// Edit changes a data folder's list, durably and in one step. A node may have the folder open.
// From a list with bad lines, keys can only be removed. Those lines stay to be mended, unless they have such a key.
// Keys can also be removed on a full disk.
func Edit(dir string, change func(call.Trust) error) error {
	var struck []Key // if that is all that changes
	err := rewrite(dir, func(l list, fault error) (string, error) {
		if fault != nil {
			if fault = fmt.Errorf("%w\nMend that file, or remove it and add the keys again", fault); len(l.keys) == 0 {
				return "", fault
			}
		}
		removed := maps.Clone(l.keys)
		if err := change(l.keys); err != nil {
			return "", errors.Join(err, fault)
		}
		noteKnown(dir, removed, l.keys)
		before := len(removed)
		maps.DeleteFunc(removed, func(key Key, name string) bool { return l.keys[key] == name })
		if onlyRemoves := len(removed) > 0 && len(l.keys)+len(removed) == before; onlyRemoves {
			struck = slices.Collect(maps.Keys(removed))
		} else if fault != nil {
			return "", fault
		}
		for key := range removed {
			l.bad = slices.DeleteFunc(l.bad, func(line string) bool { return strings.Contains(strings.ToLower(line), hex.EncodeToString(key[:])) })
		}
		return Format(l.keys) + strings.Join(append(l.bad, ""), "\n"), nil
	})
	if vfs.IsFull(err) && len(struck) > 0 && strikeOut(dir, struck) == nil {
		return nil
	}
	return err
}

func rewrite(dir string, revise func(list, error) (string, error)) error {
	folder, err := vfs.Lock(filepath.Dir(Path(dir)))
	if errors.Is(err, vfs.ErrLocked) {
		return errors.New("another program is changing the trusted keys")
	} else if err != nil {
		return err
	}
	defer folder.Close()
	text, err := revise(load(os.Open(Path(dir))))
	if err != nil {
		return err
	} else if len(text) > maxBytes {
		return fmt.Errorf("the list of keys would be longer than %d bytes", maxBytes)
	}
	before, _ := os.Stat(Path(dir))
	err = vfs.Replace(folder, fileName, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
	// A restore goes by which list is dated later, and the clock may have been set back. FAT keeps only even seconds.
	if err == nil && before != nil && before.ModTime().After(time.Now()) {
		_ = os.Chtimes(Path(dir), time.Time{}, before.ModTime().Add(2*time.Second)) // not every file system keeps one
	}
	return err
}
