package basemap_test

import (
	"bytes"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/web/basemap"
)

func write(t *testing.T, path string, content []byte) string {
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestServesAFileThatWasMissingAtTheStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "county.pmtiles")
	basemap.Await(path).Close()
	m := basemap.Await(path)
	defer m.Close()
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		w := httptest.NewRecorder()
		if m.ServeAbout(w, httptest.NewRequest(http.MethodGet, "/", nil)); w.Code != want {
			t.Errorf("it gives %d, want %d", w.Code, want)
		}
		write(t, path, readSample(t))
	}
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

func TestAFileWithNoBoundsOpensAtItsTiles(t *testing.T) {
	bounds := func(content []byte) [4]float64 {
		m, err := basemap.Open(write(t, filepath.Join(t.TempDir(), "county.pmtiles"), content))
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		w := httptest.NewRecorder()
		m.ServeAbout(w, nil)
		var about struct{ Bounds [4]float64 }
		if err := json.Unmarshal(w.Body.Bytes(), &about); err != nil {
			t.Fatal(err)
		}
		return about.Bounds
	}
	content := readSample(t)
	want := bounds(content)
	clear(content[102:118])
	const tileDegrees = 360.0 / (1 << 12)
	if got := bounds(content); !slices.EqualFunc(got[:], want[:], func(a, b float64) bool { return math.Abs(a-b) < 2*tileDegrees }) {
		t.Errorf("it opens at %v, want about %v", got, want)
	}
}
