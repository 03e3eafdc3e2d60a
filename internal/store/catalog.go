package store

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

var errReplaying = errors.New("part of the ledger is being made again")

// serialBits of a serial are under the segment in which it was made.
const serialBits = 24

// catalog says which files are history, and which numbers each has.
type catalog struct {
	disk
	identities *identity.Keys

	head       format.Head
	line       atomic.Pointer[[]format.Start] // the head's, for Starts
	headDue    bool                           // the start could not write it, and nothing else may be written before it
	cutsUnsaid bool                           // by the head on the disk
	named      uint64                         // the latest start that the head on the disk is sure to have, which names the files of chores
	serials    uint64

	state  format.State
	next   uint64 // the number of the next message
	synced moment
	// sinceAtStart is the State's Since, before this start gave anything up.
	sinceAtStart [2]uint32
	restless     bool // the store has written something of its own accord since the last sync began

	segments  []*stock // in order. The last is open
	closeDue  bool     // for that one, whatever its size
	strays    []*stray
	tail      []segment.Stored // the latest messages, with all that are not synced
	tailBytes int64
	shape

	runs           []*run // of the ledger, which cover all segments but the open one
	ledger         *ledger.Ledger
	ledgerFailures int
	lostRuns       int
	uncounted      bool     // countLost could not read the ledger
	writtenOff     []uint64 // numbers whose keys a later entry takes out of the ledger, ascending. It is never changed
	vanished       uint64   // as in the State, but of what the ledger says
	uncorrected    bool     // see ledger.Corrections
	correcting     bool

	forgotten     retention.Forgotten
	losses, drops uint64
}

// suspect has a segment audited, and stops the present reader until then.
func (s *catalog) suspect(g *stock) {
	s.stop(errAuditing)
	if g != nil && !g.suspected && !g.auditing {
		s.mayBegin = true
		if g.suspected, s.closeDue = true, s.closeDue || g == s.open(); s.wake != nil {
			go s.wake()
		}
	}
}

// unmended returns the segments whose logs wait for room in which to mend a copy.
func (s *catalog) unmended() (waiting []*stock) {
	for _, g := range s.segments {
		if s.round < g.mendBy {
			waiting = append(waiting, g)
		}
	}
	return waiting
}

// onList is the key for a tag or a number that the application has listed.
func (s *catalog) onList(word uint64) message.Key { return message.Key{Stamp: s.state.List, Tag: word} }

// count is how many messages history has had with numbers from one up to another.
func (s *catalog) count(from, to uint64) int {
	if from = max(from, s.head.First); from >= to {
		return 0
	}
	unused := max(min(to, s.head.Base), from, s.head.Last) - max(from, s.head.Last)
	set := s.ledger.Counts(ledger.Lost)
	lost := set.Between(ledger.Word(from), ledger.Word(to))
	if s.uncorrected || s.correcting { // the sums may have a number twice
		lost = len(slices.DeleteFunc(set.KeysBelow(ledger.Word(to), lost, nil), func(key message.Key) bool { return key.Tag < from }))
	}
	return max(int(to-from-unused)-lost, 0)
}

// passedOver is count for a stretch in which a reader has found nothing. A folder that has always had room has given
// none of it up, though it may have lost whole segments, and so the ledger's word of them.
func (s *catalog) passedOver(from, to uint64) int {
	if s.state.Spent == 0 && s.state.Since == [2]uint32{} {
		return 0
	}
	return s.count(from, to)
}

// End is the cursor after all synced history.
func (s *Store) End() inbox.Cursor { return inbox.Cursor(s.synced.next) }

// Next is where End will be once all that has been written is synced.
func (s *Store) Next() inbox.Cursor { return inbox.Cursor(s.next) }

// pieceName is that of a new piece with some first message. It reports false if all that it could have are taken.
// A start keeps one file for each number, whichever start wrote it.
func (s *catalog) pieceName(g *stock, first uint64) (name format.Name, free bool) {
	name = format.Name{Shelf: format.Piece, Start: s.named, Segment: g.Segment, Extra: first}
	for ; slices.ContainsFunc(g.parts, func(p *part) bool { return p.Shelf == format.Piece && p.Extra == name.Extra }); name.Extra-- {
		if name.Extra == g.From {
			return name, false
		}
	}
	return name, true
}

func (s *catalog) pieceWith(number uint64) *part {
	if g := s.segmentOf(number); g != nil {
		return g.pieceWith(number)
	}
	return nil
}

// ledgerFailed takes a failure of a read that the present call has made.
func (s *catalog) ledgerFailed(err error) {
	s.ledgerFailures++
	s.stop(err)
	s.noteBadRun(err)
}

func (s *catalog) noteBadRun(err error) {
	bad, is := errors.AsType[ledger.ReadError](err)
	for _, r := range s.runs {
		if is && r.layer == bad.Run {
			if r.bad == nil && s.wake != nil {
				go s.wake()
			}
			bad.Run.Unfilter() // or history would have gaps wherever the filter is unsure
			r.bad, r.failures, s.mayBegin = &bad, max(r.failures, 1), true
		}
	}
}

// needWholeLedger stops the present reader if part of the ledger is lost, and reports whether none is.
func (s *catalog) needWholeLedger() bool {
	if s.lostRuns > 0 {
		s.stop(errReplaying)
	}
	return s.lostRuns == 0
}

func (s *catalog) ledgerSound() bool {
	return s.lostRuns == 0 && !slices.ContainsFunc(s.runs, func(r *run) bool { return r.bad != nil })
}

// wasGivenUp reports whether all of a file is from before the time since which the start found everything kept.
func (s *catalog) wasGivenUp(g *stock, p *part) bool {
	if p.Shelf != format.Log && p.Shelf != format.SOS && p.Shelf != format.Late {
		return false
	}
	return isBefore(g.Dates[p.Shelf], s.sinceAtStart)
}

func isBefore(dates format.Dates, since [2]uint32) bool {
	newest := dates.Newest
	return since != [2]uint32{} && (newest[0] == 0 || newest[0] < since[0]) && (newest[1] == 0 || newest[1] < since[1])
}

// shape is what follows from the files of the closed segments.
type shape struct {
	closedBytes, sharedBytes, pinnedBytes, ledgerBytes, owedBytes, spareBytes int64

	slack                int64 // in the last blocks of those that no pack will take
	closedHeld, unsealed int
	recent               uint32    // see retention.Recent; zero until it is needed
	stretches            []Stretch // likewise
	small                []*part   // see unpacked
	smallFor             int64     // the size of pack that they were listed for, or zero
}

func (s *catalog) justUpgraded() bool { return s.next == s.head.Base && s.head.Last > s.head.First }

// allNotes stands for all the closed segments.
func (s *catalog) allNotes() (all format.Notes) {
	for _, r := range s.runs {
		all = all.Join(r.notes)
	}
	return all
}

func (s *catalog) stockOf(p *part) *stock { return s.between(p.Segment, p.Segment+1)[0] }

// justStarted reports whether no message has come since the start.
func (s *catalog) justStarted() bool { return s.next <= uint64(s.head.Line[len(s.head.Line)-1].From) }

func (s *catalog) spendAll() {
	s.restless, s.state.Spent = s.restless || s.state.Spent != format.AllSpent, format.AllSpent
}

// forgetTail has the messages under a number read from their files, which may no longer have them.
func (s *catalog) forgetTail(number uint64) {
	for len(s.tail) > 0 && s.tail[0].Number < number {
		s.tailBytes -= s.tail[0].Bytes()
		s.tail[0].Message, s.tail[0].Payload, s.tail = nil, nil, s.tail[1:]
	}
}

// held counts the messages of history whose bodies the store has.
func (s *catalog) held() int {
	count := s.closedHeld + int(s.next-s.open().From)
	if s.ledger.Count(ledger.Lost) > 0 { // some may be twins
		count = s.closedHeld + s.count(s.open().From, s.next)
	}
	return count
}

func (s *catalog) givenUp() int { return max(s.ledger.Count(ledger.IDs)-s.held(), 0) }

func (s *catalog) remove(g *stock, p *part) {
	letGo(&s.disk, &p.file)
	p.words, p.signs, p.stays, p.gone = nil, nil, nil, true
	g.parts = slices.DeleteFunc(slices.Clone(g.parts), func(o *part) bool { return o == p })
	if g.part(p.Shelf) == nil {
		g.shelves &^= 1 << p.Shelf
	}
}

func (s *catalog) open() *stock { return s.segments[len(s.segments)-1] }

// from returns the segments that have numbers from one on.
func (s *catalog) from(number uint64) []*stock {
	return s.segments[sort.Search(len(s.segments), func(i int) bool { return s.segments[i].To > number }):]
}

// segmentOf returns the segment that has a synced message's number, or nil.
func (s *catalog) segmentOf(number uint64) *stock {
	if rest := s.from(number); len(rest) > 0 && rest[0].Has(number) {
		return rest[0]
	}
	return nil
}

// between returns the segments from first up to end that have any files.
func (s *catalog) between(first, end uint64) []*stock {
	at := func(n uint64) int {
		return sort.Search(len(s.segments), func(i int) bool { return s.segments[i].Segment >= n })
	}
	return s.segments[at(first):at(end)]
}

// Losses implements inbox.Store.
func (s *Store) Losses() uint64 { return s.losses }

// Drops implements inbox.Store.
func (s *Store) Drops() uint64 { return s.drops }

func (s *catalog) start() uint64 { return s.head.Line[len(s.head.Line)-1].ID }

// serial is higher than any that this history has durably used, since each start has a new segment.
func (s *catalog) serial() uint64 {
	s.serials = max(s.serials, s.open().Segment<<serialBits) + 1
	return s.serials
}

func (s *catalog) foreignBytes() (bytes int64) {
	for _, f := range s.strays {
		if f.foreign {
			bytes += f.Bytes
		}
	}
	return bytes
}

// isStray reports whether a file of history may be the only one with some message.
func (s *catalog) isStray(p *part) bool {
	return slices.ContainsFunc(s.strays, func(f *stray) bool { return f.Name == p.Name })
}

// revisit makes strays of a segment's files.
func (s *catalog) revisit(g *stock) {
	for _, p := range g.parts {
		if p.Shelf <= format.Piece {
			s.strays = append(s.strays, &stray{File: p.File})
		}
	}
}

// keepSince moves the times since which all is kept, and reports whether they were earlier.
func (s *catalog) keepSince(times [2]uint32) bool {
	was := s.state.Since
	s.state.Since = [2]uint32{max(was[0], times[0]), max(was[1], times[1])}
	return s.state.Since != was
}

// moment is how far the store had been written at some time.
type moment struct {
	state                format.State
	next                 uint64
	ownBytes, replyBytes int64
}

// tailFrom returns the messages in memory from a number on.
func (s *catalog) tailFrom(number uint64) []segment.Stored {
	return s.tail[len(s.tail)-int(min(s.next-min(number, s.next), uint64(len(s.tail)))):]
}
