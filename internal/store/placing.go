package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/store/vfs"
)

// placing sorts the files that a start finds into those of one log, and the rest. A name proves nothing: a
// backup may have been unpacked over a folder of another age, or of another node. It only ever renames.
type placing struct {
	*Store
	sizes       map[string]int64
	whole, kept []*segment        // that are placed so far, in order
	strays      []string          // of another log, or of another course that this one took
	unexplained []*segment        // with bytes in them, and no record
	replaced    []string          // that placed ones seem to stand for, as after a crash
	lastRound   int64             // the runs of the memory that the file of senders covers, if it is sound
	sharedRuns  int64             // that the segments need which are copies of part of another
	cutShort    bool              // the log ends before some strays do
	twoCourses  bool              // some strays are known to be of another log or course, and not just later
	wasLast     map[*segment]bool // it ends in the zeros that it had claimed, which a closed one gives back
}

// placeFiles leaves one row of segments under their names, in which no record lies past the start of the next segment unless
// that has it too. It returns the files that are still there and no part of it.
func (s *Store) placeFiles() (replaced []string, err error) {
	p := &placing{Store: s, wasLast: map[*segment]bool{}}
	if p.sizes, err = s.folder.List(); err != nil {
		return nil, err
	}
	_, p.marked = p.sizes[thinningName]
	p.lastRound = math.MaxInt64
	if of, runs, _, ok := readSenders(s.folder, p.sizes[sendersName]); ok && of == s.log.salt {
		p.lastRound = runs
	}
	if err := p.sortByContents(); err != nil {
		return nil, err
	}
	for _, step := range []func() error{p.followWitness, p.findEnds, p.chainWhole, p.endAtLast, p.settleOverlaps, p.moveAway} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return p.replaced, nil
}

// examine lets look read one segment. It fails if that cannot be opened, or if look is not sure and a read has failed.
func (p *placing) examine(g *segment, look func(*logFile) (sure bool)) error {
	reader, err := p.log.apart(g)
	if err != nil {
		return err
	}
	if !look(reader) && reader.failures > 0 {
		err = fmt.Errorf("%w: the file %q cannot be read; if that lasts, move it out of the folder: %w", ErrDamaged, g.name(), reader.readErr)
	}
	return errors.Join(err, reader.close())
}

func (p *placing) sortByContents() error {
	// Version 1 has one segment, and the first start of a later one changes a header. So this is a backup from before that.
	old := p.log.salt.header(1)
	wentBack := beginsWith(p.folder, logName, old) && beginsWith(p.folder, formatName, old)
	for _, name := range slices.Sorted(maps.Keys(p.sizes)) {
		p.mixed = p.mixed || strings.HasPrefix(name, strayPrefix) && !slices.Contains(ownNames[:], nameBefore(name, strayPrefix))
		g, ok := segmentNamed(name, p.sizes[name])
		if !ok {
			continue
		}
		var ours, foreign, blank bool
		err := p.examine(g, func(l *logFile) bool {
			if ours = l.hasRecord(); !ours {
				_, foreign = l.findSalt()
				blank = l.isZeroFrom(g.start())
			}
			if !g.whole() {
				g.summary = l.readSummary(l.last())
			}
			if !ours && !foreign && l.failures > 0 { // it may stay, as damage, where nothing will be written over it
				ours = !g.whole() || p.namedFrom(g.To)
			}
			return ours || foreign
		})
		switch {
		case err != nil:
			return err
		case foreign || wentBack && name != logName:
			p.strays, p.twoCourses = append(p.strays, name), true
		case !ours && !blank:
			p.unexplained = append(p.unexplained, g)
		case g.whole():
			p.whole = append(p.whole, g)
		default:
			p.kept = append(p.kept, g)
		}
	}
	return nil
}

// hasRecord reports whether a reader's one segment has any record of this log.
func (l *logFile) hasRecord() (has bool) {
	g := l.last()
	if !g.whole() {
		l.entries(g, 0, probeBytes, func(record, span) bool { has = true; return false })
		return has
	}
	scan(l.readFile, g.span, probeBytes, func(b []byte, at int64) (int, bool) {
		_, has = l.salt.parseRecord(b, at)
		return 0, !has
	})
	return has
}

// start is where a segment's records begin in its file.
func (g *segment) start() int64 {
	if g.whole() {
		return g.From - g.base()
	}
	return 0
}

// isZeroFrom reports whether a reader's one segment has only zeros from a place in its file on.
func (l *logFile) isZeroFrom(at int64) bool {
	g, b := l.last(), make([]byte, windowBytes)
	for ; at < g.size(); at += windowBytes {
		if l.readSegment(g, b, at); !bytes.Equal(b, zeros[:]) {
			return false
		}
	}
	return true
}

// findEnds has each whole segment that does not end where another begins end with its last record, and not with the zeros that it had claimed.
func (p *placing) findEnds() error {
	for i, g := range p.whole {
		later := func(o *segment) bool { return o.From > g.To }
		if !p.beginsAt(g.To) && (i+1 < len(p.whole) || slices.ContainsFunc(p.kept, later)) {
			p.wasLast[g] = true
		} else if (i+1 == len(p.whole) || p.whole[i+1].From >= g.To) && (i == 0 || p.whole[i-1].To <= g.From) &&
			!slices.ContainsFunc(p.kept, func(k *segment) bool { return k.overlaps(g.span) }) {
			continue
		}
		end := g.From
		err := p.examine(g, func(l *logFile) bool {
			l.walk(g.span, func(r record) bool {
				if r.kind == kindSeal && r.From > g.From && p.beginsAt(r.From) { // it was written early, and is the next one's
					end = r.From
				} else if r.kind != kindHole {
					end = r.To
				}
				return true
			})
			p.wasLast[g] = p.wasLast[g] && g.From < end && end < g.To && l.isZeroFrom(end-g.base())
			unread := func(s span) bool { return l.failureIn(s) != nil }
			return !unread(span{end, g.To}) && !slices.ContainsFunc(p.kept, func(k *segment) bool { return unread(k.span) })
		})
		if g.To = end; err != nil {
			return err
		}
	}
	return nil
}

// namedFrom reports whether any file is named for a segment that begins at a place.
func (p *placing) namedFrom(at int64) bool {
	for name := range p.sizes {
		if g, ok := segmentNamed(name, 0); ok && g.From == at {
			return true
		}
	}
	return false
}

func (p *placing) beginsAt(at int64) bool {
	begins := func(g *segment) bool { return g.From == at }
	return slices.ContainsFunc(p.whole, begins) || slices.ContainsFunc(p.kept, begins)
}

// endAtLast ends the log with a segment that was the last when it was copied, and that no other follows on from. Nothing
// shows that the later ones are of the same course, and their marks and notes must not be taken to be about its records.
func (p *placing) endAtLast() error {
	for _, g := range p.whole {
		crashed := slices.ContainsFunc(p.kept, func(k *segment) bool { return k.replaces(g) && p.mayBeUnfinished(k) })
		if !p.wasLast[g] || crashed || p.beginsAt(g.To) {
			continue
		}
		if goesOn, err := p.goesOnThinned(g); err != nil {
			return err
		} else if goesOn {
			continue
		}
		later := func(o *segment) bool {
			if o != g && o.To > g.To {
				p.strays, p.cutShort = append(p.strays, o.name()), true
			}
			return o != g && o.To > g.To
		}
		p.whole, p.kept = slices.DeleteFunc(p.whole, later), slices.DeleteFunc(p.kept, later)
		break
	}
	return nil
}

// chainWhole follows the whole segments from the first. One that begins among the records of the one before is either
// a copy of them, from a split, or else the log has taken two courses. Then it goes, with all that follow on from it.
func (p *placing) chainWhole() error {
	var row []*segment
	strayEnd := int64(0)
	for _, g := range p.whole {
		if len(row) == 0 {
			row = append(row, g)
			continue
		}
		before := row[len(row)-1]
		same, err := p.agree(before, g)
		switch {
		case err != nil:
			return err
		case !same || g.From == strayEnd && g.From > before.To:
			p.strays, strayEnd, p.twoCourses = append(p.strays, g.name()), g.To, true
		case g.From < before.To && g.To <= before.To:
			p.replaced = append(p.replaced, g.name())
		default:
			before.To, row = min(before.To, g.From), append(row, g)
		}
	}
	p.whole = row
	return nil
}

// agree reports whether two whole segments have the same bytes where they overlap.
func (p *placing) agree(a, b *segment) (same bool, err error) {
	both := span{b.From, min(a.To, b.To)}
	if both.From >= both.To {
		return true, nil
	}
	var contents [2][]byte
	for i, g := range []*segment{b, a} {
		contents[i] = make([]byte, both.To-both.From)
		err = errors.Join(err, p.examine(g, func(l *logFile) bool {
			l.readFile(contents[i], both.From)
			return bytes.Equal(contents[0], contents[1]) // a split writes zeros for a dead sector
		}))
	}
	return bytes.Equal(contents[0], contents[1]), err
}

// settleOverlaps chooses among files for the same stretch. A crash leaves only those that the latest round has replaced.
// Anything else was put back from a backup, and then whichever file has more wins.
func (p *placing) settleOverlaps() error {
	var rest []*segment
	var replaced []string
	for _, g := range slices.Concat(p.whole, p.kept) {
		switch by := slices.IndexFunc(p.kept, func(k *segment) bool { return k.replaces(g) && (g.From == g.To || p.mayBeUnfinished(k)) }); {
		case by < 0:
			rest = append(rest, g)
		case p.sizes[g.name()] > logStart || g.name() != logName:
			replaced = append(replaced, g.name())
		}
	}
	slices.SortFunc(rest, byPlace)
	for i := 1; i < len(rest); i++ {
		if rest[i].From < rest[i-1].To {
			return p.preferFuller()
		}
	}
	p.replaced = append(p.replaced, replaced...)
	return nil
}

// mayBeUnfinished reports whether a crash may have come between the making of a thinned segment and the removal of what it
// replaces. Earlier releases left no mark of that, and no total. Strays show a restore, and may have been the later rounds.
// So does a file of senders from before the segment was made.
func (p *placing) mayBeUnfinished(k *segment) bool {
	return len(p.strays) == 0 && !p.mixed && (p.marked && k.runs <= p.lastRound || k.total == 0) &&
		!slices.ContainsFunc(p.kept, func(o *segment) bool { return o.runs > k.runs+1 })
}

// replaces reports whether a thinned segment could have been made from another.
func (g *segment) replaces(old *segment) bool {
	return g.covers(old.span) && old.From < g.To && (g.span != old.span || g.level > old.level)
}

// moveAway frees the names of the files that have no place.
func (p *placing) moveAway() error {
	if len(p.strays) > 0 {
		p.mixed, p.strays = true, append(p.strayRuns(), p.strays...)
	}
	for _, name := range p.strays {
		if _, err := p.renameAs(name, strayPrefix, name); err != nil {
			return err
		}
	}
	for _, g := range p.unexplained {
		if err := p.setAside(g.name(), g.name()); err != nil {
			return err
		}
		inTheWay := func(o *segment) bool { return o.locate(g.From) == 0 || !g.whole() && o.overlaps(g.span) }
		if !p.mixed && !slices.ContainsFunc(slices.Concat(p.whole, p.kept), inTheWay) { // an empty file shows the damage
			if err := p.change(vfs.Making(g.name(), nil)); err != nil {
				return err
			}
		}
	}
	return nil
}
