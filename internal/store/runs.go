package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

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

// writeRun returns the work that makes one file of some runs. It may run beside the store.
func (s *Store) writeRun(folder vfs.Folder, from []*run) func(keep func(ledger.Entry) bool, summaries []format.Summary) (*run, error) {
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

// allNotes stands for all the closed segments.
func (s *Store) allNotes() (all format.Notes) {
	for _, r := range s.runs {
		all = all.Join(r.notes)
	}
	return all
}

func layersOf(runs []*run) (layers []ledger.Layer) {
	for _, r := range runs {
		if r.layer != nil {
			layers = append(layers, r.layer)
		}
	}
	return layers
}

// replaceRuns puts some runs in the place of those from first up to end.
func (s *Store) replaceRuns(first, end int, made ...*run) {
	for _, old := range s.runs[first:end] {
		if old.file != nil {
			letGo(s, &old.file)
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

// beginSeals writes what must outlive the logs of the closed segments.
func (s *Store) beginSeals() {
	first := true // of those that have no file
	for at := 0; at < len(s.runs); {
		r, runs := s.runs[at], s.runs[at:at+1]
		if s.lifts {
			runs = s.sealedWith(at)
		}
		due := r.layer != nil && r.file == nil && !r.busy && r.triedIn <= s.round && s.maySeal()
		if due && (first || !slices.ContainsFunc(runs, (*run).findsMissed)) {
			s.seal(slices.Clone(runs))
		}
		at, first = at+len(runs), first && r.file != nil
	}
}

// retrySeals follows the finding of room for those that have failed.
func (s *Store) retrySeals() {
	s.resting[sealing] = false
	for _, r := range s.runs {
		r.triedIn = 0
	}
}

// cramped reports whether the files have taken the room that is kept for seals and merges, as SOS may while those fail.
func (s *Store) cramped() bool {
	return s.maxBytes > 0 && !s.lowered && s.diskBytes() > retention.Limit(s.maxBytes).Ceiling(retention.OwnSOS)
}

// maySeal has a cramped folder give up each log before it seals the next. A start cannot until it knows its state.
func (s *Store) maySeal() bool {
	if s.cramped() || s.blanks.short() {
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
func (s *Store) seal(runs []*run) {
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
			if len(stocks) > 0 && !bare && vfs.IsFull(err) && s.spareBytes == 0 && s.blanks.short() {
				stocks[0].bare = true
				return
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
		s.dropLifted(stocks)
	})
}

// copiesOfOrder is the other shelves of the message in an order's file.
func (s *Store) copiesOfOrder(f segment.File) format.Shelves {
	for _, h := range s.orders {
		if f.Shelf == format.Order && uint64(h.At) == f.Extra {
			_, value := s.locate(h.Key)
			return value.Copies()
		}
	}
	return 0
}

// mergeable returns the next runs to merge. Each new message costs a read of every run, and a merge needs room
// for a second copy of its runs. So they grow threefold, and then fill up to that room.
func (s *Store) mergeable() []*run {
	most := s.steady.RewriteBytes()
	if !s.hurried && s.next != 0 { // a start pushes no message out
		most = max(most, min(int64(s.steady)/16, s.spareBytes/4)) // for which old messages make way a little early
	} else if s.hurried && s.justUpgraded() { // so it has yet to make that room
		return nil
	}
	for first, r := range s.runs {
		end, total := first, int64(0)
		for ; end < len(s.runs) && s.runs[end].rewritable() && total+s.runs[end].Bytes <= most; end++ {
			total += s.runs[end].Bytes
		}
		// A copy that is under way may miss what a merge replaces, so small runs wait until there are many.
		const many = 12
		if s.hurried && (len(s.runs)-first < many || total > mergedAtStart) {
			continue
		}
		if end-first > 1 && (end-first >= many || s.blanks.short() || total >= min(most/16, 1<<20)) && (total >= 3*r.Bytes-r.Bytes/8 || total > most/2 && total > r.Bytes+r.Bytes/8) {
			return s.runs[first:end]
		}
	}
	return nil
}

func (r *run) rewritable() bool { return r.file != nil && r.users == 0 && r.failures == 0 }

// roomToRewrite has room made for a second copy of some runs, and reports whether that is done.
func (s *Store) roomToRewrite(runs []*run) bool {
	bytes := -s.steady.RewriteBytes()
	for _, r := range runs {
		bytes += r.Bytes
	}
	if s.cramped() && s.unsealed > 0 || s.next == 0 && bytes > 0 { // a start has yet to see which files must stay
		return false
	}
	if s.drafting = min(max(bytes, 0), int64(s.steady)/16); s.drafting > 0 {
		s.shed()
		s.beginSweep()
	}
	return len(runs) > 0 && (s.drafting == 0 || s.litterBytes() == 0 && !s.shedWaits)
}

// beginMerge merges runs, or rewrites one that has keys to forget.
func (s *Store) beginMerge() {
	if !s.idle(merging) || s.litterBytes() > 0 || s.hurried && s.mergeable() == nil || s.beginCorrections() {
		return
	}
	if s.uncounted && s.forgotten != (retention.Forgotten{}) { // it cannot tell which keys must stay
		return
	}
	var from []*run
	if !s.hurried {
		from = s.stale()
	}
	if from == nil {
		from = s.mergeable()
	}
	if from = slices.Clone(from); !s.roomToRewrite(from) {
		return
	}
	folder := s.drafts()
	f, write := s.newForgetting(s.between(0, from[len(from)-1].Extra)), s.writeRun(folder, from)
	summaries := s.summariesOf(from[0].Segment, from[len(from)-1].Extra)
	for _, r := range from {
		r.busy = true
	}
	var made *run
	layers := layersOf(from)
	s.aside(merging, func() (err error) {
		if err = f.choose(layers); err == nil {
			made, err = write(f.keeps, summaries)
		}
		return err
	}, func(err error) {
		for _, r := range from {
			r.busy = false
		}
		if s.drafting = 0; err == nil {
			if !f.more {
				made.cleanFor = f.forgotten
			}
			at := slices.Index(s.runs, from[0])
			s.replaceRuns(at, at+len(from), made)
			s.retireDrafts(folder, made.File)
		}
	})
}
