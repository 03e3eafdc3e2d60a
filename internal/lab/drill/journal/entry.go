// Package journal is one machine's share of a drill's record, and the durable state of its applications.
//
// A journal is a run of blocks, each written and synced whole. A loss of power can tear only the last.
//
//	block: length 4 | CRC-32C 4 | entries
//	entry: kind | time | phone | count | numbers | length | data     all but the data as varints
package journal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"
)

// Kind says what an Entry records.
type Kind uint8

// The kinds of entry, with the Numbers and then the Data of each.
const (
	Boot    Kind = iota + 1 // the drill began on this machine: the run, when the journal began, neighbours; its fingerprint
	Alive                   // the machine is running
	Fault                   // its time and value's bits; its name
	Message                 // gives the next number, from 0, to a pair of id and digest: nothing; that pair
	Handed                  // message numbers; the receipt
	Saved                   // the send's row; the id
	Refused                 // the send's row
	Link                    // its time, peer, link and event
	Airtime                 // bytes sent and received since the last Airtime, and the same on lines
	Held                    // nothing; the id
	Joined                  // a machine that can now be heard, and the connection
	Cut                     // the same once it cannot, and when it last was
	Trouble                 // nothing; a sentence
	Summary                 // the machine is done: nothing; its figures as JSON
)

// Entry is one thing that happened.
type Entry struct {
	Kind    Kind
	At      time.Duration // set by the Writer, so that it never goes back
	Phone   int
	Numbers []uint64
	Data    []byte
}

const (
	blockHeadBytes = 8
	// A block is closed once it has fullBlockBytes, and no entry comes near the difference.
	fullBlockBytes = 256 << 10
	maxBlockBytes  = 1 << 20
)

// ErrMalformed is a block that has a good checksum, and was not written by this version.
var ErrMalformed = errors.New("the journal has a malformed entry")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (e *Entry) append(to []byte) []byte {
	for _, n := range [...]uint64{uint64(e.Kind), uint64(e.At), uint64(e.Phone), uint64(len(e.Numbers))} {
		to = binary.AppendUvarint(to, n)
	}
	for _, n := range e.Numbers {
		to = binary.AppendUvarint(to, n)
	}
	return append(binary.AppendUvarint(to, uint64(len(e.Data))), e.Data...)
}

// numbersOf is how many Numbers a reader may count on.
var numbersOf = [Summary + 1]int{Boot: 2, Fault: 2, Saved: 1, Refused: 1, Link: 4, Airtime: 4, Joined: 2, Cut: 3}

// cut decodes the first entry of a block.
func (e *Entry) cut(block []byte) (rest []byte, err error) {
	next := func() uint64 {
		n, size := binary.Uvarint(block)
		if size <= 0 {
			err = ErrMalformed
			return 0
		}
		block = block[size:]
		return n
	}
	kind := next()
	e.Kind, e.At, e.Phone, e.Numbers = Kind(kind), time.Duration(next()), int(next()), e.Numbers[:0]
	for count := next(); count > 0 && err == nil; count-- {
		e.Numbers = append(e.Numbers, next())
	}
	size := next()
	if err != nil || size > uint64(len(block)) || kind > uint64(Summary) || e.Phone < 0 || len(e.Numbers) < numbersOf[kind] {
		return nil, ErrMalformed
	}
	e.Data = block[:size]
	return block[size:], nil
}

func appendBlock(to, entries []byte) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(len(entries)))
	to = binary.LittleEndian.AppendUint32(to, crc32.Checksum(entries, castagnoli))
	return append(to, entries...)
}

// Read passes each entry to visit, which must not keep it. It stops at the end or at a torn block, and
// returns the size of what came before.
func Read(from io.Reader, visit func(*Entry) error) (wholeBytes int64, err error) {
	in := bufio.NewReaderSize(from, fullBlockBytes)
	var block bytes.Buffer
	var entry Entry
	for {
		entries, err := readBlock(in, &block)
		if len(entries) == 0 {
			return wholeBytes, err
		}
		for rest := entries; len(rest) > 0; {
			if rest, err = entry.cut(rest); err == nil {
				err = visit(&entry)
			}
			if err != nil {
				return wholeBytes, err
			}
		}
		wholeBytes += int64(blockHeadBytes + len(entries))
	}
}

func readBlock(in io.Reader, block *bytes.Buffer) ([]byte, error) {
	block.Reset()
	_, err := io.CopyN(block, in, blockHeadBytes)
	if err == nil {
		_, err = io.CopyN(block, in, min(int64(binary.LittleEndian.Uint32(block.Bytes())), maxBlockBytes))
	}
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entries := block.Bytes()[blockHeadBytes:]
	if crc32.Checksum(entries, castagnoli) != binary.LittleEndian.Uint32(block.Bytes()[4:]) {
		return nil, nil
	}
	return entries, nil
}
