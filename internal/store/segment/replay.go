package segment

import (
	"cmp"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
)

// Replayed is what a segment's files give in the place of its part of the ledger.
type Replayed struct {
	Summary format.Summary // without its dates
	State   format.State   // the last in its log
	Doubt   format.Doubt   // with a Serial of 1, if there is any
	Table   *ledger.Table
	Orders  []Stored
	Listed  int64 // see format.State
	Damaged bool

	entries []ledger.Entry
	handed  map[uint64]uint64 // tags, by number
}

// Replay reads a segment that no file of keys covers, as after a crash. known has what others say of its
// numbers and of its log's size, or zeros. whole says that none of its messages can have been given up.
func (r *Reader) Replay(files []File, known format.Summary, whole bool) Replayed {
	p := Replayed{Summary: known, Doubt: format.Doubt{Unknown: math.MaxUint64}, handed: map[uint64]uint64{}}
	clear(p.Summary.Counts[:])
	var changes []format.Record
	log := slices.IndexFunc(files, func(f File) bool { return f.Shelf == format.Log })
	if log >= 0 && r.converted(files[log]) {
		p.Summary.LogBytes, log = files[log].Bytes, -1
	}
	to := cmp.Or(known.To, math.MaxUint64)
	if log >= 0 {
		changes = p.readLog(r, files[log])
		files = slices.Clone(files)
		files[log].Bytes, to = p.Summary.LogBytes, p.Summary.To
	} else {
		p.Doubt = format.Doubt{Serial: 1} // what it had given up is forgotten
	}
	next := p.Summary.From
	reach := func(number uint64) {
		for ; (whole || log >= 0) && next < number; next++ {
			p.lose(next)
		}
		for ; len(changes) > 0 && changes[0].Number <= number; changes = changes[1:] {
			p.entries = slices.AppendSeq(p.entries, ledger.Parse(changes[0].Payload))
		}
	}
	for m := range r.Messages(files, to) {
		reach(m.Number)
		if p.Summary.From, next = cmp.Or(p.Summary.From, m.Number), m.After(); m.InHistory() {
			p.Summary.Counts[m.Flags.Copies()]++
		}
		if p.entries = Entries(p.entries, m.Record, m.Message.Key); m.Flags&format.Standing != 0 {
			p.Orders = append(p.Orders, m)
		}
	}
	p.Summary.To = max(p.Summary.To, next, p.Summary.From)
	reach(p.Summary.To)
	p.Table, p.entries, p.handed = ledger.NewTable(p.entries), nil, nil
	return p
}

// converted reports whether an upgrade wrote a log. It then has only the messages that no other file has.
func (r *Reader) converted(log File) bool {
	for record := range r.Records(log, 0) {
		return record.Flags&format.Placed != 0
	}
	return false
}

// lose takes a number that no file has a message for.
func (p *Replayed) lose(number uint64) {
	p.entries = append(p.entries, ledger.Add(ledger.Lost, ledger.Word(number), Vanished))
	p.Doubt.Serial, p.Doubt.LostTo = 1, number+1
	if tag, known := p.handed[number]; known {
		p.entries = append(p.entries, ledger.Add(ledger.ListedTags, message.Key{Stamp: p.State.List, Tag: tag}, 0))
	} else {
		p.Doubt.Unknown = min(p.Doubt.Unknown, number)
	}
}

// soundEnd is where a log ends. A hole with no seal after it is a write that a crash has torn, and
// nothing from there on was ever answered. Nor was anything past the segment's numbers, which a failed sync has left.
func soundEnd(r *Reader, log File, to uint64) (end int64) {
	for record := range r.Records(log, 0) {
		if (record.Offset == end || record.Kind == format.Seal) && record.After() <= to {
			end = record.End
		}
	}
	return end
}

// readLog takes all from the log but its messages, and returns its records of changes.
func (p *Replayed) readLog(r *Reader, log File) (changes []format.Record) {
	if p.Summary.LogBytes == 0 {
		p.Summary.LogBytes = soundEnd(r, log, cmp.Or(p.Summary.To, math.MaxUint64))
	}
	log.Bytes, r.Holes = p.Summary.LogBytes, nil
	to := p.Summary.From
	for record := range r.Records(log, 0) {
		if to = record.After(); record.Offset == 0 || p.Summary.From == 0 {
			p.Summary.From = record.Number
		}
		switch record.Kind {
		case format.Seal:
			was := p.State.List
			if p.State = format.Decode[format.State](record.Payload); p.State.List != was && p.Summary.Written != 0 {
				clear(p.handed) // the application has said afresh what it has
			}
			p.Summary.Written = p.State.Written
		case format.Handed:
			for pair := range slices.Chunk(format.Decode[format.Words](record.Payload), 2) {
				p.handed[pair[0]] = pair[len(pair)-1]
			}
		case format.Changes:
			record.Payload = slices.Clone(record.Payload)
			changes, p.Listed = append(changes, record), p.Listed+Listed(record)
		}
	}
	p.Summary.To = cmp.Or(p.Summary.To, to)
	p.Summary.From = min(cmp.Or(p.Summary.From, p.Summary.To), p.Summary.To)
	for _, hole := range r.Holes {
		p.entries, p.Damaged = append(p.entries, ledger.Add(ledger.Holes, hole.Key(), 0)), true
	}
	for sector := range r.Dead[log.Name] {
		if (sector+1)*SectorBytes > log.Bytes { // it may hide marks
			p.Doubt = format.Doubt{Serial: 1}
		}
	}
	return changes
}
