// Package compact shortens bodies on a link, without loss. It cuts a body into the phrases of a fixed table, and
// sends a code for each. It parses nothing, so a body that the table did not foresee is only longer.
// journal/design/compact.md has the sizes, and the other options.
package compact

import (
	"errors"
	"unicode/utf8"

	"floodlight.example/floodlight/internal/mesh/message"
)

// ErrMalformed refuses what Shrink cannot have written.
var ErrMalformed = errors.New("malformed compact body")

// hopeless is the bytes that a body may have grown by before Shrink gives up.
const hopeless = 32

// longest is the most that so many bytes may stand for, or a spammer could fill disks much faster than his link.
func longest(short int) int { return min(3*short+128, message.MaxBodyBytes) }

// Shrink appends a body's compact form, or nothing if the body must go as it is.
func Shrink(to, body []byte) []byte {
	if !utf8.Valid(body) { // random bytes fail this within the first few
		return to
	}
	w := writer{out: to}
	for rest := body; len(rest) > 0; {
		p := longestPhrase(rest)
		p.write(&w, rest)
		rest = rest[len(p.text):]
		if len(w.out)-len(to)+len(rest) > len(body)+hopeless {
			return to
		}
	}
	out := w.finish()
	if short := len(out) - len(to); short >= len(body) || len(body) > longest(short) {
		return out[:len(to)]
	}
	return out
}

// Expand appends the body that a compact form stands for.
func Expand(to, short []byte) ([]byte, error) {
	r, limit := reader{rest: short}, len(to)+longest(len(short))
	for !r.finished() {
		if to = byCode[r.peek(longestCode)].read(&r, to); r.failed || len(to) > limit {
			return nil, ErrMalformed
		}
	}
	return to, nil
}
