// Package portal is the first form at a help point. It needs no script, certificate or storage, so it works in the
// small browser that a phone opens to sign in to a Wi-Fi network.
//
// It is a client of the residents' API, so their rations and locks hold here too, and no token has any power.
package portal

import (
	"bytes"
	_ "embed" // for the pages
	"html/template"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	json "github.com/go-json-experiment/json/v1"
)

const (
	// Path is where the form is.
	Path = "/help"
	// StatePath is where a phone asks whether the network has a portal, as in RFC 8908.
	StatePath = Path + "/state"
)

const policy = "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

//go:embed portal.html
var pagesHTML string

var pages = template.Must(template.New("").Parse(pagesHTML))

// Config describes a portal.
type Config struct {
	// API serves everyone as a resident.
	API http.Handler
	// Secret keeps what is overheard on open Wi-Fi from being of use at that API.
	Secret string
	// Hardware names the phone at an address, or is empty if several might share it.
	Hardware func(netip.Addr) string
	// FullPage is the address of the residents' page, for a phone that has reached the node at a local address.
	FullPage func(local netip.Addr) string
}

// Portal serves the pages under Path.
type Portal struct {
	Config
	*http.ServeMux
	recent recent
}

// New makes one.
func New(cfg Config) *Portal {
	p := &Portal{Config: cfg, ServeMux: http.NewServeMux()}
	p.HandleFunc("GET "+Path, p.visited((*visit).home))
	p.HandleFunc("GET "+Path+"/sos", p.visited((*visit).askSOS))
	p.HandleFunc("POST "+Path+"/sos", p.visited((*visit).sendSOS))
	p.HandleFunc("GET "+Path+"/safe", p.visited((*visit).askSafe))
	p.HandleFunc("POST "+Path+"/safe", p.visited((*visit).sendSafe))
	p.HandleFunc("GET "+Path+"/more", p.visited(func(v *visit) { v.show(http.StatusOK, "more") }))
	p.HandleFunc("GET "+StatePath, serveState)
	return p
}

// Plain is the whole of port 80. Each system finds a portal by asking for a page of its maker's, and opens whatever
// it is sent to instead. So all that is not the form leads to it, but for the pages of crews and the desk.
func (p *Portal) Plain() http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		local := localAddr(r)
		host := strings.TrimSuffix(local.String(), ":80")
		ours := strings.TrimSuffix(r.Host, ":80") == host
		to := "http://" + host + Path
		switch path := r.URL.Path; {
		case ours && path != StatePath && (path == Path || strings.HasPrefix(path, Path+"/")):
			p.ServeHTTP(w, r)
			return
		case ours && path == "/desk":
			to = p.FullPage(local.Addr()) + "desk"
		}
		w.Header().Set("Cache-Control", "no-store")
		http.Redirect(w, r, to, http.StatusFound)
	}
}

func localAddr(r *http.Request) netip.AddrPort {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return netip.AddrPortFrom(local.AddrPort().Addr().Unmap().WithZone(""), local.AddrPort().Port())
}

// serveState never says that a phone is free, since there is no internet to be let out to.
func serveState(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/captive+json")
	w.Header().Set("Cache-Control", "private, no-store")
	form := url.URL{Scheme: "https", Host: r.Host, Path: Path}
	_ = json.NewEncoder(w).Encode(map[string]any{"captive": true, "user-portal-url": form.String()}) // the phone has gone
}

func (v *visit) show(status int, page string) {
	var html bytes.Buffer
	if err := pages.ExecuteTemplate(&html, page, v); err != nil {
		http.Error(v.w, err.Error(), http.StatusInternalServerError)
		return
	}
	h := v.w.Header()
	h.Set("Content-Type", "text/html; charset=utf-8")
	h.Set("Content-Security-Policy", policy)
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
	v.w.WriteHeader(status)
	_, _ = html.WriteTo(v.w) // the phone has gone
}
