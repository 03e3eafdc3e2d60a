package tables

import (
	"errors"
	"iter"

	"github.com/tidwall/btree"

	"floodlight.example/floodlight/internal/dispatch/index/tables/tree"
)

// Tx is the tables at one moment, for one goroutine.
type Tx struct {
	set     *Set
	changes *btree.BTreeG[change]
	bytes   int          // of the changes that it has made
	freed   int          // and of those that they replace
	disk    *tree.Reader // nil while there is no file
}

// Run calls f, which alone may use the Tx. A file that gives nonsense ends f with ErrDamaged.
func (tx *Tx) Run(f func() error) error {
	if tx.disk != nil {
		defer tx.disk.Close()
	}
	err := tree.Guard(f)
	if errors.Is(err, ErrDamaged) {
		tx.set.damaged.Store(true)
	}
	return err
}

// Put keeps value, which must not be nil. It is only for the Tx of an Update.
func (tx *Tx) Put(table Table, key Key, value []byte) {
	c := change{table, tx.set.turn, key, value}
	tx.bytes += c.bytes()
	tx.free(tx.changes.Set(c))
}

func (tx *Tx) free(c change, existed bool) {
	if existed {
		tx.freed += c.bytes()
	}
}

// Delete is only for the Tx of an Update.
func (tx *Tx) Delete(table Table, key Key) {
	if tx.set.saving || tx.saved(table, key) != nil {
		tx.Put(table, key, nil)
	} else {
		tx.free(tx.changes.Delete(change{table: table, key: key}))
	}
}

// DeleteFunc deletes the entries of a table that it is told to, and counts them.
func (tx *Tx) DeleteFunc(table Table, unwanted func(Key, []byte) bool) int {
	var keys []Key
	for key, value := range tx.From(table, Key{}) {
		if unwanted(key, value) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		tx.Delete(table, key)
	}
	return len(keys)
}

// Get returns nil if there is no such entry.
func (tx *Tx) Get(table Table, key Key) []byte {
	if c, changed := tx.changes.Get(change{table: table, key: key}); changed {
		return c.value
	}
	return tx.saved(table, key)
}

// Need is Get for an entry that only damage can have removed.
func (tx *Tx) Need(table Table, key Key) []byte {
	value := tx.Get(table, key)
	if value == nil {
		tree.Damaged("an entry is missing")
	}
	return value
}

func (tx *Tx) saved(table Table, key Key) []byte {
	if tx.disk == nil {
		return nil
	}
	return tx.disk.Get(table, key)
}

// From yields a table's entries in order, from a key on. Each value is good only until the next, and the Tx must
// not be changed meanwhile.
func (tx *Tx) From(table Table, from Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		file, more := noFile, true
		if tx.disk != nil {
			file = tx.disk.Seek(table, from)
			defer file.Close()
		}
		tx.changes.Ascend(change{table: table, key: from}, func(c change) bool {
			if c.table != table {
				return false
			}
			for ; more && file.Value != nil && file.Key.Compare(c.key) <= 0; file.Next() {
				more = file.Key == c.key || yield(file.Key, file.Value)
			}
			more = more && (c.value == nil || yield(c.key, c.value))
			return more
		})
		for more && file.Value != nil && yield(file.Key, file.Value) {
			file.Next()
		}
	}
}

// noFile is always at its end.
var noFile = new(tree.Cursor)

// Under is like From, for the entries whose keys have one A.
func (tx *Tx) Under(table Table, a uint64) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		for key, value := range tx.From(table, Key{A: a}) {
			if key.A != a || !yield(key, value) {
				return
			}
		}
	}
}
