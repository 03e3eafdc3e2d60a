package segment

import (
	"cmp"
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
)

// Contents is what a piece of a file has.
type Contents struct {
	Copies map[uint64]format.Shelves // that each message is meant for, by its number
	To     uint64                    // the number after the last
	Date   uint32
	Calls  bool // it has only SOS and words on calls
}

// ContentsOf describes a piece with some messages.
func ContentsOf(messages []Stored) Contents {
	c := Contents{Copies: map[uint64]format.Shelves{}}
	var sample Sample
	for _, m := range messages {
		c.Copies[m.Number], c.To = m.Flags.Copies(), m.After()
		sample.Add(m.Record, m.Message.Key)
	}
	dates := sample.Dates()
	c.Date, c.Calls = cmp.Or(dates[format.Log].Date, dates[format.SOS].Date, dates[format.Late].Date), dates[format.Log].Date == 0
	return c
}

// Cutting keeps part of a file that is about to be deleted.
type Cutting struct {
	Sealing
	Shelf            format.Shelf // of the file
	Room, PieceBytes int64
}

// Cut writes the newest of the messages that would go with the file, in pieces. It returns those that it
// has made, even with an error.
func (r *Reader) Cut(c Cutting) (made map[File]Contents, err error) {
	type piece struct {
		messages []Stored
		bytes    int64
		contents Contents
	}
	var pieces []*piece
	for m, in := range r.Messages(c.Files, c.Summary.To) {
		if in&^(1<<format.Lot) != 1<<c.Shelf || !m.InHistory() {
			continue
		}
		if len(pieces) == 0 || pieces[len(pieces)-1].bytes >= c.PieceBytes {
			pieces = append(pieces, new(piece))
		}
		p := pieces[len(pieces)-1]
		p.messages, p.bytes = append(p.messages, m), p.bytes+m.Bytes()
	}
	for _, p := range pieces {
		p.contents = ContentsOf(p.messages)
	}
	slices.SortStableFunc(pieces, func(a, b *piece) int { return cmp.Compare(a.contents.Date, b.contents.Date) })
	made = map[File]Contents{}
	for _, p := range slices.Backward(pieces) {
		if c.Room -= p.bytes; c.Room < 0 || err != nil {
			break
		}
		var file File
		name := format.Name{Shelf: format.Piece, Start: c.Start, Segment: c.Summary.Segment, Extra: p.messages[0].Number}
		if file, err = r.WritePiece(name, p.messages); err == nil {
			made[file] = p.contents
		}
	}
	return made, errors.Join(err, r.Folder.Sync())
}

// WritePiece makes a piece of some messages, which are in order. The caller must sync the folder.
func (r *Reader) WritePiece(name format.Name, messages []Stored) (File, error) {
	w := NewWriter(r.Folder, name)
	for _, m := range messages {
		w.Add(m.Record)
	}
	return w.Finish(r.Err)
}
