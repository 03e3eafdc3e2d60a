package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/web/gate"
)

const unguessableBytes = 12

// Guard keeps other web sites away from next. With a token it also keeps away whoever lacks that.
// Without one it answers only to loopback's names, which defeats DNS rebinding.
func Guard(token string, next http.Handler) http.Handler {
	guesses := newGuesses()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		switch {
		case foreign(r):
			refuse(w, problem(http.StatusForbidden, "foreign_origin", "requests from other web sites are refused"))
		case RoleOf(r) != Owner: // WithRoles has let it in, and the certificate defeats DNS rebinding
			next.ServeHTTP(w, r)
		case token == "" && !loopbackHost(r):
			refuse(w, problem(http.StatusForbidden, "foreign_host", "the Host %.80q is not loopback; use localhost, or start the node with a token", r.Host))
		case token == "" || pageFile(r):
			next.ServeHTTP(w, r)
		default:
			given := takeToken(r)
			right := same(given, token)
			var err error
			// A limit on the node's machine lets one program shut out all that a proxy serves, so only a short token has one.
			if !overOwnAddress(r) || Guessable(token) && gate.FromOtherUser(r.Context()) {
				err = guesses.try(time.Now(), gate.AddressOf(r.RemoteAddr), given, right)
			}
			switch {
			case err != nil:
				refuse(w, err)
			case right:
				next.ServeHTTP(w, r)
			default:
				refuseToken(w)
			}
		}
	})
}

// Guessable reports whether a token is too short to be tried from other machines.
func Guessable(token string) bool { return token != "" && len(token) < unguessableBytes }

// OnlyOwnMachine is for a server whose token is Guessable. No limit on guesses makes that safe: a program can take
// many addresses, or come through a proxy.
func OnlyOwnMachine(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !overOwnAddress(r) || !loopbackHost(r) && !hostIsListener(r) || r.Header.Get("Forwarded")+r.Header.Get("X-Forwarded-For") != "" {
			refuse(w, forbidden("the node's token has under %d bytes, so it answers only at localhost; start it with a longer one", unguessableBytes))
			return
		}
		next.ServeHTTP(w, r)
	}
}

// hostIsListener reports whether a request names the very address that it came to, or the wildcard that stands for that.
func hostIsListener(r *http.Request) bool {
	host, err := netip.ParseAddrPort(r.Host)
	local, tcp := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && tcp && int(host.Port()) == local.Port && (host.Addr().IsUnspecified() || host.Addr() == local.AddrPort().Addr().Unmap())
}

func refuseToken(w http.ResponseWriter) {
	w.Header().Set("WWW-Authenticate", `Bearer realm="floodlight"`)
	refuse(w, problem(http.StatusUnauthorized, "bad_token", "the token is missing or wrong; send Authorization: Bearer TOKEN, or open /?token=TOKEN in a browser"))
}

// foreign reports whether a browser made the request for another site. Another port is another site.
func foreign(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" {
		if _, host, _ := strings.Cut(origin, "://"); host == "" || !strings.EqualFold(host, r.Host) {
			return true
		}
	}
	switch r.Header.Get("Sec-Fetch-Site") {
	case "", "same-origin", "none":
		return false
	}
	// Any site may link to the page: it learns nothing, and no GET changes anything.
	return r.Method != http.MethodGet || !isPage(r.URL.Path) || r.Header.Get("Sec-Fetch-Dest") != "document"
}

// FromOwnMachine reports whether a request was made on the node's machine. One that a proxy there has
// passed on also comes over loopback, but keeps the Host by which its browser knows the machine.
// The desk counts as being there wherever it is, and a guest never does.
func FromOwnMachine(r *http.Request) bool {
	if role := RoleOf(r); role != Owner {
		return role == Desk
	}
	from, notTCP := netip.ParseAddrPort(r.RemoteAddr)
	return (notTCP != nil || from.Addr().Unmap().IsLoopback()) && loopbackHost(r)
}

// overOwnAddress reports whether a request's connection was made on the node's machine.
func overOwnAddress(r *http.Request) bool {
	from, notTCP := netip.ParseAddrPort(r.RemoteAddr)
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return notTCP != nil || from.Addr().Unmap().IsLoopback() || local != nil && local.AddrPort().Addr().Unmap() == from.Addr().Unmap()
}

func loopbackHost(r *http.Request) bool {
	host := (&url.URL{Host: r.Host}).Hostname()
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// pageFile reports whether a request is for the page itself, which holds no secret. The page keeps the
// token and sends it with each request, because a cookie would go to every port of the node's machine.
func pageFile(r *http.Request) bool {
	return r.Method == http.MethodGet && (isPage(r.URL.Path) || slices.Contains(assetFolders, path.Dir(r.URL.Path)))
}

// NewsPath is where a page waits for its board to change.
const NewsPath = "/page/news"

// takesNoWork reports whether a request may pass the queues for the CPU.
func takesNoWork(r *http.Request) bool { return pageFile(r) || r.URL.Path == NewsPath }

var assetFolders = []string{"/assets", "/assets/desk", "/assets/map", "/assets/lib"}

func isPage(path string) bool { return path == "/" || path == "/desk" }

// takeToken returns the token of a request. A GET may have it in its query, as a browser's EventSource
// and links must, and it is then taken out.
func takeToken(r *http.Request) string {
	if query := r.URL.Query(); r.Method == http.MethodGet && query.Has("token") {
		token := query.Get("token")
		query.Del("token")
		r.URL.RawQuery = query.Encode()
		return token
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// same compares digests, so that its time tells nothing of the token, not even its length.
// A plus sign that was typed into a link arrives as a space.
func same(a, b string) bool {
	a, b = strings.ReplaceAll(a, " ", "+"), strings.ReplaceAll(b, " ", "+")
	sumA, sumB := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(sumA[:], sumB[:]) == 1
}
