// Package format is the layout of a data folder of version 3: the names of its files, and the bytes
// in them. docs/engineer/storage.md describes it. Package ledger has the layout of the files of keys.
package format

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Shelf is what a file is for.
type Shelf uint8

// The shelves. Those up to Piece hold messages, and all but Keys belong to one segment.
const (
	Own   Shelf = iota // the node's own messages, and replies to them; never deleted
	SOS                // copies of SOS and of words on calls
	Late               // the same, for those that were old when they came
	Lot                // copies of the few that this phone has drawn to keep for long
	Spare              // a copy of Own
	Log                // all that arrived, and all else that the store was told
	Order              // a copy of one standing order
	Piece              // part of a file that was too large for a lowered limit, or that a call still needs
	Sent               // the latest time of each sender, until the file of senders has it
	Keys               // a run of the ledger
)

var shelfNames = []string{"own", "sos", "sos-late", "lot", "spare", "log", "order", "piece", "sent", "keys"}

func (s Shelf) String() string { return shelfNames[s] }

// Shelves is a set of shelves.
type Shelves uint16

// Copies is the shelves that a message can be meant for, beside the log.
const Copies Shelves = 1<<Own | 1<<SOS | 1<<Late | 1<<Lot

// Has reports whether a shelf is in the set.
func (s Shelves) Has(shelf Shelf) bool { return s&(1<<shelf) != 0 }

// Hold reports whether a segment with these files has a message that was meant for some copies.
func (s Shelves) Hold(copies Shelves) bool {
	return s.Has(Log) || s&copies != 0 || s.Has(Spare) && copies.Has(Own)
}

// Name is the name of a file that is written once. None is ever used again.
type Name struct {
	Shelf   Shelf
	Start   uint64 // the ID of the start that wrote it
	Segment uint64 // for Keys, the first that it covers
	// Extra is the number of an Order's message or no more than a Piece's first, and for Keys the segment after its last.
	Extra uint64
	// Edition tells apart Keys of the same segments by the same start. The highest counts.
	Edition uint64
}

func (n Name) String() string {
	name := fmt.Sprintf("%s.%016x.%08d", n.Shelf, n.Start, n.Segment)
	switch n.Shelf {
	case Order, Piece:
		return fmt.Sprintf("%s.%d", name, n.Extra)
	case Keys:
		return fmt.Sprintf("%s.%08d.%d", name, n.Extra, n.Edition)
	}
	return name
}

// ParseName undoes String.
func ParseName(text string) (Name, bool) {
	fields := append(strings.Split(text, "."), "", "", "", "")
	number := func(i, base int) uint64 {
		n, _ := strconv.ParseUint(fields[i], base, 64) // the comparison below finds any fault
		return n
	}
	shelf := Shelf(max(slices.Index(shelfNames, fields[0]), 0))
	n := Name{shelf, number(1, 16), number(2, 10), number(3, 10), number(4, 10)}
	return n, n.String() == text
}
