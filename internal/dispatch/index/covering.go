package index

import (
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	// mostVersionBytes leaves a request room for its text.
	mostVersionBytes = 4000
	beforePlace      = call.AfterVersion + "@"
)

// covering adds to a call's version that its reader has seen some others too. Those that it has no
// room for are covered by a place in this node's history.
func (v *View) covering(version string, others []Call) string {
	var rest floodlight.Cursor
	for i := range others {
		if c := &others[i]; len(version) < mostVersionBytes {
			version += call.AfterVersion + c.First.Message.ID.String() + c.Version
		} else {
			rest = max(rest, c.Changed+1)
		}
	}
	if rest != 0 {
		version += beforePlace + v.moveTo(Cursor{}, rest).String()
	}
	return version
}

// Covered returns the version of a call that the reader of a Group's has seen. It reports false if she has seen none.
func (v *View) Covered(version string, c *Call) (string, bool) {
	id := c.First.Message.ID
	if _, rest, found := strings.Cut(version, call.AfterVersion+id.String()); found || version == "" {
		its, _, _ := strings.Cut(rest, call.AfterVersion)
		return its, version == "" || its != ""
	}
	_, place, _ := strings.Cut(version, beforePlace)
	at, err := ParseCursor(place)
	if err != nil || !v.Fits(at) {
		return "", false
	}
	then, held := call.Fold(id, slices.DeleteFunc(slices.Clone(c.Posts), func(p call.Post) bool { return p.Cursor >= at.From }), v.readerOf(id, c.Posts))
	return then.Version, held && then.JoinedTo == c.JoinedTo
}
