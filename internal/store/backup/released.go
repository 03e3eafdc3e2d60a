package backup

import (
	"archive/zip"
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/vfs"
)

// visitEarlierOwn gives the node's own messages in a backup of folder version 1 or 2, as far as they are sound.
func (a *Archive) visitEarlierOwn(visit func(message.ID)) {
	if old, err := released.Read(packed{archive: a}, released.Keys{Now: a.Key()}); err == nil {
		_ = old.Walk(func(m released.Message) {
			if m.Own && !m.Twin {
				visit(m.ID)
			}
		})
	}
}

// goesOnFrom reports whether a file of an earlier release's has all of the backup's, up to the zeros that it wrote ahead.
func (r *restore) goesOnFrom(ctx context.Context, f *zip.File) bool {
	file, err := os.Open(r.path(f.Name))
	if err != nil {
		return false
	}
	defer file.Close()
	return extract(ctx, &comparer{ours: bufio.NewReader(file)}, f) == nil
}

// comparer fails if it is given anything but zeros from the first difference on.
type comparer struct {
	ours   io.ByteReader
	parted bool
}

func (c *comparer) Write(theirs []byte) (int, error) {
	for i, b := range theirs {
		ours, err := c.ours.ReadByte()
		if c.parted = c.parted || err != nil || ours != b; c.parted && b != 0 {
			return i, errors.New("the files differ")
		}
	}
	return len(theirs), nil
}

// packed is as much of a folder as package released uses.
type packed struct {
	vfs.Folder
	archive *Archive
}

func (p packed) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	for _, f := range p.archive.files.File {
		sizes[f.Name] = int64(f.UncompressedSize64)
	}
	return sizes, nil
}

func (p packed) Exists(name string) (bool, error) {
	_, err := fs.Stat(p.archive.files, name)
	return err == nil, nil
}

// Read reads in place, since a backup is not compressed.
func (p packed) Read(name string) (vfs.File, error) {
	at := slices.IndexFunc(p.archive.files.File, func(f *zip.File) bool { return f.Name == name })
	if at < 0 {
		return nil, fs.ErrNotExist
	}
	f := p.archive.files.File[at]
	offset, err := f.DataOffset()
	return packedFile{data: io.NewSectionReader(p.archive.file, offset, int64(f.UncompressedSize64))}, err
}

type packedFile struct {
	vfs.File
	data *io.SectionReader
}

func (f packedFile) ReadAt(b []byte, at int64) (int, error) { return f.data.ReadAt(b, at) }
func (f packedFile) Size() (int64, error)                   { return f.data.Size(), nil }
func (packedFile) Close() error                             { return nil }
