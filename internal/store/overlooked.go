package store

import (
	"errors"
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A file may be away during a start, or fail to give its size. Nothing need show that, so the store lists its folder
// again: soon at first, and then after every so many rounds of upkeep.
const mostRelistRounds = 64

// finder searches for such files.
type finder struct {
	*worker
	handover *handover

	measured map[format.Name]int64 // the sizes of earlier starts' files
	starts   map[uint64]bool       // of this run
	relistIn int                   // the round
}

type overlookedFile struct {
	segment.File
	order segment.Stored // if it is an order's
}

func (s *finder) noteMeasured(files []segment.File) {
	s.measured, s.starts, s.fileless, s.relistIn = map[format.Name]int64{}, map[uint64]bool{}, map[uint64]*stock{}, 2
	for _, f := range files {
		if f.Shelf <= format.Piece && f.Bytes != vfs.GuessedBytes {
			s.measured[f.Name] = f.Bytes
		}
	}
}

func (s *finder) beginRelisting() {
	if s.round < s.relistIn || !s.idle(relisting) {
		return
	}
	s.relistIn = s.round + min(s.round, mostRelistRounds)
	measured, starts, folder, packs := maps.Clone(s.measured), maps.Clone(s.starts), s.folder, s.own
	var found []overlookedFile
	s.aside(relisting, func() error {
		sizes, _ := folder.List() // what fails now is tried the next time
		for _, text := range slices.Sorted(maps.Keys(sizes)) {
			if ownlog.IsName(text) && !packs.Knows(text) && packs.Load(text, false) == nil {
				sizes, _ = folder.List()
			}
		}
		for _, text := range slices.Sorted(maps.Keys(sizes)) {
			name, ok := format.ParseName(text)
			had, known := measured[name]
			grown := name.Shelf == format.Own && sizes[text] > had // a start may have seen only what the reserve has of it
			if ok && name.Shelf <= format.Piece && (!known || grown) && !starts[name.Start] {
				if f, err := examine(folder, name); err == nil {
					found = append(found, f)
				}
			}
		}
		return nil
	}, func(error) {
		for _, f := range found {
			switch {
			case s.starts[f.Start]:
			case s.isOrphan(f):
				s.refile(f)
			default:
				s.takeIn(f)
			}
		}
	})
}

func examine(folder vfs.Folder, name format.Name) (f overlookedFile, err error) {
	f.Name = name
	if f.Bytes, err = vfs.SizeOf(folder, name.String()); err != nil || name.Shelf != format.Order {
		return f, err
	}
	reader := segment.Reader{Folder: folder}
	for m := range reader.Messages([]segment.File{f.File}, unknownCursor) {
		f.order = m
	}
	return f, reader.Err
}

// isOrphan reports whether an order of this history is in a file that the head no longer leads to. A start that had
// only sealed an earlier one's log leaves the head once none of its files is found.
func (s *finder) isOrphan(f overlookedFile) bool {
	g := s.closedStock(f.Segment)
	if f.order.Message == nil || g == nil || !g.sealed || g.order(f.Extra) != nil || s.head.Rank(f.Name) >= 0 {
		return false
	}
	var id uint64
	unsure := s.apart(func() { id, _ = s.ledger.Find(ledger.IDs, ledger.Word(f.order.Message.Key.Tag)) })
	return unsure == nil && segment.IDValue(id).Number() == f.Extra && g.Has(f.Extra)
}

// refile writes such an order again under this start's name. After any failure, the next listing finds it again.
func (s *finder) refile(old overlookedFile) {
	made, folder := old, s.folder
	if made.Start = s.named; s.headDue || s.isLitter(made.Name) || s.busy[relisting] >= mostAtOnce {
		s.relistIn = s.round + 1
		return
	}
	s.aside(relisting, func() (err error) {
		w := segment.NewWriter(folder, made.Name)
		w.Add(made.order.Record)
		made.File, err = w.Finish(nil)
		return errors.Join(err, folder.Sync())
	}, func(err error) {
		if err == nil {
			s.takeIn(made)
			if bytes, taken := s.measured[made.Name]; taken {
				s.measured[old.Name] = bytes
			}
		}
	})
}

// closedStock is nil for the open segment, and one that the store knows no more of.
func (s *finder) closedStock(number uint64) *stock {
	for _, g := range s.between(number, number+1) {
		if g != s.open() {
			return g
		}
	}
	return s.fileless[number]
}

// takeIn gives such a file its place, if it has one, and has the messages that history lacks added again.
func (s *finder) takeIn(f overlookedFile) {
	if s.forgetWanted(); s.busy[sealing]+s.busy[merging]+s.busy[auditing]+s.lostRuns > 0 || s.apart(func() { s.place(f) }) != nil {
		s.relistIn = s.round + 1 // those chores go by the files that they were given
		return
	}
	s.measured[f.Name] = f.Bytes
	s.folder.Expect(f.String())
	for _, foreign := range s.strays {
		if foreign.Name == f.Name && foreign.foreign {
			foreign.Bytes = max(foreign.Bytes, f.Bytes)
			return
		}
	}
	if !s.isLitter(f.Name) {
		s.strays = append(s.strays, &stray{File: f.File, tail: f.Shelf == format.Log})
	}
}

func (s *finder) place(f overlookedFile) {
	g := s.closedStock(f.Segment)
	if g == nil {
		return
	}
	at := slices.IndexFunc(g.parts, func(p *part) bool { return p.Name == f.Name })
	var p *part
	switch {
	case at >= 0 && g.parts[at].size() == f.Bytes && g.parts[at].holes == nil:
		return
	case at >= 0:
		p = g.parts[at]
	case !g.sealed || s.head.Rank(f.Name) < 0:
		return
	case f.order.Message != nil && g.order(f.Extra) == nil && s.Has(f.order.Message.Key):
		p = s.addPart(g, f.File)
		p.copies = f.order.Flags.Copies()
		s.noteOrder(f.order)
	case f.Shelf < format.Spare && !g.shelves.Has(f.Shelf) && g.MeantFor(f.Shelf) > 0:
		p = s.addPart(g, f.File)
	default:
		return
	}
	if p.Shelf == format.Log {
		p.torn = max(f.Bytes-p.Bytes, 0)
	} else {
		p.Bytes = f.Bytes
	}
	letGo(&s.disk, &p.file)
	p.hint, p.tally, p.holes, g.suspected = hint{}, tally{}, nil, true
	s.handover.offer, s.losses = offer{}, s.losses+1
}
