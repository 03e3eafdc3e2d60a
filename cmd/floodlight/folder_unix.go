//go:build unix

package main

import (
	"fmt"
	"io/fs"
	"os"
	osuser "os/user"
	"path/filepath"
	"slices"
	"syscall"

	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/backup"
)

// checkOwner keeps root from writing files that the folder's node could not read.
func checkOwner(dir string) error {
	user, other := backup.OtherOwner(dir)
	if !other {
		return nil
	}
	name := fmt.Sprintf("'#%d'", user)
	if owner, err := osuser.LookupId(fmt.Sprint(user)); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("the node on %s could not read what root writes there\nRun this as its user, with sudo -u %s", dir, name)
}

// openToRootName is an empty file which says that root could run a node in the folder before a restore gave all the files to its owner.
const openToRootName = ".open-to-root"

// keepOpenToRoot comes before a restore, which must not change whether root may run the node.
func keepOpenToRoot(dir string) {
	if _, other := backup.OtherOwner(dir); !other || checkRunner(dir) != nil {
		return
	}
	if sign, err := os.OpenFile(filepath.Join(dir, openToRootName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = sign.Close() // without it, root is told what to do
	}
}

// checkRunner is checkOwner for a node. Root may run one in another's folder if it is new, or root has files there.
func checkRunner(dir string) error {
	if os.Geteuid() != 0 { // once its owner has run a node there, it is no longer new
		_ = os.Remove(filepath.Join(dir, openToRootName)) // most folders have none
	}
	entries, _ := os.ReadDir(dir) // the store tells of a folder that cannot be read
	roots := func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return entry.Name() == openToRootName || err == nil && info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Uid == 0
	}
	if !store.IsIn(dir) || slices.ContainsFunc(entries, roots) {
		return nil
	}
	if err := checkOwner(dir); err != nil && !givesFilesAway(dir) {
		return fmt.Errorf("%w, or give the folder to root for good, with chown -R", err)
	}
	return nil
}

// givesFilesAway reports whether a new file in a folder is not its maker's, as on exFAT and on many shares.
func givesFilesAway(dir string) bool {
	probe, err := os.CreateTemp(dir, ".owner")
	if err != nil {
		return false
	}
	info, err := probe.Stat()
	_, _ = probe.Close(), os.Remove(probe.Name()) // an empty file does no harm
	return err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()
}
