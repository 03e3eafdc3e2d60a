package backup

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/upgrade"
)

// Reasons why a file cannot be restored.
var (
	ErrForeign = errors.New("it was not made by floodlight backup")
	ErrCutOff  = errors.New("it is cut off or damaged")
)

// Archive is a backup that has been opened.
type Archive struct {
	Summary
	file  *watched
	files *zip.Reader
}

// watched notes a failure of the backup's disk, after which a file that seemed absent or damaged may be neither.
type watched struct {
	io.ReaderAt
	failure error
}

func (w *watched) ReadAt(b []byte, at int64) (int, error) {
	n, err := w.ReaderAt.ReadAt(b, at)
	if _, ofDisk := errors.AsType[*fs.PathError](err); ofDisk {
		w.failure = err
	}
	return n, err
}

// Open reads a backup's list of files.
func Open(from io.ReaderAt, size int64) (*Archive, error) {
	file := &watched{ReaderAt: from}
	files, err := zip.NewReader(file, size)
	if _, unread := errors.AsType[*fs.PathError](err); unread {
		return nil, err
	} else if err != nil {
		start, _ := io.ReadAll(io.NewSectionReader(file, 0, 4))
		if string(start) == "PK\x03\x04"[:len(start)] {
			return nil, ErrCutOff
		}
		return nil, ErrForeign
	}
	a := &Archive{file: file, files: files}
	made, marked := strings.CutPrefix(files.Comment, comment)
	made, sum, _ := strings.Cut(made, ", ")
	if a.Made, err = time.Parse(time.RFC3339, made); err != nil || !marked {
		return nil, ErrForeign
	}
	seen := map[string]bool{}
	var names []string
	for _, f := range files.File {
		names = append(names, f.Name)
		_, err := filepath.Localize(f.Name)
		if err != nil || !belongs(f.Name) || seen[f.Name] || !f.Mode().IsRegular() || f.UncompressedSize64 > uint64(size) {
			return nil, fmt.Errorf("%w: it has %.80q", ErrForeign, f.Name)
		}
		seen[f.Name], a.Files, a.Bytes = true, a.Files+1, a.Bytes+int64(f.UncompressedSize64)
	}
	if _, _, err := format.ParseSmall(a.small(format.SpareHeadName), format.HeadMagic); errors.Is(err, format.ErrNewer) {
		return nil, err
	}
	if sum != sumOf(names) {
		return nil, fmt.Errorf("%w, in its list of files", ErrCutOff)
	}
	// These decide what a restore leaves out, so damage to one must not pass for its absence.
	for _, f := range files.File {
		if isHead(f.Name) || goesWithKey(f.Name) || f.Name == upgrade.PlanName {
			if err := extract(context.Background(), io.Discard, f); err != nil {
				return nil, err
			}
		}
	}
	return a, nil
}

// origin is originOf the folder that was backed up, or empty if an earlier release did that.
func (a *Archive) origin() string {
	for _, f := range a.files.File {
		if f.Name == format.HeadName {
			return f.Comment
		}
	}
	return ""
}

// MadeElsewhere reports whether the backup is known to be of another folder than this very one.
func (a *Archive) MadeElsewhere(dir string) bool {
	return a.origin() != "" && a.origin() != originOf(dir)
}

// small is nil for a file that is absent.
func (a *Archive) small(name string) []byte {
	data, _ := fs.ReadFile(a.files, name)
	return data
}

// Check reads all of the backup, and sees that it has a key.
func (a *Archive) Check(ctx context.Context) error {
	for _, f := range a.files.File {
		if err := extract(ctx, io.Discard, f); err != nil {
			return err
		}
	}
	if a.Key() == nil {
		return ErrNoKey
	}
	return nil
}

func extract(ctx context.Context, w io.Writer, f *zip.File) error {
	r, err := f.Open()
	if err == nil {
		defer r.Close()
		_, err = copyAll(ctx, w, r)
	}
	if _, ofDisk := errors.AsType[*fs.PathError](err); err != nil && !ofDisk && ctx.Err() == nil {
		return fmt.Errorf("%w, in %s", ErrCutOff, f.Name)
	}
	return err
}
