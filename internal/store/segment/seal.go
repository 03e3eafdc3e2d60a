package segment

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
)

// pieceRecords take a server's core about a third of a millisecond to seal.
const pieceRecords = 256

// Sealing writes all that must outlive a closed segment's log, but for its keys.
type Sealing struct {
	Start   uint64 // that names the new files
	Summary format.Summary
	Files   []File   // that it has
	Orders  []uint64 // numbers of messages that are to have a file each
	Bare    bool     // there is no room for any other copies
}

// Seal writes the copies that the segment lacks, and returns those that it has made, even with an error.
func (r *Reader) Seal(s Sealing) (made []File, dates [format.Log + 1]format.Dates, err error) {
	var writers [format.Spare + 1]*Writer
	var sample Sample
	var sent []retention.Sent
	has := ShelvesOf(s.Files)
	name := func(shelf format.Shelf, extra uint64) format.Name {
		return format.Name{Shelf: shelf, Start: s.Start, Segment: s.Summary.Segment, Extra: extra}
	}
	pause, count := func() {}, 0
	if r.Pause != nil {
		pause = r.Pause
	}
	finish := func(w *Writer) {
		pause()
		var f File
		if f, err = w.Finish(errors.Join(err, r.Err)); err == nil {
			made = append(made, f)
		}
	}
	for record, in := range r.merged(s.Files, s.Summary.To) {
		if count++; count%pieceRecords == 0 {
			pause()
		}
		m, malformed := message.Glance(record.Payload)
		if malformed != nil {
			continue
		}
		if sample.Add(record, m.Key); !has.Has(format.Log) {
			continue
		}
		for shelf := format.SOS; shelf <= format.Spare; shelf++ {
			if !s.Bare && !has.Has(shelf) && format.Shelves(1<<shelf).Hold(record.Flags.Copies()) {
				if writers[shelf] == nil {
					writers[shelf] = NewWriter(r.Folder, name(shelf, 0))
				}
				writers[shelf].Add(record)
			}
		}
		if record.Flags&format.Standing != 0 && !in.Has(format.Order) && slices.Contains(s.Orders, record.Number) {
			w := NewWriter(r.Folder, name(format.Order, record.Number))
			w.Add(record)
			finish(w)
		}
		if record.Flags&format.Mine == 0 {
			sent = append(sent, retention.SentOf(&m))
		}
	}
	for _, w := range writers {
		if w != nil {
			finish(w)
		}
	}
	if len(sent) > 0 && !has.Has(format.Sent) {
		w := NewWriter(r.Folder, name(format.Sent, 0))
		_, _ = w.Write(format.Senders{Senders: retention.Senders{}.With(sent, retention.Unlimited)}.Bytes()) // Finish reports it
		finish(w)
	}
	if err = errors.Join(err, r.Err); err == nil {
		err = r.Folder.Sync()
	}
	return made, sample.Dates(), err
}
