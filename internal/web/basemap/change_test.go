package basemap_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/web/basemap"
)

func write(t *testing.T, path string, content []byte) string {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestServesAFileThatWasCopiedOverTheOld(t *testing.T) {
	old := readSample(t)
	path := write(t, filepath.Join(t.TempDir(), "county.pmtiles"), old)
	m, err := basemap.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	expect := func(when string, status int, want []byte) {
		w := httptest.NewRecorder()
		m.ServeFile(w, httptest.NewRequest(http.MethodGet, "/", nil))
		if w.Code != status || want != nil && !bytes.Equal(w.Body.Bytes(), want) {
			t.Errorf("%s it gives %d with %d bytes, want %d with %d", when, w.Code, w.Body.Len(), status, len(want))
		}
	}
	larger := slices.Concat(old, make([]byte, 99))
	write(t, path, larger[:500])
	expect("during the copy", http.StatusServiceUnavailable, nil)
	write(t, path, larger)
	expect("after it", http.StatusOK, larger)
	if err := os.Rename(write(t, path+".new", []byte("junk")), path); err != nil {
		t.Fatal(err)
	}
	expect("with junk in its place", http.StatusOK, larger)
}

func TestRefusesAFileWithNoBounds(t *testing.T) {
	content := readSample(t)
	clear(content[102:118])
	if _, err := basemap.Open(write(t, filepath.Join(t.TempDir(), "county.pmtiles"), content)); err == nil || !strings.Contains(err.Error(), "has no bounds") {
		t.Errorf("got %v", err)
	}
}
