package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/vfs"
)

// sealBytes is about the size of a seal.
const sealBytes = 80

// group is the work of one sync. While that runs, nothing else touches it or its appenders.
type group struct {
	moment
	*foundFiles
	head     *format.Head  // to be written first, or nil
	after    chan struct{} // nil, or closed once the folder's home is noted
	records  []format.Record
	log, own *appender
	spoilt   []*appender

	inside               *ownlog.Folder // nil unless all is to be written there
	cuts                 int            // of the head
	marks, ownSOS, sheds bool
	mayUseReserve        bool
	asks                 int64 // see roomToAskFor
	granted              bool

	// Before the owner's writes are refused for a snapshot's sake, the sync looks whether that still has these files.
	pinned []format.Name
	shared map[format.Name]bool
}

// appender adds to one of the open segment's files.
type appender struct {
	name    format.Name
	file    vfs.File
	named   bool  // durably
	bytes   int64 // that count
	written int64 // after those, by the sync under way
	// loose is the last seal, if that is not synced. The next sync writes it again, since a failed one may lose it.
	loose, nextLoose []byte
	stale            bool      // a failed sync may have left more
	tries            int       // to remove that, since the file was closed
	spoiltAt         time.Time // when it was
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (g *group) sync() error {
	if g.after != nil {
		<-g.after
	}
	err := g.write()
	if err == nil {
		g.granted = g.asks > 0 && g.folder.Grants(g.asks)
		return nil
	}
	// At once, if it can be done: a restart should not bring back what was refused.
	_, _ = g.log.cutBack(), g.own.cutBack()
	switch {
	case vfs.IsFull(err) && !isTooLarge(err):
		g.shared = survey(g.folder, g.pinned)
		return &setback{g.failure(err)}
	case errors.Is(err, vfs.ErrDeleted) && g.log.bytes > 0: // so the segment can be closed, and the next has new files
		return &setback{g.failure(err)}
	}
	return g.failure(err)
}

// failure says that the disk is full, and so that nothing was saved, only if no start can find the node's own messages.
func (g *group) failure(err error) error {
	logged := g.log.stale && slices.ContainsFunc(g.records, func(r format.Record) bool { return r.Flags&format.Mine != 0 })
	if logged || g.own.stale || slices.ContainsFunc(g.spoilt, func(a *appender) bool { return a.stale && a.name.Shelf == format.Own }) {
		return fmt.Errorf("the write has failed, and cannot be undone: %w", err)
	}
	return diskError(err)
}

// setback ends a sync that found no room, or that its file was deleted. EndSync makes a Shortage of it if the owner's writes are worth another
// try, since those that were made during the sync fail with it.
type setback struct{ error }

func (f *setback) Unwrap() error { return f.error }

// isTooLarge reports whether one file has met a limit, which deleting others cannot lift.
func isTooLarge(err error) bool { return errors.Is(err, syscall.EFBIG) }

func (g *group) write() error {
	for _, a := range g.spoilt {
		// Its sector may never take a write again. The next segment says where it ends, if any of it counts.
		if a.cutBack() == nil || a.name.Segment != g.log.name.Segment {
			continue
		}
		// One that can never be deleted holds up no SOS, and nothing else for long.
		if err := a.abandon(g.folder); err != nil && !g.ownSOS && time.Since(a.spoiltAt) < startPatience {
			return err
		}
	}
	for _, a := range [...]*appender{g.log, g.own} {
		if err := a.cutBack(); err != nil {
			return err
		}
	}
	if g.head != nil && g.inside != nil {
		if err := errors.Join(g.secure(), g.inside.PutHead(g.head.Bytes())); err != nil {
			return err
		}
		g.head = nil
	} else if g.head != nil {
		if err := g.writeHead(*g.head); err != nil {
			return err
		}
		g.head = nil
	}
	// A segment with no log is taken to have lost it, and a file of own messages that lacks any to be damaged.
	if err := g.log.open(g.folder); err != nil {
		return err
	}
	for _, a := range [...]*appender{g.own, g.log} {
		if err := a.add(g.folder, g.records, true); err != nil {
			return err
		}
	}
	return g.log.add(g.folder, g.seals(), g.marks)
}

// seals end the group. Only they have the state, so a mark is never on the disk without all that came before it. One that
// is to be answered is there twice, since damage to the last record looks like a torn write.
func (g *group) seals() []format.Record {
	seal := format.Record{Kind: format.Seal, Number: g.next, Payload: format.Encode(g.state)}
	if g.marks {
		return []format.Record{seal, seal}
	}
	return []format.Record{seal}
}

func (a *appender) takes(r format.Record) bool {
	return a.name.Shelf == format.Log || r.Flags.Copies().Has(a.name.Shelf)
}

// add writes those of some records that belong in the file.
func (a *appender) add(folder vfs.Folder, records []format.Record, durably bool) (err error) {
	const mostBytes = 256 << 10
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	b, before := (*buffer)[:0], a.written
	if before == 0 {
		b, a.written = append(b, a.loose...), -int64(len(a.loose))
	}
	for i, r := range records {
		if a.takes(r) {
			b = a.name.Append(b, a.bytes+a.written+int64(len(b)), r)
		}
		if len(b) > mostBytes || len(b) > 0 && i == len(records)-1 {
			if err := a.write(folder, b); err != nil {
				return err
			}
			b = b[:0]
		}
	}
	if *buffer, a.nextLoose = b, a.nextLoose[:0]; !durably {
		a.nextLoose = append(a.nextLoose, b[:a.written-before]...)
	}
	if !durably || a.written == before {
		return nil
	}
	if err = a.file.Sync(); err == nil && vfs.Deleted(a.file) {
		err = fmt.Errorf("%w: %s", vfs.ErrDeleted, a.name)
	}
	return err
}

func (a *appender) open(folder vfs.Folder) (err error) {
	if a.file == nil {
		if a.file, err = folder.Open(a.name.String()); err != nil {
			return err
		}
	}
	if !a.named {
		err = folder.Sync()
		a.named = err == nil
	}
	return err
}

func (a *appender) write(folder vfs.Folder, b []byte) error {
	if err := a.open(folder); err != nil {
		return err
	}
	a.stale = true
	_, err := a.file.WriteAt(b, a.bytes+a.written)
	a.written += int64(len(b))
	return err
}

// cutBack durably removes what a failed sync has left.
func (a *appender) cutBack() (err error) {
	if a.written = 0; a.stale {
		if err = a.file.Truncate(a.bytes); err == nil {
			err = a.file.Sync()
		}
		a.stale = err != nil
	}
	return err
}

// abandon durably deletes the files of a segment that has begun again. A start would take them for another history's.
func (a *appender) abandon(folder vfs.Folder) error {
	for _, shelf := range [...]format.Shelf{format.Own, format.Log} { // the first would pass for damage alone
		name := format.Name{Shelf: shelf, Start: a.name.Start, Segment: a.name.Segment}
		if err := errors.Join(folder.Remove(name.String()), folder.Sync()); err != nil {
			return err
		}
	}
	a.stale = false
	return nil
}

// commit follows a good sync, and reports whether that added anything.
func (a *appender) commit() (grew bool) {
	if grew = a.written > 0; a.written != 0 { // a shorter seal may have replaced the loose one
		a.loose, a.nextLoose = a.nextLoose, a.loose
	}
	a.bytes, a.written, a.stale = a.bytes+a.written, 0, false
	return grew
}
