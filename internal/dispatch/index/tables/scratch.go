package tables

import (
	"errors"
	"os"

	"github.com/tidwall/btree"
)

// Scratch is where a Set moves when its file may not grow. What is there lasts only until Close.
type Scratch struct {
	Dir string
	// Claim is asked before the file there grows by some bytes.
	Claim func(more int64) bool
	// Bytes is the memory that refused changes may take first. The file might yet find room for them.
	Bytes int
}

// moved returns a copy of a file, with some changes made.
func (s Scratch) moved(from file, changes *btree.BTreeG[change]) (file, error) {
	var claimed int64
	to := file{nameless: true, claim: func(bytes int64) bool {
		granted := bytes <= claimed || s.Claim(bytes-claimed)
		if granted {
			claimed = bytes
		}
		return granted
	}}
	out, err := os.CreateTemp(s.Dir, "floodlight-index-")
	if err != nil {
		return file{}, err
	}
	switch to.path = out.Name(); {
	case !to.grow(from.claimed + slackBytes):
		err = errNoRoom
	case from.db != nil:
		err = from.db.pages.copyTo(out)
	}
	if err = errors.Join(err, out.Close()); err == nil {
		err = to.open(0)
	}
	_ = os.Remove(to.path) // so that a crash leaves nothing. Windows allows it only once the file is closed.
	if err == nil {
		err = to.save(changes)
	}
	if err != nil {
		to.remove()
	}
	return to, err
}
