package matters

import (
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// A guess must not have a full node give a call up. So each that may have ended is folded, once.

// verdicts remembers the calls that have ended, from one survey to the next.
type verdicts struct {
	trust      call.Trust
	was, ended []uint64 // a hash of each one's tag and places
}

func (v *verdicts) begin(trust call.Trust) {
	if v.was, v.ended = v.ended, nil; !maps.Equal(trust, v.trust) {
		v.was, v.trust = nil, trust
	}
	slices.Sort(v.was)
}

// open reports whether a call is, and corrects the guess at it. One that cannot be read counts as open.
func (v *verdicts) open(s survey, words []glance, guess *index.Brief) bool {
	if guess.Ended = (time.Time{}); !slices.ContainsFunc(words, func(g glance) bool { return g.role == herEnd || g.role == closes }) {
		return true
	}
	const odd = 0x9e3779b97f4a7c15
	name := words[0].call
	for _, g := range words {
		name = name*odd + uint64(g.at)
	}
	if _, known := slices.BinarySearch(v.was, name); !known {
		posts := make([]call.Post, len(words))
		for i, g := range words {
			page, err := s.History(g.at, 1)
			if err != nil || len(page.Entries) == 0 || page.Entries[0].At != g.at {
				return true
			}
			posts[i] = s.reader.Post(page.Entries[0])
		}
		id, _ := call.About(posts[0].Message, posts[0].Body)
		if c, ok := call.Fold(id, posts, s.reader); !ok {
			return true
		} else if guess.Danger = c.Danger; c.State == call.StateOpen {
			return true
		}
	}
	if !slices.ContainsFunc(words, func(g glance) bool { return g.role == herEnd && g.guest }) { // whose station may yet be revoked
		v.ended = append(v.ended, name)
	}
	return false
}
