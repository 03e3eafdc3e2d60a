package store

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
)

// replaceRuns puts some runs in the place of those from first up to end.
func (s *worker) replaceRuns(first, end int, made ...*run) {
	for _, old := range s.runs[first:end] {
		if old.file != nil {
			letGo(&s.disk, &old.file)
			s.retire(old.String(), old.Bytes)
		}
	}
	for _, r := range made {
		if layer, is := r.layer.(*ledger.Run); is {
			p := &part{File: r.File, file: r.file}
			layer.ReadAt = func(b []byte, offset int64) (int, error) { return s.read(p, b, offset) }
		}
	}
	s.runs = slices.Replace(s.runs, first, end, made...)
	layers := layersOf(s.runs)
	s.lostRuns = len(s.runs) - len(layers)
	s.ledger.SetClosed(layers)
}

func (s *worker) closeIfDue() {
	// The first segments are small, so that a quiet node's calls get their second copies soon. They grow
	// fast, since sealing one costs as much as relaying fifty messages.
	most := min(s.steady.SegmentBytes(), max(4*s.closedBytes, 32<<10))
	most = min(most, max(int64(s.limit)/16, 32<<10)) // on a disk that has shrunk, one segment and its seal must not take all the room
	if s.cornered() && !s.closeDue {
		return
	}
	if s.closeDue || s.open().From < s.closeFrom && s.closeFrom <= s.open().To || max(s.open().LogBytes, s.open().owed/2) >= most || s.ledger.Committed() >= mostOpenEntries {
		s.closeSegment()
	}
}

// closeSegment ends the open segment with what is synced.
func (s *worker) closeSegment() {
	g := s.open()
	if s.group != nil {
		return
	}
	if s.closeDue = false; g.LogBytes == 0 {
		return
	}
	s.closeAppending()
	g.owed += 512 // for the notes in its file of keys, and the head of its senders
	made := &run{layer: s.ledger.Cut(), notes: format.Notes{State: s.synced.state}}
	made.Segment, made.Extra = g.Segment, g.Segment+1
	made.notes.Listed = s.synced.state.Listed - s.allNotes().State.Listed
	s.replaceRuns(len(s.runs), len(s.runs), made)
	s.segments = append(s.segments, &stock{Summary: format.Summary{Segment: g.Segment + 1, From: g.To, To: g.To}})
	s.reshaped()
	s.reviewLimit()
	s.foreseeShedding()
	made.notes.State.Spent = s.state.Spent
}

func (s *worker) closeAppending() {
	s.corneredTo, s.inside = 0, false
	for i, a := range s.appending {
		if s.appending[i] = nil; a != nil && a.stale {
			a.stale = true // so that it is cut back
			s.spoilt, a.spoiltAt = append(s.spoilt, a), time.Now()
		} else if a != nil {
			letGo(&s.disk, &a.file)
		}
	}
}
