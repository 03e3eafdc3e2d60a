// Package pack keeps many small files in one, since each takes a block and an inode of the disk.
//
// A pack is written once, and has
//
//	table | the members' bytes | table | the table's length 4
//
// and a table is
//
//	count 4 | for each member: start 8, segment 6, length 2 | check 4
package pack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
)

const (
	// MostMemberBytes bounds a file that can be packed.
	MostMemberBytes = 8 << 10
	entryBytes      = 16
)

var (
	le       = binary.LittleEndian
	packName = regexp.MustCompile(`^pack\.[0-9a-f]{16}$`)
)

// IsName reports whether a file is a pack.
func IsName(name string) bool { return packName.MatchString(name) }

// NewName makes one up for a pack.
func NewName() string { return fmt.Sprintf("pack.%016x", format.NewID()) }

// Member is a file of the node's own messages, within a pack.
type Member struct {
	format.Name
	Offset, Bytes int64

	in string
}

type content struct {
	name format.Name
	data []byte
}

func encode(files []content) []byte {
	table, body := le.AppendUint32(nil, uint32(len(files))), []byte(nil)
	for _, f := range files {
		table = le.AppendUint64(le.AppendUint64(table, f.name.Start), f.name.Segment|uint64(len(f.data))<<48)
		body = append(body, f.data...)
	}
	table = le.AppendUint32(table, ^crc32.ChecksumIEEE(table))
	return le.AppendUint32(slices.Concat(table, body, table), uint32(len(table)))
}

// Members reads either table of a pack. It fails with format.ErrDamaged only if neither is sound.
func Members(file io.ReaderAt, size int64) ([]Member, error) {
	var failure error
	read := func(at, length int64) []byte {
		if at < 0 || at+length > size {
			return nil
		}
		b := make([]byte, length)
		if n, err := file.ReadAt(b, at); n < len(b) {
			failure = errors.Join(failure, err)
			return nil
		}
		return b
	}
	word := func(at int64) int64 { return int64(le.Uint32(append(read(at, 4), 0, 0, 0, 0))) }
	tableAt := func(at int64) []Member { return decode(read(at, 8+entryBytes*word(at))) }
	members := tableAt(0)
	if members == nil {
		members = tableAt(size - 4 - word(size-4))
	}
	switch {
	case members != nil:
		return members, nil
	case failure != nil:
		return nil, failure
	}
	return nil, format.ErrDamaged
}

func decode(table []byte) (members []Member) {
	end, offset := len(table)-4, int64(len(table))
	if table == nil || le.Uint32(table[end:]) != ^crc32.ChecksumIEEE(table[:end]) {
		return nil
	}
	for e := range slices.Chunk(table[4:end], entryBytes) {
		name := format.Name{Shelf: format.Own, Start: le.Uint64(e), Segment: le.Uint64(e[8:]) << 16 >> 16}
		m := Member{Name: name, Offset: offset, Bytes: int64(le.Uint16(e[14:]))}
		members, offset = append(members, m), offset+m.Bytes
	}
	return members
}
