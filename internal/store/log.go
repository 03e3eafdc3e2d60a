package store

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	windowBytes = 32 << 10
	sectorBytes = 4 << 10
	growBytes   = 128 << 10
	// Linux caches a large write as one unit, and counts all of it as dirty at each later small write.
	zeroBytes = 16 << 10
)

var (
	zeros   [windowBytes]byte
	windows = sync.Pool{New: func() any { return new([windowBytes]byte) }}
)

// logFile is the records. The file is filled with zeros ahead of them: that claims the space before
// a write is accepted, and lets a sync skip the file system's journal.
type logFile struct {
	file vfs.File
	salt salt
	size int64 // of the file

	// tail is the log from tailAt on: all that is not synced, and a little that is.
	tail   []byte
	tailAt int64
	synced int64

	readErr  error // of the latest read that failed for good
	unreadTo int64 // the end of the last sector whose read did
}

func (l *logFile) end() int64 { return l.tailAt + int64(len(l.tail)) }

func (l *logFile) append(kind recordKind, payload []byte) span {
	at := l.end()
	l.tail = l.salt.appendRecord(l.tail, at, kind, payload)
	return span{at, l.end()}
}

// bytes is a stretch of the tail. Appends leave it unchanged.
func (l *logFile) bytes(s span) []byte { return l.tail[s.From-l.tailAt : s.To-l.tailAt] }

// trim drops old synced bytes from the tail, when it has twice keepBytes of them.
func (l *logFile) trim(keepBytes int64) {
	if l.synced-l.tailAt < 2*keepBytes {
		return
	}
	kept := l.bytes(span{l.synced - keepBytes, l.end()})
	if int64(cap(l.tail)) > 8*keepBytes { // give back what a burst took
		l.tail = nil
	}
	l.tail, l.tailAt = append(l.tail[:0], kept...), l.synced-keepBytes
}

// zero writes zeros over a stretch of the file. It is safe beside any other method.
func (l *logFile) zero(s span) error {
	for ; s.From < s.To; s.From += zeroBytes {
		if _, err := l.file.WriteAt(zeros[:min(zeroBytes, s.To-s.From)], s.From); err != nil {
			return err
		}
	}
	return nil
}

// grow makes the file longer, by as much as the disk allows.
func (l *logFile) grow(size int64) error {
	err := l.zero(span{max(l.size, l.end()), size})
	if err != nil {
		var sizeErr error
		if size, sizeErr = l.file.Size(); sizeErr != nil {
			return err
		}
	}
	l.size = max(l.size, size)
	return err
}

// readFile fills b from the disk. What cannot be read, even at a second try, comes back as zeros and so
// counts as damage: one bad sector must not stop a node.
func (l *logFile) readFile(b []byte, at int64) {
	if _, err := l.file.ReadAt(b, at); err == nil {
		return
	}
	for len(b) > 0 {
		sector := b[:min(int64(len(b)), sectorBytes-at%sectorBytes)]
		n, err := l.file.ReadAt(sector, at)
		if clear(sector[n:]); err != nil && !errors.Is(err, io.EOF) {
			l.readErr, l.unreadTo = err, max(l.unreadTo, at+int64(len(sector)))
		}
		b, at = b[len(sector):], at+int64(len(sector))
	}
}

// read fills b from the tail where it can, and from the disk otherwise.
func (l *logFile) read(b []byte, at int64) {
	onDisk := min(max(l.tailAt-at, 0), int64(len(b)))
	if onDisk > 0 {
		l.readFile(b[:onDisk], at)
	}
	if onDisk < int64(len(b)) {
		copy(b[onDisk:], l.tail[at+onDisk-l.tailAt:])
	}
}

// recordAt returns the record at a place, using buffer for it if need be.
func (l *logFile) recordAt(at int64, buffer *[maxRecordBytes]byte) (record, bool) {
	if at >= l.tailAt {
		return l.salt.parseRecord(l.bytes(span{at, l.end()}), at)
	}
	b := buffer[:min(maxRecordBytes, l.end()-at)]
	l.read(b, at)
	return l.salt.parseRecord(b, at)
}

// walk visits the records within a span, and the holes between them, until visit returns false.
// A payload is valid only during its visit.
func (l *logFile) walk(s span, visit func(record) bool) { l.walkWith(l.read, s, visit) }

func (l *logFile) walkWith(read func([]byte, int64), s span, visit func(record) bool) {
	buffer := windows.Get().(*[windowBytes]byte)
	defer windows.Put(buffer)
	var window []byte // the bytes from at on
	last := s.From    // the end of the last record
	for at := s.From; at < s.To; {
		if len(window) < maxRecordBytes && int64(len(window)) < s.To-at {
			window = buffer[:min(windowBytes, s.To-at)]
			read(window, at)
		}
		r, ok := l.salt.parseRecord(window, at)
		if !ok {
			skip := int64(1)
			if blank := zeros[:1024]; bytes.HasPrefix(window, blank) { // no record starts with a zero
				skip = int64(len(blank))
			}
			window, at = window[skip:], at+skip
			continue
		}
		if last < at && !visit(record{span: span{last, at}}) || !visit(r) {
			return
		}
		window, at, last = window[r.To-at:], r.To, r.To
	}
	if last < s.To {
		visit(record{span: span{last, s.To}})
	}
}

// holeAround returns the whole of the hole that a place is in, if it is in one.
func (l *logFile) holeAround(at int64) (hole span, ok bool) {
	for back := int64(sectorBytes); ; back *= 2 {
		from := max(at-back, logStart)
		l.walk(span{from, l.end()}, func(r record) bool {
			hole, ok = r.span, r.kind == kindHole
			return r.To <= at
		})
		if !ok || hole.From > from || from == logStart {
			return hole, ok
		}
	}
}
