package segment

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// SectorBytes is how much of a disk fails together.
const SectorBytes = 4 << 10

// Sectors is a set of a file's sectors. It is never changed once it is shared.
type Sectors map[int64]bool

// Read fills b as far as the first sector that fails. Dead sectors, which may be slow to fail, are not
// tried. They come back as zeros, as does what is past the end of the file, or in a nil one.
func Read(file io.ReaderAt, b []byte, offset int64, dead Sectors) (n int, err error) {
	read := func(b []byte, offset int64) error {
		n, err := file.ReadAt(b, offset)
		if clear(b[n:]); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	if file != nil && len(dead) == 0 && read(b, offset) == nil {
		return len(b), nil
	}
	for shift := vfs.Shift(file); n < len(b); {
		at := offset + int64(n)
		sector := b[n:min(len(b), n+int(SectorBytes-(shift+at)%SectorBytes))]
		if file == nil || dead[(shift+at)/SectorBytes] {
			clear(sector)
		} else if err := read(sector, at); err != nil {
			return n, err
		}
		n += len(sector)
	}
	return n, nil
}

// Open opens a file for Read. One that the folder never had is nil.
func Open(folder vfs.Folder, name format.Name) (vfs.File, error) {
	file, err := folder.Read(name.String())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return file, err
}

// unopened is a file that cannot be opened. It is as if each of its sectors failed.
type unopened struct{ cause error }

func (u unopened) ReadAt([]byte, int64) (int, error) { return 0, u.cause }

// Hole is the place in a file of some bytes that are no record.
type Hole struct {
	In     format.Name
	Offset int64
}

// Key names the hole in ledger.Holes.
func (h Hole) Key() message.Key {
	place := format.Mix(h.In.Segment<<8|uint64(h.In.Shelf)) + format.Mix(h.In.Extra) + uint64(h.Offset)
	return message.Key{Tag: format.Mix(place) ^ h.In.Start}
}

// Reader reads whole files, and notes what is wrong with them.
type Reader struct {
	Folder vfs.Folder
	// Tries is how often a sector must fail to count as dead. With zero, a failure ends the reading.
	Tries int
	// Pause, if set, is called between the pieces of a Seal.
	Pause func()

	Err   error // why some file was not read to its end
	Holes []Hole
	Dead  map[format.Name]Sectors
}

// Records yields a file's records from an offset on. A payload is valid only until the next.
func (r *Reader) Records(f File, from int64) iter.Seq[format.Record] {
	return func(yield func(format.Record) bool) {
		var file io.ReaderAt
		opened, failure := Open(r.Folder, f.Name)
		if opened != nil {
			defer opened.Close()
			file = opened
		} else if failure != nil && !vfs.IsOutOfFiles(failure) {
			file, failure = unopened{failure}, nil
		}
		read := func(b []byte, offset int64) (n int) {
			if failure == nil {
				n, failure = r.read(file, f.Name, b, offset)
			}
			r.Err = cmp.Or(r.Err, failure)
			return n
		}
		for record := range f.Scan(read, from, f.Bytes) {
			if record.Offset != from {
				r.Holes = append(r.Holes, Hole{f.Name, from})
			}
			if from = record.End; !yield(record) {
				return
			}
		}
		if failure == nil && from < f.Bytes {
			r.Holes = append(r.Holes, Hole{f.Name, from})
		}
	}
}

func (r *Reader) read(file io.ReaderAt, name format.Name, b []byte, offset int64) (n int, _ error) {
	for tries, began := 1, time.Now(); n < len(b); tries++ {
		got, err := Read(file, b[n:], offset+int64(n), r.Dead[name])
		if n += got; err == nil || r.Tries == 0 {
			return n, err
		}
		sector := (vfs.Shift(file) + offset + int64(n)) / SectorBytes
		if got > 0 {
			tries = 0
		} else if tries >= r.Tries || time.Since(began) > time.Second {
			if r.Dead == nil {
				r.Dead = map[format.Name]Sectors{}
			}
			if r.Dead[name] == nil {
				r.Dead[name] = Sectors{}
			}
			r.Dead[name][sector] = true
		}
	}
	return n, nil
}

// Revive tries each dead sector once, and forgets those that read well.
func (r *Reader) Revive() {
	for name, dead := range r.Dead {
		if file, _ := Open(r.Folder, name); file != nil {
			maps.DeleteFunc(dead, func(sector int64, _ bool) bool {
				at := sector*SectorBytes - vfs.Shift(file)
				_, err := file.ReadAt(make([]byte, max(SectorBytes+min(at, 0), 0)), max(at, 0))
				return err == nil || errors.Is(err, io.EOF)
			})
			_ = file.Close()
		}
		if len(dead) == 0 {
			delete(r.Dead, name)
		}
	}
}

// Stored is a message, and its record.
type Stored struct {
	format.Record
	Message *message.Message
}

// Parse makes a message of a record, and reports whether it had one. The result owns its bytes.
func Parse(r format.Record) (Stored, bool) {
	if r.Kind != format.Message {
		return Stored{}, false
	}
	m, err := message.Parse(r.Payload)
	if err != nil {
		return Stored{}, false
	}
	r.Payload = m.Raw
	return Stored{r, m}, true
}

// Messages yields each message of a segment's files once, in order, with the shelves that have it.
// It leaves out what a crash has left after the segment's end.
func (r *Reader) Messages(files []File, to uint64) iter.Seq2[Stored, format.Shelves] {
	return func(yield func(Stored, format.Shelves) bool) {
		for record, shelves := range r.merged(files, to) {
			if m, ok := Parse(record); ok && !yield(m, shelves) {
				return
			}
		}
	}
}

// merged is Messages before they are parsed. A payload is valid only until the next.
func (r *Reader) merged(files []File, to uint64) iter.Seq2[format.Record, format.Shelves] {
	type source struct {
		shelf format.Shelf
		next  func() (format.Record, bool)
		head  format.Record
		more  bool
	}
	earlier := func(a, b *source) int { return cmp.Compare(a.head.Number, b.head.Number) }
	return func(yield func(format.Record, format.Shelves) bool) {
		var sources []*source
		for _, row := range rows(files) {
			next, stop := iter.Pull(r.row(row))
			defer stop()
			head, more := next()
			sources = append(sources, &source{row[0].Shelf, next, head, more})
		}
		for {
			if sources = slices.DeleteFunc(sources, func(s *source) bool { return !s.more }); len(sources) == 0 {
				return
			}
			first, shelves := slices.MinFunc(sources, earlier).head, format.Shelves(0)
			for _, s := range sources {
				if s.head.Number == first.Number {
					shelves |= 1 << s.shelf
				}
			}
			if first.After() <= to && !yield(first, shelves) {
				return
			}
			for _, s := range sources {
				if s.head.Number == first.Number {
					s.head, s.more = s.next()
				}
			}
		}
	}
}

// rows puts the files of messages in lists whose numbers rise. The orders make one, and pieces may overlap.
func rows(files []File) (all [][]File) {
	for shelf := range format.Piece + 1 {
		row := slices.DeleteFunc(slices.Clone(files), func(f File) bool { return f.Shelf != shelf })
		if shelf == format.Piece {
			all = slices.AppendSeq(all, slices.Chunk(row, 1))
		} else if len(row) > 0 {
			all = append(all, row)
		}
	}
	return all
}

// row yields the records of some files' messages.
func (r *Reader) row(files []File) iter.Seq[format.Record] {
	return func(yield func(format.Record) bool) {
		for _, f := range files {
			for record := range r.Records(f, 0) {
				if record.Kind == format.Message && !yield(record) {
					return
				}
			}
		}
	}
}

// ShelvesOf is the shelves that some files are on.
func ShelvesOf(files []File) (shelves format.Shelves) {
	for _, f := range files {
		shelves |= 1 << f.Shelf
	}
	return shelves
}
