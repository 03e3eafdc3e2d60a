package refuge

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// ByFile sorts a reserve's patches, and leaves out those that have been undone.
func ByFile(all format.Patches) map[string]format.Patches {
	files := map[string]format.Patches{}
	for _, p := range all {
		if files[p.Name] = append(files[p.Name], p); p.Kind == format.Voids {
			delete(files, p.Name)
		}
	}
	return files
}

// Apply returns a file with those of its patches that fit it, or nil if none does. A file that is absent has no bytes.
func Apply(file io.ReaderAt, size int64, patches format.Patches) *io.SectionReader {
	patches, _ = fitting(file, size, patches)
	return apply(file, size, patches)
}

// fitting takes a small file that cannot be read to have other contents, and also returns that error.
func fitting(file io.ReaderAt, size int64, patches format.Patches) (fit format.Patches, _ error) {
	if len(patches) > 0 && patches[0].Kind == format.Replaces {
		digest, err := digestOf(io.NewSectionReader(file, 0, size))
		if slices.ContainsFunc(patches, func(p format.Patch) bool { return p.At == digest }) {
			return slices.Clip(patches[len(patches)-1:]), err
		}
		return nil, err
	}
	for _, p := range patches {
		if p.At <= size {
			fit, size = append(fit, p), max(size, p.At+int64(len(p.Data)))
		}
	}
	return fit, nil
}

func digestOf(file io.Reader) (int64, error) {
	contents, err := io.ReadAll(file)
	return format.Digest(contents), err
}

func apply(file io.ReaderAt, size int64, patches format.Patches) *io.SectionReader {
	if len(patches) == 0 {
		return nil
	}
	if last := patches[len(patches)-1]; last.Kind == format.Replaces {
		size, patches = 0, format.Patches{{Data: last.Data}}
	}
	end := size
	for _, p := range patches {
		end = max(end, p.At+int64(len(p.Data)))
	}
	return io.NewSectionReader(patched{file, size, patches}, 0, end)
}

type patched struct {
	file    io.ReaderAt
	size    int64
	patches format.Patches
}

func (f patched) ReadAt(b []byte, at int64) (int, error) {
	if clear(b); at < f.size {
		if n, err := io.NewSectionReader(f.file, 0, f.size).ReadAt(b, at); err != nil && !errors.Is(err, io.EOF) {
			return n, err
		}
	}
	for _, p := range f.patches {
		if from, to := max(at, p.At), min(at+int64(len(b)), p.At+int64(len(p.Data))); from < to {
			copy(b[from-at:], p.Data[from-p.At:to-p.At])
		}
	}
	return len(b), nil
}

// onDisk calls use with a file as the disk has it, which is empty if it is absent.
func (d *Folder) onDisk(name string, use func(file io.ReaderAt, size int64) error) error {
	file, err := d.Folder.Read(name)
	if errors.Is(err, fs.ErrNotExist) {
		if listed, _ := d.Exists(name); listed {
			return fmt.Errorf("%w: %s", vfs.ErrAway, name)
		}
		return use(nil, 0)
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	return use(insistent{file}, size)
}

// insistent tries a read again that has failed quickly. One failure would hide a patch, or all after it.
type insistent struct{ file io.ReaderAt }

func (f insistent) ReadAt(b []byte, at int64) (n int, err error) {
	const mostTries = 8
	for tries, began := 1, time.Now(); ; tries++ {
		if n, err = f.file.ReadAt(b, at); err == nil || errors.Is(err, io.EOF) || tries == mostTries || time.Since(began) > time.Second {
			return n, err
		}
	}
}

// view calls use with a file as it is shown.
func (d *Folder) view(name string, use func(*io.SectionReader) error) error {
	patches := d.waitingFor(name) // first, since they may be written meanwhile
	return d.onDisk(name, func(file io.ReaderAt, size int64) error {
		if len(patches) == 0 {
			return use(io.NewSectionReader(file, 0, size))
		}
		return use(apply(file, size, patches))
	})
}

// shown is a file that was opened for reading while it had patches. It may yet get more, or be made.
type shown struct {
	folder *Folder
	name   string
}

var _ vfs.File = shown{}

func (f shown) ReadAt(b []byte, at int64) (n int, _ error) {
	err := f.folder.view(f.name, func(file *io.SectionReader) (err error) { n, err = file.ReadAt(b, at); return err })
	return n, err
}

func (f shown) Size() (size int64, _ error) {
	err := f.folder.view(f.name, func(file *io.SectionReader) error { size = file.Size(); return nil })
	return size, err
}

func (shown) WriteAt([]byte, int64) (int, error) { return 0, fs.ErrPermission }
func (shown) Truncate(int64) error               { return fs.ErrPermission }
func (shown) Sync() error                        { return nil }
func (shown) Close() error                       { return nil }

// patchesOnly shows nothing of a file but its patches.
type patchesOnly struct {
	vfs.Folder
	patches map[string]format.Patches
}

func (d patchesOnly) Read(name string) (vfs.File, error) {
	return fixed{contents: apply(nil, 0, d.patches[name])}, nil
}

type fixed struct {
	shown
	contents *io.SectionReader
}

func (f fixed) ReadAt(b []byte, at int64) (int, error) { return f.contents.ReadAt(b, at) }
func (f fixed) Size() (int64, error)                   { return f.contents.Size(), nil }
