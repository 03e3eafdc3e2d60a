package tables

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func anyRoom(int64) bool { return true }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dump(tx *Tx, table Table, from Key) (lines []string, err error) {
	err = tx.Run(func() error {
		for key, value := range tx.From(table, from) {
			lines = append(lines, fmt.Sprint(key, string(value), string(tx.Get(table, key))))
		}
		return nil
	})
	return lines, err
}

func TestTablesAgreeWithAMapWhetherOrNotTheyAreSaved(t *testing.T) {
	dice, path := rand.New(rand.NewPCG(1, 2)), filepath.Join(t.TempDir(), "index", "file")
	var claimed, refusals int64
	claim := func(bytes int64) bool {
		if refusals++; bytes > claimed && refusals%2 == 1 {
			return false
		}
		claimed = bytes
		return true
	}
	s, model := Open(path, claim), []map[Key]string{{}, {}}
	defer func() { s.Close() }()
	for turn := range 300 {
		table, from := Table(turn%2), Key{A: dice.Uint64N(10)}
		var want []string
		for _, key := range slices.SortedFunc(maps.Keys(model[table]), Key.Compare) {
			if key.Compare(from) >= 0 {
				want = append(want, fmt.Sprint(key, model[table][key], model[table][key]))
			}
		}
		if got, err := dump(s.Begin(), table, from); err != nil || !slices.Equal(got, want) {
			t.Fatalf("turn %d: %v\n got %v\nwant %v", turn, err, got, want)
		}
		check(t, s.Update(func(tx *Tx) error {
			for range 10 {
				key, value := Key{A: dice.Uint64N(20), B: dice.Uint64N(3)}, "abc"[:dice.IntN(4)]
				if dice.IntN(3) == 0 {
					tx.Delete(table, key)
					delete(model[table], key)
				} else {
					tx.Put(table, key, []byte(value))
					model[table][key] = value
				}
			}
			return nil
		}))
		_ = s.Update(func(tx *Tx) error {
			tx.Put(table, Key{A: 99}, []byte("undone"))
			return os.ErrInvalid
		})
		if dice.IntN(15) == 0 {
			s.Save()
		}
	}
	s.saver.Wait()
	if info, err := os.Stat(path); err != nil || info.Size() > claimed {
		t.Fatalf("the file is %v (%v), and %d bytes were claimed", info, err, claimed)
	}
}

// saved returns a closed file of many entries.
func saved(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "file")
	s := Open(path, anyRoom)
	check(t, s.Update(func(tx *Tx) error {
		for i := range uint64(2000) {
			tx.Put(0, Key{A: i}, fmt.Append(nil, "value ", i))
		}
		return nil
	}))
	s.Save()
	s.Close()
	return path
}

func TestAFileThatAnythingElseHasTouchedIsNotUsed(t *testing.T) {
	for name, touch := range map[string]func(path string) error{
		"deleted": os.Remove,
		"linked":  func(path string) error { return os.Link(path, path+".backup") },
		"cut":     func(path string) error { return os.Truncate(path, 5*4096) },
		"replaced by a copy": func(path string) error {
			content, err := os.ReadFile(path)
			return errors.Join(err, os.WriteFile(path+".copy", content, 0o600), os.Rename(path+".copy", path))
		},
	} {
		path := saved(t)
		s := Open(path, anyRoom)
		if lines, err := dump(s.Begin(), 0, Key{}); len(lines) != 2000 || !s.Intact() {
			t.Fatalf("an untouched file gave %d entries: %v", len(lines), err)
		}
		if check(t, touch(path)); s.Intact() {
			t.Errorf("an open file that was %s passes for intact", name)
		}
		s.Close()

		path = saved(t)
		check(t, touch(path))
		if s = Open(path, anyRoom); s.OnDisk() {
			t.Errorf("a closed file that was %s was opened", name)
		}
		s.Close()
	}
}

func TestDamageUnderAReaderIsAnErrorAndNoCrash(t *testing.T) {
	for name, spoil := range map[string]func(content []byte) []byte{
		"a flipped bit": func(content []byte) []byte {
			return bytes.Replace(content, []byte("value 1500"), []byte("value 1501"), 1)
		},
		"zeros": func(content []byte) []byte { return append(content[:8192:8192], make([]byte, len(content))...) },
		"a cut": func(content []byte) []byte { return content[:8192] },
	} {
		path := saved(t)
		s := Open(path, anyRoom)
		tx := s.Begin()
		content, err := os.ReadFile(path)
		check(t, errors.Join(err, os.WriteFile(path, spoil(content), 0o600)))
		if _, err := dump(tx, 0, Key{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s gave %v", name, err)
		}
		if s.Clear(); !s.Intact() || s.OnDisk() {
			t.Errorf("after %s, the tables could not be cleared", name)
		}
		s.Close()
	}
}
