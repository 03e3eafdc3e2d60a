package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/vfs"
)

func newBackupCommand() *cobra.Command {
	return folderCommand(&cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a node's data folder into one file, even while it runs",
		Long: `Copy a node's data folder into one file: its messages, its key and its settings.

The node may be running. The file has the node's secret key, so keep it as safe as the node.
An earlier backup of that name is replaced once the new one is whole, unless it has a key or
own messages that the folder lacks. "-" is standard output.`,
		Example: `  floodlight backup /media/stick/desk.zip
  sudo floodlight backup --data /var/lib/floodlight desk.zip`,
		Args: cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, dir string, args []string) (err error) {
		var made backup.Summary
		switch info, _ := os.Stdout.Stat(); {
		case !backup.HasData(dir):
			return fmt.Errorf("no node has used %s\nName the node's folder with --data", dir)
		case args[0] != "-":
			made, err = backUpTo(cmd.Context(), args[0], dir)
		case info != nil && info.Mode()&os.ModeCharDevice != 0:
			return usageErrorf("a backup is no text; name a file, or send it to a pipe")
		default:
			made, err = backup.Write(cmd.Context(), cmd.OutOrStdout(), dir)
		}
		if err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		cmd.PrintErrf("Backed up %s: %d files, %s.\n", dir, made.Files, humanize.Bytes(uint64(made.Bytes)))
		if len(made.Unread) > 0 {
			return fmt.Errorf("the backup lacks parts of %s, which the disk could not read\nKeep your earlier backups, and replace the disk", strings.Join(made.Unread, ", "))
		} else if identity.In(dir) == nil {
			return fmt.Errorf("the backup has only messages and settings: %w\nStop the node, and restore an earlier backup", backup.ErrNoKey)
		}
		return nil
	})
}

func backUpTo(ctx context.Context, path, dir string) (made backup.Summary, err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := checkDestination(path, dir); err != nil {
		return made, err
	}
	removeDrafts(path)
	draft, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+vfs.DraftSuffix)
	if err != nil {
		return made, fmt.Errorf("cannot write in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	defer os.Remove(draft.Name())
	vfs.Hold(draft)
	made, err = backup.Write(ctx, draft, dir)
	if err == nil {
		err = draft.Sync()
	}
	if err = errors.Join(err, draft.Close()); vfs.IsFull(err) {
		return made, fmt.Errorf("there is no room for it in %s", filepath.Dir(path))
	} else if err != nil {
		return made, err
	}
	if info, err := os.Stat(path); err == nil && info.Size() > 0 && len(made.Unread) > 0 {
		return made, fmt.Errorf("%s stays, since the disk could not read all of %s\nChoose another name to save the rest", path, strings.Join(made.Unread, ", "))
	}
	if err := checkReplacement(path, draft.Name()); err != nil {
		return made, fmt.Errorf("%s stays, since %w\nRestore it first, or choose another name", path, err)
	}
	return made, errors.Join(os.Rename(draft.Name(), path), vfs.SyncDir(filepath.Dir(path)))
}

// removeDrafts frees the room that backups to a path took before they were killed.
func removeDrafts(path string) {
	isDraft := regexp.MustCompile(`^\.\d+` + regexp.QuoteMeta(vfs.DraftSuffix) + `$`).MatchString
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if ending, beside := strings.CutPrefix(entry.Name(), filepath.Base(path)); beside && isDraft(ending) && !vfs.Held(os.Open(path+ending)) {
			_ = os.Remove(path + ending) // or else the backup may find no room, and says so
		}
	}
}

func checkDestination(path, dir string) error {
	folder, err := os.Stat(dir)
	if err != nil {
		return err
	}
	for up, _ := filepath.Abs(path); up != filepath.Dir(up); up = filepath.Dir(up) {
		if info, err := os.Stat(up); err == nil && os.SameFile(info, folder) {
			return fmt.Errorf("%s is in the data folder; put it on another disk", path)
		}
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() && info.Size() == 0 {
		return nil
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a file; name one, such as floodlight.zip", path)
	}
	err = withArchive(path, func(*backup.Archive) error { return nil })
	if errors.Is(err, backup.ErrForeign) {
		return fmt.Errorf("%s exists and is not a backup; choose another name", path)
	}
	return nil
}

// checkReplacement fails if the file at a path may be a better backup than a draft.
func checkReplacement(path, draft string) error {
	err := withArchive(path, func(earlier *backup.Archive) error {
		return withArchive(draft, func(later *backup.Archive) error { return later.MayReplace(earlier) })
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, backup.ErrCutOff) {
		return withArchive(draft, func(*backup.Archive) error { return nil })
	}
	return err
}

func withArchive(path string, use func(*backup.Archive) error) error {
	if info, err := os.Stat(path); path == "-" || err == nil && !info.Mode().IsRegular() {
		return errors.New("it must be a file that floodlight backup has made")
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	archive, err := backup.Open(file, info.Size())
	if err != nil {
		return err
	}
	return use(archive)
}
