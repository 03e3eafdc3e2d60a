package tables

import "github.com/tidwall/btree"

// A transaction writes about mostPerStep blocks, since readers wait for it and its pages are held in memory.
// Where room is short it writes fewer.
const mostPerStep, leastPerStep = 32, 2

// step merges some of a save's changes into their blocks.
type step struct {
	db            *database
	changes       btree.IterG[change]
	onlyDeletions bool
	next          spot // of the first change that is not made yet, or lastSpot
	room          int  // the blocks that it may still write

	old    block
	merged entries
	stored []byte
}

// run begins with the change at or after a spot.
func (s *step) run(from spot, blocks int) error {
	s.room = blocks
	for s.moved(s.changes.Seek(change{table: from.table, key: from.key})); s.next != lastSpot && s.room > 0; {
		if err := s.rewrite(); err != nil {
			return err
		}
	}
	return nil
}

func (s *step) moved(more bool) {
	for more && s.onlyDeletions && s.changes.Item().value != nil {
		more = s.changes.Next()
	}
	if s.next = lastSpot; more {
		c := s.changes.Item()
		s.next = spot{c.table, c.key}
	}
}

// rewrite replaces the block of the next change. One that is left nearly empty takes in those after it.
func (s *step) rewrite() error {
	if err := s.db.load(s.next, &s.old); err != nil {
		return err
	}
	from := s.old.from
	s.merged = s.merged[:0]
	for s.merge(); len(s.merged) < s.merged.mostBytes()/4 && s.old.to != lastSpot && s.room > 1; s.merge() {
		if err := s.db.load(s.old.to, &s.old); err != nil {
			return err
		}
		if err := s.db.drop(&s.old); err != nil {
			return err
		}
		s.room--
	}
	for rest := s.merged; from != s.old.to; s.room-- {
		b := block{from: from, to: s.old.to}
		if b.entries, rest = rest.cutBlock(); len(rest) > 0 {
			b.to, _, _ = rest.cut()
		}
		s.stored, from = b.appendTo(s.stored[:0]), b.to
		if err := s.db.store(s.stored); err != nil {
			return err
		}
	}
	return nil
}

// merge adds the old block's entries to merged, with as many of its changes as there is room for.
func (s *step) merge() {
	rest := s.old.entries
	for ; s.old.covers(s.next) && len(s.merged) < s.room*blockBytes; s.moved(s.changes.Next()) {
		var before entries
		before, rest = rest.split(s.next)
		s.merged = append(s.merged, before...)
		if at, _, after := rest.cut(); at == s.next {
			rest = after
		}
		if value := s.changes.Item().value; value != nil {
			s.merged = s.merged.add(s.next, value)
		}
	}
	s.merged = append(s.merged, rest...)
}
