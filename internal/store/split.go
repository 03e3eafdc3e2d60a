package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"floodlight.example/floodlight/internal/store/vfs"
)

// split moves about so many bytes from the end of an outsize segment to a file of their own, since a thinning takes
// all of a segment and needs room for a copy. A long group makes such a segment, and so does a lower limit, or format version 1.
func (s *Store) split(g *segment, bytes int64) bool {
	if s.cannotCut(g) {
		return false
	}
	made := &segment{span: span{To: g.To}}
	first := func(r record) bool {
		if r.kind != kindHole {
			made.From = r.From
		}
		return made.From == 0
	}
	s.beginReading()
	if errors.Is(s.log.hastily(func() { s.log.walk(span{max(g.To-bytes, g.From+1), g.To}, first) }), errStalled) {
		s.noteBad(badSectorError{s.log.failed[0]})
		s.awaitHungRead()
		return true
	}
	if made.From <= g.From {
		return false
	}
	if s.folder.Shared(g.name()) { // first, or the piece might be made in vain
		s.unshare(g)
		return true
	}
	s.draftPart(g, made.span, made.name(), func() {
		s.aside(func() error { return s.name(made) }, func() { s.cutOff(g, made) })
	})
	return true
}

// cutOff ends a segment where a piece of it begins, which has its name. A snapshot may have come to share the file meanwhile. If
// that cannot be copied the piece goes instead, since a whole file beside a thinned piece of it shows a restore.
func (s *Store) cutOff(g, piece *segment) {
	g.To, g.sampled = piece.From, false
	s.log.segments = slices.Insert(s.log.segments, s.log.number(g.From)+1, piece)
	s.log.recount()
	name, size := g.name(), g.size()
	var uncopied error
	s.aside(func() error {
		if uncopied = vfs.Unshare(s.folder, name); uncopied != nil {
			return nil
		}
		return vfs.Cut(s.folder, name, size)
	}, func() {
		if _ = g.close(); uncopied == nil { // it may be a snapshot's file now
			return
		}
		_ = piece.close()
		g.To, g.sampled, g.counted = piece.To, false, false
		s.log.segments = slices.DeleteFunc(s.log.segments, func(o *segment) bool { return o == piece })
		s.log.recount()
		s.litter = append(s.litter, piece.name())
		s.choreFailed(uncopied)
	})
}

// unshare is the chore that gives a whole segment a file which no snapshot has. Unlike vfs.Unshare, it outlasts a dead sector.
func (s *Store) unshare(g *segment) {
	name := g.name()
	g.copyTried = true
	s.draftPart(g, span{g.base(), g.To}, name, func() {
		s.aside(func() error {
			if err := s.folder.Rename(name+vfs.DraftSuffix, name); err != nil {
				return errors.Join(err, s.folder.Remove(name+vfs.DraftSuffix))
			}
			return s.folder.Sync()
		}, func() { _ = g.close() })
	})
}

// draftPart copies part of a whole segment to the draft of a file. It leaves zeros for sectors only once they count as dead.
func (s *Store) draftPart(g *segment, part span, name string, then func()) {
	bad := g.isBad()
	var unread error
	s.aside(func() error {
		reader, err := s.log.choreReader([]*segment{g}, bad)
		if err != nil {
			return err
		}
		defer reader.discard()
		_, err = vfs.Draft(s.folder, name, func(w io.Writer) (err error) {
			b := make([]byte, windowBytes)
			for at := part.From; at < part.To && err == nil; at += windowBytes {
				b = b[:min(windowBytes, part.To-at)]
				reader.readFile(b, at)
				_, err = w.Write(b)
			}
			return cmp.Or(err, reader.badSector())
		})
		unread = reader.unreadPart(part.To - part.From)
		return err
	}, func() {
		if err := s.checkRead(unread); err != nil {
			s.litter = append(s.litter, name+vfs.DraftSuffix)
			s.choreFailed(err)
			return
		}
		then()
	})
}

// name gives the drafts of some segments their names, durably. It is safe beside any other method.
func (s *Store) name(made ...*segment) (err error) {
	for _, g := range made {
		err = errors.Join(err, s.folder.Rename(g.name()+vfs.DraftSuffix, g.name()))
	}
	if err == nil && len(made) > 0 {
		err = s.folder.Sync()
	}
	for _, g := range made {
		if err != nil {
			err = errors.Join(err, s.folder.Remove(g.name()+vfs.DraftSuffix), s.folder.Remove(g.name()))
		}
	}
	return err
}
