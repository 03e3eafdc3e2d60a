package store

import (
	"slices"

	"floodlight.example/floodlight/internal/store/segment"
)

// The reserve has only the ends of files. If a start finds such a file away or short, the node's own messages in that
// end are stranded. They are taken back as another history's are, and the reserve stays until that is synced.

func (s *adopter) adoptStranded() {
	s.stranded = slices.DeleteFunc(s.stranded, func(m segment.Stored) bool {
		var number uint64
		return s.apart(func() { number, _ = s.locate(m.Message.Key) }) == nil && number != 0 && number < s.synced.next
	})
	if len(s.stranded) > 0 && s.ledgerSound() {
		s.adopt(s.stranded, &stray{foreign: true})
	}
}
