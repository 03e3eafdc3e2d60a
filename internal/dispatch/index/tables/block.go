package tables

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
)

const (
	// blockBytes of entries fill a page, with what the block and SQLite add.
	blockBytes = pageBytes - 106
	spotBytes  = 17
	sumBytes   = 4
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// lastSpot is after every entry.
	lastSpot = spot{table: math.MaxUint8}
)

// spot orders the entries of all tables.
type spot struct {
	table Table
	key   Key
}

func (s spot) compare(other spot) int {
	if s.table != other.table {
		return cmp.Compare(s.table, other.table)
	}
	return s.key.compare(other.key)
}

// appendTo gives bytes that sort as the spots do.
func (s spot) appendTo(b []byte) []byte {
	return be.AppendUint64(be.AppendUint64(append(b, byte(s.table)), s.key.A), s.key.B)
}

func decodeSpot(b []byte) spot { return spot{Table(b[0]), Key{be.Uint64(b[1:]), be.Uint64(b[9:])}} }

// block is all the entries from one spot up to another, and is one row for SQLite: a list passes over
// every call, and a row for each would make that several times as slow. The blocks of a file leave no gaps,
// and each has a checksum, so damage cannot pass for an entry that was never there.
type block struct {
	from, to spot
	entries  entries
	stored   []byte // what it was decoded from, which the next may overwrite
}

func (b *block) covers(s spot) bool { return b.from.compare(s) <= 0 && s.compare(b.to) < 0 }

func (b *block) appendTo(stored []byte) []byte {
	start := len(stored)
	stored = append(b.to.appendTo(b.from.appendTo(stored)), b.entries...)
	return be.AppendUint32(stored, crc32.Checksum(stored[start:], castagnoli))
}

func decodeBlock(stored []byte) (b block, sound bool) {
	end := len(stored) - sumBytes
	if end < 2*spotBytes || crc32.Checksum(stored[:end], castagnoli) != be.Uint32(stored[end:]) {
		return block{}, false
	}
	return block{decodeSpot(stored), decodeSpot(stored[spotBytes:]), stored[2*spotBytes : end], stored}, true
}

// entries are some in order, encoded.
type entries []byte

func (e entries) add(at spot, value []byte) entries {
	e = binary.AppendUvarint(be.AppendUint64(append(e, byte(at.table)), at.key.A), at.key.B)
	return append(binary.AppendUvarint(e, uint64(len(value))), value...)
}

// cut takes off the first, or gives lastSpot if there is none.
func (e entries) cut() (at spot, value []byte, rest entries) {
	if len(e) == 0 {
		return lastSpot, nil, nil
	}
	at.table, at.key.A, e = Table(e[0]), be.Uint64(e[1:]), e[9:]
	var size int
	at.key.B, size = binary.Uvarint(e)
	length, more := binary.Uvarint(e[size:])
	e = e[size+more:]
	return at, e[:length:length], e[length:]
}

// split parts those before a spot from the others.
func (e entries) split(at spot) (before, others entries) {
	for others = e; len(others) > 0; {
		first, _, rest := others.cut()
		if first.compare(at) >= 0 {
			break
		}
		others = rest
	}
	return e[:len(e)-len(others)], others
}

// mostBytes is the size for a block that begins with these. Keys with no B come in order and are read in long
// passes. The others are looked up one by one, which is quicker in small blocks.
func (e entries) mostBytes() int {
	if first, _, _ := e.cut(); first.key.B != 0 {
		return blockBytes/4 - 64
	}
	return blockBytes
}

// cutBlock takes off enough for one of several blocks of about equal size.
func (e entries) cutBlock() (taken, others entries) {
	most := e.mostBytes()
	blocks := (len(e) + most - 1) / most
	if blocks <= 1 {
		return e, nil
	}
	for _, _, others = e.cut(); len(e)-len(others) < len(e)/blocks; {
		_, _, rest := others.cut()
		if len(e)-len(rest) > most {
			break
		}
		others = rest
	}
	return e[:len(e)-len(others)], others
}
