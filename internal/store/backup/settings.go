package backup

import (
	"archive/zip"
	"bytes"
	"context"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/released"
)

// settingFolders have the files that stop counting if the backup lacks them.
var settingFolders = []string{"trust", "station", secretsFolder}

// secretsFolder has what a node makes for itself, and what printed sheets rest on.
const secretsFolder = "https"

// Revoker takes out of a backup's setting the powers that the folder's later one has withdrawn, and names them.
type Revoker func(name string, backedUp, later []byte) (kept []byte, revoked []string)

func isSetting(name string) bool {
	_, isRecords := format.ParseName(name)
	return !isRecords && !pack.IsName(name) && !isHead(name) && !goesWithKey(name) && !released.IsData(name)
}

// planSettings makes the settings the backup's, absent ones too.
func (r *restore) planSettings(ctx context.Context) {
	backedUp := map[string]bool{}
	for _, f := range r.files.File {
		wasSetAside := strings.Contains(f.Name, ReplacedSuffix)
		if backedUp[f.Name] = true; isSetting(f.Name) && !wasSetAside && !r.beginsWith(ctx, f, false) {
			r.planSetting(ctx, f)
		}
	}
	for _, dir := range settingFolders {
		if dir == secretsFolder && r.sameNode {
			continue
		}
		files, _ := list(r.dir, dir) // there may be none
		for _, f := range files {
			if !backedUp[f.name] && path.Base(f.name) != "lock" && !strings.Contains(f.name, ReplacedSuffix) {
				r.add(filling, step{name: f.name, asideAs: r.asideName(f.name)})
			}
		}
	}
	taken := slices.Collect(maps.Values(r.done.SetAside))
	for _, f := range r.files.File {
		if strings.Contains(f.Name, ReplacedSuffix) && isSetting(f.Name) && !exists(r.path(f.Name)) && !slices.Contains(taken, f.Name) {
			r.take(filling, extracting(ctx, f))
		}
	}
}

func (r *restore) planSetting(ctx context.Context, f *zip.File) {
	s, had := extracting(ctx, f), r.ours(f.Name)
	if changed := r.changed(f.Name); r.sameNode && r.Revoke != nil && had != nil && changed.After(r.Made) && extract(ctx, io.Discard, f) == nil {
		if kept, revoked := r.Revoke(f.Name, r.small(f.Name), had); len(revoked) > 0 {
			if r.done.Revoked = append(r.done.Revoked, revoked...); bytes.Equal(kept, had) {
				return
			}
			s = writing(f.Name, kept)
			s.modified = changed // so that the next restore sees it too
		}
	}
	if had != nil { // by a copy, so that the node is never without it
		r.add(saving, writing(r.asideName(f.Name), had))
	} else if exists(r.path(f.Name)) {
		s.asideAs = r.asideName(f.Name)
	}
	r.take(filling, s)
}

// changed is when a setting was last written. A restored one has the time that it had in its backup.
func (r *restore) changed(name string) (at time.Time) {
	if info, err := os.Stat(r.path(name)); err == nil {
		at = info.ModTime()
	}
	return at
}
