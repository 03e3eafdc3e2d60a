package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A file with a bad inode cannot be read, replaced or deleted until its disk is checked. A restore works around it.

func (r *restore) list() (err error) {
	r.sizes, err = r.folder.List()
	bad, some := errors.AsType[vfs.Unlisted](err)
	if !some {
		return err
	}
	for name, cause := range bad {
		if r.sizes[name] = vfs.GuessedBytes; !vfs.IsBadInode(cause) {
			return err
		}
	}
	r.bad = bad
	return nil
}

// renaming makes one of the backup's files into another history's, from which a start takes what it lacks.
func renaming(ctx context.Context, f *zip.File, name format.Name) step {
	other := name
	other.Start = format.NewID()
	return step{name: other.String(), bytes: int64(f.UncompressedSize64), write: func(to *os.File) error {
		var data bytes.Buffer
		if err := extract(ctx, &data, f); err != nil {
			return err
		}
		var renamed []byte
		for record := range name.Scan(func(b []byte, at int64) int { return copy(b, data.Bytes()[at:]) }, 0, int64(data.Len())) {
			renamed = other.Append(renamed, int64(len(renamed)), record)
		}
		return vfs.Bytes(renamed)(to)
	}}
}

// secondCopies pairs the files of which a node needs only one.
var secondCopies = map[string]string{
	format.HeadName: format.SpareHeadName, format.SpareHeadName: format.HeadName,
	identity.Name: identity.SpareName, identity.SpareName: identity.Name,
}

// avoidBadInodes drops the steps that would fail, or refuses if the node cannot do without one.
func (r *restore) avoidBadInodes() (err error) {
	for in := range r.steps {
		r.steps[in] = slices.DeleteFunc(r.steps[in], func(s step) bool {
			if _, cause := os.Lstat(r.path(s.name)); r.bad[s.name] == nil && !vfs.IsBadInode(cause) {
				return false
			}
			second, has := secondCopies[s.name]
			if needless := s.name == format.SendersName || s.name == "home"; !needless && (!has || r.bad[second] != nil) {
				err = fmt.Errorf("%w: %s", ErrUnread, s.name)
			}
			delete(r.done.SetAside, s.name)
			return true
		})
	}
	return err
}
