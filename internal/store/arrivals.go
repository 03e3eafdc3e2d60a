package store

import (
	"floodlight.example/floodlight/internal/inbox"
	"floodlight.example/floodlight/internal/message"
)

// Back implements inbox.Store.
func (s *Store) Back(bytes int64) inbox.Cursor { return cursor(max(s.log.synced-bytes, logStart)) }

// Arrivals implements inbox.Store. It leaves damage for the scrub to find, since a cursor inside a record looks the same.
func (s *Store) Arrivals(from inbox.Cursor, visit func(*message.Message) bool) (next inbox.Cursor, more bool) {
	next = s.End() // a failed sync may put other messages in the place of later ones
	s.log.walk(span{min(place(from), s.log.end()), s.log.end()}, func(r record) bool {
		if !r.inHistory() {
			return true
		}
		if m := s.shown(r); m != nil && !visit(m) {
			next, more = cursor(r.To), true
		}
		return !more
	})
	return next, more
}
