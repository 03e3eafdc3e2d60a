package upgrade

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// About how much room things take.
const (
	keyBytes       = 10
	growthBytes    = 48 // what a message needs beyond its old record
	blocksBytes    = 16 << 10
	leastStepBytes = 16 << 10
)

// emit takes a new file.
type emit = func(format.Name, []byte)

// job is one step of an upgrade.
type job struct {
	segment uint64 // its first
	// reads is how much of each old file it needs, from the start. Zero is all.
	reads map[string]int64
	from  int64 // in a file of messages, where it begins
	bytes int64
	run   func(vfs.Folder, emit) error
}

// jobs lists the steps. A file of several is converted from its end, so that it can be cut short after each.
func (p *plan) jobs() (jobs []*job) {
	number, ids := uint64(0), 0
	for _, m := range p.Memories {
		j, before := &job{segment: number, reads: map[string]int64{}, bytes: int64(entriesOf(m)) * keyBytes}, ids
		for _, name := range m.Files {
			j.reads[name] = 0
		}
		j.run = func(folder vfs.Folder, made emit) error { return p.convertMemory(folder, m, j.segment, before, made) }
		jobs, number, ids = append(jobs, j), number+p.filesOf(m), ids+m.Counts[released.IDs]
	}
	if p.Head != nil {
		j := &job{segment: number, bytes: int64(len(p.ListedTags)+len(p.ListedNumbers)) * keyBytes}
		j.run = func(_ vfs.Folder, made emit) error { return p.convertLists(j.segment, made) }
		jobs = append(jobs, j)
	}
	fileFrom := len(jobs)
	for i := range p.Parts {
		part := &p.Parts[i]
		j := &job{segment: p.firstPart() + uint64(i), reads: map[string]int64{part.File: part.Last.EndsAt}}
		place := part.First()
		j.from = place.EndsAt - int64(place.Next-place.At)
		for _, bytes := range p.measure(part) {
			j.bytes += bytes
		}
		j.run = func(folder vfs.Folder, made emit) error { return p.convertPart(folder, part, j.segment, made) }
		if i > 0 && p.Parts[i-1].File != part.File {
			fileFrom = len(jobs)
		}
		jobs = slices.Insert(jobs, fileFrom, j)
	}
	return jobs
}

// firstPart is the segment of the first part.
func (p *plan) firstPart() (number uint64) {
	for _, m := range p.Memories {
		number += p.filesOf(m)
	}
	if p.Head != nil {
		number++
	}
	return number
}

func (p *plan) name(shelf format.Shelf, segment, extra uint64) format.Name {
	return format.Name{Shelf: shelf, Start: p.Start, Segment: segment, Extra: extra}
}

func (p *plan) emitKeys(segment uint64, entries []ledger.Entry, notes format.Notes, made emit) error {
	// The table's own sort is stable, and several times as slow.
	slices.SortFunc(entries, func(a, b ledger.Entry) int { return a.Key.Compare(b.Key) })
	var file bytes.Buffer
	err := ledger.Write(&file, []ledger.Layer{ledger.NewTable(entries)}, nil, format.Encode(notes))
	if err == nil {
		made(p.name(format.Keys, segment, segment+1), file.Bytes())
	}
	return err
}

var shelves = []format.Shelf{format.Own, format.Spare, format.SOS, format.Lot, format.Log}

func (p *plan) shelvesOf(flags format.Flags) []format.Shelf {
	switch at := slices.IndexFunc(shelves, flags.Copies().Has); {
	case at < 0:
		return shelves[len(shelves)-1:]
	case at == 0 && p.Spares:
		return shelves[:2]
	default:
		return shelves[at : at+1]
	}
}

// measure gives each shelf's bytes, with its share of the keys.
func (p *plan) measure(part *released.Part) (bytes [format.Log + 1]int64) {
	for place := range part.All() {
		for _, shelf := range p.shelvesOf(format.Flags(place.Label)) {
			bytes[shelf] += int64(place.Next-place.At) + growthBytes
		}
	}
	return bytes
}

func (p *plan) convertPart(folder vfs.Folder, part *released.Part, number uint64, made emit) error {
	var files [format.Log + 1][]byte
	for shelf, bytes := range p.measure(part) {
		files[shelf] = make([]byte, 0, bytes)
	}
	var entries []ledger.Entry
	var sample segment.Sample
	var sent []retention.Sent
	notes, summary := p.Notes, format.Summary{Segment: number, Written: int64(part.Last.Next)}
	err := part.Read(folder, func(at released.Place, m *message.Message, arrived uint32) {
		r := format.Record{
			Kind: format.Message, Number: first + uint64(at.Number), Flags: format.Flags(at.Label) | format.Placed,
			Arrived: arrived, At: inbox.Cursor(at.At), Next: inbox.Cursor(at.Next),
		}
		if summary.From, summary.To = cmp.Or(summary.From, r.Number), r.After(); m == nil {
			if r.InHistory() {
				entries = append(entries, ledger.Add(ledger.Lost, ledger.Word(r.Number), segment.Vanished))
				notes.Doubt = notes.Doubt.Join(format.Doubt{Serial: 1, Unknown: r.Number, LostTo: r.After()})
			}
			return
		}
		r.Payload = m.Raw
		for _, shelf := range p.shelvesOf(r.Flags) {
			files[shelf] = p.name(shelf, number, 0).Append(files[shelf], int64(len(files[shelf])), r)
		}
		if _, stands := slices.BinarySearch(p.Orders, r.Number); stands && r.InHistory() {
			name := p.name(format.Order, number, r.Number)
			made(name, name.Append(nil, 0, r))
		}
		if r.InHistory() {
			summary.Counts[r.Flags.Copies()]++
		}
		if r.Flags&format.Mine == 0 {
			sent = append(sent, retention.SentOf(m))
		}
		entries = segment.Entries(entries, r, m.Key)
		sample.Add(r, m.Key)
	})
	if err != nil {
		return err
	}
	if notes.Doubt.Serial != 0 {
		entries = append(entries, ledger.Add(ledger.Holes, segment.Hole{In: p.name(format.Keys, number, 0)}.Key(), 0))
	}
	for shelf, data := range files {
		if len(data) > 0 {
			made(p.name(format.Shelf(shelf), number, 0), data)
		}
	}
	if len(sent) > 0 {
		made(p.name(format.Sent, number, 0), format.Senders{Senders: retention.Senders{}.With(sent, retention.Unlimited)}.Bytes())
	}
	summary.LogBytes, summary.Dates = int64(len(files[format.Log])), sample.Dates()
	notes.Segments = []format.Summary{summary}
	return p.emitKeys(number, entries, notes, made)
}

func (p *plan) convertLists(number uint64, made emit) error {
	entries := segment.FirstList(p.ListedTags, p.ListedNumbers)
	for hole := range uint64(p.Damaged) {
		entries = append(entries, ledger.Add(ledger.Holes, ledger.Word(hole), 0))
	}
	return p.emitKeys(number, entries, p.Notes, made)
}

func entriesOf(m released.Memory) int {
	return m.Counts[released.IDs] + m.Counts[released.Had] + m.Counts[released.Missed]
}

func (p *plan) filesOf(m released.Memory) uint64 { return uint64(entriesOf(m)/p.FileKeys + 1) }

// convertMemory keeps each key in one file with its id. The old memory has no numbers, so each id
// gets one of those that were given up, by which a resume can count it. idsBefore have theirs already.
func (p *plan) convertMemory(folder vfs.Folder, m released.Memory, number uint64, idsBefore int, made emit) error {
	var entries []ledger.Entry
	var failure error
	end := number + p.filesOf(m)
	flush := func() {
		failure = cmp.Or(failure, p.emitKeys(number, entries, p.Notes, made))
		entries, number = entries[:0], number+1
	}
	flushIfFull := func() {
		if len(entries) >= p.FileKeys && number+1 < end {
			flush()
		}
	}
	nextNumber, stop := iter.Pull(p.givenUp(int64(idsBefore)))
	defer stop()
	addID := func(tag uint64) {
		givenUp, _ := nextNumber()
		both := segment.Entries(entries, format.Record{Kind: format.Message, Number: givenUp}, ledger.Word(tag))
		entries = both[:len(entries)+1]
	}
	var ids [2][]uint64 // by kind
	var paired [2][]bool
	err := m.Read(folder, func(set released.Set, key message.Key) {
		switch kind := key.Kind() & 1; set {
		case released.IDs:
			ids[kind], paired[kind] = append(ids[kind], key.Tag), append(paired[kind], false)
		case released.Missed:
			entries = append(entries, ledger.Add(ledger.Missed, key, 0))
		default:
			if at, has := slices.BinarySearch(ids[kind], key.Tag); has && !paired[kind][at] {
				paired[kind][at] = true
				addID(key.Tag)
			}
			entries = append(entries, ledger.Add(ledger.Keys, key, 0))
		}
		flushIfFull()
	})
	for kind, tags := range ids {
		for i, tag := range tags {
			if !paired[kind][i] {
				addID(tag)
				flushIfFull()
			}
		}
	}
	for number < end {
		flush()
	}
	return cmp.Or(err, failure)
}

// givenUp yields the numbers that no held message has, but for the first few.
func (p *plan) givenUp(skip int64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		next := int64(0)
		upTo := func(end int64) bool {
			skipped := min(skip, max(end-next, 0))
			for skip, next = skip-skipped, next+skipped; next < end; next++ {
				if !yield(first + uint64(next)) {
					return false
				}
			}
			return true
		}
		for i := range p.Parts {
			for place := range p.Parts[i].All() {
				if !upTo(place.Number) {
					return
				}
				next++
			}
		}
		upTo(int64(p.Head.Last - first))
	}
}
