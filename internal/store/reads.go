package store

import (
	"errors"
	"io"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// mostLateReads is more than one call makes, so that a caller which keeps coming back to a slow disk gets its answer.
	mostLateReads = 32
	// mostHungReads may be under way at once, so that one bad sector does not keep readers from the rest.
	mostHungReads = 16
	// The kernel reads ahead, so reads within nearBytes hang together. Only two of each size may be under way there.
	nearBytes = 64 << 10
	// lateRounds of upkeep with no late read end the use of them all.
	lateRounds = 3
	// futileBytes that could not be read from one file show that the rest of it is not worth trying just now.
	futileBytes = 2 * windowBytes
)

// reading is how a log's files are read, and what became of that.
type reading struct {
	trial     *Store // whose Try is under way
	unsampled bool   // some segment, at the last attempt
	badRounds int    // for which much has been bad
	badTurn   int    // see reviewBad
	replaying bool   // so the reader cannot come back after all

	failures int       // counts the sectors that could not be read
	stalls   int       // and the reads that were too slow
	readErr  error     // of the latest
	unreadTo int64     // the end of the last in the last segment
	failed   []failure // since the present reader began

	late     []*lateRead
	wasted   time.Duration // on reads that failed in this round, since many that are prompt add up
	lateRest int           // rounds
	slow     []*slowFailure
}

// failure is a stretch of a segment's file that could not be read.
type failure struct {
	span
	in  *segment
	err error
}

// lateRead is a read that its caller may not have waited for.
type lateRead struct {
	span
	in     *segment
	done   chan struct{}
	bytes  []byte
	failed []failure
}

func (r *lateRead) ended() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// readSegment fills b from a place in a segment's file. What cannot be read comes back as zeros, and
// adds to failures: one bad sector must not stop a node.
func (l *logFile) readSegment(g *segment, b []byte, at int64) {
	for _, f := range l.fetch(g, b, at) {
		if l.failures, l.readErr, f.in = l.failures+1, f.err, g; g == l.last() {
			l.unreadTo = max(l.unreadTo, g.base()+f.To)
		}
		if last := len(l.failed) - 1; last >= 0 && l.failed[last].in == g && errors.Is(f.err, l.failed[last].err) && l.failed[last].locate(f.From-1) == 0 {
			l.failed[last].To = max(l.failed[last].To, f.To)
		} else {
			l.failed = append(l.failed, f)
		}
	}
}

func (l *logFile) fetch(g *segment, b []byte, at int64) []failure {
	wanted := span{at, at + int64(len(b))}
	fail := func(err error) []failure {
		clear(b)
		return []failure{{span: wanted, err: err}}
	}
	if last := len(l.failed) - 1; l.trial != nil && last >= 0 {
		if f := l.failed[last]; f.in == g && f.To-f.From >= futileBytes && l.trial.skippable(g) {
			return fail(f.err)
		}
	}
	around := func(left span, failed ...failure) []failure {
		clear(b[left.From-at : left.To-at])
		return slices.Concat(l.fetch(g, b[:left.From-at], at), failed, l.fetch(g, b[left.To-at:], left.To))
	}
	if hole := l.lostIn(g, wanted); hole.From < hole.To {
		return around(hole)
	} else if len(b) == 0 {
		return nil
	} else if f, slow := l.slowIn(g, wanted); slow && l.hasty {
		return around(f.span, f)
	}
	file, err := l.open(g)
	if err != nil {
		return fail(err)
	}
	if l.hasty {
		file = impatient(file)
	}
	waits := !l.hasty || l.replaying || l.wait == 0
	if cached, ok := file.(interface{ ReadCached([]byte, int64) bool }); ok && !waits && cached.ReadCached(b, at) {
		return nil
	}
	if l.trial != nil && l.trial.writesOff() && l.wasted <= l.wait {
		file = &retriedFile{File: file}
	}
	if waits {
		return readSectors(file, b, at)
	}
	r := l.readAside(g, file, wanted)
	if r == nil {
		l.stalls++
		return fail(errStalled)
	}
	copy(b, r.bytes[at-r.From:])
	return slices.DeleteFunc(slices.Clone(r.failed), func(f failure) bool { return !f.overlaps(wanted) })
}

// lostIn returns the part of a stretch of a file that is in some known hole of a sector or more. A dead sector can take long
// to fail, so a Try does not read it.
func (l *logFile) lostIn(g *segment, in span) span {
	if l.trial != nil && g.whole() {
		for _, h := range l.trial.holes {
			if h = (span{h.From - g.base(), h.To - g.base()}); h.To-h.From >= sectorBytes && h.overlaps(in) {
				return span{max(h.From, in.From), min(h.To, in.To)}
			}
		}
	}
	return span{}
}

// readAside returns a read that has all of a stretch, or nil if the disk is too slow.
func (l *logFile) readAside(g *segment, file vfs.File, wanted span) *lateRead {
	hung, near, wait := 0, 0, l.wait
	small := func(s span) bool { return s.To-s.From <= maxRecordBytes }
	for _, r := range l.late {
		ended := r.ended()
		switch {
		case r.in == g && r.covers(wanted) && ended:
			return r
		case r.in == g && r.covers(wanted):
			return nil
		case !ended:
			hung, wait = hung+1, l.wait/mostHungReads
			if r.in == g && small(r.span) == small(wanted) && r.overlaps(span{wanted.From - nearBytes, wanted.To + nearBytes}) {
				near++
			}
		}
	}
	if hung >= mostHungReads || near >= 2 || l.wasted >= l.wait && l.trial != nil && !l.trial.writesOff() {
		return nil
	}
	r := l.beginRead(g, file, wanted)
	if began := time.Now(); endsWithin(r.done, wait) {
		if len(r.failed) > 0 {
			l.wasted += time.Since(began)
		}
		return r
	}
	if oldest := slices.IndexFunc(l.late, (*lateRead).ended); len(l.late) >= mostLateReads {
		l.late = slices.Delete(l.late, oldest, oldest+1)
	}
	l.late, l.lateRest = append(l.late, r), 0
	return nil
}

func (l *logFile) beginRead(g *segment, file vfs.File, wanted span) *lateRead {
	r := &lateRead{span: wanted, in: g, done: make(chan struct{}), bytes: make([]byte, wanted.To-wanted.From)}
	l.background(func() {
		defer close(r.done)
		r.failed = readSectors(file, r.bytes, r.From)
	})
	return r
}

// restLateReads is called in each round of upkeep.
func (l *logFile) restLateReads() {
	l.reviewSlow()
	if l.wasted = 0; l.hungRead() != nil {
		return
	}
	if l.lateRest++; l.lateRest > lateRounds {
		l.late = nil
	}
}

// hungRead is the latest that is still under way, or nil.
func (l *logFile) hungRead() *lateRead {
	for _, r := range slices.Backward(l.late) {
		if !r.ended() {
			return r
		}
	}
	return nil
}

// hastily runs some reads that wait only briefly, and returns why one of them failed.
func (l *logFile) hastily(reads func()) error {
	hasty, failures, stalls := l.hasty, l.failures, l.stalls
	l.hasty = true
	reads()
	switch l.hasty = hasty; {
	case l.stalls > stalls:
		return errStalled
	case l.failures > failures:
		return l.readErr
	}
	return nil
}

// readSectors fills b with all that can be read, and with zeros.
func readSectors(file io.ReaderAt, b []byte, at int64) (failed []failure) {
	if _, err := file.ReadAt(b, at); err == nil {
		return nil
	}
	for len(b) > 0 {
		sector := b[:min(int64(len(b)), sectorBytes-at%sectorBytes)]
		n, err := file.ReadAt(sector, at)
		if clear(sector[n:]); err != nil && !errors.Is(err, io.EOF) {
			failed = append(failed, failure{span: span{at, at + int64(len(sector))}, err: err})
		}
		b, at = b[len(sector):], at+int64(len(sector))
	}
	return failed
}

// failureIn says why the present reader could not read some of a stretch of one segment. It is nil if all was read.
// A read that is only late comes first, since that says nothing of the bytes.
func (l *logFile) failureIn(s span) (err error) {
	g := l.segments[l.number(s.From)]
	for _, f := range l.failed {
		if f.in == g && (!g.whole() || f.overlaps(span{s.From - g.base(), s.To - g.base()})) && !errors.Is(err, errStalled) {
			err = f.err
		}
	}
	return err
}
