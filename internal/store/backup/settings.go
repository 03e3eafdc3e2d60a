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
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/released"
)

// settingFolders have the files that stop counting if the backup lacks them.
var settingFolders = []string{"trust", "station", secretsFolder}

// secretsFolder has what a node makes for itself, and what printed sheets rest on.
const secretsFolder = "https"

// namesFile has the names under which a retried call may have been saved. Like those calls, it is not taken back.
const namesFile = "station/names.json"

// records only ever get more lines, so a restore keeps those of both sides.
var records = []string{"callers", knownFile}

// knownFile has, among other lines, the exact date of each list of keys that the folder has had.
const knownFile = "trust/known.txt"

// Revoker takes out of a backup's setting the powers that the folder's later one has withdrawn, and names them.
// That is nil for a secret that has been deleted.
type Revoker func(name string, backedUp, later []byte) (kept []byte, revoked []string)

func isSetting(name string) bool {
	_, isRecords := format.ParseName(name)
	return !isRecords && !ownlog.IsName(name) && !isHead(name) && !goesWithKey(name) && !released.IsData(name)
}

// planSettings makes the settings the backup's, absent ones too.
func (r *restore) planSettings(ctx context.Context) {
	backedUp := map[string]bool{}
	for _, f := range r.files.File {
		wasSetAside := strings.Contains(f.Name, ReplacedSuffix)
		if backedUp[f.Name] = true; slices.Contains(records, f.Name) && r.ours(f.Name) != nil {
			r.planRecord(ctx, f)
		} else if isSetting(f.Name) && !wasSetAside && !r.beginsWith(ctx, f, false) {
			r.planSetting(ctx, f)
		}
	}
	for _, dir := range settingFolders {
		files, _ := list(r.dir, dir) // there may be none
		for _, f := range files {
			stays := path.Base(f.name) == "lock" || f.name == namesFile || slices.Contains(records, f.name) ||
				strings.Contains(f.name, ReplacedSuffix) || dir == secretsFolder && r.sameNode && !r.wasDeletedThere(f)
			if !backedUp[f.name] && !stays {
				r.add(setting, step{name: f.name, asideAs: r.asideName(f.name), modified: r.asideDate(f.name)})
			}
		}
	}
	taken := slices.Collect(maps.Values(r.done.SetAside))
	for _, f := range r.files.File {
		if strings.Contains(f.Name, ReplacedSuffix) && isSetting(f.Name) && !exists(r.path(f.Name)) && !slices.Contains(taken, f.Name) {
			r.take(setting, extracting(ctx, f))
		}
	}
}

// wasDeletedThere reports whether a secret that the backup lacks is a token which its folder had before.
func (r *restore) wasDeletedThere(f *source) bool {
	served := slices.ContainsFunc(r.files.File, func(f *zip.File) bool { return path.Dir(f.Name) == secretsFolder })
	return served && !r.itsPast && path.Ext(f.name) == ".token" && f.info.ModTime().Before(r.Made)
}

func (r *restore) planRecord(ctx context.Context, f *zip.File) {
	s, had := extracting(ctx, f), r.ours(f.Name)
	lines := map[string]bool{"": true}
	for line := range strings.SplitSeq(string(had), "\n") {
		lines[line] = true
	}
	all := had
	for line := range strings.SplitSeq(string(r.small(f.Name)), "\n") {
		if !lines[line] {
			all = append(all, "\n"+line...)
		}
	}
	if extract(ctx, io.Discard, f) != nil { // so that the restore fails
		r.take(setting, s)
	} else if len(all) > len(had) {
		r.take(setting, writing(f.Name, all))
	}
}

// editedSince reports whether this very folder has changed a setting since the backup, though a clock that was set
// back has dated that earlier. A date of whole seconds is a restore's, and damage leaves the date as it was.
// A date that the backup knows is of an older file, which has been put back.
func (r *restore) editedSince(f *zip.File) bool {
	info, err := os.Stat(r.path(f.Name))
	return r.itsPast && err == nil && info.ModTime().Nanosecond() != 0 && !info.ModTime().After(r.Made) &&
		info.ModTime().Unix() != f.Modified.Unix() && r.ours(f.Name) != nil &&
		!bytes.Contains(r.small(knownFile), []byte(info.ModTime().UTC().Format(time.RFC3339Nano)))
}

func (r *restore) planSetting(ctx context.Context, f *zip.File) {
	s, had := extracting(ctx, f), r.ours(f.Name)
	later, changed := r.latest(f.Name)
	edited := r.editedSince(f)
	if edited {
		later, changed = had, r.Made.Add(2*time.Second) // FAT keeps only even seconds
	}
	if !r.sameNode && later != nil && changed.Nanosecond() == 0 { // a restore put it here, and what that dropped was not revoked
		later = slices.Concat(later, r.displaced(f.Name))
	}
	isLater := changed.After(r.Made) || later != nil && changed.Sub(f.Modified) >= time.Second // a backup's dates are whole seconds
	if r.sameNode && isLater && f.Name == namesFile && had != nil {
		return
	} else if revoke := r.revoker(); revoke != nil && isLater && extract(ctx, io.Discard, f) == nil {
		if kept, revoked := revoke(f.Name, r.small(f.Name), later); len(revoked) > 0 {
			if r.done.Revoked = append(r.done.Revoked, revoked...); bytes.Equal(kept, had) {
				return
			}
			s = writing(f.Name, kept)
			if s.modified = f.Modified; !r.sameNode { // what is set aside will say nothing to the next restore
				s.modified = changed
			}
		}
	}
	if had != nil { // by a copy, so that the node is never without it
		aside := writing(r.asideName(f.Name), had)
		if aside.modified = r.asideDate(f.Name); edited {
			aside.modified = changed
		}
		if info, err := os.Stat(r.path(aside.name)); err == nil && info.ModTime().After(aside.modified) { // it has the same bytes
			aside.modified = info.ModTime()
		}
		r.add(saving, aside)
	} else if exists(r.path(f.Name)) {
		s.asideAs, r.done.Unread = r.asideName(f.Name), append(r.done.Unread, f.Name)
	}
	if path.Dir(f.Name) == "station" && f.Name != namesFile { // or a node that starts after a power cut would be that station, under another key
		r.take(filling, s)
	} else {
		r.take(setting, s)
	}
}

func (r *restore) revoker() Revoker {
	if r.sameNode {
		return r.Revoke
	}
	return r.RevokeAtOther
}

// asideDate is the date of a setting once it is set aside. Another node's says nothing of what this one has
// revoked, so it is older than any backup.
func (r *restore) asideDate(name string) time.Time {
	if info, err := os.Stat(r.path(name)); err == nil && r.sameNode {
		return info.ModTime()
	}
	return displacedDate
}

var displacedDate = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// displaced returns the lines that a setting had when other nodes' backups replaced it.
func (r *restore) displaced(name string) (lines []byte) {
	files, _ := list(r.dir, path.Dir(name)) // there may be none
	for _, f := range files {
		if strings.HasPrefix(f.name, name+ReplacedSuffix) && f.info.ModTime().Equal(displacedDate) {
			lines = slices.Concat(lines, []byte("\n"), r.ours(f.name))
		}
	}
	return lines
}

// latest returns a setting as it was last changed, which a restore may since have set aside. A restored one has the
// time that it had in its backup.
func (r *restore) latest(name string) (data []byte, changed time.Time) {
	dir := path.Dir(name)
	if dir == secretsFolder && !exists(r.path(name)) && !exists(r.path(path.Join(dir, stageName))) { // which a restore leaves if it is cut short
		if info, err := os.Stat(r.path(dir)); err == nil {
			return nil, info.ModTime()
		}
	}
	files, _ := list(r.dir, dir) // there may be none
	for _, f := range files {
		if (f.name == name || strings.HasPrefix(f.name, name+ReplacedSuffix)) && f.info.ModTime().After(changed) && r.ours(f.name) != nil {
			data, changed = r.ours(f.name), f.info.ModTime()
		}
	}
	return data, changed
}
