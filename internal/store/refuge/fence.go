package refuge

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// While some file lacks its patches, the head's spare has a version that earlier releases refuse. The disk has no
// room for a new file, so that is written in place.

// setFence needs the right to change. A fence that fails keeps no SOS out, and is tried again after each Doubt.
func (d *Folder) setFence(fenced bool) {
	err := d.fence(format.SpareHeadName, fenced)
	d.fenced.Store(fenced || err != nil)
}

// reviewFence follows a Drain.
func (d *Folder) reviewFence(again bool) {
	if _, waiting := d.State(); again || waiting != d.fenced.Load() {
		defer d.change()()
		_, waiting = d.State()
		d.setFence(waiting)
	}
}

func (d *Folder) fence(name string, fenced bool) error {
	old, err := d.contents(name)
	head := format.Fenced(old, fenced)
	if err != nil || bytes.Equal(head, old) {
		return err
	}
	file, err := d.Folder.Open(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(head[:format.FenceBytes], 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// contents is a small file as the disk has it.
func (d *Folder) contents(name string) (b []byte, _ error) {
	err := d.onDisk(name, func(file io.ReaderAt, size int64) (err error) {
		b, err = io.ReadAll(io.NewSectionReader(file, 0, size))
		return err
	})
	return b, err
}

// copySpare fills a draft with the head's spare, in a block of its own. btrfs would keep so small a file in its tree,
// where nothing is written in place.
func (d *Folder) copySpare(draft vfs.File) error {
	head, err := d.contents(format.SpareHeadName)
	if err != nil || len(head) == 0 {
		return cmp.Or(err, fs.ErrNotExist)
	}
	_, err = draft.WriteAt(append(head, make([]byte, segment.SectorBytes)...), 0)
	return errors.Join(err, draft.Sync(), draft.Truncate(int64(len(head))))
}
