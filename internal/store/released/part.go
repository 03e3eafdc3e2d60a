package released

import (
	"encoding/binary"
	"iter"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Source is a file that has messages.
type Source struct {
	File    string
	Salt    uint64
	Thinned bool // it is what was left of some segments
}

// Part lists some messages of one file, in a few bytes each. It can be stored, and read again when
// every other file has gone, and all of its own after the last message.
type Part struct {
	Source
	Last   Place
	Places []byte // each as the varints of its differences from the one before
}

// Place is where a message is, in its file and in history.
type Place struct {
	EndsAt, Number int64
	At, Next       uint64
	Label          uint64 // whatever Add was given
}

// Add lists a message that Walk gave after all the others.
func (p *Part) Add(m Message, label uint64) {
	bytes := m.Next - m.At
	skipped, numbers := uint64(m.EndsAt-p.Last.EndsAt)-bytes, uint64(m.Number-p.Last.Number)
	for _, word := range [...]uint64{bytes, skipped, numbers, m.At - p.Last.Next, label} {
		p.Places = binary.AppendUvarint(p.Places, word)
	}
	p.Last = Place{m.EndsAt, m.Number, m.At, m.Next, label}
}

// First is the first place.
func (p *Part) First() (first Place) {
	for first = range p.All() {
		break
	}
	return first
}

// All yields the places in order.
func (p *Part) All() iter.Seq[Place] {
	return func(yield func(Place) bool) {
		b := p.Places
		next := func() uint64 {
			word, n := binary.Uvarint(b)
			b = b[n:]
			return word
		}
		for last := (Place{}); len(b) > 0; {
			bytes, skipped, numbers, at, label := next(), next(), next(), last.Next+next(), next()
			last = Place{last.EndsAt + int64(skipped+bytes), last.Number + int64(numbers), at, at + bytes, label}
			if !yield(last) {
				return
			}
		}
	}
}

// Read visits the messages, with the times of their arrival. One that has been damaged since is nil.
func (p *Part) Read(folder vfs.Folder, visit func(at Place, m *message.Message, arrived uint32)) error {
	d := newDisk(folder).measure(p.File)
	d.sizes[p.File] = min(d.sizes[p.File], p.Last.EndsAt) // the rest may be cut off meanwhile
	f, _ := fileNamed(p.File, d.sizes[p.File])
	buffer := make([]byte, min(windowBytes, f.size))
	var window []byte
	windowAt := int64(0)
	for place := range p.All() {
		from := place.EndsAt - int64(place.Next-place.At)
		if !f.whole() {
			from -= entryHeadBytes
		}
		if from < windowAt || place.EndsAt > windowAt+int64(len(window)) {
			window, windowAt = d.read(f.name, buffer, from), from
		}
		var r record
		if end := place.EndsAt - windowAt; end <= int64(len(window)) {
			r = f.parse(salt(p.Salt), window[from-windowAt:end], from)
		}
		visit(place, r.message(), r.arrived())
	}
	return d.finish()
}

// parse returns the record that is all of b, or else a hole.
func (f *file) parse(s salt, b []byte, offset int64) (r record) {
	var ok bool
	if !f.whole() {
		r, _, ok = s.parseEntry(b)
	} else if r, ok = s.parseRecord(b, f.base+offset); !ok {
		r, ok = s.repair(b, f.base+offset)
	}
	if !ok {
		return record{}
	}
	return r
}
