// Package ownlog keeps the files of a node's own messages inside one log for each run, whose room is set aside
// before it is needed. So to save one takes no new file, and no new block.
//
// A log is a row of entries, and then bytes that mean nothing. An entry has one record of some file:
//
//	mark 1 | check 4 | shelf 1 | start 8 | segment 4 | offset 4 | length 2 | the record
//
// The check is only of the entry's head, since a record has its own. It depends on the log's name and the place, so a
// reader can try every offset.
package ownlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"regexp"
	"strconv"

	"floodlight.example/floodlight/internal/store/format"
)

const (
	mark = 0xa7
	// HeadBytes is what an entry takes beside its record.
	HeadBytes = 24
	// headShelf has a copy of the folder's head. Its segment is the Digest of the one that it replaces.
	headShelf format.Shelf = 0xff
)

var (
	le      = binary.LittleEndian
	logName = regexp.MustCompile(`^mine\.[0-9a-f]{16}$`)
)

// IsName reports whether a file is such a log.
func IsName(name string) bool { return logName.MatchString(name) }

func newName() string { return fmt.Sprintf("mine.%016x", format.NewID()) }

func saltOf(name string) uint64 {
	salt, _ := strconv.ParseUint(name[len("mine."):], 16, 64)
	return salt
}

// Entry says where a log has some bytes of a file.
type Entry struct {
	format.Name
	Offset, Bytes int64 // in that file
	At            int64 // of those bytes in the log

	in *log
}

func check(salt uint64, at int64, head []byte) uint32 {
	return crc32.Update(uint32(format.Mix(salt+uint64(at))), crc32.IEEETable, head[5:HeadBytes])
}

func (e Entry) append(to []byte, salt uint64, record []byte) []byte {
	first := len(to)
	to = le.AppendUint64(append(to, mark, 0, 0, 0, 0, byte(e.Shelf)), e.Start)
	to = le.AppendUint16(le.AppendUint32(le.AppendUint32(to, uint32(e.Segment)), uint32(e.Offset)), uint16(e.Bytes))
	le.PutUint32(to[first+1:], check(salt, e.At, to[first:]))
	return append(to, record...)
}

// Entries yields those of a log whose heads are sound.
func Entries(name string, data []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		salt := saltOf(name)
		for at := 0; at+HeadBytes <= len(data); at++ {
			b, e := data[at:], Entry{At: int64(at + HeadBytes)}
			if b[0] != mark || le.Uint32(b[1:]) != check(salt, e.At, b) {
				continue
			}
			e.Name = format.Name{Shelf: format.Shelf(b[5]), Start: le.Uint64(b[6:]), Segment: uint64(le.Uint32(b[14:]))}
			e.Offset, e.Bytes = int64(le.Uint32(b[18:])), min(int64(le.Uint16(b[22:])), int64(len(b)-HeadBytes))
			if at += HeadBytes + int(e.Bytes) - 1; !yield(e) {
				return
			}
		}
	}
}

// Files puts together the files that a log has.
func Files(name string, data []byte) map[format.Name][]byte {
	files := map[format.Name][]byte{}
	for e := range Entries(name, data) {
		if e.Shelf != headShelf {
			file := append(files[e.Name], make([]byte, max(e.Offset+e.Bytes-int64(len(files[e.Name])), 0))...)
			copy(file[e.Offset:], data[e.At:e.At+e.Bytes])
			files[e.Name] = file
		}
	}
	return files
}

// Digest tells one head from another.
func Digest(head []byte) uint64 { return uint64(crc32.ChecksumIEEE(head)) }

// Worth is how much of a log is sound records.
func Worth(name string, data []byte) (bytes int64) {
	for file, b := range Files(name, data) {
		for r := range file.Scan(func(to []byte, at int64) int { return copy(to, b[at:]) }, 0, int64(len(b))) {
			bytes += r.End - r.Offset
		}
	}
	return bytes
}
