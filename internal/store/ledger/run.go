package ledger

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/message"
)

// ErrDamaged says that a run's bytes are not those that were written.
var ErrDamaged = errors.New("a file of keys is damaged")

// ReadError says which run could not be read.
type ReadError struct {
	Run *Run
	Err error

	section Section
	page    int
}

// Retry reads the page again.
func (e ReadError) Retry() error { return e.Run.read(e.Run.ReadAt, e.section, e.page, new(page)) }

func (e ReadError) Error() string { return e.Err.Error() }
func (e ReadError) Unwrap() error { return e.Err }

// Run is a layer in a file:
//
//	the pages of each section | contents | their length 4 | check 4
//
// Only a section's last page is short. The contents are varints. For each section they give its bytes,
// and unless that is zero its count, its sum, its last key and each page's first. The notes follow.
type Run struct {
	// ReadAt reads the file for all but Scan and Write. Its owner may put in one that does not wait long.
	ReadAt func(b []byte, offset int64) (int, error)

	file     io.ReaderAt
	sections [sections]section
	filter   filter
	// cache has the latest page of each section, and one more for the keys of SOS. Only the Ledger
	// uses it, so that Scan and Write are safe beside that.
	cache  [sections + 1]*page
	recent [sections]answers // likewise
}

type section struct {
	offset, bytes int64
	total         message.Summary
	last          message.Key
	firsts        []message.Key
}

// Write writes the run that stands for some adjoining layers, the oldest first, with the entries that
// pass keep. That may be nil.
func Write(w io.Writer, layers []Layer, keep func(Entry) bool, notes []byte) error {
	p := new(page)
	var contents []byte
	var d draft
	for s := range sections {
		var made section
		var before message.Summary
		var firsts []byte
		var failed error
		flush := func(size int) {
			firsts = appendWords(firsts, d.entries[0].Key.Stamp, d.entries[0].Key.Tag)
			_, failed = w.Write(d.encode(p, size, before))
			made.bytes, before = made.bytes+int64(size), made.total
		}
		err := Scan(layers, s, func(e Entry) bool {
			if keep == nil || keep(e) {
				if !d.add(e) {
					flush(pageBytes)
					d.add(e)
				}
				made.total, made.last = made.total.Plus(e.summary()), e.Key
			}
			return failed == nil
		})
		if err = errors.Join(err, failed); err != nil {
			return err
		}
		if len(d.entries) > 0 {
			flush(d.size())
		}
		if contents = appendWords(contents, uint64(made.bytes)); made.bytes > 0 {
			contents = appendWords(contents, uint64(made.total.Count), made.total.Sum, made.last.Stamp, made.last.Tag)
			contents = append(contents, firsts...)
		}
	}
	contents = append(contents, notes...)
	contents = le.AppendUint32(contents, uint32(len(contents)))
	_, err := w.Write(le.AppendUint32(contents, crc32.Checksum(contents, castagnoli)))
	return err
}

// Open reads a run's contents, and returns its notes.
func Open(file io.ReaderAt, size int64) (r *Run, notes []byte, err error) {
	var end [8]byte
	if err := readFull(file.ReadAt, end[:], max(size-8, 0)); err != nil {
		return nil, nil, err
	}
	length := int64(le.Uint32(end[:]))
	if length > min(size-8, size/128+16<<20) {
		return nil, nil, ErrDamaged
	}
	b := make([]byte, length+4)
	if err := readFull(file.ReadAt, b, size-8-length); err != nil {
		return nil, nil, err
	}
	if crc32.Checksum(b, castagnoli) != le.Uint32(end[4:]) {
		return nil, nil, ErrDamaged
	}
	r = &Run{ReadAt: file.ReadAt, file: file}
	w, offset := words(b[:length]), int64(0)
	for i := range r.sections {
		s := &r.sections[i]
		if s.offset, s.bytes = offset, int64(w.next()); s.bytes == 0 {
			continue
		}
		if offset += s.bytes; s.bytes < 0 || s.bytes > size {
			return nil, nil, ErrDamaged
		}
		s.total, s.last = message.Summary{Count: int(w.next()), Sum: w.next()}, w.key()
		s.firsts = make([]message.Key, (s.bytes+pageBytes-1)/pageBytes)
		for p := range s.firsts {
			s.firsts[p] = w.key()
		}
	}
	return r, w, nil
}

func readFull(readAt func([]byte, int64) (int, error), b []byte, offset int64) error {
	n, err := readAt(b, offset)
	if n == len(b) {
		return nil
	} else if errors.Is(err, io.EOF) {
		return ErrDamaged
	}
	return err
}

// Bytes is the room that a section takes.
func (r *Run) Bytes(s Section) int64 { return r.sections[s].bytes }

// Pages counts those of all the sections.
func (r *Run) Pages() (count int) {
	for s := range sections {
		count += len(r.sections[s].firsts)
	}
	return count
}

// Check reads those from first up to end.
func (r *Run) Check(first, end int) (err error) {
	p := new(page)
	for s := range sections {
		pages := len(r.sections[s].firsts)
		for number := max(first, 0); number < min(end, pages) && err == nil; number++ {
			err = r.read(r.ReadAt, s, number, p)
		}
		first, end = first-pages, end-pages
	}
	return err
}

// MayHave is false if a section has no key from lo up to, but without, hi.
func (r *Run) MayHave(s Section, lo, hi message.Key) bool {
	in := &r.sections[s]
	return in.bytes > 0 && less(lo, hi) && less(in.firsts[0], hi) && !less(in.last, lo)
}

func (r *Run) read(readAt func([]byte, int64) (int, error), s Section, number int, p *page) error {
	in := &r.sections[s]
	offset := in.offset + int64(number)*pageBytes
	if p.offset == offset+1 {
		return nil
	}
	size := int(min(pageBytes, in.offset+in.bytes-offset))
	p.offset, p.first = 0, in.firsts[number]
	if err := readFull(readAt, p.bytes[:size], offset); err != nil {
		return ReadError{r, err, s, number}
	} else if !p.parse(size) {
		return ReadError{r, ErrDamaged, s, number}
	}
	p.offset = offset + 1
	return nil
}

func (r *Run) cached(s Section, number int) (*page, error) {
	slot := &r.cache[s]
	if s == Keys && r.sections[s].firsts[number].Kind() == message.SOS {
		slot = &r.cache[sections]
	}
	if *slot == nil {
		*slot = new(page)
	}
	return *slot, r.read(r.ReadAt, s, number, *slot)
}

// pagesUnder is the number of pages that begin under a key.
func (in *section) pagesUnder(key message.Key) int {
	return sort.Search(len(in.firsts), func(i int) bool { return !less(in.firsts[i], key) })
}

func (r *Run) find(s Section, key message.Key) (Entry, bool, error) {
	in := &r.sections[s]
	if in.bytes == 0 || less(in.last, key) || less(key, in.firsts[0]) || r.filter.lacks(s, key.Tag) {
		return Entry{}, false, nil
	}
	p, err := r.cached(s, in.pagesUnder(key.Next())-1)
	if err != nil {
		return Entry{}, false, err
	}
	if row := p.rank(key); row < p.rows && p.key(row) == key {
		return p.entry(s, row), true, nil
	}
	return Entry{}, false, nil
}

func (r *Run) total(s Section) message.Summary { return r.sections[s].total }

func (r *Run) below(s Section, key message.Key, sums bool) (sum message.Summary, _ error) {
	in := &r.sections[s]
	if in.bytes == 0 || less(in.last, key) {
		return in.total, nil
	} else if !less(in.firsts[0], key) {
		return sum, nil
	}
	if sum, known := r.recent[s].find(key, sums); known {
		return sum, nil
	}
	p, err := r.cached(s, in.pagesUnder(key)-1)
	if err != nil {
		return sum, err
	}
	sum = p.below(s, key, sums)
	r.recent[s].add(answer{key, sums, sum})
	return sum, nil
}

func (r *Run) down(s Section, key, floor message.Key, most int, to []Entry) ([]Entry, error) {
	if !r.MayHave(s, floor, key) {
		return to, nil
	}
	for number := r.sections[s].pagesUnder(key) - 1; number >= 0; number-- {
		p, err := r.cached(s, number)
		if err != nil {
			return to, err
		}
		for row := p.rank(key) - 1; row >= 0; row-- {
			e := p.entry(s, row)
			if most--; most < 0 || less(e.Key, floor) {
				return to, nil
			}
			to = append(to, e)
		}
	}
	return to, nil
}

func (r *Run) reader(s Section) func() ([]Entry, error) {
	var p *page
	var rows []Entry
	number := 0
	return func() ([]Entry, error) {
		if number == len(r.sections[s].firsts) {
			return nil, nil
		} else if p == nil {
			p = new(page)
		}
		if err := r.read(r.file.ReadAt, s, number, p); err != nil {
			return nil, err
		}
		number, rows = number+1, slices.Grow(rows[:0], p.rows)
		for row := range p.rows {
			rows = append(rows, p.entry(s, row))
		}
		return rows, nil
	}
}
