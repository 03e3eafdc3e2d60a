package format

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"hash/crc32"
	"io"
	"slices"
)

// ReserveName is a file of nothing, whose room is kept for the owner's SOS. It may begin with a row of entries:
//
//	check 4 | length 4 | Patches
//
// Each check goes on from the one before, so that no entry of an earlier row passes. The row is there twice, in
// the even sectors and in the odd ones, since the file is cut from its end. A patch that follows one of its kind
// mostly repeats that, and is deflated with it as the dictionary.
//
// A reserve of under two sectors has the row once, with no gaps and nothing deflated, and its checks begin at zero.
// Versions 3 and 4 wrote every row so.
const ReserveName = "reserve"

const (
	entryHeadBytes = 8 // zeros there end the row
	rowSectorBytes = 4 << 10
	firstRowCheck  = 0x32776f72
)

// PatchKind says what a patch does to its file.
type PatchKind uint32

// The kinds.
const (
	Adds     PatchKind = iota // puts bytes at an offset, if the file reaches that
	Replaces                  // gives a small file new contents, if it still has the old
	Voids                     // undoes the patches before it
)

// Patch is a write that its file had no room for.
type Patch struct {
	Kind PatchKind
	Name string
	At   int64 // the offset, or for Replaces the Digest of the old contents
	Data []byte
}

// Patches count all together, or not at all.
type Patches []Patch

func (all *Patches) code(c *codec) {
	sized := func(field *[]byte) {
		length := len(*field)
		if code(c, &length); c.reading {
			*field = make([]byte, min(length, len(c.b)))
		}
		c.bytes(*field)
	}
	codeList(c, (*[]Patch)(all), func(p *Patch, c *codec) {
		name := []byte(p.Name)
		code(c, &p.Kind)
		code(c, &p.At)
		sized(&name)
		sized(&p.Data)
		p.Name = string(name)
	})
}

// Digest tells the contents of a small file from others. The kind of check that ends those would be the same for all.
func Digest(contents []byte) int64 { return int64(crc32.ChecksumIEEE(Fenced(contents, false))) }

// repeats reports whether a patch is stored deflated.
func (all Patches) repeats(i int) bool { return i > 0 && all[i].Kind == all[i-1].Kind }

func (all Patches) deflated() Patches {
	short := slices.Clone(all)
	for i, p := range all {
		if all.repeats(i) {
			var b bytes.Buffer
			w, _ := flate.NewWriterDict(&b, flate.BestCompression, all[i-1].Data) // none of which can fail
			_, _ = w.Write(p.Data)
			_ = w.Close()
			short[i].Data = b.Bytes()
		}
	}
	return short
}

func (all Patches) inflate() {
	for i, p := range all {
		if all.repeats(i) {
			all[i].Data, _ = io.ReadAll(flate.NewReaderDict(bytes.NewReader(p.Data), all[i-1].Data)) // it has passed its check
		}
	}
}

// RowEnd is where a row of entries ends. It is zero if there are none.
type RowEnd struct {
	offset int64
	check  uint32
	single bool // the row is there once
}

// Stretch is some bytes of the reserve.
type Stretch struct {
	At   int64
	Data []byte
}

// place cuts bytes at some offset of the row into the stretches that each of its copies has.
func (e RowEnd) place(offset int64, b []byte) (copies [][]Stretch) {
	if e.single {
		return [][]Stretch{{{offset, b}}}
	}
	copies = make([][]Stretch, 2)
	for len(b) > 0 {
		within := offset % rowSectorBytes
		part := b[:min(int64(len(b)), rowSectorBytes-within)]
		for i := range copies {
			copies[i] = append(copies[i], Stretch{2*(offset-within) + int64(i)*rowSectorBytes + within, part})
		}
		offset, b = offset+int64(len(part)), b[len(part):]
	}
	return copies
}

// In is the end from which a row goes on in a reserve of some size.
func (e RowEnd) In(size int64) RowEnd {
	if e.offset == 0 {
		e.single = size < 2*rowSectorBytes
	}
	return e
}

// Taken is how much of the reserve the row needs, once the patches of so many files have been voided.
func (e RowEnd) Taken(voids int) int64 {
	const voidBytes = 64
	end := e.offset + voidBytes*int64(voids)
	if e.single || end == 0 {
		return end
	}
	return end + (end+rowSectorBytes-1)/rowSectorBytes*rowSectorBytes
}

func (e RowEnd) after(body []byte) RowEnd {
	if e.offset == 0 && !e.single {
		e.check = firstRowCheck
	}
	return RowEnd{e.offset + int64(entryHeadBytes+len(body)), crc32.Update(e.check, castagnoli, body), e.single}
}

// Entry returns what adds some patches to each copy of the row, and its end after that.
func (e RowEnd) Entry(patches Patches) ([][]Stretch, RowEnd) {
	if !e.single {
		patches = patches.deflated()
	}
	body := Encode(patches)
	after := e.after(body)
	return e.place(e.offset, append(le.AppendUint32(le.AppendUint32(nil, after.check), uint32(len(body))), body...)), after
}

// Stop returns what ends each copy of the row here.
func (e RowEnd) Stop() [][]Stretch { return e.place(e.offset, make([]byte, entryHeadBytes)) }

// Start is the end that the row had before its first entry.
func (e RowEnd) Start() RowEnd { return RowEnd{single: e.single} }

// ReadRow returns the patches in a reserve of some size. After an error they are those that it could read.
func ReadRow(file io.ReaderAt, size int64) (Patches, RowEnd, error) {
	patches, end, err := RowEnd{single: true}.readOn(file, size)
	if end.offset > 0 {
		return patches, end, err
	}
	patches, end, twiceErr := RowEnd{}.readOn(file, size)
	if end.offset > 0 {
		return patches, end, twiceErr
	}
	return nil, end, cmp.Or(err, twiceErr)
}

func (e RowEnd) readOn(file io.ReaderAt, size int64) (all Patches, _ RowEnd, _ error) {
	for {
		var body []byte
		var failure error
		for i := 0; body == nil && i < len(e.Stop()); i++ {
			var err error
			if body, err = e.readEntry(file, size, i); !errors.Is(err, io.EOF) {
				failure = cmp.Or(failure, err)
			}
		}
		if body == nil {
			return all, e, failure
		}
		patches := Decode[Patches](body)
		if !e.single {
			patches.inflate()
		}
		all, e = append(all, patches...), e.after(body)
	}
}

// readEntry returns the body of the next entry in one copy, or nil if that has none that is sound.
func (e RowEnd) readEntry(file io.ReaderAt, size int64, which int) ([]byte, error) {
	read := func(offset, length int64) ([]byte, error) {
		b := make([]byte, length)
		for _, s := range e.place(offset, b)[which] {
			if _, err := io.ReadFull(io.NewSectionReader(file, s.At, length), s.Data); errors.Is(err, io.ErrUnexpectedEOF) {
				return nil, io.EOF
			} else if err != nil {
				return nil, err
			}
		}
		return b, nil
	}
	head, err := read(e.offset, entryHeadBytes)
	if err != nil {
		return nil, err
	}
	length := int64(le.Uint32(head[4:]))
	if length == 0 || e.offset+entryHeadBytes+length > size {
		return nil, nil
	}
	body, err := read(e.offset+entryHeadBytes, length)
	if err != nil || e.after(body).check != le.Uint32(head) {
		return nil, err
	}
	return body, nil
}
