package store

import (
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// The reserve has only the ends of files. If a start finds such a file away or short, the node's own messages in that
// end are stranded. They are taken back as another history's are, and the reserve stays until that is synced.

func (s *Store) findStranded() {
	view, sizes := s.refuge.Unfit()
	for _, text := range slices.Sorted(maps.Keys(sizes)) {
		if name, ok := format.ParseName(text); ok && name.Shelf == format.Own {
			reader := segment.Reader{Folder: view}
			for r := range reader.Records(segment.File{Name: name, Bytes: sizes[text]}, 0) {
				if m, ok := segment.Parse(r); ok && m.Flags&format.Mine != 0 {
					s.stranded = append(s.stranded, m)
				}
			}
		}
	}
}

func (s *Store) adoptStranded() {
	s.stranded = slices.DeleteFunc(s.stranded, func(m segment.Stored) bool {
		var number uint64
		return s.apart(func() { number, _ = s.locate(m.Message.Key) }) == nil && number != 0 && number < s.synced.next
	})
	if len(s.stranded) > 0 && s.ledgerSound() {
		s.adopt(s.stranded, &stray{foreign: true})
	}
}
