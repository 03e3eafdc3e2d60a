package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// ReplacedSuffix is added to the name of a setting or a key that a restore has replaced.
	ReplacedSuffix = ".before-restore"
	stageName      = format.StageName
)

// phase orders the steps. Each is durable before the next begins.
type phase int

const (
	saving  phase = iota // what is about to be replaced
	setting              // before the key, so that a second try does not take another node's settings for later ones
	keying               // before any message, so that a second try knows whose those are
	filling
	heading // last, since the head says which of the other files count
	phases
)

// step gives one name of the folder new contents.
type step struct {
	name     string
	bytes    int64
	modified time.Time            // or zero for the present
	write    func(*os.File) error // nil if the name is only to be freed
	asideAs  string               // the name that the folder's file takes first, if any
}

func (r *restore) add(in phase, s step) { r.steps[in] = append(r.steps[in], s) }

func writing(name string, data []byte) step {
	return step{name: name, bytes: int64(len(data)), write: func(f *os.File) error { return vfs.Bytes(data)(f) }}
}

func extracting(ctx context.Context, f *zip.File) step {
	return step{name: f.Name, bytes: int64(f.UncompressedSize64), modified: f.Modified, write: func(to *os.File) error { return extract(ctx, to, f) }}
}

// take is add for one of the backup's files.
func (r *restore) take(in phase, s step) {
	r.add(in, s)
	r.done.Files++
}

// asideName finds the name under which a file stays, and spares what an earlier restore has set aside.
func (r *restore) asideName(name string) string {
	aside := name + ReplacedSuffix
	for n := 2; exists(r.path(aside)) && (r.unread(aside) || r.unread(name) || !bytes.Equal(r.ours(aside), r.ours(name))); n++ {
		aside = fmt.Sprintf("%s%s.%d", name, ReplacedSuffix, n)
	}
	r.done.SetAside[name] = aside
	return aside
}

// neededBytes is the room that some steps take.
func neededBytes(steps ...step) (needed int64) {
	const blockBytes = 4 << 10
	for _, s := range steps {
		needed += (s.bytes/blockBytes + 1) * blockBytes
	}
	return needed
}

// carryOut changes no name until every file has been written and checked.
func (r *restore) carryOut() error {
	all, stages, staged := slices.Concat(r.steps[:]...), map[string]bool{}, map[string]string{}
	defer func() {
		for dir := range stages {
			_ = os.RemoveAll(dir) // or else the next restore does
		}
	}()
	for i, s := range all {
		if s.write == nil {
			continue
		}
		dir := filepath.Dir(r.path(s.name)) // which may be a link to another disk
		for !exists(dir) {
			dir = filepath.Dir(dir)
		}
		if dir = filepath.Join(dir, stageName); !stages[dir] {
			if stages[dir] = true; os.RemoveAll(dir) != nil || os.Mkdir(dir, 0o700) != nil {
				return fmt.Errorf("cannot write in %s", filepath.Dir(dir))
			}
		}
		staged[s.name] = filepath.Join(dir, fmt.Sprint(i))
		if err := r.stage(s, staged[s.name]); err != nil {
			return err
		}
	}
	for _, s := range all {
		if err := vfs.MakeDir(filepath.Dir(r.path(s.name))); err != nil {
			return err
		}
	}
	err := r.owner.takeAll(r.dir)
	for in := saving; in < phases && err == nil; in++ {
		err = r.place(r.steps[in], staged)
	}
	return err
}

func (r *restore) stage(s step, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = s.write(file); err == nil {
		_ = os.Chtimes(path, time.Time{}, s.modified) // not every file system keeps one
		err = r.owner.take(file)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func (r *restore) place(steps []step, staged map[string]string) (err error) {
	dirs := map[string]bool{}
	for _, s := range steps {
		if err == nil && s.write == nil {
			_ = os.Chtimes(r.path(s.name), time.Time{}, s.modified) // not every file system keeps one
		}
		if dirs[filepath.Dir(r.path(s.name))] = true; err == nil && s.asideAs != "" {
			err = os.Rename(r.path(s.name), r.path(s.asideAs))
		}
		if err == nil && s.write != nil {
			err = os.Rename(staged[s.name], r.path(s.name))
		}
	}
	for dir := range dirs {
		err = errors.Join(err, vfs.SyncDir(dir))
	}
	return err
}

// beginsWith reports whether a file of the folder's has all the bytes of the backup's, and no more unless it may grow.
func (r *restore) beginsWith(ctx context.Context, f *zip.File, mayGrow bool) bool {
	file, err := os.Open(r.path(f.Name))
	if err != nil {
		return false
	}
	defer file.Close()
	sum, compared := crc32.NewIEEE(), int64(f.UncompressedSize64)
	if !mayGrow {
		compared++
	}
	read, err := copyAll(ctx, sum, io.LimitReader(file, compared))
	return err == nil && uint64(read) == f.UncompressedSize64 && sum.Sum32() == f.CRC32
}
