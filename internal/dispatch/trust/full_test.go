package trust

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestKeysAreStruckOutWithNoNewFileOrByte(t *testing.T) {
	dir, stolen, kept := t.TempDir(), strings.Repeat("AB", 32), strings.Repeat("cd", 32)
	text := "\uFEFF" + stolen + " County\r\n" + kept + " County\r\n  " + strings.ToLower(stolen) + " county"
	key, _ := ParseKey(stolen)
	if err := os.Mkdir(filepath.Dir(Path(dir)), 0o700); err != nil {
		t.Fatal(err)
	} else if err := os.WriteFile(Path(dir), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	before, _ := os.Stat(Path(dir))
	if err := strikeOut(dir, []Key{key}); err != nil {
		t.Fatal(err)
	}
	after, _ := os.Stat(Path(dir))
	if keys, err := Load(dir); err != nil || Format(keys) != kept+" County\n" || !os.SameFile(before, after) || after.Size() != before.Size() {
		t.Errorf("the list has %v in %d bytes: %v", keys, after.Size(), err)
	}
}
