package store

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// starter works out history from the files that it finds.
type starter struct {
	*worker
	handover *handover
	replayer *replayer
	adopter  *adopter
	finder   *finder
	sealer   *sealer
	shedder  *shedder
	sweeper  *sweeper
	merger   *merger
	tidier   *tidier
	syncer   *syncer

	brought     bool // the sign of a restore says that messages of others may have come back
	restoreSeen bool // by an earlier start
}

func (s *starter) load(keepsKey func(ed25519.PublicKey) bool) error {
	sizes, err := s.list()
	if err != nil {
		return err
	}
	var files []segment.File
	for _, text := range slices.Sorted(maps.Keys(sizes)) {
		s.folder.Expect(text)
		if name, ok := format.ParseName(strings.TrimSuffix(text, vfs.DraftSuffix)); ok && text == name.String() {
			files = append(files, segment.File{Name: name, Bytes: sizes[text]})
		} else if ok {
			s.litter = append(s.litter, litter{name: text, bytes: sizes[text]})
		}
	}
	if s.head, err = s.readHead(sizes, files); err != nil {
		return err
	}
	if err := identity.Recover(s.folder, s.logger, keepsKey); err != nil {
		return err
	}
	var newKey bool
	if s.identities, newKey, err = identity.Load(s.folder, s.logger); err != nil {
		return err
	} else if newKey && len(files) > 0 {
		s.logger.Warn("the data folder had no key, so this node has a new identity")
	}
	s.half = s.head.Limit
	_, s.sweeper.spentNoted = sizes[format.SpentName]
	_, s.adopter.mixed = sizes[mixedName]
	_, s.adopter.restored = sizes[format.RestoredName]
	s.brought, s.restoreSeen = sizes[format.RestoredName] > 0, sizes[format.RestoredName] == int64(len(format.RestoredSeen))
	s.finder.noteMeasured(files)
	foreign := s.placeFiles(files)
	s.head.Line, s.headDue = append(s.head.Line, format.Start{ID: format.NewID(), Segment: s.open().Segment, From: unknownCursor}), true
	s.named, s.finder.starts[s.start()], s.firstOwn = s.start(), true, s.open().Segment
	s.reshaped()
	s.strays = straysOf(foreign) // which the limit must not take for another program's files
	s.reviewLimit()
	s.strays = nil
	s.pruneLine(files, 1)
	s.lowered = s.maxBytes > 0 && s.fileBytes() > s.maxBytes
	s.replayAll()
	s.shedder.beginLowering()
	s.resume(foreign)
	s.noteRestoreSeen()
	s.sweeper.spentNoted = s.sweeper.spentNoted && sizes[format.SpentName] == 0 // or the next sweep empties it
	return nil
}

// placeFiles sorts the files into segments and runs, and returns those with messages that have no place.
func (s *starter) placeFiles(files []segment.File) (foreign []segment.File) {
	ranks := map[format.Name]int{}
	for _, f := range files {
		ranks[f.Name] = s.head.Rank(f.Name)
	}
	// Of two files for one place, the later was made with the earlier in view.
	slices.SortStableFunc(files, func(a, b segment.File) int {
		return cmp.Or(ranks[b.Name]-ranks[a.Name], cmp.Compare(b.Edition, a.Edition))
	})
	var end uint64
	if len(s.head.Line) > 0 {
		end = s.head.Line[len(s.head.Line)-1].Segment
	}
	stocks, taken := map[uint64]*stock{}, map[format.Name]bool{}
	stockOf := func(number uint64) *stock {
		if stocks[number] == nil {
			stocks[number] = &stock{Summary: format.Summary{Segment: number}}
		}
		return stocks[number]
	}
	unplaced := func(f segment.File) {
		if f.Shelf <= format.Piece && f.Bytes > 0 {
			foreign = append(foreign, f)
		} else {
			s.litter = append(s.litter, litter{name: f.String(), bytes: f.Bytes})
		}
	}
	brief, long := patience(startPatience), patience(deadRounds*time.Second)
	for _, f := range files {
		place := f.Name
		switch place.Start = 0; {
		case ranks[f.Name] >= 0 && f.Shelf == format.Keys:
			if end = max(end, f.Extra); s.head.Last > s.head.First || s.sweeper.spentNoted && !hasAllLogs(f, ranks) {
				s.placeRun(f, &long) // what only it has is lost with it
			} else {
				s.placeRun(f, &brief)
			}
		case ranks[f.Name] >= 0 && !taken[place]:
			end, taken[place] = max(end, f.Segment+1), true
			stockOf(f.Segment).add(f)
		default:
			unplaced(f)
		}
	}
	for _, r := range s.runs {
		for _, summary := range r.notes.Segments {
			g := stockOf(summary.Segment)
			g.Summary, g.sealed = summary, true
		}
		r.notes.Segments, s.forgotten = nil, s.forgotten.Join(r.notes.Forgotten)
	}
	// A run has no summary for a segment that was given up whole, so a file that is there after all has no numbers.
	for _, number := range slices.Sorted(maps.Keys(stocks)) {
		if g := stocks[number]; !g.sealed && slices.ContainsFunc(s.runs, func(r *run) bool { return r.Segment <= number && number < r.Extra }) {
			for _, f := range g.files() {
				unplaced(f)
			}
			delete(stocks, number)
		} else if log := g.part(format.Log); log != nil && g.sealed && g.LogBytes == 0 && g.From < g.To { // its keys were made without it
			unplaced(log.File)
			s.remove(g, log)
		}
	}
	stockOf(end)
	s.segments = slices.SortedFunc(maps.Values(stocks), func(a, b *stock) int { return cmp.Compare(a.Segment, b.Segment) })
	s.coverGaps(end)
	return foreign
}

// hasAllLogs reports whether history has the log of each segment of a file of keys.
func hasAllLogs(keys segment.File, ranks map[format.Name]int) bool {
	logs := map[uint64]bool{}
	for name, rank := range ranks {
		if name.Shelf == format.Log && rank >= 0 && keys.Segment <= name.Segment && name.Segment < keys.Extra {
			logs[name.Segment] = true
		}
	}
	return uint64(len(logs)) == keys.Extra-keys.Segment
}

func (s *starter) placeRun(f segment.File, retries *patience) {
	replaced := slices.ContainsFunc(s.runs, func(r *run) bool { return max(r.Segment, f.Segment) < min(r.Extra, f.Extra) })
	for !replaced {
		began := time.Now()
		r, err := openRun(s.folder, f)
		if err == nil && s.goesPastItsEnd(r) {
			letGo(&s.disk, &r.file)
			break
		} else if err == nil {
			r.cleanFor, s.runs = r.notes.Forgotten, append(s.runs, r)
			return
		}
		if errors.Is(err, ledger.ErrDamaged) || !s.mayRetry(retries, began) {
			s.logger.Error("a file of keys is being made again from the messages", "file", f.String(), "cause", err)
			break
		}
	}
	s.litter = append(s.litter, litter{name: f.String(), bytes: f.Bytes})
}

// goesPastItsEnd reports whether a run is from a copy of the folder in which its last segment went on for longer.
func (s *starter) goesPastItsEnd(r *run) bool {
	return slices.ContainsFunc(s.head.Line, func(start format.Start) bool {
		return start.Segment >= r.Extra && uint64(start.From) >= s.head.Base && uint64(start.From) < r.notes.Next
	})
}

// coverGaps puts a lost run wherever the segments up to end have none.
func (s *starter) coverGaps(end uint64) {
	var runs []*run
	var covered uint64
	reach := func(to uint64) {
		if covered < to {
			runs = append(runs, &run{File: segment.File{Name: format.Name{Segment: covered, Extra: to}}})
		}
	}
	for _, r := range slices.SortedFunc(slices.Values(s.runs), func(a, b *run) int { return cmp.Compare(a.Segment, b.Segment) }) {
		reach(r.Segment)
		runs, covered = append(runs, r), r.Extra
	}
	reach(end)
	s.runs = nil
	s.replaceRuns(0, 0, runs...)
}

// findBounds gives the segments that are to be replayed what their neighbours know of their numbers, so that
// damage at either end of a log shows.
func (s *starter) findBounds() {
	if g := s.segments[0]; !g.sealed && g.Segment == 0 {
		g.From = s.head.First
	}
	for _, r := range s.runs { // whose last segments may have been given up whole
		for _, g := range s.between(r.Extra, r.Extra+1) {
			if !g.sealed && r.notes.Next > s.head.Base {
				g.From = r.notes.Next
			}
		}
		s.endBefore(r.Segment, r.notes.From)
	}
	for _, start := range s.head.Line {
		s.endBefore(start.Segment, uint64(start.From))
	}
	for i, next := range s.segments[1:] {
		g := s.segments[i]
		s.beginByLog(next)
		switch {
		case next.Segment != g.Segment+1:
		case g.sealed && g.To == s.head.Last:
			next.From = cmp.Or(next.From, s.head.Base)
		case g.sealed:
			next.From = cmp.Or(next.From, g.To)
		case next.From != s.head.Base:
			g.To = cmp.Or(g.To, next.From)
		}
	}
}

// beginByLog takes an unsealed segment's first number from its log, unless an upgrade has put only some there.
func (s *starter) beginByLog(g *stock) {
	if log := g.part(format.Log); log != nil && !g.sealed {
		for r := range s.readerOf(nil, false).Records(log.File, 0) {
			if r.Offset == 0 && r.Flags&format.Placed == 0 {
				g.From = r.Number
			}
			break
		}
	}
}

// endBefore takes word of the number with which a segment began, whether or not that has any file left.
func (s *starter) endBefore(segment, number uint64) {
	for _, g := range s.between(max(segment, 1)-1, segment) {
		if !g.sealed && number > s.head.Base && number != unknownCursor {
			g.To = number
		}
	}
}

// replayAll makes the parts of the ledger that have no file.
func (s *starter) replayAll() {
	s.findBounds()
	// Many segments would not fit in memory, so they are sealed as they come. That needs the head.
	if s.unsealed > mostUnsealed {
		s.headDue = s.found.writeHead(s.head) != nil
	}
	for began := time.Now(); s.lostRuns > 0; {
		lost := s.runs[slices.IndexFunc(s.runs, func(r *run) bool { return r.layer == nil })]
		switch {
		case lost.failures > 0 && s.awaitDisk():
			began = time.Now()
		case lost.failures > 0 && time.Since(began) > startPatience:
			lost.failures = deadRounds
		case s.resting[replaying]:
			time.Sleep(retryPause)
		}
		s.resting[replaying] = false
		s.replayer.replay(lost)
		for len(s.done) > 0 {
			if (<-s.done)(); !s.headDue {
				s.sweeper.beginSweep()
				s.sealer.beginSeals()
				if s.lostRuns > 0 {
					s.merger.beginMerge()
				}
			}
		}
	}
}

// resume takes up the latest state, and notes this start.
func (s *starter) resume(foreign []segment.File) {
	s.next = s.head.Base
	for _, g := range s.segments {
		s.next = max(s.next, g.To)
	}
	for _, r := range s.runs {
		s.state = s.state.Join(r.notes.State)
		s.next = max(s.next, r.notes.Next)
		s.serials = max(s.serials, r.notes.Doubt.Serial, s.state.List, s.state.Settled)
	}
	if s.recallPinch(); s.sweeper.spentNoted {
		s.state.Spent = format.AllSpent
	}
	s.uncorrected = s.uncorrected || slices.ContainsFunc(s.runs, func(r *run) bool { return r.notes.Doubt.Serial != 0 })
	s.open().From, s.open().To = s.next, s.next
	s.synced = moment{state: s.state, next: s.next}
	s.expectFiles()
	s.replayer.ledgerChanged()
	if !s.uncorrected { // or else all of the ledger is gone through
		// See Miss. A replay also finds again each hole that a later segment has noted.
		for _, section := range []ledger.Section{ledger.Missed, ledger.Holes} {
			wrong, err := ledger.Corrections(layersOf(s.runs), section, section)
			s.noteBadRun(err)
			s.replayer.correct(wrong)
		}
	}
	s.sinceAtStart = s.state.Since
	s.recallForgotten()
	foreign = s.takeBack(foreign)
	s.recall()
	s.noteTails()
	s.loadSenders()
	s.state.Unhanded, _ = s.handover.firstUnhanded()
	s.synced.state.Unhanded, s.synced.state.Since = s.state.Unhanded, s.state.Since
	s.synced.ownBytes, s.synced.replyBytes = s.ownBytes, s.replyBytes
	s.noteForeign(foreign)

	s.head.Limit, s.head.Line[len(s.head.Line)-1].From = s.half, inbox.Cursor(s.next)
	s.line.Store(new(s.head.Line))
	if err := s.found.writeHead(s.head); err != nil {
		s.logger.Warn("the disk takes no writes, so the node stores nothing until it does", "cause", err)
		s.headDue, s.failures, s.syncsFull = true, 1, vfs.IsFull(err)
	} else {
		s.headDue, s.cutsUnsaid = false, false
	}
	if s.foreseeShedding(); s.restless {
		_ = s.syncer.syncNow() // which is logged, and tried again
	}
	s.adoptAtStart()
	s.losses, s.drops = 0, 0
}

// expectFiles compares the segments with their summaries. A file that is short, or is missing and cannot have
// been given up, reads as damage.
func (s *starter) expectFiles() {
	spent := s.state.Spent
	for _, g := range s.segments[:len(s.segments)-1] {
		name := format.Name{Segment: g.Segment}
		for _, start := range s.head.Line {
			if start.Segment <= g.Segment {
				name.Start = start.ID
			}
		}
		if log := g.part(format.Log); log != nil && log.Bytes < g.LogBytes && g.To > max(spent, g.From) {
			s.noteCut(g, log.Bytes)
		}
		if name.Shelf = format.Log; !g.shelves.Has(format.Log) && g.LogBytes > 0 && g.To > max(spent, g.From) {
			g.add(segment.File{Name: name})
		}
		if log := g.part(format.Log); log != nil {
			had := log.Bytes
			g.suspected = had < g.LogBytes
			if log.endAt(g.LogBytes); g.suspected && s.adopter.restored && g.To <= spent { // the other side may have given it up just before a power cut
				s.state.Since = segment.KeptSince(s.state.Since, &g.Dates, g.shelves&^(1<<format.Log))
				if !isBefore(g.Dates[format.Log], s.state.Since) { // so no date can say that
					s.noteCut(g, had)
				}
			}
		}
		if name.Shelf = format.Own; !g.shelves.Has(format.Own) && g.Counts[1<<format.Own] > 0 {
			g.add(segment.File{Name: name})
		}
		// An upgrade puts an SOS in no log.
		if name.Shelf = format.SOS; g.To <= s.head.Last && !g.shelves.Has(format.SOS) && g.Counts[1<<format.SOS] > 0 &&
			(g.shelves.Has(format.Log) || g.To > spent) {
			g.add(segment.File{Name: name, Bytes: format.HeadBytes})
			g.suspected = true
		}
		s.noteGivenUp(g)
	}
	s.segments = slices.DeleteFunc(s.segments, func(g *stock) bool {
		if len(g.parts) == 0 && g.sealed {
			s.noteFileless(g)
		}
		return len(g.parts) == 0 && g.sealed
	})
}

func (s *starter) noteCut(g *stock, bytes int64) {
	if !s.wasCut(g, bytes) {
		s.head.Cuts = append(s.head.Cuts, format.Cut{From: g.From, Bytes: uint64(bytes)})
	}
}

// recall reads the own messages and the orders.
func (s *starter) recall() {
	retries := patience(startPatience)
	for _, g := range slices.Clone(s.segments) {
		g.suspected = g.suspected || g.lostSome() // a file may have been put back
		if own, spare := g.part(format.Own), g.part(format.Spare); own != nil && spare != nil && spare.Bytes > own.Bytes {
			s.strays = append(s.strays, &stray{File: spare.File}) // an earlier copy has been unpacked over the other
		}
		for _, p := range g.parts {
			switch p.Shelf {
			case format.Own, format.Order:
				s.recallFile(g, p, &retries)
			case format.Piece:
				s.recallPiece(g, p, &retries)
			}
		}
	}
	s.reshaped()
}

func (s *starter) recallFile(g *stock, p *part, retries *patience) {
	found, whole := s.readPatiently(p.File, retries)
	count, strays := int32(0), false
	for _, m := range found {
		if strays = strays || !g.Has(m.Number); !g.Has(m.Number) {
			continue
		} else if m.InHistory() {
			count++
		}
		if p.copies = m.Flags.Copies(); p.Shelf == format.Own {
			s.countOwn(m)
		}
		if m.Flags&format.Standing != 0 || p.Shelf == format.Order {
			s.noteOrder(m)
		}
	}
	if p.Shelf == format.Own {
		g.suspected = g.suspected || count < g.Counts[1<<format.Own]
		strays = strays || count > g.Counts[1<<format.Own] // it was away when its keys were made again
	} else if len(found) == 0 { // an audit notes the order once any of its files can be read
		g.suspected = true
	}
	if strays || !whole && p.Shelf == format.Own || p.Shelf == format.Own && mayBeLonger(p.File) { // as when a copy reached it after its log
		s.strays = append(s.strays, &stray{File: p.File})
	}
}

// loadSenders distrusts a file that is missing, damaged, or older than the segments.
func (s *starter) loadSenders() {
	senders, err := format.ReadSenders(s.folder, format.SendersName)
	sound := err == nil && senders.Secret == s.head.Secret
	if s.senders.Secret = s.head.Secret; sound {
		s.senders = senders
	}
	if s.count(0, s.next) > s.held() && (!sound || senders.Covered < s.state.Folded) {
		s.distrustSenders()
	}
	if s.senders.Covered = max(s.senders.Covered, s.state.Folded); !sound { // so that every backup has one
		_ = writeSenders(s.folder, s.senders) // or else the next start distrusts it too
	}
}

// straysOf puts foreign files in the order in which their messages are to come back.
func straysOf(files []segment.File) (strays []*stray) {
	slices.SortStableFunc(files, func(a, b segment.File) int {
		return cmp.Or(cmp.Compare(min(a.Shelf, format.SOS), min(b.Shelf, format.SOS)), cmp.Compare(a.Segment, b.Segment), cmp.Compare(b.Shelf, a.Shelf))
	})
	for _, f := range files {
		strays = append(strays, &stray{File: f, foreign: true})
	}
	return strays
}

// noteForeign makes strays of files from another history, as after a backup was unpacked over the folder.
func (s *starter) noteForeign(files []segment.File) {
	s.strays = append(s.strays, straysOf(files)...)
	if s.adopter.mixed || slices.ContainsFunc(files, func(f segment.File) bool { return s.head.Rank(f.Name) < 0 && !s.neverSynced(f) }) {
		s.logger.Warn("the folder has files of another history; their messages come back, and the application will be asked what it has", "files", len(files))
		s.replayer.shutFor, s.uncorrected = s.serial(), true // files of keys from two futures may each have added a key
		s.replayer.settleDoubts()
	}
}

// neverSynced reports whether a file of own messages has an empty log, as a failed sync that was half undone leaves it.
func (s *starter) neverSynced(f segment.File) bool {
	log := format.Name{Shelf: format.Log, Start: f.Start, Segment: f.Segment}
	return f.Shelf == format.Own && slices.Contains(s.litter, litter{name: log.String()})
}

// adoptAtStart does the chores that are due, and takes back the node's own messages.
func (s *starter) adoptAtStart() {
	var later []*stray
	bytes := int64(0)
	s.strays = slices.DeleteFunc(s.strays, func(f *stray) bool {
		if f.Shelf != format.Own {
			bytes += f.Bytes
		}
		if bytes > adoptedAtStart {
			later = append(later, f)
		}
		return bytes > adoptedAtStart
	})
	if len(later) > 0 && s.adopter.roomForAllStrays(later[0]) && s.count(0, s.next) > s.held() {
		s.restartFollowers() // before any of them is served
	}
	s.hurried = true
	for s.tidier.Tidy(); s.restless && s.syncer.syncNow() == nil; {
		s.tidier.Tidy()
	}
	s.strays, s.hurried, s.mayBegin = append(s.strays, later...), false, true
}

// recallPiece reads one at a start. Nothing else says what it should have, so one that is not whole is given up.
func (s *starter) recallPiece(g *stock, p *part, retries *patience) {
	found, whole := s.readPatiently(p.File, retries)
	if p.piece = segment.ContentsOf(found); !whole || !g.Has(p.Extra) || !g.Has(p.piece.To-1) {
		if s.discard(g, p); whole && s.adopter.restored { // its segment was described without it
			s.litter = slices.DeleteFunc(s.litter, func(l litter) bool { return l.name == p.String() })
			s.strays = append(s.strays, &stray{File: p.File, foreign: true})
		}
	}
}

// recallPinch follows a start's finding of its state.
func (s *starter) recallPinch() {
	if noted, _ := s.folder.Exists(pinchedName); noted {
		s.pinchNoted.Store(true)
		s.state.Pinched = 1
	}
}
