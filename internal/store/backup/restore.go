package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"floodlight.example/floodlight/internal/store/upgrade"
	"floodlight.example/floodlight/internal/store/vfs"
)

// ErrUnread says that a restore would have written over messages or a key that it cannot read.
var ErrUnread = errors.New("the folder has a file that cannot be read")

// Options may be left zero.
type Options struct {
	// OtherNode lets a folder whose node has sent messages take another key.
	OtherNode bool
	// Revoke is asked about each setting that the same node has changed since the backup.
	Revoke Revoker
	// RevokeAtOther is asked instead about each that the folder has changed under another key.
	RevokeAtOther Revoker
}

// Result says what a restore has done.
type Result struct {
	Files    int               // of the backup's, that the folder lacked or had otherwise
	SetAside map[string]string // the new names of the settings and the key that no longer count, by their old ones
	Revoked  []string          // what Options.Revoke has kept out
	Unread   []string          // settings that could not be asked what they had revoked
	KeptKey  bool              // the node has since left the backup's key to a copy, and goes on with its own
	LeftOut  int               // files older than all the folder's, for which the disk had no room
	Unended  int               // and those that it has left out, since the folder has given up what came after them
}

// restore is one call of Restore.
type restore struct {
	*Archive
	Options
	dir    string
	folder vfs.Folder
	sizes  map[string]int64
	bad    vfs.Unlisted // files with bad inodes, whose names can be neither used nor freed
	owner  *owner

	sameNode bool // the backup is the folder's own, or has its key
	itsPast  bool // it is of this very folder, which has not been rolled back since
	steps    [phases][]step
	oldest   []step // which it can do without
	done     Result
}

// Restore adds the backup's files to a folder, which it makes if need be, and deletes no message that
// is there. If the two histories have parted, the next start takes the folder's messages into the
// backup's. A refusal changes nothing, and a restore that is cut short can be repeated.
func (a *Archive) Restore(ctx context.Context, dir string, opts Options) (Result, error) {
	folder, err := vfs.Lock(dir)
	if err != nil {
		return Result{}, err
	}
	defer folder.Close()
	return a.restoreIn(ctx, folder, dir, opts)
}

func (a *Archive) restoreIn(ctx context.Context, folder vfs.Folder, dir string, opts Options) (Result, error) {
	r := &restore{Archive: a, Options: opts, dir: dir, folder: folder, owner: ownerOf(dir), done: Result{SetAside: map[string]string{}}}
	if err := r.owner.takeAll(dir); err != nil {
		return Result{}, err
	}
	if err := cmp.Or(r.plan(ctx), a.file.failure); err != nil {
		return Result{}, err
	}
	return r.done, r.carryOut()
}

func (r *restore) plan(ctx context.Context) error {
	if err := r.list(); err != nil {
		return err
	}
	if _, unfinished := r.sizes[upgrade.PlanName]; unfinished && r.small(upgrade.PlanName) == nil {
		return errors.New("the folder's upgrade is unfinished; start its node first, with room on the disk")
	}
	if err := r.planKey(); err != nil {
		return err
	}
	if err := os.RemoveAll(r.path(stageName)); err != nil {
		return err
	}
	r.planHistory(ctx)
	r.planSettings(ctx)
	if err := r.avoidBadInodes(); err != nil {
		return err
	}
	return r.fit()
}

func (r *restore) path(name string) string { return filepath.Join(r.dir, name) }

// ours is nil for a file of the folder's that is absent, or cannot be read.
func (r *restore) ours(name string) []byte {
	data, err := os.ReadFile(r.path(name))
	if err != nil {
		return nil
	}
	return data
}

// unread reports whether the folder has a file that cannot be read. It may be sound, so nothing is written over it.
func (r *restore) unread(name string) bool { return exists(r.path(name)) && r.ours(name) == nil }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
