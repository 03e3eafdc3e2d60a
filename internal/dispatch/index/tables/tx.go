package tables

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"runtime/debug"

	"github.com/tidwall/btree"
	bolt "go.etcd.io/bbolt"
)

// Tx is the tables at one moment, for one goroutine. Its values are good until Run returns.
type Tx struct {
	set     *Set
	changes *btree.BTreeG[change]
	bytes   int      // of the changes that it has made
	freed   int      // and of those that they replace
	disk    *bolt.Tx // nil while there is no file
	buckets map[Table]*bolt.Bucket
	failed  error
	inFile  bool // a panic now is the file's fault
}

// Run calls f, which alone may use the Tx. A file that gives nonsense ends f with ErrDamaged.
func (tx *Tx) Run(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped
	defer func() {
		if tx.disk != nil {
			_ = tx.disk.Rollback() // it wrote nothing
		}
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault && !tx.inFile {
				panic(cause)
			}
			err = tx.fail(cause)
		}
	}()
	if tx.failed != nil {
		return tx.fail(tx.failed)
	}
	return f()
}

func (tx *Tx) fail(cause any) error {
	tx.set.damaged.Store(true)
	return fmt.Errorf("%w: %v", ErrDamaged, cause)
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
	if tx.inFile = value == nil; tx.inFile {
		panic("an entry is missing")
	}
	return value
}

func (tx *Tx) saved(table Table, key Key) (value []byte) {
	tx.inFile = true
	if bucket := tx.bucket(table); bucket != nil {
		if stored := bucket.Get(key.encode()); stored != nil {
			value = checked(key, stored)
		}
	}
	tx.inFile = false
	return value
}

func (tx *Tx) bucket(table Table) *bolt.Bucket {
	if tx.disk != nil && tx.buckets == nil {
		tx.buckets = map[Table]*bolt.Bucket{}
		_ = tx.disk.ForEach(func(name []byte, b *bolt.Bucket) error {
			tx.buckets[Table(name[0])] = b
			return nil
		})
	}
	return tx.buckets[table]
}

// From yields a table's entries in order, from a key on. The Tx must not be changed meanwhile.
func (tx *Tx) From(table Table, from Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		file, more := tx.seek(table, from), true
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
	bolt  *bolt.Cursor
	key   Key
	value []byte // nil at the end
}

func (tx *Tx) seek(table Table, from Key) *cursor {
	c := &cursor{tx: tx}
	tx.inFile = true
	if bucket := tx.bucket(table); bucket != nil {
		c.bolt = bucket.Cursor()
		c.take(c.bolt.Seek(from.encode()))
	}
	tx.inFile = false
	return c
}

func (c *cursor) next() {
	c.tx.inFile = true
	c.take(c.bolt.Next())
	c.tx.inFile = false
}

func (c *cursor) take(key, stored []byte) {
	if c.value = nil; key != nil {
		if c.key = (Key{A: binary.BigEndian.Uint64(key)}); len(key) > 8 {
			c.key.B = binary.BigEndian.Uint64(key[8:])
		}
		c.value = checked(c.key, stored)
	}
}

func (k Key) encode() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 16), k.A)
	if k.B != 0 {
		encoded = binary.BigEndian.AppendUint64(encoded, k.B)
	}
	return encoded
}

// bbolt has no checksums of its own, so each value in the file ends with one.
const sumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sum(key Key, value []byte) uint32 {
	both := key.A ^ key.B
	return crc32.Update(uint32(both^both>>32), castagnoli, value)
}

func withSum(key Key, value []byte) []byte {
	stored := append(make([]byte, 0, len(value)+sumBytes), value...)
	return binary.LittleEndian.AppendUint32(stored, sum(key, value))
}

func checked(key Key, stored []byte) []byte {
	end := len(stored) - sumBytes
	if sum(key, stored[:end]) != binary.LittleEndian.Uint32(stored[end:]) {
		panic("a checksum is wrong")
	}
	return stored[:end:end]
}
