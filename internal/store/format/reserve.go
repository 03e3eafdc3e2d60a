package format

import (
	"errors"
	"hash/crc32"
	"io"
)

// ReserveName is a file of nothing, whose room is kept for the owner's SOS. It may begin with a row of entries:
//
//	check 4 | length 4 | Patches
//
// Each check goes on from the one before, so that no entry of an earlier row passes.
const ReserveName = "reserve"

// EntryHeadBytes come before an entry's patches. Zeros there end the row.
const EntryHeadBytes = 8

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
func Digest(contents []byte) int64 { return int64(crc32.ChecksumIEEE(contents)) }

// RowEnd is where a row of entries ends. It is zero if there are none.
type RowEnd struct {
	Offset int64
	check  uint32
}

// Entry returns the bytes that add some patches to the row, and its end after that.
func (e RowEnd) Entry(patches Patches) ([]byte, RowEnd) {
	body := Encode(patches)
	after := RowEnd{e.Offset + int64(EntryHeadBytes+len(body)), crc32.Update(e.check, castagnoli, body)}
	return append(le.AppendUint32(le.AppendUint32(nil, after.check), uint32(len(body))), body...), after
}

// ReadRow returns the patches in a reserve of some size. After an error they are those that it could read.
func ReadRow(file io.ReaderAt, size int64) (patches Patches, end RowEnd, _ error) {
	for {
		var head [EntryHeadBytes]byte
		_, err := file.ReadAt(head[:], end.Offset)
		length := int64(le.Uint32(head[4:]))
		if errors.Is(err, io.EOF) {
			return patches, end, nil
		} else if err != nil || length == 0 || end.Offset+EntryHeadBytes+length > size {
			return patches, end, err
		}
		body := make([]byte, length)
		_, err = io.ReadFull(io.NewSectionReader(file, end.Offset+EntryHeadBytes, length), body)
		check := crc32.Update(end.check, castagnoli, body)
		if err != nil || check != le.Uint32(head[:]) {
			return patches, end, err
		}
		patches, end = append(patches, Decode[Patches](body)...), RowEnd{end.Offset + EntryHeadBytes + length, check}
	}
}
