package portal

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/text/language"
)

const (
	maxFormBytes = 16 << 10
	cookieName   = "floodlight-help"
	cookieAge    = 30 * 24 * 60 * 60
	passLetters  = 10
)

var (
	wellFormedPass = regexp.MustCompile(`^[A-Z2-7]{10}$`)
	// asMeant undoes the slips of copying a pass by hand.
	asMeant   = strings.NewReplacer(" ", "", "-", "", "0", "O", "1", "I", "8", "B")
	languages = language.NewMatcher([]language.Tag{language.English, language.Spanish})
)

// visit is one request, and all that its page shows.
type visit struct {
	*Portal
	w http.ResponseWriter
	r *http.Request

	Say *words
	// pass stands for the caller. It is in every link and form, since a sign-in browser may keep nothing.
	pass string

	Board   board
	Form    form
	Trouble string
}

func (p *Portal) visited(serve func(*visit)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		v := &visit{Portal: p, w: w, r: r}
		r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
		unread := r.ParseForm()
		_, chosen := language.MatchStrings(languages, r.Form.Get("lang"), r.Header.Get("Accept-Language"))
		v.Say, v.pass = []*words{&english, &spanish}[chosen], v.recognise()
		if unread != nil && r.Method == http.MethodPost {
			v.Trouble = v.Say.TooLong
			v.show(http.StatusRequestEntityTooLarge, "sos")
			return
		}
		serve(v)
	}
}

// recognise takes a post's pass from its form alone, so that no other site can speak for the phone.
func (v *visit) recognise() string {
	given := asMeant.Replace(strings.ToUpper(v.r.Form.Get("pass")))
	if wellFormedPass.MatchString(given) {
		return given
	} else if given != "" && v.r.Method == http.MethodGet {
		v.Trouble = v.Say.BadPass
	}
	if v.r.Method == http.MethodGet {
		return v.ownPass()
	}
	return rand.Text()[:passLetters]
}

// ownPass is the phone's, if anything tells it from others.
func (v *visit) ownPass() string {
	if kept, err := v.r.Cookie(cookieName); err == nil && wellFormedPass.MatchString(kept.Value) {
		return kept.Value
	}
	from, _ := netip.ParseAddrPort(v.r.RemoteAddr)
	if hardware := v.Hardware(from.Addr().Unmap()); hardware != "" {
		return v.derive("pass", hardware)[:passLetters]
	}
	return rand.Text()[:passLetters]
}

// keepPass is only for one that has something to show, so that a mistyped one replaces nothing.
func (v *visit) keepPass() {
	http.SetCookie(v.w, &http.Cookie{Name: cookieName, Value: v.pass, Path: Path, MaxAge: cookieAge, HttpOnly: true, SameSite: http.SameSiteLaxMode})
}

func (v *visit) derive(use, from string) string {
	sum := hmac.New(sha256.New, []byte(v.Secret))
	sum.Write([]byte(use + " " + from))
	return base32.StdEncoding.EncodeToString(sum.Sum(nil)[:20])
}

// device never leaves the node. So a pass that is overheard has only the powers of these pages, which cannot end a call.
func (v *visit) device() string { return v.derive("device", v.pass) }

// Pass is as she would write it down.
func (v *visit) Pass() string { return v.pass[:passLetters/2] + "-" + v.pass[passLetters/2:] }

// Link leads to a page under Path, with some names and values.
func (v *visit) Link(page string, pairs ...string) string {
	query := url.Values{"pass": {v.Pass()}, "lang": {v.Say.Language}}
	for i := 0; i+1 < len(pairs); i += 2 {
		query.Set(pairs[i], pairs[i+1])
	}
	return Path + page + "?" + query.Encode()
}

// Translated leads to the same page in the other language.
func (v *visit) Translated() string {
	return v.Link(strings.TrimPrefix(v.r.URL.Path, Path), "lang", v.Say.OtherLanguage, "call", v.Form.Call, "other", v.Form.Other)
}

// Full is the address of the residents' page.
func (v *visit) Full() string { return v.FullPage(localAddr(v.r).Addr()) }

// Here is the address of this form, to be typed.
func (v *visit) Here() string {
	if v.r.TLS != nil {
		return "https://" + v.r.Host + Path
	}
	return "http://" + v.r.Host
}

// Overheard reports whether the page goes over the air as it is.
func (v *visit) Overheard() bool { return v.r.TLS == nil }
