//go:build unix

package drill

import (
	"bytes"
	"slices"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/lab/drill/journal"
	"floodlight.example/floodlight/internal/lab/judge"
)

// catalog numbers the messages that a machine's applications are handed, so that the journal spends two
// bytes on a hand-over. A known id that comes with another body gets a number of its own.
type catalog struct {
	mu     sync.Mutex
	copies []judge.Copy
	seen   map[floodlight.ID]seenBody
}

type seenBody struct {
	number uint64
	body   []byte // comparing it is cheaper than hashing every copy
}

func (c *catalog) number(messages []floodlight.Message, log *journal.Writer) []uint64 {
	numbers := make([]uint64, len(messages))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen == nil {
		c.seen = map[floodlight.ID]seenBody{}
	}
	for i, m := range messages {
		seen, ok := c.seen[m.ID]
		if !ok || !bytes.Equal(seen.body, m.Body) {
			got := judge.Copy{ID: m.ID, Digest: judge.DigestOf(m.Body)}
			seen = seenBody{uint64(len(c.copies)), bytes.Clone(m.Body)}
			c.seen[m.ID], c.copies = seen, append(c.copies, got)
			log.Add(journal.Entry{Kind: journal.Message, Data: slices.Concat(got.ID[:], got.Digest[:])})
		}
		numbers[i] = seen.number
	}
	return numbers
}

// recall takes the data of a journal's Message entry.
func (c *catalog) recall(data []byte) error {
	var got judge.Copy
	if len(data) != len(got.ID)+len(got.Digest) {
		return journal.ErrMalformed
	}
	copy(got.Digest[:], data[copy(got.ID[:], data):])
	c.copies = append(c.copies, got)
	return nil
}

func (c *catalog) ids(numbers []uint32) []floodlight.ID {
	c.mu.Lock()
	defer c.mu.Unlock()
	ids := make([]floodlight.ID, len(numbers))
	for i, number := range numbers {
		ids[i] = c.copies[number].ID
	}
	return ids
}
