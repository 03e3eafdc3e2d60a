package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/refuge"
)

// withPatches adds what a node has saved inside its reserve, since the disk had no room for that in its files.
func withPatches(dir string, files []*source) ([]*source, error) {
	reserve := &source{name: format.ReserveName}
	file, err := os.Open(filepath.Join(dir, reserve.name))
	if err == nil {
		defer file.Close()
		reserve.info, err = file.Stat()
	}
	if errors.Is(err, fs.ErrNotExist) || reserve.excuses(err) {
		return files, nil
	} else if err != nil {
		return files, err
	}
	all, _, _ := format.ReadRow(salvaged{file, &reserve.unread}, reserve.info.Size()) // which gives zeros for an error
	patches := refuge.ByFile(all)
	for _, name := range slices.Sorted(maps.Keys(patches)) {
		if at := slices.IndexFunc(files, func(f *source) bool { return f.name == name }); at >= 0 {
			files[at].patches = patches[name]
		} else if whole := refuge.Apply(bytes.NewReader(nil), 0, patches[name]); whole != nil {
			files = append(files, &source{name: name, info: reserve.info, parked: whole})
		}
	}
	return files, nil
}

// contents needs the file to be open, unless it is only in the reserve.
func (f *source) contents() io.Reader {
	if f.name == format.SpareHeadName { // a backup has no reserve, so earlier releases may read it
		head, _ := io.ReadAll(f.patched()) // which gives zeros for an error
		return bytes.NewReader(format.Fenced(head, false))
	}
	return f.patched()
}

func (f *source) patched() io.Reader {
	if f.parked != nil {
		return f.parked
	}
	file := salvaged{f.file, &f.unread}
	if patched := refuge.Apply(file, f.info.Size(), f.patches); patched != nil {
		return patched
	}
	return io.NewSectionReader(file, 0, f.info.Size())
}

// hasParkedOwn reports whether the folder's reserve has any of its node's own messages.
func (r *restore) hasParkedOwn() bool {
	reserve := r.ours(format.ReserveName)
	patches, _, _ := format.ReadRow(bytes.NewReader(reserve), int64(len(reserve))) // which is in memory
	return slices.ContainsFunc(patches, func(p format.Patch) bool {
		name, ok := format.ParseName(p.Name)
		return ok && name.Shelf == format.Own && len(p.Data) > 0
	})
}
