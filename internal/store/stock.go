package store

import (
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// stock is what the folder has of one segment.
type stock struct {
	format.Summary
	parts    []*part // the log first, and the orders in order
	shelves  format.Shelves
	sealed   bool                     // a file of keys covers it
	owed     int64                    // bytes that sealing it will take
	lost     [format.Copies + 2]int32 // of Counts, and then those that it does not count
	replayed bool                     // so its log alone has said where it ends
	bare     bool                     // its seal is to make no copies, for want of room
	borrowed bool                     // the reserve has given room for that
	liftFrom int                      // the round from which its log may be moved into memory
	trouble
}

// part is one file of a segment.
type part struct {
	segment.File
	file  *vfs.Pooled // nil until it is needed
	hint  hint
	tally tally

	torn   int64          // what a crash has left after a log's Bytes. It is never read, but takes room
	copies format.Shelves // an order's other copies
	shared bool           // a snapshot has it too, so deleting it frees nothing
	holes  map[int64]bool // offsets of those that an audit has dealt with
	dead   segment.Sectors
	piece  segment.Contents
	cutBy  int // the round from which it may go, though its pieces have not been written

	words []segment.Word // nil unless it is among the next to go, and has been read
	stays func() bool    // for the sake of its words, or nil
	gone  bool

	matters bool // it is a piece, all of which is to be kept
	mixed   bool // or all of which stays for some, since it cannot be made again under another name
	carried bool // what matters of it has been written as far as that can be

	offered bool // to a pack
	lifted  bool // it is only in memory
}

// size is the room that the file takes.
func (p *part) size() int64 {
	if p.lifted {
		return 0
	}
	return p.Bytes + p.torn
}

// endAt says how much of a log counts.
func (p *part) endAt(bytes int64) { p.Bytes, p.torn = bytes, max(p.size()-bytes, 0) }

// end is the number after the messages of an order or a piece.
func (p *part) end() uint64 { return max(p.Extra+1, p.piece.To) }

// readingOrder puts the files that have most of a segment's messages first.
var readingOrder = []format.Shelf{format.Log, format.SOS, format.Late, format.Own, format.Lot, format.Spare, format.Order, format.Piece, format.Sent}

func (g *stock) add(f segment.File) *part {
	rank := func(n format.Name) uint64 { return uint64(slices.Index(readingOrder, n.Shelf))<<56 | n.Extra }
	at := sort.Search(len(g.parts), func(i int) bool { return rank(g.parts[i].Name) > rank(f.Name) })
	g.parts, g.shelves = slices.Insert(g.parts, at, &part{File: f}), g.shelves|1<<f.Shelf
	return g.parts[at]
}

func (s *Store) remove(g *stock, p *part) {
	letGo(s, &p.file)
	p.words, p.stays, p.gone = nil, nil, true
	g.parts = slices.DeleteFunc(slices.Clone(g.parts), func(o *part) bool { return o == p })
	if g.part(p.Shelf) == nil {
		g.shelves &^= 1 << p.Shelf
	}
}

// part returns the first file on a shelf, or nil.
func (g *stock) part(shelf format.Shelf) *part {
	if at := slices.IndexFunc(g.parts, func(p *part) bool { return p.Shelf == shelf }); at >= 0 {
		return g.parts[at]
	}
	return nil
}

// order returns the file that is only for one message, or nil.
func (g *stock) order(number uint64) *part {
	for _, p := range g.parts {
		if p.Shelf == format.Order && p.Extra == number {
			return p
		}
	}
	return nil
}

func (g *stock) files() (files []segment.File) {
	for _, p := range g.parts {
		files = append(files, p.File)
	}
	return files
}

// held counts the messages of history that its files have.
func (g *stock) held() (count int) {
	for copies, some := range g.Counts {
		if g.shelves.Hold(format.Shelves(copies)) {
			count += int(max(some-g.lost[copies], 0))
		}
	}
	for _, p := range g.parts {
		if p.Shelf == format.Order && !g.shelves.Hold(p.copies) {
			count++
		}
		for _, copies := range p.piece.Copies {
			if !g.shelves.Hold(copies) {
				count++
			}
		}
	}
	return count
}

func (s *Store) open() *stock { return s.segments[len(s.segments)-1] }

// from returns the segments that have numbers from one on.
func (s *Store) from(number uint64) []*stock {
	return s.segments[sort.Search(len(s.segments), func(i int) bool { return s.segments[i].To > number }):]
}

// segmentOf returns the segment that has a synced message's number, or nil.
func (s *Store) segmentOf(number uint64) *stock {
	if rest := s.from(number); len(rest) > 0 && rest[0].Has(number) {
		return rest[0]
	}
	return nil
}

// between returns the segments from first up to end that have any files.
func (s *Store) between(first, end uint64) []*stock {
	at := func(n uint64) int {
		return sort.Search(len(s.segments), func(i int) bool { return s.segments[i].Segment >= n })
	}
	return s.segments[at(first):at(end)]
}
