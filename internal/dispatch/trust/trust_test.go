package trust

import (
	"bytes"
	"log/slog"
	"maps"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"floodlight.example/floodlight/internal/dispatch/call"
)

var (
	keyText = strings.Repeat("ab", 32)
	county  = call.Trust{Key(bytes.Repeat([]byte{0xab}, 32)): "Condado de Peña"}
)

func TestListsAsPeopleSaveThem(t *testing.T) {
	clean := keyText + " Condado de Peña\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for _, text := range []string{clean, wide, "\uFEFF# ours\r\n\r\n  " + strings.ToUpper(keyText) + "\tCondado\u00a0de  Peña \r\n", "# ours\r" + clean + clean} {
		if got, err := Parse(strings.NewReader(text)); err != nil || !maps.Equal(got, county) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for text, cause := range map[string]string{
		"3fa9-01c2-77be-d410 County": "line 1: a key is the 64", "\n" + keyText: "line 2: a key needs a name", keyText + " Pe\xf1a": "UTF-8",
		keyText + " \u202eCOE": "plain text", clean + keyText + " Other": "line 2: this key already", strings.Repeat("#", 2<<20): "longer than",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.80q gives %v, want %q", text, err, cause)
		}
	}
}

func TestWatchFollowsEditsAndOutlivesABadOne(t *testing.T) {
	dir, log := t.TempDir(), new(bytes.Buffer)
	w := NewWatch(dir, slog.New(slog.NewTextHandler(log, nil)))
	if len(w.Keys()) != 0 {
		t.Fatal(w.Keys())
	}
	if err := Edit(dir, func(keys call.Trust) error { maps.Copy(keys, county); return nil }); err != nil || !maps.Equal(w.Keys(), county) {
		t.Fatal(w.Keys(), err)
	}
	if err := os.WriteFile(Path(dir), []byte("oops\n"+Format(county)), 0o600); err != nil || !maps.Equal(w.Keys(), county) || !maps.Equal(w.Keys(), county) || strings.Count(log.String(), "line 1") != 1 {
		t.Fatal(w.Keys(), err, log)
	}
	if err := os.Remove(Path(dir)); err != nil || len(w.Keys()) != 0 {
		t.Fatal(w.Keys(), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("# ours\n" + keyText + " County EOC\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		keys, err := Parse(strings.NewReader(text))
		if err != nil {
			return
		}
		if again, err := Parse(strings.NewReader(Format(keys))); err != nil || !maps.Equal(again, keys) {
			t.Fatalf("%v became %v, %v", keys, again, err)
		}
	})
}
