package tables

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// Tx is the tables at one moment, for one goroutine.
type Tx struct {
	set     *Set
	changes *btree.BTreeG[change]
	bytes   int       // of the changes that it has made
	freed   int       // and of those that they replace
	db      *database // nil while there is no file
	readers *readers
	idle    map[Table]*cursor // each still has the block that it read last
}

// damage is the panic that ends a Tx whose file has failed, or moved on.
type damage struct{ err error }

// Run calls f, which alone may use the Tx. A file that gives nonsense ends f with ErrDamaged.
func (tx *Tx) Run(f func() error) (err error) {
	defer func() {
		if tx.db != nil {
			tx.readers.Done()
		}
		switch cause := recover().(type) {
		case nil:
		case damage:
			if err = cause.err; !errors.Is(err, ErrOvertaken) {
				tx.set.damaged.Store(true)
			}
		default:
			panic(cause)
		}
	}()
	return f()
}

// Twin returns the tables at the same moment, for another goroutine. Call it before Run has returned, and call its own once.
func (tx *Tx) Twin() *Tx {
	if tx.db != nil {
		tx.readers.Add(1)
	}
	return &Tx{set: tx.set, changes: tx.changes, db: tx.db, readers: tx.readers, idle: map[Table]*cursor{}}
}

// Bytes is about how much memory its changes take.
func (tx *Tx) Bytes() int { return tx.bytes }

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
		panic(damage{fmt.Errorf("%w: an entry is missing", ErrDamaged)})
	}
	return value
}

func (tx *Tx) saved(table Table, key Key) []byte {
	c := tx.seek(table, key)
	defer c.release()
	if c.key != key {
		return nil
	}
	return slices.Clone(c.value)
}

// From yields a table's entries in order, from a key on. Each value is good only until the next.
// The Tx must not be changed meanwhile.
func (tx *Tx) From(table Table, from Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		file, more := tx.seek(table, from), true
		defer file.release()
		tx.changes.Ascend(change{table: table, key: from}, func(c change) bool {
			if c.table != table {
				return false
			}
			for ; more && file.value != nil && file.key.compare(c.key) <= 0; file.next() {
				more = file.key == c.key || yield(file.key, file.value)
			}
			more = more && (c.value == nil || yield(c.key, c.value))
			return more
		})
		for ; more && file.value != nil; file.next() {
			more = yield(file.key, file.value)
		}
	}
}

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

// cursor walks a table of the file.
type cursor struct {
	tx    *Tx
	table Table
	block block
	rest  entries // of the block
	key   Key
	value []byte // nil at the end
}

func (tx *Tx) seek(table Table, from Key) *cursor {
	c := tx.idle[table]
	if delete(tx.idle, table); c == nil {
		c = &cursor{tx: tx, table: table}
	}
	if at := (spot{table, from}); tx.db != nil {
		if !c.block.covers(at) {
			c.read(at)
		}
		_, c.rest = c.block.entries.split(at)
		c.next()
	}
	return c
}

func (c *cursor) release() { c.tx.idle[c.table] = c }

func (c *cursor) read(at spot) {
	err := c.tx.db.find(at, &c.block)
	if c.tx.readers.moving.Store(true); c.tx.readers.overtaken.Load() {
		err = ErrOvertaken
	}
	if err != nil {
		panic(damage{err})
	}
}

func (c *cursor) next() {
	for len(c.rest) == 0 && c.block.to.table == c.table {
		at := c.block.to
		c.read(at)
		_, c.rest = c.block.entries.split(at)
	}
	var at spot
	if at, c.value, c.rest = c.rest.cut(); at.table != c.table {
		c.value = nil
	}
	c.key = at.key
}
