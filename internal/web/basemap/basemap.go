// Package basemap serves the county's map, a PMTiles file, to the pages. They read it by ranges, so all
// that the node does is to refuse a file that they could not draw.
package basemap

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

// Map is the latest sound file at a path.
type Map struct {
	path string

	mu      sync.Mutex
	open    *edition
	problem string // the last that was logged
}

// edition is an open file, as it was when it was checked.
type edition struct {
	file  *os.File
	info  os.FileInfo
	tag   string
	about about
}

// about is what a page needs before the first tile. assets/map/ground.js declares the same shape.
type about struct {
	Vector  bool       `json:"vector"`
	MinZoom uint8      `json:"min_zoom"`
	MaxZoom uint8      `json:"max_zoom"`
	Bounds  [4]float64 `json:"bounds"` // west, south, east and north
	Credit  string     `json:"credit"`
}

// Open checks a file, and keeps it open.
func Open(path string) (*Map, error) {
	first, err := openEdition(path)
	if err != nil {
		return nil, err
	}
	return &Map{path: path, open: first}, nil
}

// Await returns a map that has no file yet, and takes one up once it is sound.
func Await(path string) *Map { return &Map{path: path} }

func openEdition(path string) (*edition, error) {
	info, err := os.Stat(path) // first, since opening a pipe would wait
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a file", path)
	}
	m := &edition{info: info}
	if m.file, err = os.Open(path); err != nil {
		return nil, err
	}
	h, err := readHeader(m.file, info.Size())
	if err == nil {
		m.about, err = h.describe(m.file)
	}
	if err != nil {
		m.close()
		return nil, fmt.Errorf("%s %w", path, err)
	}
	m.tag = fmt.Sprintf(`"%.8x"`, sha256.Sum256(fmt.Append(nil, h, info.ModTime().UnixNano())))
	return m, nil
}

func (e *edition) close() {
	if e != nil {
		_ = e.file.Close() // it was only read
	}
}

func (e *edition) is(info os.FileInfo, err error) bool {
	return e != nil && err == nil && info.Size() == e.info.Size() && info.ModTime().Equal(e.info.ModTime())
}

// Close frees the file.
func (m *Map) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open.close()
}

// current takes up a new file at the path. If that is unsound and has overwritten the old, it answers so, and returns nil.
func (m *Map) current(w http.ResponseWriter) *edition {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open.is(os.Stat(m.path)) {
		return m.open
	}
	next, err := openEdition(m.path)
	if err == nil {
		m.open.close()
		m.open, m.problem = next, ""
		return next
	}
	if m.problem != err.Error() {
		m.problem = err.Error()
		slog.Warn("the map's file cannot be used", "error", err)
	}
	if m.open != nil && m.open.is(m.open.file.Stat()) {
		return m.open
	}
	w.WriteHeader(http.StatusServiceUnavailable)
	return nil
}

// ServeAbout describes the map.
func (m *Map) ServeAbout(w http.ResponseWriter, _ *http.Request) {
	e := m.current(w)
	if e == nil {
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(e.about) // the browser has gone
}

// ServeFile gives the file, or ranges of it.
func (m *Map) ServeFile(w http.ResponseWriter, r *http.Request) {
	e := m.current(w)
	if e == nil {
		return
	}
	w.Header().Set("Content-Type", "application/vnd.pmtiles")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("ETag", e.tag) // by which an open page learns of another file
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(e.file, 0, e.info.Size()))
}
