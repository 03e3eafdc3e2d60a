package store

import (
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/store/keytree"
)

// One tree holds three maps. Above the messages' keys come the excluded tags, and then the tags of
// history, by which twins are found.
//
// Tags are random, so in one sorted map each new one would dirty a page of its own. They are instead
// grouped into batches by arrival: the open batch fits the cache, and each closed one has a filter.
const (
	excludedStamp   = 3 << 32
	firstBatchStamp = 4 << 32
	batchTags       = 1 << 15
)

// change is how to undo one write to the tree.
type change struct {
	cause int64 // the end of the log when it was made
	keytree.Entry
}

// index is all that is derived from the log and too big for memory.
type index struct {
	*keytree.Tree
	tags     int64 // ever added, which decides the open batch
	perBatch int64

	files   tableFiles
	table   table
	row     []byte    // the last that was read from the table
	filters []*filter // of the batches after the table's

	undoable bool
	changes  []change // that are not synced yet
	written  int      // changes since the last checkpoint
}

func (x *index) set(key message.Key, at, cause int64) (was int64) {
	was = x.Set(key, at)
	if x.written++; x.undoable {
		x.changes = append(x.changes, change{cause, keytree.Entry{Key: key, At: was}})
	}
	return was
}

func (x *index) addTag(tag uint64, r span) {
	batch := x.tags / x.perBatch
	if x.tags%x.perBatch == 0 {
		x.filters = append(x.filters, new(filter))
	}
	x.tags++
	p := newProbe(tag)
	p.addTo(x.filters[len(x.filters)-1].block(p.block))
	x.set(message.Key{Stamp: firstBatchStamp + uint64(batch), Tag: tag}, r.From, r.To)
}

// findTag returns the place of the message of history that has this tag, or 0.
func (x *index) findTag(tag uint64) int64 {
	p := newProbe(tag)
	row, err := x.table.readRow(x.files, p.block, x.row)
	if err != nil {
		panic(&keytree.DamageError{Err: err})
	}
	for _, f := range x.filters {
		row = append(row, f.block(p.block)...)
	}
	x.row = row
	for batch := len(row)/blockBytes - 1; batch >= 0; batch-- {
		if p.in(row[batch*blockBytes:]) {
			if at := x.Get(message.Key{Stamp: firstBatchStamp + uint64(batch), Tag: tag}); at != 0 {
				return at
			}
		}
	}
	return 0
}

func (x *index) exclude(tag uint64, cause int64) {
	// No record starts at 1, so the loss of a stretch of the log takes no exclusion with it.
	x.set(message.Key{Stamp: excludedStamp, Tag: tag}, 1, cause)
}

func (x *index) excluded(tag uint64) bool {
	return x.Get(message.Key{Stamp: excludedStamp, Tag: tag}) != 0
}

func (x *index) clearExcluded(cause int64) {
	// Each turn goes on from the last key, or it would cross all the leaves that it has emptied.
	for below := (message.Key{Stamp: excludedStamp + 1}); ; {
		keys := x.KeysBelow(below, maxTags, nil)
		for _, key := range keys {
			if key.Stamp != excludedStamp {
				return
			}
			x.set(key, 0, cause)
			below = key
		}
		if len(keys) < maxTags {
			return
		}
	}
}

// commit forgets how to undo what is synced.
func (x *index) commit(synced int64) {
	done := 0
	for done < len(x.changes) && x.changes[done].cause <= synced {
		done++
	}
	rest := x.changes[done:]
	if cap(x.changes) > batchTags { // give back what a burst took
		x.changes = nil
	}
	x.changes = append(x.changes[:0], rest...)
}

func (x *index) rollBack() {
	for i := len(x.changes) - 1; i >= 0; i-- {
		c := x.changes[i]
		x.Set(c.Key, c.At)
		if c.Key.Stamp < firstBatchStamp || c.At != 0 {
			continue
		}
		// The tag's bits stay in its filter, which is harmless. But a failing disk must not open batch after batch.
		if x.tags--; x.tags%x.perBatch == 0 {
			x.filters = x.filters[:len(x.filters)-1]
		}
	}
	x.changes = nil
}
