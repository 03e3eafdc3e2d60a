package ledger

import "floodlight.example/floodlight/internal/store/format"

// Nearly every key and id that a relay asks about is new. A filter says so with one read of memory, where a table
// takes a dozen, and a run a system call.

const (
	// tagsPerWord gives about one false answer in a hundred.
	tagsPerWord = 5
	// mostFiltered is the most messages of a run that gets a filter as it is written. Runs grow threefold, so all of
	// those take under a megabyte.
	mostFiltered = 200_000
	// A larger run's filter takes a byte for each message, and gives three false answers in a hundred.
	leanTagsPerWord = 8
)

// filter is a Bloom filter of the tags in the sections IDs and Keys. The nil filter may have any.
type filter []uint64

func newFilter(tags int) filter { return make(filter, tags/tagsPerWord+1) }

func (f filter) place(tag uint64) (word *uint64, bits uint64) {
	hash := format.Mix(tag) // tags that are chosen to pass cost only the reads that the filter saves
	return &f[hash>>32*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f filter) add(e Entry) {
	if e.Section <= Keys {
		word, bits := f.place(e.Key.Tag)
		*word |= bits
	}
}

func (f filter) addAll(layer Layer) (err error) {
	for s := IDs; s <= Keys && err == nil; s++ {
		err = Scan([]Layer{layer}, s, func(e Entry) bool { f.add(e); return true })
	}
	return err
}

func (f filter) lacks(s Section, tag uint64) bool {
	if f == nil || s > Keys {
		return false
	}
	word, bits := f.place(tag)
	return *word&bits != bits
}

// Filter reads a run that is small, so that it need not be read for each new message. It must come before a Ledger has the run.
func (r *Run) Filter() {
	if messages := r.Messages(); messages > 0 && messages <= mostFiltered {
		if f := newFilter(messages); f.addAll(r) == nil {
			r.filter = f
		}
	}
}

// Messages is about how many a run has the keys of.
func (r *Run) Messages() int { return max(r.total(IDs).Count, r.total(Keys).Count) }

// FilterBytes is the memory that its filter takes, if it has one.
func (r *Run) FilterBytes() int { return 8 * len(r.filter) }

// FilterLater is Filter for a run of any size that a Ledger has. It may run beside that, and returns what
// is to take its turn with the Ledger's calls.
func (r *Run) FilterLater() (apply func(), err error) {
	f := make(filter, r.Messages()/leanTagsPerWord+1)
	if err := f.addAll(r); err != nil {
		return nil, err
	}
	return func() { r.filter = f }, nil
}

// Unfilter has every question read the file again. It takes its turn with the Ledger's calls.
func (r *Run) Unfilter() { r.filter = nil }
