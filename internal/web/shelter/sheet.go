package shelter

import (
	"crypto/sha256"
	_ "embed" // for the sheet
	"fmt"
	"html/template"
	"net"
	"net/http"

	"floodlight.example/floodlight/internal/support/qrcode"
	"floodlight.example/floodlight/internal/web/api"
)

// SheetPath is where the residents' sheet is. Those of the other roles are under it, by their names.
const SheetPath = "/sheet"

//go:embed sheet.html
var sheetHTML string

var sheetTemplate = template.Must(template.New("sheet").Parse(sheetHTML))

// sheet is one printed page.
type sheet struct {
	Door
	entrance
	Spares      []entrance // for when its name fails
	Own         bool       // the certificate is the node's, so browsers will warn of it
	Fingerprint string
	Point       *HelpPoint
}

type entrance struct {
	Link string
	Code template.URL
}

// Sheets returns the handler of each role's sheet, by http.ServeMux pattern. They show tokens, so they are the owner's.
func (s *Shelter) Sheets() map[string]http.Handler {
	return map[string]http.Handler{
		"GET " + SheetPath:           s.sheetFor(api.Resident),
		"GET " + SheetPath + "/crew": s.sheetFor(api.Crew),
		"GET " + api.DeskSheetPath:   s.sheetFor(api.Desk),
	}
}

func (s *Shelter) sheetFor(role api.Role) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		var sheets []sheet
		for _, door := range s.Doors() {
			sheets = append(sheets, s.sheet(door, role))
		}
		if sheets == nil {
			http.Error(w, "This machine has no IPv4 address. Join the shelter's Wi-Fi, and load this page again.", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; img-src data:; style-src 'unsafe-inline'")
		_ = sheetTemplate.Execute(w, map[string]any{"Role": role.String(), "Sheets": sheets}) // the browser has gone
	}
}

func (s *Shelter) sheet(door Door, role api.Role) sheet {
	got, certificate := sheet{Door: door, entrance: s.entrance(door, role), Point: s.helpPointAt(door)}, s.county.Load()
	if got.Own = certificate == nil; got.Own {
		certificate = s.ownCertificate(door.host)
	}
	got.Fingerprint = fmt.Sprintf("% X", sha256.Sum256(certificate.Leaf.Raw))
	if net.ParseIP(door.host) == nil {
		for _, spare := range s.addresses() {
			got.Spares = append(got.Spares, s.entrance(spare, role))
		}
	}
	return got
}

func (s *Shelter) entrance(door Door, role api.Role) entrance {
	link := door.URL
	if token := s.Tokens()[role]; token != "" {
		link += "?token=" + token
	}
	return entrance{link, must(qrcode.Image(link))}
}
