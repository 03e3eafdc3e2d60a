package segment

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"sync"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/vfs"
)

// File is a file that is written once, and its size.
type File struct {
	format.Name
	Bytes int64
}

// Writer makes a file, which gets its name only once it is whole. It keeps its first error for Finish.
type Writer struct {
	folder vfs.Folder
	made   File
	file   vfs.File
	buffer *bufio.Writer
	err    error
}

var buffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 32<<10) }}

// NewWriter begins a file. Finish must follow.
func NewWriter(folder vfs.Folder, name format.Name) *Writer {
	w := &Writer{folder: folder, made: File{Name: name}}
	if w.file, w.err = folder.Open(w.draft()); w.err == nil {
		w.buffer, w.err = buffers.Get().(*bufio.Writer), w.file.Truncate(0)
		w.buffer.Reset(io.NewOffsetWriter(w.file, 0))
	}
	return w
}

func (w *Writer) draft() string { return w.made.String() + vfs.DraftSuffix }

func (w *Writer) Write(b []byte) (n int, _ error) {
	if w.err == nil {
		n, w.err = w.buffer.Write(b)
		w.made.Bytes += int64(n)
	}
	return n, w.err
}

// Add writes a record.
func (w *Writer) Add(r format.Record) {
	if w.err == nil {
		_, _ = w.Write(w.made.Append(w.buffer.AvailableBuffer(), w.made.Bytes, r))
	}
}

// Finish syncs and names the file, or removes it after any failure, such as the caller's. The name is
// durable after the next sync of the folder.
func (w *Writer) Finish(failure error) (File, error) {
	err := errors.Join(failure, w.err)
	if w.buffer == nil {
		return w.made, err
	}
	defer buffers.Put(w.buffer)
	if err == nil {
		err = w.buffer.Flush()
	}
	if err == nil {
		err = w.file.Sync()
	}
	if err = errors.Join(err, w.file.Close()); err == nil {
		err = w.folder.Rename(w.draft(), w.made.String())
	}
	if err != nil {
		_ = w.folder.Remove(w.draft()) // or else the next start does
	}
	return w.made, err
}

// WriteKeys durably writes a run of the ledger, as ledger.Write does. From then on its segments count as
// sealed, so their other files' names must be durable already.
func WriteKeys(
	folder vfs.Folder, name format.Name, layers []ledger.Layer, keep func(ledger.Entry) bool, notes format.Notes,
) (File, error) {
	w := NewWriter(folder, name)
	made, err := w.Finish(ledger.Write(w, layers, keep, format.Encode(notes)))
	if err == nil {
		err = folder.Sync()
	}
	return made, err
}

// Sample gathers the times of a segment's messages.
type Sample struct {
	times   [format.Log + 1][2][]uint32
	latest  [format.Log + 1]uint32 // that came by catch-up or was a recent call, and is not from the future
	arrived uint32
}

// Add takes the record of a message.
func (s *Sample) Add(r format.Record, key message.Key) {
	shelves := r.Flags.Copies()
	if shelves&^(1<<format.Lot) == 0 {
		shelves |= 1 << format.Log
	}
	for shelf := range s.times {
		if times := &s.times[shelf][key.Kind()]; shelves.Has(format.Shelf(shelf)) {
			*times = append(*times, max(key.UnixSeconds(), 1))
			if r.Flags&format.CameLate != 0 && key.UnixSeconds() <= r.Arrived {
				s.latest[shelf] = max(s.latest[shelf], key.UnixSeconds())
			} else if Tiers[format.Shelf(shelf)] == retention.Calls && retention.IsRecent(key, r.Arrived) {
				s.latest[shelf] = max(s.latest[shelf], min(key.UnixSeconds(), r.Arrived))
			}
		}
	}
	s.arrived = max(s.arrived, r.Arrived)
}

// Dates is for the segment's Summary. A clock counts as ahead only if it is ahead of the node's and of
// most others, since either may be wrong.
func (s *Sample) Dates() (dates [format.Log + 1]format.Dates) {
	const aheadSeconds = 300
	for shelf, kinds := range s.times {
		all := slices.Concat(kinds[0], kinds[1])
		if slices.Sort(all); len(all) == 0 {
			continue
		}
		d := &dates[shelf]
		// A catch-up that begins again puts its newest beside its oldest, and a call can overtake a backlog.
		// They must not go with those.
		d.Date = max(all[len(all)/2], s.latest[shelf])
		lower, middle := int64(all[(len(all)-1)/4]), int64(all[(len(all)-1)/2])
		present := max(int64(s.arrived), middle+4*(middle-lower))
		for kind, times := range kinds {
			for _, t := range times {
				if int64(t) > present+aheadSeconds {
					t = uint32(present)
				}
				d.Newest[kind] = max(d.Newest[kind], t)
			}
		}
	}
	return dates
}
