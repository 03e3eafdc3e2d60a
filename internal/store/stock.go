package store

import (
	"errors"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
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
	signs signs          // likewise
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

// trouble is what is wrong with one segment's files.
type trouble struct {
	// A read that fails is no damage: readers stop short of it, and come back.
	unread       map[uint64]bool // numbers that were asked for
	unreadIn     *part
	unreadFrom   uint64
	unreadRounds int

	suspected, auditing bool
	auditedIn           int          // the round
	checkedBy           int          // the round from which its next file may go, though its copies have not been read
	mendBy              int          // until this round other files go before its log, to make room for a copy that it must mend
	unrenewed           segment.File // such a copy, if it cannot be read
	// In these rounds its own messages keep a second copy, since the first is in doubt.
	guardedFrom, guardedTo int
	// Its file of senders has failed so many reads, and rests until that round.
	foldFailures, foldFrom int
}

func (t *trouble) noteUnread(p *part, number uint64) {
	if t.unreadIn == nil {
		t.unread, t.unreadIn, t.unreadFrom = map[uint64]bool{}, p, number
	}
	t.unread[number] = true
}

func (t *trouble) endSpell() { t.unread, t.unreadIn, t.unreadRounds = nil, nil, 0 }

func (g *stock) lostSome() bool { return g.lost != [len(g.lost)]int32{} }

// inPiece reports whether a piece has a message.
func (g *stock) inPiece(number uint64) bool { return g.pieceWith(number) != nil }

func (g *stock) pieceWith(number uint64) *part {
	for i := 0; i < len(g.parts) && g.shelves.Has(format.Piece); i++ {
		if _, has := g.parts[i].piece.Copies[number]; has {
			return g.parts[i]
		}
	}
	return nil
}

// run is the ledger's layer for the segments from Segment up to Extra.
type run struct {
	segment.File              // only the segments, until it has a file
	layer        ledger.Layer // nil if it is lost, and has yet to be replayed
	file         *vfs.Pooled  // nil while the layer is in memory
	notes        format.Notes // without their Segments

	busy     bool                // a chore is about to replace it
	users    int                 // other chores that read it
	failures int                 // rounds, or tries to seal it
	bad      *ledger.ReadError   // the latest read that failed, until it works
	triedIn  int                 // the round from which it may be tried again
	cleanFor retention.Forgotten // it has no keys to forget there

	filtered     bool // that has been tried
	lacksSummary bool // of a segment that has been taken back
}

func openRun(folder *vfs.Pool, f segment.File) (*run, error) {
	file := folder.File(f.String())
	layer, notes, err := ledger.Open(file, f.Bytes)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &run{File: f, layer: layer, file: file, notes: format.Decode[format.Notes](notes)}, nil
}

func layersOf(runs []*run) (layers []ledger.Layer) {
	for _, r := range runs {
		if r.layer != nil {
			layers = append(layers, r.layer)
		}
	}
	return layers
}

// turn orders a segment's files, so that a copy outlives what it is a copy of, and SOS outlive status.
func (p *part) turn() int {
	switch {
	case p.Shelf == format.Log:
		return 0
	case p.Shelf == format.Piece && !p.piece.Calls:
		return 1
	case p.Shelf == format.SOS || p.Shelf == format.Late:
		return 2
	case p.Shelf == format.Piece:
		return 3
	}
	return 4
}

// dateOf is zero for a file that no date deletes.
func (g *stock) dateOf(p *part) uint32 {
	if p.Shelf > format.Log {
		return p.piece.Date
	}
	return g.Dates[p.Shelf].Date
}
