package tree

import (
	"maps"
	"slices"
	"sort"
)

const (
	// sparePages are left by a Write that adds anything, since it takes a few pages to delete an entry.
	sparePages = 16
	// thinBytes is too little for a node of its own, so the next one is rewritten with it.
	thinBytes = pageBytes / 3
	// writtenAtOnce bounds the bytes that wait to be written together.
	writtenAtOnce = 256 << 10
	mostHeight    = 16
)

// Change puts an entry, or deletes it if Value is nil.
type Change struct {
	Table Table
	Key   Key
	Value []byte
}

// Bytes is about what the change adds to a file, among others like it.
func (c Change) Bytes() int64 {
	entry := c.Key.bytes() + endBytes + len(c.Value)
	return int64(pagesFor(nodeHeadBytes+entry) * pageBytes / max(nodeRoom/entry, 1))
}

// writer makes one new version.
type writer struct {
	*File
	used     []bool      // by page
	left     int         // how many more it may take
	searched map[int]int // for each number of pages, where such a row may first be free
	drafts   [mostHeight]draft

	leaf, made []byte
	waiting    []byte // whole pages
	waitingAt  uint32
}

// Write makes all of some changes, which are in order of table and key, or none. The file does not grow past maxBytes.
func (f *File) Write(changes []Change, maxBytes int64) error {
	f.mu.Lock()
	next, versions := *f.latest, append(slices.Collect(maps.Keys(f.read)), f.latest)
	f.mu.Unlock()
	pages := int(max(maxBytes, f.size, pageBytes) / pageBytes)
	w := writer{File: f, used: make([]bool, pages), left: pages - 1, searched: map[int]int{}}
	if w.used[0] = true; slices.ContainsFunc(changes, func(c Change) bool { return c.Value != nil }) {
		w.left -= sparePages
	}
	return Guard(func() error {
		for _, version := range versions {
			for _, root := range version {
				w.mark(root)
			}
		}
		for len(changes) > 0 {
			table := changes[0].Table
			w.rewrite(next[table], cutWhile(&changes, func(c Change) bool { return c.Table == table }))
			next[table] = w.root()
		}
		return w.commit(&next)
	})
}

// cutWhile takes the first changes, for as long as something holds that then never does again.
func cutWhile(changes *[]Change, holds func(Change) bool) []Change {
	all := *changes
	count := sort.Search(len(all), func(i int) bool { return !holds(all[i]) })
	*changes = all[count:]
	return all[:count]
}

// mark finds the pages that a tree uses. It reads only the branches, which are about one page in a hundred.
func (w *writer) mark(at ref) {
	if int(at.end()) > len(w.used) {
		Damaged("it is too short")
	} else if w.used[at.page] {
		return
	}
	if w.take(at); at.height > 0 {
		n := w.branch(at)
		for i := range n.count {
			w.mark(n.child(i))
		}
	}
}

func (w *writer) take(at ref) {
	for page := at.page; page < at.end(); page++ {
		w.used[page] = true
		w.left--
	}
}

// find returns the first of some free pages in a row.
func (w *writer) find(pages int) uint32 {
	free := 0
	for page := w.searched[pages]; page < len(w.used) && pages <= w.left; page++ {
		if free++; w.used[page] {
			free = 0
		} else if free == pages {
			w.searched[pages] = page + 1
			return uint32(page + 1 - pages)
		}
	}
	panic(failure{ErrNoRoom})
}

// rewrite drafts what is under a node, with some changes made.
func (w *writer) rewrite(at ref, changes []Change) {
	if at.height == 0 {
		w.rewriteLeaf(at, changes)
		return
	}
	n := w.branch(at)
	for i := range n.count {
		some := cutWhile(&changes, func(c Change) bool { return i == n.count-1 || c.Key.Compare(n.key(i+1)) < 0 })
		if len(some) == 0 && w.settle(at.height) {
			w.add(at.height, n.key(i), n.value(i))
		} else {
			w.rewrite(n.child(i), some)
		}
	}
}

func (w *writer) rewriteLeaf(at ref, changes []Change) {
	var old node
	if at != (ref{}) {
		w.leaf = slices.Grow(w.leaf[:0], int(at.bytes))[:at.bytes]
		w.readAt(w.leaf, at.page)
		old = parseNode(at, w.leaf)
	}
	i := 0
	for _, c := range changes {
		for ; i < old.count && old.key(i).Compare(c.Key) <= 0; i++ {
			if old.key(i) != c.Key {
				w.add(0, old.key(i), old.value(i))
			}
		}
		if c.Value != nil {
			w.add(0, c.Key, c.Value)
		}
	}
	for ; i < old.count; i++ {
		w.add(0, old.key(i), old.value(i))
	}
}

func (w *writer) add(height uint8, key Key, value []byte) {
	d := &w.drafts[height]
	for d.add(key, value); d.bytes() > 2*nodeRoom; {
		w.cut(height, nodeRoom)
	}
}

// settle makes even nodes of the drafts under a height, and reports false if one needs more entries first.
func (w *writer) settle(under uint8) bool {
	for height := range under {
		d := &w.drafts[height]
		if 0 < d.bytes() && d.bytes() < thinBytes {
			return false
		}
		for d.bytes() > 0 {
			w.cut(height, d.bytes()/pagesFor(nodeHeadBytes+d.bytes()))
		}
	}
	return true
}

// root ends a table. Its last nodes may be thin, since most tables grow there.
func (w *writer) root() (root ref) {
	drafted := func(d draft) bool { return len(d.keys) > 0 }
	for height := uint8(0); slices.ContainsFunc(w.drafts[height:], drafted); height++ {
		d := &w.drafts[height]
		if height > 0 && len(d.keys) == 1 && !slices.ContainsFunc(w.drafts[height+1:], drafted) {
			root = parseRef(d.values)
			break
		}
		for d.bytes() > 0 {
			w.cut(height, nodeRoom)
		}
	}
	clear(w.drafts[:])
	return root
}

// cut writes a node of about some size from a draft, and drafts its entry in the node above.
func (w *writer) cut(height uint8, bytes int) {
	first := w.drafts[height].keys[0]
	w.made = w.drafts[height].cut(w.made[:0], bytes)
	at := ref{w.find(pagesFor(len(w.made))), uint32(len(w.made)), sum(w.made), height}
	w.take(at)
	if w.put(at.page, w.made); height > 0 {
		w.branches[at.page%keptBranches].Store(nil)
	}
	w.add(height+1, first, at.appendTo(w.made[:0]))
}

// put has some data written from a page on.
func (w *writer) put(page uint32, data []byte) {
	if page != w.waitingAt+uint32(len(w.waiting)/pageBytes) || len(w.waiting) >= writtenAtOnce {
		w.flush()
		w.waitingAt = page
	}
	w.waiting = append(append(w.waiting, data...), make([]byte, pagesFor(len(data))*pageBytes-len(data))...)
}

func (w *writer) flush() {
	offset := int64(w.waitingAt) * pageBytes
	if _, err := w.disk.WriteAt(w.waiting, offset); err != nil {
		panic(failure{err})
	}
	w.size, w.waiting = max(w.size, offset+int64(len(w.waiting))), w.waiting[:0]
}

// commit has the spare pages in the file, since a later start may be granted no more than its size.
func (w *writer) commit(next *roots) error {
	w.flush()
	end := len(w.used)
	for !w.used[end-1] {
		end--
	}
	if size := int64(min(end+sparePages, len(w.used))) * pageBytes; size > w.size {
		if err := w.disk.Truncate(size); err != nil {
			return err
		}
		w.size = size
	}
	if _, err := w.disk.WriteAt(next.head(), 0); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.latest = next
	return nil
}
