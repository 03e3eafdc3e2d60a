package tables

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/dispatch/index/tables/tree"
)

// mostPerStep is how many changes squeeze first tries to make together.
const mostPerStep = 4096

// save writes changes, with more room if it can get that.
func (f *file) save(changes []tree.Change) error {
	err := f.write(changes)
	if f.db == nil {
		return err
	}
	if errors.Is(err, tree.ErrNoRoom) {
		err = f.squeeze(changes)
	}
	if err == nil && !f.nameless {
		err = f.db.Sync()
		f.partial = err != nil
	}
	f.reseal()
	return err
}

// squeeze makes changes in a file that may not grow, as on a full node, which loses as many messages
// as it gains. A page can be used again only after the write that freed it, so the deletions go
// first, and all in steps. If it fails, the file is good only together with the changes.
func (f *file) squeeze(changes []tree.Change) error {
	f.partial = true
	f.reseal()
	for _, deletions := range []bool{true, false} {
		rest := slices.DeleteFunc(slices.Clone(changes), func(c tree.Change) bool { return deletions != (c.Value == nil) })
		for most := mostPerStep; len(rest) > 0; {
			step := rest[:min(most, len(rest))]
			switch err := f.db.Write(step, f.claimed); {
			case err == nil:
				rest = rest[len(step):]
			case errors.Is(err, tree.ErrNoRoom) && most > 1:
				most /= 4
			default:
				return err
			}
		}
	}
	return nil
}
