package index

import (
	"iter"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// shelf has the rows and the words of some calls. The open ones have their own, since most questions are about
// them, and after a day they are few among those that have ended.
type shelf struct{ rows, words tables.Table }

var (
	openShelf = shelf{openRowTable, openWordTable}
	// restShelf has the calls that have ended, and those of which the node has only replies.
	restShelf = shelf{rowTable, wordTable}
)

func (r *row) shelf() shelf {
	if r.open() {
		return openShelf
	}
	return restShelf
}

func (r *row) wordsIn(tx *tables.Tx) []byte { return tx.Need(r.shelf().words, keyAt(r.changed)) }

// from yields the rows in the order of their last change. Each is good only until the next, unless it is cloned.
func (s shelf) from(tx *tables.Tx, from floodlight.Cursor) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		var r row
		for key, encoded := range tx.From(s.rows, keyAt(from)) {
			if r.decode(key, encoded); !yield(&r) {
				return
			}
		}
	}
}

func openRows(tx *tables.Tx) iter.Seq[*row] { return openShelf.from(tx, floodlight.Start) }

// rowsFrom is shelf.from for both together.
func rowsFrom(tx *tables.Tx, from floodlight.Cursor) iter.Seq[*row] {
	return func(yield func(*row) bool) {
		next, stop := iter.Pull(restShelf.from(tx, from))
		defer stop()
		other, more := next()
		for r := range openShelf.from(tx, from) {
			for ; more && other.changed < r.changed; other, more = next() {
				if !yield(other) {
					return
				}
			}
			if !yield(r) {
				return
			}
		}
		for more && yield(other) {
			other, more = next()
		}
	}
}

// rowAt is for a place that another table names.
func rowAt(tx *tables.Tx, s floodlight.Cursor) *row {
	encoded := tx.Get(openRowTable, keyAt(s))
	if encoded == nil {
		encoded = tx.Need(rowTable, keyAt(s))
	}
	r := new(row)
	r.decode(keyAt(s), encoded)
	return r
}

// rowOf returns nil if no message is filed under the id.
func rowOf(tx *tables.Tx, id floodlight.ID) *row {
	for key := range tx.Under(idTable, id.Tag()) {
		if r := rowAt(tx, floodlight.Cursor(key.B)); r.id == id {
			return r
		}
	}
	return nil
}
