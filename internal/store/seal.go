package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// sealer writes what must outlive the logs of closed segments.
type sealer struct {
	*worker

	editions  uint64
	loan      int64 // of the reserve, that a seal needs before any file can go
	shedWaits bool  // for a check of the copies of the log that is next to go
}

// writeRun returns the work that makes one file of some runs. It may run beside the store.
func (s *sealer) writeRun(folder vfs.Folder, from []*run) func(keep func(ledger.Entry) bool, summaries []format.Summary) (*run, error) {
	s.editions++
	name := format.Name{Shelf: format.Keys, Start: s.named, Edition: s.editions}
	name.Segment, name.Extra = from[0].Segment, from[len(from)-1].Extra
	notes, layers := format.Notes{Forgotten: s.forgotten, From: from[0].notes.From}, layersOf(from)
	notes.State.Since = s.state.Since // which the summaries that it drops would have told
	for _, r := range from {
		notes = notes.Join(r.notes)
	}
	return func(keep func(ledger.Entry) bool, summaries []format.Summary) (made *run, err error) {
		notes.Segments = summaries
		for _, summary := range summaries {
			if notes.Next = max(notes.Next, summary.To); summary.Segment == name.Segment {
				notes.From = summary.From
			}
		}
		file, err := segment.WriteKeys(folder, name, layers, keep, notes)
		if err == nil {
			made, err = openRun(s.folder, file)
		}
		if err != nil {
			return nil, errors.Join(err, folder.Remove(name.String()), folder.Remove(name.String()+vfs.DraftSuffix))
		}
		made.layer.(*ledger.Run).Filter()
		made.notes.Segments = nil
		return made, nil
	}
}

// beginSeals writes what must outlive the logs of the closed segments.
func (s *sealer) beginSeals() {
	first := true // of those that have no file
	for at := 0; at < len(s.runs); {
		r, runs := s.runs[at], s.runs[at:at+1]
		due := r.layer != nil && r.file == nil && !r.busy && r.triedIn <= s.round && s.maySeal()
		if due && (first || !slices.ContainsFunc(runs, (*run).findsMissed)) {
			s.seal(slices.Clone(runs))
		}
		at, first = at+len(runs), first && r.file != nil
	}
}

// maySeal has a cramped folder give up each log before it seals the next. A start cannot until it knows its state.
func (s *sealer) maySeal() bool {
	if s.cramped() {
		return s.next != 0 && s.busy[sealing]+s.busy[sweeping] == 0 && !s.shedWaits
	}
	return s.busy[sealing] < mostAtOnce
}

// findsMissed reports whether a layer in memory takes away a missed key. No log has those, so the layer that
// added it must reach the disk first, or a crash would leave the sums wrong.
func (r *run) findsMissed() (finds bool) {
	_ = ledger.Scan([]ledger.Layer{r.layer}, ledger.Missed, func(e ledger.Entry) bool { // memory cannot fail
		finds = !e.Present
		return !finds
	})
	return finds
}

// seal makes one file for some adjoining runs, each of which has at most one segment with files.
func (s *sealer) seal(runs []*run) {
	r := runs[0]
	// Copies that have no room even once all else has gone would only keep the log from going.
	bare := s.usedBytes()-s.spareBytes > int64(s.limit)-s.limit.RewriteBytes()
	var stocks []*stock
	var jobs []segment.Sealing
	readers, numbers := []*segment.Reader{}, int64(0)
	folder := s.drafts()
	write := s.writeRun(folder, runs)
	for _, each := range runs {
		each.busy = true
		if in := s.between(each.Segment, each.Extra); len(in) > 0 {
			g, reader := in[0], s.readerOf(in[0], r.failures >= deadRounds)
			reader.Pause = s.pace
			reader.Folder, bare, numbers = folder, bare || g.bare, numbers+int64(g.To-g.From)
			stocks, readers = append(stocks, g), append(readers, reader)
			jobs = append(jobs, segment.Sealing{Start: s.named, Summary: g.Summary, Files: g.files(), Orders: s.ordersToFile(g), Bare: bare})
		}
	}
	files := make([][]segment.File, len(jobs))
	var made *run
	s.aside(sealing, func() (err error) {
		var summaries []format.Summary
		for i := range jobs {
			if files[i], jobs[i].Summary.Dates, err = readers[i].Seal(jobs[i]); err != nil {
				return err
			}
			summaries = append(summaries, jobs[i].Summary)
		}
		s.pace()
		made, err = write(nil, summaries)
		return err
	}, func(err error) {
		for i, g := range stocks {
			for _, f := range files[i] {
				g.add(f).copies, g.owed, s.ordersChanged = s.copiesOfOrder(f), max(g.owed-f.Bytes, 0), s.ordersChanged || f.Shelf == format.Order
			}
			s.retireDrafts(folder, files[i]...)
		}
		for _, each := range runs {
			each.busy = false
		}
		if err != nil {
			if vfs.IsFull(err) && bare && s.spareBytes == 0 {
				s.loan = 2*segment.SectorBytes + sealedKeyBytes*numbers
			}
			if r.triedIn = s.round + 1; slices.ContainsFunc(readers, func(reader *segment.Reader) bool { return reader.Err != nil }) && s.diskAnswers() {
				r.failures++
			}
			return
		}
		for i, g := range stocks {
			g.Dates, g.sealed = jobs[i].Summary.Dates, true
		}
		at := slices.Index(s.runs, r)
		s.replaceRuns(at, at+len(runs), made)
		s.retireDrafts(folder, made.File)
	})
}
