package store

import (
	"errors"
	"io"
	"slices"

	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// mostLateReads is more than one call makes, so that a caller which keeps coming back to a slow disk gets its answer.
	mostLateReads = 32
	// lateRounds of upkeep with no late read end the use of them all.
	lateRounds = 3
	// futileBytes that could not be read from one file show that the rest of it is not worth trying just now.
	futileBytes = 2 * windowBytes
)

// reading is how a log's files are read, and what became of that.
type reading struct {
	// hopeless, if set, reports whether a file may be left unread once much of it has failed.
	hopeless func(*segment) bool

	failures int       // counts the sectors that could not be read
	readErr  error     // of the latest
	unreadTo int64     // the end of the last in the last segment
	failed   []failure // since the present reader began

	late     []*lateRead // the last may be under way, and there is no other until it has ended
	lateRest int         // rounds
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
	if last := len(l.failed) - 1; l.hopeless != nil && last >= 0 {
		if f := l.failed[last]; f.in == g && f.To-f.From >= futileBytes && l.hopeless(g) {
			return fail(f.err)
		}
	}
	file, err := l.open(g)
	if err != nil {
		return fail(err)
	}
	if patient, ok := file.(patientFile); ok && l.hasty {
		file = patient.File
	}
	if !l.hasty || l.wait == 0 {
		return readSectors(file, b, at)
	}
	if cached, ok := file.(interface{ ReadCached([]byte, int64) bool }); ok && cached.ReadCached(b, at) {
		return nil
	}
	r := l.readAside(g, file, wanted)
	if r == nil {
		return fail(errStalled)
	}
	copy(b, r.bytes[at-r.From:])
	return r.failed
}

// readAside returns a read that has all of a stretch, or nil if the disk is too slow.
func (l *logFile) readAside(g *segment, file vfs.File, wanted span) *lateRead {
	for _, r := range l.late {
		if !r.ended() {
			return nil
		} else if r.in == g && r.covers(wanted) {
			return r
		}
	}
	r := &lateRead{span: wanted, in: g, done: make(chan struct{}), bytes: make([]byte, wanted.To-wanted.From)}
	l.background(func() {
		defer close(r.done)
		r.failed = readSectors(file, r.bytes, r.From)
	})
	if endsWithin(r.done, l.wait) {
		return r
	}
	l.late, l.lateRest = append(slices.Delete(l.late, 0, max(len(l.late)+1-mostLateReads, 0)), r), 0
	return nil
}

// restLateReads is called in each round of upkeep.
func (l *logFile) restLateReads() {
	if last := len(l.late) - 1; last >= 0 && l.late[last].ended() {
		if l.lateRest++; l.lateRest > lateRounds {
			l.late = nil
		}
	}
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
