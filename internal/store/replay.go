package store

import (
	"cmp"
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// A part of the ledger that has no sound file is made again from its segments' files. That is all that a start
// does after a crash, and all that is done about a run that is damaged, dead or missing.

// replayer makes lost parts of the ledger again.
type replayer struct {
	*worker
	handover *handover

	correctedAt int64 // the State's Written, once the latest corrections were logged
	// shutFor is the Serial of the doubt that foreign files have raised, or zero.
	shutFor uint64
}

// reviewRuns counts a round of each spell of failed reads, or ends it.
func (s *replayer) reviewRuns() {
	for _, r := range s.runs {
		if r.bad == nil {
			continue
		}
		switch err := r.bad.Retry(); {
		case err == nil:
			r.bad, r.failures, s.waitingKnown = nil, 0, false
			s.losses++ // searches have been answered without it
		case r.failures < slowRounds || !errors.Is(err, errStalled) && s.diskAnswers():
			r.failures++
		}
	}
	if s.uncounted {
		s.countLost()
	}
}

// hopeless reports whether a run is to be made again. That costs nothing while all its logs are there.
func (s *replayer) hopeless(r *run) bool {
	if r.bad == nil || r.busy || r.users > 0 {
		return false
	}
	stocks := s.between(r.Segment, r.Extra)
	whole := uint64(len(stocks)) == r.Extra-r.Segment && !slices.ContainsFunc(stocks, func(g *stock) bool {
		return !g.shelves.Has(format.Log) || g.From < s.head.Base
	})
	return errors.Is(r.bad, ledger.ErrDamaged) || r.failures > deadRounds || whole && r.failures > briefRounds && s.diskAnswers()
}

func (s *replayer) beginReplay() {
	for i, r := range s.runs {
		if s.hopeless(r) {
			s.logger.Error("a file of keys is being made again from the messages", "file", r.String(), "cause", r.bad)
			lost := &run{notes: r.notes}
			lost.Segment, lost.Extra, lost.notes.Listed, s.uncorrected = r.Segment, r.Extra, 0, true
			for _, g := range s.between(r.Segment, r.Extra) {
				g.sealed = false
			}
			s.replaceRuns(i, i+1, lost)
		}
	}
	if s.lostRuns > 0 && s.idle(replaying) && s.busy[sealing] == 0 && !s.closing {
		s.replay(s.runs[slices.IndexFunc(s.runs, func(r *run) bool { return r.layer == nil })])
	}
}

// replay makes the layer for a lost run's segments, up to the first that has any files.
func (s *replayer) replay(lost *run) {
	made := &run{notes: lost.notes}
	made.Segment, made.Extra = lost.Segment, lost.Extra
	g := new(stock)
	if stocks := s.between(lost.Segment, lost.Extra); len(stocks) > 0 {
		g, made.Extra = stocks[0], stocks[0].Segment+1
	}
	if made.Extra < lost.Extra {
		made.notes.Next = 0 // which is where the last of them ends
	}
	reader, files := s.readerOf(g, lost.failures >= deadRounds), g.files()
	known, whole := s.knownOf(g)
	var got segment.Replayed
	s.aside(replaying, func() error {
		got = reader.Replay(files, known, whole)
		return reader.Err
	}, func(err error) {
		if err != nil {
			lost.failures++
			return
		}
		if accounted := s.recallUpgrade(made, &got); made.Extra-made.Segment > 1+accounted { // some have no file left
			got.Doubt = format.Doubt{Serial: 1}
		}
		if got.Doubt.Serial != 0 {
			got.Doubt.Serial = s.serial()
		}
		if got.Damaged {
			s.logger.Error("a file is damaged, and any messages that only it had will be fetched again", "file", files[0].String())
		}
		s.dropUnmissed(got.Table)
		made.layer, made.notes = got.Table, made.notes.Join(format.Notes{State: got.State, Doubt: got.Doubt, Listed: got.Listed})
		s.endReplay(g, got, reader)
		at := slices.Index(s.runs, lost)
		if lost.Segment, lost.notes.From = made.Extra, 0; lost.Segment < lost.Extra {
			s.replaceRuns(at, at, made)
		} else {
			s.replaceRuns(at, at+1, made)
		}
		if s.lostRuns == 0 && s.next != 0 { // a start does that once it knows the state
			s.ledgerChanged()
		}
	})
}

// knownOf is what a replay is told of a segment. No log has all of one that an upgrade made. But it goes first,
// so while it is there, the segment has given nothing up.
func (s *replayer) knownOf(g *stock) (known format.Summary, whole bool) {
	known = g.Summary
	for _, made := range s.head.Whole {
		if made.Segment == g.Segment && g.shelves.Has(format.Log) {
			known.From, known.To, whole = made.From, made.To, true
		}
	}
	return known, whole
}

// recallUpgrade adds what the head knows to a replay. It counts the segments with no file that this accounts for,
// which is the upgrade's first, since that had only the list.
func (s *replayer) recallUpgrade(made *run, got *segment.Replayed) (accounted uint64) {
	upgraded, found := s.head.Upgraded, got.Summary
	if !upgraded.Known() {
		return 0
	}
	if made.Extra == 1 || uint64(found.MeantFor(format.Log)) == found.To-found.From &&
		slices.Contains(s.head.Whole, format.Bounds{Segment: found.Segment, From: found.From, To: found.To}) {
		got.Doubt = format.Doubt{}
	}
	if made.Segment > 0 {
		return 0
	}
	made.notes = made.notes.Join(format.Notes{State: upgraded.State})
	got.Table.Absorb(ledger.NewTable(segment.FirstList(upgraded.ListedTags, upgraded.ListedNumbers)))
	return 1
}

// dropUnmissed keeps a replayed layer from taking away missed keys that a crash has dropped.
func (s *replayer) dropUnmissed(replayed *ledger.Table) {
	var undone []ledger.Entry
	unsure := s.apart(func() {
		_ = ledger.Scan([]ledger.Layer{replayed}, ledger.Missed, func(e ledger.Entry) bool { // memory cannot fail
			if !e.Present && !s.ledger.Has(ledger.Missed, e.Key) {
				e.Weight = -e.Weight
				undone = append(undone, e)
			}
			return true
		})
	})
	if s.uncorrected = s.uncorrected || unsure != nil; unsure == nil {
		replayed.Absorb(ledger.NewTable(undone))
	}
}

func (s *replayer) endReplay(g *stock, got segment.Replayed, reader *segment.Reader) {
	g.Summary, g.replayed = got.Summary, true
	for _, p := range g.parts {
		if s.noteDead(p, reader); p.Shelf == format.Log {
			p.endAt(g.LogBytes)
		}
	}
	// Files with no records say nothing of their numbers, and the next segment goes on from this one.
	if at := slices.Index(s.segments, g); at >= 0 {
		if g.To == 0 {
			if g.To = s.head.First; at > 0 {
				g.To = s.segments[at-1].To
			}
			g.From = g.To
		}
		if next := s.segments[at+1]; next.Segment == g.Segment+1 && g.shelves.Has(format.Log) && g.To >= s.head.Last {
			next.From = cmp.Or(next.From, max(g.To, s.head.Base))
		}
	}
	for _, m := range got.Orders {
		s.noteOrder(m)
	}
}

// ledgerChanged follows a change to the ledger by which it may have dropped messages.
func (s *replayer) ledgerChanged() {
	s.losses, s.drops, s.handover.offer, s.waitingKnown = s.losses+1, s.drops+1, offer{}, false
	if s.forgetWanted(); s.group == nil && len(s.pending) == 0 {
		s.passedInSync, s.passedSince = nil, nil
	}
	end := s.next // a replay that has no log cannot tell what a crash has left after the segment's end
	for _, g := range slices.Backward(s.segments) {
		g.From, g.To = min(cmp.Or(g.From, g.To), end), min(g.To, end)
		end = g.From
	}
	s.countLost()
	s.settleDoubts()
}

// settleDoubts has the mark allow for what replays could not find, unless it does already.
func (s *replayer) settleDoubts() {
	var doubt format.Doubt
	if s.shutFor > s.state.Settled { // the other history may have handed over anything
		doubt.Serial = s.shutFor
		s.handover.shutInbox()
		if s.count(0, s.next) > s.held() { // and have been the only one to know that the file of senders is stale
			s.distrustSenders()
			s.senders.Covered++
			s.state.Folded = s.senders.Covered
		}
	}
	for _, r := range s.runs {
		if r.notes.Doubt.Serial > s.state.Settled {
			doubt = doubt.Join(r.notes.Doubt)
		}
	}
	lostTrack := false
	if all := s.allNotes(); s.lostRuns == 0 {
		unlisted := all.State.Listed - all.Listed
		lostTrack, s.state.Unlisted = unlisted > s.state.Unlisted, unlisted
	}
	if doubt.Serial != 0 {
		settled := doubt.Unknown != 0 && !s.uncounted && s.vanished == s.state.Vanished
		if s.state.Settled, s.state.Vanished, s.restless = doubt.Serial, s.vanished, true; !settled {
			s.handover.guardGaps(0, doubt.LostTo)
			unhanded, known := s.handover.firstUnhanded()
			lostTrack = lostTrack || !known || max(doubt.Unknown, s.head.First) < unhanded ||
				doubt.Unknown == 0 && s.state.Mark.Receipt != [16]byte{} || s.lostListed()
		}
	}
	if lostTrack {
		s.logger.Warn("the store has lost track of what was handed over, so the application will be asked what it has")
		s.handover.shutInbox()
	}
}

// lostListed reports whether a replay has lost a message that the application's list has only by its number.
// Nothing would know it when it came again.
func (s *replayer) lostListed() (some bool) {
	return s.apart(func() {
		some = slices.ContainsFunc(s.writtenOff, func(number uint64) bool { return s.ledger.Has(ledger.ListedNumbers, s.onList(number)) })
	}) != nil || some
}

// beginCorrections mends the ledger's sums after a replay, and reports whether merges must wait for that.
func (s *replayer) beginCorrections() bool {
	if !s.uncorrected || s.lostRuns > 0 {
		return s.synced.state.Written < s.correctedAt // a merge would drop the doubt, by which a start knows
	}
	if s.closeDue = s.closeDue || s.open().LogBytes > 0; s.closeDue && s.group == nil && s.failures == 0 {
		s.closeSegment()
	}
	if s.closeDue { // the open segment may undo what a lost run had, and only closed ones are gone through
		return true
	}
	runs, layers := slices.Clone(s.runs), layersOf(s.runs)
	for _, r := range runs {
		r.users++
	}
	var wrong []ledger.Entry
	s.uncorrected, s.correcting = false, true
	s.aside(merging, func() (err error) {
		wrong, err = ledger.Corrections(layers, ledger.IDs, ledger.ListedNumbers)
		return err
	}, func(err error) {
		for _, r := range runs {
			r.users--
		}
		if s.uncorrected, s.correcting = s.uncorrected || err != nil, false; err == nil {
			s.correct(wrong)
		}
	})
	return true
}

func (s *replayer) correct(wrong []ledger.Entry) {
	for i, e := range wrong {
		value, in := s.ledger.Find(e.Section, e.Key)
		if e.Section == ledger.Lost && e.Weight < 0 { // a replay has lost it too, and so has not counted it
			value = segment.Uncounted
		}
		wrong[i].Value, wrong[i].Present, s.restless = value, in != nil, true
	}
	if s.change(wrong...); len(wrong) > 0 {
		s.correctedAt = s.state.Written
		s.countLost()
	}
}
