package index

import (
	"os"
	"path/filepath"
)

// giveRoomBack deletes the index's files, for the node's own messages. The next read makes the tables again, elsewhere.
func (x *Index) giveRoomBack() {
	x.notices.discard(&x.room, noticesFile)
	x.calls.discard(&x.room, callsFile)
}

func (t *turns[T, A]) discard(r *room, name string) {
	t.Lock()
	defer t.Unlock()
	var none T
	if t.tables != none {
		t.tables.clear()
		t.tables.close()
		t.tables = none
	}
	_ = os.Remove(filepath.Join(r.dir, name)) // opening it tries again
	r.resize(name, 0)
}

func (f *follower) clear() { f.set.Clear() }
