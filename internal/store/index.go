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

// filter is a Bloom filter of 16 bits a tag. About one absent tag in 1,000 passes.
type filter [batchTags / 4]uint64

// probe is a word of a filter, and the bits that a tag sets in it. A tag has two.
type probe struct{ word, bits uint64 }

func newProbe(hash uint64) probe {
	return probe{hash >> 32 % uint64(len(filter{})), 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)}
}

func (p probe) in(f *filter) bool { return f[p.word]&p.bits == p.bits }

// change is how to undo one write to the tree.
type change struct {
	cause int64 // the end of the log when it was made
	keytree.Entry
}

// index is all that is derived from the log and too big for memory.
type index struct {
	*keytree.Tree
	filters []*filter
	tags    int64 // ever added, which decides the open batch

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
	batch := x.tags / batchTags
	if x.tags++; batch == int64(len(x.filters)) {
		x.filters = append(x.filters, new(filter))
	}
	for _, p := range [...]probe{newProbe(tag), newProbe(mix(tag))} {
		x.filters[batch][p.word] |= p.bits
	}
	x.set(message.Key{Stamp: firstBatchStamp + uint64(batch), Tag: tag}, r.From, r.To)
}

// findTag returns the place of the message of history that has this tag, or 0.
func (x *index) findTag(tag uint64) int64 {
	first, second := newProbe(tag), newProbe(mix(tag))
	for batch := len(x.filters) - 1; batch >= 0; batch-- {
		if f := x.filters[batch]; first.in(f) && second.in(f) {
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
	for {
		keys := x.KeysBelow(message.Key{Stamp: excludedStamp + 1}, maxTags, nil)
		for _, key := range keys {
			if key.Stamp != excludedStamp {
				return
			}
			x.set(key, 0, cause)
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
		x.Set(x.changes[i].Key, x.changes[i].At)
	}
	x.changes = nil
}
