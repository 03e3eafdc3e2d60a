// Package page is the page for callers, crews and the desk: its files, and the one request that it polls.
//
// The page sends through the ordinary HTTP API, and reads a board that the node folds from its history.
// Nothing here runs, or holds memory, unless a page has been open in the last few minutes.
package page

import (
	"embed"
	"io"
	"io/fs"
	"net/http"
	"path"
	"strings"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/basemap"
)

//go:embed assets
var assets embed.FS

// policy lets the page load only its own files, talk only to its own node, and never turn a string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// contentTypes is used instead of the machine's own table, which on some systems calls a script plain text.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".svg":  "image/svg+xml",
	".txt":  "text/plain; charset=utf-8",
}

// Node is the part of a *floodlight.Node that the page reads.
type Node interface {
	Status() floodlight.Status
	Passed(m floodlight.Message) bool
}

type server struct {
	node    Node
	index   *index.Index
	ground  *basemap.Map
	byRadio func() bool
	crews   sharedLists
	news    newsroom
}

// Option adds to what New serves.
type Option func(*server)

// WithMap gives the pages a map to draw, in place of a grid.
func WithMap(m *basemap.Map) Option { return func(s *server) { s.ground = m } }

// WithRadio tells the pages whether the node's gateway hears another, so that a call leaves even with no link.
func WithRadio(hears func() bool) Option { return func(s *server) { s.byRadio = hears } }

// New serves the page at /, the desk's screen at /desk, their files under /assets/ and the board at /page/board.
// It checks neither Host nor Origin, so it belongs behind the API's guards.
func New(node Node, calls *index.Index, options ...Option) http.Handler {
	s := &server{node: node, index: calls, crews: sharedLists{held: map[string]*sharedList{}}, news: newsroom{crowd: usualCrowd}}
	for _, option := range options {
		option(s)
	}
	mux := http.NewServeMux()
	if s.ground != nil {
		mux.HandleFunc("GET /page/map", s.ground.ServeAbout)
		mux.HandleFunc("GET /page/map.pmtiles", s.ground.ServeFile)
	}
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r, "index.html") })
	mux.HandleFunc("GET /desk", func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r, "desk/index.html") })
	mux.HandleFunc("GET /assets/{file...}", func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r, r.PathValue("file")) })
	mux.HandleFunc("GET /page/board", s.serveBoard)
	mux.HandleFunc("GET /page/squares", s.serveSquares)
	mux.HandleFunc("POST /page/scan", serveScan)
	mux.HandleFunc("GET "+api.NewsPath, s.serveNews)
	return mux
}

func serveAsset(w http.ResponseWriter, r *http.Request, name string) {
	content, err := fs.ReadFile(assets, "assets/"+name)
	contentType, served := contentTypes[path.Ext(name)]
	if err != nil || !served {
		http.NotFound(w, r)
		return
	}
	setHeaders(w, contentType)
	switch name {
	case "worker.js":
		w.Header().Set("Service-Worker-Allowed", "/")
	case "desk/report.html", "desk/log.html": // a report brings its own style
		w.Header().Set("Content-Security-Policy", strings.Replace(policy, "style-src 'self'", "style-src 'unsafe-inline'", 1))
	}
	if agreeOnGzip(w, r) {
		_, _ = w.Write(zippedAsset(name, content)) // the browser has gone
	} else if file, err := assets.Open("assets/" + name); err == nil { // so that a slow reader holds no copy
		_, _ = io.Copy(w, file)
	}
}

func setHeaders(w http.ResponseWriter, contentType string) {
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Content-Security-Policy", policy)
	h.Set("Cache-Control", "no-store")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("X-Content-Type-Options", "nosniff")
}

func (s *server) serveBoard(w http.ResponseWriter, r *http.Request) {
	req, err := parseRequest(r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if req.role == api.Crew {
		req.shared = &s.crews
	}
	var b *board
	req.county = s.index.County()
	official, reading, err := s.index.NoticesSoFar()
	if err == nil {
		err = s.index.ReadLatest(func(v *index.View) { b = newBoard(s.node, v, official, req) })
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	b.Reading, b.Map, b.ByRadio = b.Reading || reading, s.ground != nil, s.byRadio != nil && s.byRadio()
	s.offerWait(b, req)
	setHeaders(w, "application/json")
	// Later polls are not compressed: their sizes would let someone who sends guesses work out a pass.
	if req.noticesDigest == "" && agreeOnGzip(w, r) {
		content, _ := json.Marshal(b) // a board always encodes
		_, _ = w.Write(zipped(content))
		return
	}
	_ = json.NewEncoder(w).Encode(b) // the browser has gone
}
