package tree

import (
	"bytes"
	"slices"
	"sync"
)

// mostAhead is how many pages a cursor reads at once, where a table's leaves lie in a row.
const mostAhead = 16

// Reader is the tables at one moment, for one goroutine. Read it only under Guard.
type Reader struct {
	file  *File
	roots *roots
	idle  map[Table]*Cursor // the last of each, since the next often wants the same leaf
}

// Read returns the tables as the last Write that has ended left them.
func (f *File) Read() *Reader {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readers.Add(1)
	f.read[f.latest]++
	return &Reader{f, f.latest, map[Table]*Cursor{}}
}

// Close lets the writer have the pages that only this Reader needed.
func (r *Reader) Close() {
	for _, c := range r.idle {
		if cap(c.pages) <= 2*mostAhead*pageBytes {
			*c = Cursor{pages: c.pages[:0]}
			cursors.Put(c)
		}
	}
	f := r.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.read[r.roots]--; f.read[r.roots] == 0 {
		delete(f.read, r.roots)
	}
	*r = Reader{}
	f.readers.Done()
}

// Get returns a copy of a value, or nil if there is no such entry.
func (r *Reader) Get(table Table, key Key) (value []byte) {
	c := r.Seek(table, key)
	if c.Key == key {
		value = bytes.Clone(c.Value)
	}
	c.Close()
	return value
}

// Cursor walks a table.
type Cursor struct {
	Key   Key
	Value []byte // nil at the end, and good until Next or Close

	reader *Reader
	table  Table
	path   []step // from the root to the leaf's parent
	leaf   node
	at     int // in that

	pages []byte // the last that were read
	first uint32 // of those
	ahead uint32 // how many to read next, which grows as the walk goes on
}

type step struct {
	*node
	at int
}

var cursors = sync.Pool{New: func() any { return new(Cursor) }}

// Seek returns a cursor at the first entry from a key on.
func (r *Reader) Seek(table Table, from Key) *Cursor {
	c := r.idle[table]
	if delete(r.idle, table); c == nil {
		c = cursors.Get().(*Cursor)
	}
	c.reader, c.table, c.path, c.ahead = r, table, c.path[:0], 1
	c.descend(r.roots[table], from)
	c.at = c.leaf.before(from) - 1
	c.Next()
	return c
}

// Close gives the cursor back to its Reader.
func (c *Cursor) Close() { c.reader.idle[c.table] = c }

// Next moves on by one entry.
func (c *Cursor) Next() {
	if c.at++; c.at >= c.leaf.count && !c.nextLeaf() {
		c.Value = nil
		return
	}
	c.Key, c.Value = c.leaf.key(c.at), c.leaf.value(c.at)
}

func (c *Cursor) nextLeaf() bool {
	for ; len(c.path) > 0; c.path = c.path[:len(c.path)-1] {
		if s := &c.path[len(c.path)-1]; s.at+1 < s.count {
			s.at, c.at, c.ahead = s.at+1, 0, min(c.ahead+1, mostAhead)
			c.descend(s.child(s.at), Key{})
			return true
		}
	}
	return false
}

// descend goes to the leaf under a node that would have a key.
func (c *Cursor) descend(at ref, key Key) {
	for at.height > 0 {
		n := c.reader.file.branch(at)
		i := n.childFor(key)
		c.path, at = append(c.path, step{n, i}), n.child(i)
	}
	if at == c.leaf.ref {
		return
	}
	if at.page < c.first || at.end() > c.first+uint32(len(c.pages)/pageBytes) {
		size := int(c.rowEnd(at)-at.page) * pageBytes
		c.first, c.pages = at.page, slices.Grow(c.pages[:0], size)[:size]
		c.reader.file.readAt(c.pages, c.first)
	}
	c.leaf = parseNode(at, c.pages[(at.page-c.first)*pageBytes:])
}

// rowEnd is the page after a leaf, and after those of the next that are worth reading with it.
func (c *Cursor) rowEnd(leaf ref) uint32 {
	end := leaf.end()
	if len(c.path) == 0 {
		return end
	}
	for s := c.path[len(c.path)-1]; s.at+1 < s.count; s.at++ {
		next := s.child(s.at + 1)
		if next.page != end || next.end() > leaf.page+c.ahead {
			break
		}
		end = next.end()
	}
	return end
}
