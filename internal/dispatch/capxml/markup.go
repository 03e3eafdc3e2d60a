package capxml

import (
	"encoding/xml"
	"slices"
	"strings"
)

// unmarked leaves out the tags within an element of text, and keeps their words. CAP allows none, but senders paste HTML
// there, and a decoder would skip the "not" of "Do <b>not</b> return".
type unmarked struct {
	xml.TokenReader
	depth  int // within such an element
	unseen int // the depth of a tag whose words no reader is meant to take, or zero
}

var (
	containers = []string{"alert", "info", "area", "resource", "parameter", "geocode", "eventCode"}
	inlineTags = []string{"a", "b", "big", "em", "font", "i", "mark", "small", "span", "strong", "sub", "sup", "u"} // any other ends a line
	unseenTags = []string{"del", "s", "script", "strike", "style"}
)

// Token implements xml.TokenReader.
func (u *unmarked) Token() (xml.Token, error) {
	token, err := u.TokenReader.Token()
	var within string
	switch t := token.(type) {
	case xml.StartElement:
		if u.depth > 0 {
			within = t.Name.Local
		}
		if u.depth > 0 || !slices.Contains(containers, t.Name.Local) {
			u.depth++
		}
	case xml.EndElement:
		if u.depth = max(u.depth-1, 0); u.depth > 0 {
			within = t.Name.Local
		}
	}
	switch {
	case u.unseen > 0 && err == nil:
		if u.depth < u.unseen {
			u.unseen = 0
		}
		return xml.CharData{}, nil
	case slices.Contains(unseenTags, strings.ToLower(within)):
		u.unseen = u.depth
		return xml.CharData{}, nil
	case within == "":
		return token, err
	case slices.Contains(inlineTags, strings.ToLower(within)):
		return xml.CharData{}, nil
	}
	return xml.CharData("\n"), nil
}
