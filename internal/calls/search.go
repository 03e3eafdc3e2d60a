package calls

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"floodlight.example/floodlight"
)

// searchable joins texts, without their capitals and accents, and with plain apostrophes.
func searchable(texts ...string) string {
	words := make([]byte, 0, 512) // on the stack, for most: garbage is much of the time that an index takes
	for i, text := range texts {
		if i > 0 {
			words = append(words, ' ')
		}
		for _, r := range norm.NFKD.String(text) {
			if r == '’' || r == '‘' || r == 'ʼ' {
				r = '\''
			}
			if r < 0x300 || r > 0x36f {
				words = utf8.AppendRune(words, unicode.ToLower(r))
			}
		}
	}
	return string(words)
}

// wordsOf is what a call or an update is found by. It ends with the fingerprint of its key.
func wordsOf(e floodlight.Entry, body Body) string {
	if body.Earlier != "" {
		body.Text += " " + body.Earlier
	}
	return searchable(body.Text, body.Name, floodlight.Fingerprint(e.Origin))
}

// mentions reports whether each term is in the call, or in an update that arrived before asOf.
func (c *call) mentions(terms []string, asOf floodlight.Cursor) bool {
	for _, term := range terms {
		inUpdate := func(v *voice) bool {
			return (c.standIn || v.author.speaksFor(c.author)) &&
				slices.ContainsFunc(v.said, func(s *statement) bool { return s.at < asOf && strings.Contains(s.words, term) })
		}
		if !strings.Contains(c.words, term) && !slices.ContainsFunc(c.voices, inUpdate) {
			return false
		}
	}
	return true
}
