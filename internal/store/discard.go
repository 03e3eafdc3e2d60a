package store

import (
	"maps"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

func (s *worker) noteFileless(g *stock) {
	if g.Segment < s.firstOwn || s.state.Pinched != 0 {
		s.fileless[g.Segment] = g
	}
	if g.Segment >= s.firstOwn {
		maps.DeleteFunc(s.fileless, func(number uint64, _ *stock) bool { return number >= s.firstOwn && number+regainedSegments < g.Segment })
	}
}

// addPart also takes back a segment that had no file left.
func (s *worker) addPart(g *stock, f segment.File) *part {
	if len(s.between(g.Segment, g.Segment+1)) == 0 {
		s.segments = slices.Insert(s.segments, len(s.between(0, g.Segment)), g)
		for _, r := range s.runs {
			r.lacksSummary = r.lacksSummary || r.Segment <= g.Segment && g.Segment < r.Extra
		}
		defer s.countLost()
	}
	return g.add(f)
}

// noteCost comes before a file is given up. A folder that has missed messages fetches those once it has room, and must then
// get this file's too, or calls would come without their ends.
func (s *worker) noteCost() {
	was := s.state.Pinched
	if s.state.Pinched = 0; s.short || s.quota != 0 || s.starved || s.lifts || s.ledger.Count(ledger.Missed) > 0 {
		s.state.Pinched, s.restless = 1, s.restless || was == 0 // a quiet node has no other cause to sync
	}
	s.askFrom, s.pause = 0, 0
	s.forgetWanted()
}

// pinchNoter returns the work that comes before a deletion, so that a crash cannot hide why that was made. No
// deletion waits for it to succeed.
func (s *worker) pinchNoter() func() {
	folder, pinched, unsynced := s.folder, s.state.Pinched != 0, s.synced.state.Pinched == 0
	return func() {
		if noted := s.pinchNoted.Load(); pinched && unsynced && !noted {
			s.pinchNoted.Store(vfs.Touch(folder, pinchedName) == nil)
			_ = folder.Sync()
		} else if noted && !pinched {
			s.pinchNoted.Store(folder.Remove(pinchedName) != nil)
		}
	}
}

// countLost gives each segment the ledger's count of what it has lost.
func (s *worker) countLost() {
	var lost []ledger.Entry
	if s.uncounted = nil != s.apart(func() {
		s.ledger.Set(ledger.Lost).Down(message.EndKey, math.MaxInt, func(e ledger.Entry) {
			if e.Value != segment.Twinned {
				lost = append(lost, e)
			}
		})
	}); s.uncounted {
		return
	}
	for _, g := range s.segments {
		clear(g.lost[:])
	}
	s.vanished, s.writtenOff = 0, nil
	for _, e := range slices.Backward(lost) {
		s.writtenOff = append(s.writtenOff, e.Key.Tag)
		if g := s.segmentOf(e.Key.Tag); g != nil && e.Value != segment.TwinLost {
			g.lost[min(e.Value, segment.Uncounted)]++
		}
		if e.Value == segment.Vanished {
			s.vanished += format.Mix(e.Key.Tag)
		}
	}
	s.reshaped()
}

func (s *worker) giveUp(files ...*part) {
	for _, p := range files {
		s.spendAll()
		s.noteCost()
		s.rememberSigns(p.signs)
		g := s.stockOf(p)
		if s.discard(g, p); g.shelves.Has(format.Order) {
			g.checkedBy = 0
		}
		s.starved = false
	}
}

// foreseeShedding notes well ahead of need that logs may be gone, so that neither a crash nor a copy has one
// gone without word of that.
func (s *worker) foreseeShedding() {
	if s.usedBytes()+s.slack > s.target()/2 {
		s.spendAll()
	}
}

// discard is all of giving up space.
func (s *worker) discard(g *stock, p *part) {
	s.remove(g, p)
	// An upgraded segment that has its log and lacks its SOS would count as damaged.
	s.litter = append(s.litter, litter{name: p.String(), bytes: p.size(), last: p.Shelf == format.SOS && g.To <= s.head.Last})
	s.noteGivenUp(g)
	s.surveyDue = true
	// It may have stood in for a damaged file that could not be mended.
	g.suspected = g.suspected || slices.ContainsFunc(g.parts, func(p *part) bool { return len(p.holes) > 0 })
	if len(g.parts) == 0 {
		s.segments = slices.DeleteFunc(s.segments, func(o *stock) bool { return o == g })
		s.noteFileless(g)
	}
	s.forgetTail(g.To)
	s.reshaped()
}

// noteGivenUp moves the times since which all is kept past what a segment lacks.
func (s *worker) noteGivenUp(g *stock) {
	s.state.Since = segment.KeptSince(s.state.Since, &g.Dates, g.shelves)
}
