package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

const cookieLife = 365 * 24 * time.Hour

// Guard keeps other web sites away from next. With a token it also keeps away whoever lacks that.
// Without one it answers only to loopback's names, which defeats DNS rebinding.
func Guard(token string, next http.Handler) http.Handler {
	secret := digest(token)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		switch {
		case foreign(r):
			refuse(w, problem(http.StatusForbidden, "foreign_origin", "requests from other web sites are refused"))
		case token == "" && !loopbackName((&url.URL{Host: r.Host}).Hostname()):
			refuse(w, problem(http.StatusForbidden, "foreign_host", "the Host %.80q is not loopback; use localhost, or start the node with a token", r.Host))
		case token == "":
			next.ServeHTTP(w, r)
		case r.Method == http.MethodGet && same(digest(r.URL.Query().Get("token")), secret):
			signIn(w, r, secret)
		case authorized(r, secret):
			next.ServeHTTP(w, r)
		default:
			header.Set("WWW-Authenticate", `Bearer realm="floodlight"`)
			refuse(w, problem(http.StatusUnauthorized, "bad_token", "the token is missing or wrong; send Authorization: Bearer TOKEN, or open /?token=TOKEN in a browser"))
		}
	})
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
	return r.Method != http.MethodGet || r.URL.Path != "/" || r.Header.Get("Sec-Fetch-Dest") != "document"
}

func loopbackName(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// digest gives tokens one length to compare, and makes them fit for a cookie.
func digest(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }

func authorized(r *http.Request, secret string) bool {
	if scheme, token, ok := strings.Cut(r.Header.Get("Authorization"), " "); ok && strings.EqualFold(scheme, "Bearer") {
		return same(digest(token), secret)
	}
	cookie, err := r.Cookie(cookieName(r))
	return err == nil && same(cookie.Value, secret)
}

// cookieName has the port in it, because the nodes of one machine share their cookies.
func cookieName(r *http.Request) string { return "floodlight" + (&url.URL{Host: r.Host}).Port() }

// signIn trades a link's token for a cookie, and takes the token out of the address bar. The cookie
// is Lax, because a Strict one would be left out of that redirect when the link is on another site.
func signIn(w http.ResponseWriter, r *http.Request, secret string) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName(r), Value: secret, Path: "/",
		MaxAge: int(cookieLife.Seconds()), HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
	values := r.URL.Query()
	values.Del("token")
	to := url.URL{Path: "/" + strings.TrimLeft(r.URL.Path, "/"), RawQuery: values.Encode()}
	http.Redirect(w, r, to.String(), http.StatusSeeOther)
}
