// Package backup copies a data folder into one file, and back.
//
// A backup is a ZIP archive of the folder's files, which are not compressed. So it shows if it is cut
// off or damaged, and any system can open it.
package backup

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/upgrade"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/whereabouts"
)

// comment marks an archive as a backup, and is followed by its time and by sumOf its names.
const comment = "Floodlight backup, "

// originOf tells a folder from every other, even from those that have been restored from it. It is empty if the system cannot.
func originOf(dir string) string {
	life := whereabouts.Life(filepath.Join(dir, identity.Name))
	if life == [8]byte{} {
		return ""
	}
	place := whereabouts.Of(dir)
	return fmt.Sprintf("%x%x%x", life, place.Machine, place.Cards[0])
}

// sumOf guards the list of files, which ZIP's own checksums leave out.
func sumOf(names []string) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(strings.Join(names, "\x00"))))
}

// Summary describes a backup.
type Summary struct {
	Made  time.Time
	Files int
	Bytes int64
	// Unread names the files that it lacks, or in which zeros stand for what the disk could not give. Only Write sets it.
	Unread []string
}

// Write makes a backup of a folder as it is at one moment. A node may be running there, and is not held up.
func Write(ctx context.Context, w io.Writer, dir string) (Summary, error) {
	progress := upgradeProgress(dir)
	files, err := snapshot(dir)
	defer closeAll(files)
	if err != nil {
		return Summary{}, err
	}
	archive, made := zip.NewWriter(w), Summary{Made: time.Now().Truncate(time.Second)}
	var names []string
	for _, f := range files {
		if f.lost {
			made.Unread = append(made.Unread, f.name)
			continue
		} else if _, err := filepath.Localize(f.name); err != nil {
			return Summary{}, fmt.Errorf("the name %q is not UTF-8; rename that file, or move it out of the folder", f.name)
		}
		names = append(names, f.name)
		bytes, err := f.addTo(ctx, archive, dir)
		if err != nil {
			return Summary{}, err
		}
		if made.Files, made.Bytes = made.Files+1, made.Bytes+bytes; f.unread {
			made.Unread = append(made.Unread, f.name)
		}
	}
	if upgradeProgress(dir) != progress {
		return Summary{}, errors.New("the folder is being upgraded; try again in a minute")
	}
	if wasThinned(dir, files) {
		return Summary{}, errors.New("a node of an earlier release is making room in the folder; stop it first")
	}
	mark := comment + made.Made.UTC().Format(time.RFC3339) + ", " + sumOf(names)
	return made, errors.Join(archive.SetComment(mark), archive.Close())
}

// upgradeProgress changes with each step of an upgrade, which alone takes bytes out of a file that is open.
func upgradeProgress(dir string) (progress int) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), upgrade.DonePrefix) || entry.Name() == upgrade.PlanName {
			progress++
		}
	}
	if !exists(filepath.Join(dir, format.HeadName)) {
		return -1
	}
	return progress
}

// wasThinned reports whether a node of an earlier release has given up messages since its files were listed. It
// moves those that it keeps, and cuts files short though they are open.
func wasThinned(dir string, files []*source) bool {
	return slices.ContainsFunc(files, func(f *source) bool {
		if !released.IsData(f.name) || f.name == "runs" || f.lost {
			return false
		}
		now, err := os.Stat(filepath.Join(dir, f.name))
		return err != nil || !os.SameFile(now, f.info) || now.Size() < f.info.Size()
	})
}

// source is one file of a folder.
type source struct {
	name string
	info fs.FileInfo
	file *os.File // which keeps its bytes if the node deletes it; nil if it is opened only in its turn

	unread bool // some of it could not be read
	lost   bool // it cannot even be opened, so it has no info
}

// excuses reports whether a backup must do without a file, as when its inode is damaged. It cannot without a setting,
// which a restore would then take away.
func (f *source) excuses(err error) bool {
	passing := []error{fs.ErrNotExist, fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	f.lost = err != nil && !isSetting(f.name) && !slices.ContainsFunc(passing, func(e error) bool { return errors.Is(err, e) })
	return f.lost
}

func (f *source) close() {
	if f.file != nil {
		_ = f.file.Close() // it was only read
		f.file = nil
	}
}

func closeAll(files []*source) {
	for _, f := range files {
		f.close()
	}
}

func (f *source) addTo(ctx context.Context, archive *zip.Writer, dir string) (bytes int64, err error) {
	if f.file == nil {
		if f.file, err = os.Open(filepath.Join(dir, f.name)); err != nil {
			return 0, err
		}
	}
	defer f.close()
	header := &zip.FileHeader{Name: f.name, Modified: f.info.ModTime()}
	if header.SetMode(0o600); f.name == format.HeadName {
		header.Comment = originOf(dir)
	}
	w, err := archive.CreateHeader(header)
	if err == nil {
		bytes, err = copyAll(ctx, w, io.NewSectionReader(salvaged{f.file, &f.unread}, 0, f.info.Size()))
	}
	return bytes, err
}

// copyAll is io.Copy that can be interrupted.
func copyAll(ctx context.Context, w io.Writer, r io.Reader) (bytes int64, _ error) {
	for ctx.Err() == nil {
		n, err := io.CopyN(w, r, 1<<20)
		if bytes += n; errors.Is(err, io.EOF) {
			return bytes, nil
		} else if err != nil {
			return bytes, err
		}
	}
	return bytes, ctx.Err()
}

// belongs reports whether a file or folder is worth a copy.
func belongs(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	return !slices.Contains([]string{"lock", format.RestoredName, "cache", "lost+found"}, top) &&
		!strings.HasSuffix(top, vfs.DraftSuffix) && !strings.HasSuffix(name, vfs.DraftSuffix) &&
		!strings.HasPrefix(top, ".") && !released.IsDerived(name)
}

// snapshot opens the files, until no new one has come meanwhile. A node only adds to a file, and
// deletes one only after making all that must outlive it, so they are then what a kill would leave.
func snapshot(dir string) (files []*source, err error) {
	const tries = 200
	for range tries {
		closeAll(files)
		if files, err = list(dir, "."); err == nil {
			err = hold(dir, files)
		}
		var later []*source
		if err == nil {
			later, err = list(dir, ".")
		}
		if err == nil && slices.EqualFunc(files, later, func(a, b *source) bool { return a.name == b.name }) {
			for i, f := range files {
				if f.info, f.lost = later[i].info, f.lost || later[i].lost; f.file != nil && err == nil {
					f.info, err = f.file.Stat()
				}
			}
			return files, err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return files, err
		}
	}
	if err == nil {
		err = errors.New("the folder's files change too fast to be listed; stop its node first")
	}
	return files, err
}

// list follows links, since a file may have been moved to another disk. Beside an error it gives all the other files.
func list(dir, under string) (files []*source, _ error) {
	entries, failed := os.ReadDir(filepath.Join(dir, under))
	for _, entry := range entries {
		f := &source{name: path.Join(under, entry.Name())}
		if !belongs(f.name) || strings.HasPrefix(entry.Name(), ".") { // such as an editor's lock
			continue
		}
		var err error
		switch f.info, err = os.Stat(filepath.Join(dir, f.name)); {
		case errors.Is(err, fs.ErrNotExist) && entry.Type() == fs.ModeSymlink:
			err = fmt.Errorf("%s is a link to nothing; mount the disk that it leads to, or delete it", f.name)
		case f.excuses(err):
			files, err = append(files, f), nil
		case err != nil:
		case f.info.Mode().IsRegular():
			files = append(files, f)
		case f.info.IsDir():
			var inner []*source
			inner, err = list(dir, f.name)
			files = append(files, inner...)
		}
		failed = cmp.Or(failed, err)
	}
	return files, failed
}

func hold(dir string, files []*source) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for i, f := range files {
		if f.lost || path.Base(f.name) == "lock" {
			continue
		}
		// On Windows, only a file that is opened this way can still be deleted.
		if f.file, err = root.Open(f.name); err != nil {
			f.file, err = os.Open(filepath.Join(dir, f.name))
		}
		switch {
		case errors.Is(err, syscall.EMFILE): // a folder of that size is rarely full, and so deletes little
			closeAll(files[max(i-16, 0):i])
			return nil
		case err == nil:
			vfs.Hold(f.file)
		case !f.excuses(err):
			return fmt.Errorf("read the folder: %w", err)
		}
	}
	return nil
}

// HasData reports whether a folder has any file of a node's, however much else it has lost.
func HasData(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		_, isRecords := format.ParseName(entry.Name())
		return isRecords || ownlog.IsName(entry.Name()) || entry.Name() == format.SpareHeadName || entry.Name() == identity.Name
	})
}

// MayRestoreTo is also true of a folder in which a restore has been begun.
func MayRestoreTo(dir string) bool { return HasData(dir) || exists(filepath.Join(dir, "lock")) }
