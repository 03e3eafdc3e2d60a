// Package segment reads and writes the files of one segment of history. Nothing here touches a store's
// state, so all of it may run beside one.
package segment

import (
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
)

// KeyValue is the value of an entry of ledger.Keys. From the top, its bits are
//
//	a twin's number | twin 1 | signed by the node 1 | copies 4
//
// Any other message's number is under its tag, in the same layer.
type KeyValue uint64

const (
	mineBit KeyValue = 1 << (iota + 4)
	twinBit
	twinShift = 6
)

// Copies is the shelves that the message is meant for.
func (v KeyValue) Copies() format.Shelves { return format.Shelves(v) & format.Copies }

// Mine reports whether the node signed the message.
func (v KeyValue) Mine() bool { return v&mineBit != 0 }

// Twin returns the number of a twin's record.
func (v KeyValue) Twin() (number uint64, is bool) { return uint64(v >> twinShift), v&twinBit != 0 }

// IDValue is the value of an entry of ledger.IDs: a number, and under it whether the node signed it.
type IDValue uint64

// Number is the message's number in history.
func (v IDValue) Number() uint64 { return uint64(v >> 1) }

// Mine reports whether the node signed the message.
func (v IDValue) Mine() bool { return v&1 != 0 }

// The value of an entry of ledger.Lost is its message's copies, or one of these if no Summary counts it.
const (
	Uncounted = uint64(format.Copies) + 1 + iota
	Twinned
	Vanished // only a replay has found it missing
	TwinLost // a twin that has been written off
)

// Derived is the value of a list's entry whose loss cannot cause a second hand-over, such as one of ledger.ListedNumbers
// that only repeats one of ledger.ListedTags.
const Derived = 1

// Listed counts the entries of a record that keep a message from being handed over twice.
func Listed(r format.Record) (count int64) {
	if r.Kind == format.Changes {
		for e := range ledger.Parse(r.Payload) {
			if e.Section >= ledger.ListedTags && e.Present && e.Value != Derived {
				count++
			}
		}
	}
	return count
}

// Entries appends what the record of a message adds to the ledger.
func Entries(to []ledger.Entry, r format.Record, key message.Key) []ledger.Entry {
	value, id := KeyValue(r.Flags.Copies()), r.Number<<1
	if r.Flags&format.Mine != 0 {
		value, id = value|mineBit, id|1
	}
	if r.InHistory() {
		to = append(to, ledger.Add(ledger.IDs, ledger.Word(key.Tag), id))
	} else {
		value |= twinBit | KeyValue(r.Number)<<twinShift
		to = append(to, ledger.Add(ledger.Lost, ledger.Word(r.Number), Twinned))
	}
	if r.Flags&format.Waits != 0 {
		to = append(to, ledger.Add(ledger.Waiting, key, r.Number))
	}
	if r.Flags&format.Found != 0 {
		to = append(to, ledger.Remove(ledger.Missed, key))
	}
	return append(to, ledger.Add(ledger.Keys, key, uint64(value)))
}

// FirstList is the entries for what an application had listed before an upgrade.
func FirstList(tags, numbers []uint64) (entries []ledger.Entry) {
	for _, tag := range tags {
		entries = append(entries, ledger.Add(ledger.ListedTags, ledger.Word(tag), 0))
	}
	for _, number := range numbers {
		entries = append(entries, ledger.Add(ledger.ListedNumbers, ledger.Word(number), 0))
	}
	return entries
}
