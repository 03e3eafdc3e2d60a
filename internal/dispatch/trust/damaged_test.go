package trust

import (
	"log/slog"
	"maps"
	"os"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

var otherText = strings.Repeat("cd", 32)

func listOf(t *testing.T, dir, text string) {
	t.Helper()
	if err := Edit(dir, func(call.Trust) error { return nil }); err != nil {
		t.Fatal(err)
	} else if err := os.WriteFile(Path(dir), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheSoundLinesOfAListCount(t *testing.T) {
	for _, bad := range []string{"Z" + otherText[1:] + " Other", "\x00" + otherText[1:] + " Other", otherText + " Ot\xffer", otherText, "It was here"} {
		for _, text := range []string{bad + "\n" + Format(county), Format(county) + bad} {
			dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
			listOf(t, dir, Format(county)+otherText+" The other office\n")
			running := NewWatch(dir, quiet)
			listOf(t, dir, text)
			if started := NewWatch(dir, quiet); !maps.Equal(running.Keys(), county) || !maps.Equal(started.Keys(), county) {
				t.Errorf("of %q a running node trusts %d keys, and one that starts %d", text, len(running.Keys()), len(started.Keys()))
			}
			asideErr := SetAside(dir)
			if keys, err := Load(dir); asideErr != nil || err != nil || !maps.Equal(keys, county) {
				t.Errorf("of %q a phone keeps %d keys: %v, %v", text, len(keys), asideErr, err)
			}
		}
	}
}

func TestAKeyCanBeRemovedFromADamagedList(t *testing.T) {
	dir := t.TempDir()
	listOf(t, dir, Format(county)+otherText+" Stolen\n"+otherText+" A second name\noops\n")
	stolen, _ := ParseKey(otherText)
	err := Edit(dir, func(keys call.Trust) error { delete(keys, stolen); return nil })
	if text, _ := os.ReadFile(Path(dir)); err != nil || string(text) != Format(county)+"oops\n" {
		t.Errorf("the list is %q: %v", text, err)
	}
}

func TestCapitalsMakeNoSecondOffice(t *testing.T) {
	for _, names := range [][2]string{{"County EOC", "county eoc"}, {"County Eoc", "County EOC"}} {
		keys, err := Parse(strings.NewReader(keyText + " " + names[0] + "\n" + otherText + " " + names[1]))
		if err != nil || strings.Count(Format(keys), " County EOC\n") != 2 {
			t.Errorf("%q gives %s%v", names, Format(keys), err)
		}
	}
}
