package shelter

import (
	"cmp"
	"crypto/rand"
	"html/template"
	"net/netip"
	"strings"

	"floodlight.example/floodlight/internal/support/qrcode"
)

// HelpPoint is a network on which a form opens by itself.
type HelpPoint struct {
	Addr netip.Addr // the node's there, or none while it is down
	WiFi string     // its name, if that is known
}

var wifiEscapes = strings.NewReplacer(`\`, `\\`, `;`, `\;`, `,`, `\,`, `:`, `\:`, `"`, `\"`)

// Join is the text of the QR code by which a phone's camera joins the Wi-Fi.
func (p HelpPoint) Join() string { return "WIFI:T:nopass;S:" + wifiEscapes.Replace(p.WiFi) + ";;" }

// Code is that as a picture.
func (p HelpPoint) Code() template.URL { return must(qrcode.Image(p.Join())) }

// helpPointAt is nil unless a door can be reached from a help point.
func (s *Shelter) helpPointAt(door Door) *HelpPoint {
	if s.HelpPoint == nil {
		return nil
	}
	if point := s.HelpPoint(); point.Addr.IsValid() && (door.Interface == "" || door.host == point.Addr.String()) {
		return &point
	}
	return nil
}

// URLAt is where the page is, for a phone that reaches the node at an address.
func (s *Shelter) URLAt(local netip.Addr) string {
	return s.door(cmp.Or(s.Name, s.countyName(), local.String()), "").URL
}

// Secret returns one that is kept beside the tokens.
func (s *Shelter) Secret(file string) string { return keep(s, file, rand.Text, parseToken) }
