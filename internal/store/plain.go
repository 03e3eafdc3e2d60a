package store

import (
	"slices"
	"sort"
	"sync/atomic"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Plain reads the part of history with which nothing is wrong, from any goroutine and while the store is in use.
// It gives only records that pass their checks, in an unbroken row of numbers. At anything else it stops short and
// says nothing, and the caller goes on with the store's own readers, which find out why.
type Plain struct {
	logs atomic.Pointer[plainLogs] // nil after any change to the closed segments
	slow atomic.Int32              // reads that it has given up waiting for
}

type plainLogs struct {
	closed []*plainLog // in order
	open   *plainLog   // as far as it was synced
}

// plainLog is a log that has all of its segment's messages. Only its hint changes.
type plainLog struct {
	segment.File
	file     *vfs.Pooled
	from, to uint64
	hint     atomic.Pointer[hint]
}

// Plain returns the same reader each time. It has what was synced by the last RenewPlain.
func (s *Store) Plain() *Plain { return &s.plain }

// RenewPlain is quick unless a segment has changed.
func (s *Store) RenewPlain() {
	var logs plainLogs
	if was := s.plain.logs.Load(); was != nil {
		logs = *was
	} else {
		for _, g := range s.segments[:len(s.segments)-1] {
			if log := s.plainLog(g); log != nil {
				logs.closed = append(logs.closed, log)
			}
		}
	}
	logs.open = s.plainLog(s.open())
	s.plain.logs.Store(&logs)
}

func (s *reader) plainLog(g *stock) *plainLog {
	p := g.part(format.Log)
	if p == nil || len(p.dead) > 0 || g.suspected || g.lostSome() || s.uncounted || g.From < s.head.Base || g.Segment < s.state.Settled>>serialBits {
		return nil
	}
	if p.file == nil {
		p.file = s.folder.File(p.String())
	}
	return &plainLog{File: p.File, file: p.file, from: g.From, to: min(g.To, s.synced.next)}
}

// with returns the log that has a number, or nil.
func (p *Plain) with(number uint64) *plainLog {
	logs := p.logs.Load()
	if logs == nil {
		return nil
	}
	log := logs.open
	if i := sort.Search(len(logs.closed), func(i int) bool { return logs.closed[i].to > number }); i < len(logs.closed) {
		log = logs.closed[i]
	}
	if log == nil || number < log.from || number >= log.to {
		return nil
	}
	return log
}

// After gives the start of what Store.After would, which may be nothing.
func (p *Plain) After(from inbox.Cursor, most int, twins bool) []Entry {
	log := p.with(uint64(from))
	if log == nil {
		return nil
	}
	entries, _ := p.between(log, uint64(from), min(uint64(from)+uint64(most), log.to), twins, nil)
	return entries
}

// Before is likewise for Store.Before.
func (p *Plain) Before(before inbox.Cursor, most int, twins bool) []Entry {
	log := p.with(uint64(before) - 1)
	if log == nil {
		return nil
	}
	entries, whole := p.between(log, uint64(before)-min(uint64(most), uint64(before)-log.from), uint64(before), twins, nil)
	if !whole {
		return nil
	}
	slices.Reverse(entries)
	return entries
}

// Sift looks through up to most messages before a cursor, and returns those whose bodies are wanted, with twins.
// It says where it began, which is that cursor if it could not read them all.
func (p *Plain) Sift(before inbox.Cursor, most int, wanted func(body []byte) bool) (entries []Entry, from inbox.Cursor) {
	log := p.with(uint64(before) - 1)
	if log == nil {
		return nil, before
	}
	first := uint64(before) - min(uint64(most), uint64(before)-log.from)
	entries, whole := p.between(log, first, uint64(before), true, wanted)
	if !whole {
		return nil, before
	}
	return entries, inbox.Cursor(first)
}

func (p *Plain) between(log *plainLog, from, to uint64, twins bool, wanted func(body []byte) bool) (entries []Entry, whole bool) {
	failed := false
	read := func(b []byte, offset int64) int {
		if failed = failed || !p.read(log.file, b, offset); failed {
			return 0
		}
		return len(b)
	}
	var near hint
	if last := log.hint.Load(); last != nil {
		near = *last
	}
	if wanted == nil {
		entries = make([]Entry, 0, to-from)
	}
	at := seek(log.File, read, log.from, log.to, near, from)
	for r := range log.Scan(read, at, log.Bytes) {
		if r.Offset != at || r.Number > from {
			break
		}
		if at = r.End; r.Kind != format.Message || r.Number < from {
			continue
		}
		glanced, err := message.Glance(r.Payload)
		if err != nil {
			break
		} else if (r.InHistory() || twins) && (wanted == nil || wanted(glanced.Body())) {
			m, _ := segment.Parse(r) // which asks no more than Glance
			m.Flags &^= format.Placed
			entries = append(entries, entryOf(m))
		}
		if from++; from == to {
			log.hint.Store(&hint{from: from, offset: at})
			break
		}
	}
	return entries, from == to
}

// read leaves a disk that is slow to the store, which knows how long to wait for it.
func (p *Plain) read(file *vfs.Pooled, b []byte, offset int64) (whole bool) {
	if file.ReadCached(b, offset) {
		return true
	} else if p.slow.Load() > 0 {
		return false
	}
	own := make([]byte, len(b))
	t := begin(func() (int, error) { return file.ReadAt(own, offset) })
	if t.endsWithin(slowRead) {
		return copy(b, own[:t.value]) == len(b)
	}
	p.slow.Add(1)
	go func() {
		<-t.done
		p.slow.Add(-1)
	}()
	return false
}
