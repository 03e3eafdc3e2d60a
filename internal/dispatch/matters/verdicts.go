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
	grants     int
	was, ended []uint64 // a hash of each one's tag and places
}

// begin returns the roster, as far as it bears on ends: a desk's revocation of a station can undo those of its guests.
func (v *verdicts) begin(s survey, all []glance) *call.Roster {
	byDesk, count := map[call.Holder][]call.Post{}, 0
	for _, g := range all {
		if g.role != grants {
			continue
		}
		if p, held := s.post(g); held {
			desk := call.HolderOf(p.Message.Origin)
			byDesk[desk], count = append(byDesk[desk], p), count+1
		}
	}
	if v.was, v.ended = v.ended, nil; !maps.Equal(s.reader.Trust, v.trust) || count != v.grants {
		v.was, v.trust, v.grants = nil, s.reader.Trust, count
	}
	slices.Sort(v.was)
	return call.NewRoster(v.trust, call.Upgrade{}, func(desk call.Holder) []call.Post { return byDesk[desk] })
}

func (s survey) post(g glance) (_ call.Post, held bool) {
	page, err := s.History(g.at, 1)
	if err != nil || len(page.Entries) == 0 || page.Entries[0].At != g.at {
		return call.Post{}, false
	}
	return s.reader.Post(page.Entries[0]), true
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
			var held bool
			if posts[i], held = s.post(g); !held {
				return true
			}
		}
		id, _ := call.About(posts[0].Message, posts[0].Body)
		if c, ok := call.Fold(id, posts, s.reader); !ok {
			return true
		} else if guess.Danger = c.Danger; c.State == call.StateOpen {
			return true
		}
	}
	v.ended = append(v.ended, name)
	return false
}
