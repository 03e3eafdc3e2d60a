package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/web/shelter"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Put a backup into a node's data folder",
		Long: `Put a backup into a node's data folder, which may be new or may have been used. Stop its node first.

Messages that the node has saved since the backup stay. Its settings, such as the keys that it
trusts, become the backup's. But a key that it has removed since, or a token that it has
changed, stays out. If the backup is damaged or there is no room, nothing changes.`,
		Example: `  floodlight restore /media/stick/desk.zip
  floodlight restore --check desk.zip      only see that the backup is whole`,
		Args: cobra.ExactArgs(1),
	}
	var folder dataFolder
	folder.addFlag(cmd)
	check := cmd.Flags().Bool("check", false, "read all of the backup, and restore nothing")
	otherNode := cmd.Flags().Bool("other-node", false, "let a node that has sent messages take another node's backup, and its identity")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := withArchive(args[0], func(archive *backup.Archive) error {
			if !*check {
				return restore(cmd, archive, folder, *otherNode)
			}
			err := archive.Check(cmd.Context())
			if err == nil {
				cmd.PrintErrf("The backup of %s is whole: %d files, %s.\n", dateOf(archive), archive.Files, humanize.Bytes(uint64(archive.Bytes)))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("cannot restore %s: %w", args[0], err)
		}
		return nil
	}
	return cmd
}

func dateOf(archive *backup.Archive) string { return archive.Made.Local().Format(time.DateTime) }

func restore(cmd *cobra.Command, archive *backup.Archive, folder dataFolder, otherNode bool) error {
	err := folder.findChecked(cmd.Context())
	if _, statErr := os.Stat(folder.dir); err == nil && statErr == nil && !backup.MayRestoreTo(folder.dir) {
		err = checkDataFolder(folder.dir)
	}
	if err != nil {
		return err
	}
	had := revoker(func(trust.Key) bool { return true })
	if archive.MadeElsewhere(folder.dir) {
		had = trust.MayHaveRemoved(folder.dir)
	}
	options := backup.Options{OtherNode: otherNode, Revoke: had.revoke, RevokeAtOther: revoker(trust.HasRemoved(folder.dir)).revokeKeys}
	keepOpenToRoot(folder.dir)
	done, err := archive.Restore(cmd.Context(), folder.dir, options)
	switch {
	case errors.Is(err, vfs.ErrLocked):
		return fmt.Errorf("a node is running on %s\nStop it first", folder.dir)
	case errors.Is(err, backup.ErrOtherNode):
		return fmt.Errorf("%w\nTo make this node that one, and keep the messages of both, add --other-node", err)
	case errors.Is(err, backup.ErrNoKey):
		return fmt.Errorf("%w\nUse an earlier backup. To take only this one's messages and settings, add --other-node", err)
	case errors.Is(err, backup.ErrUnread):
		return fmt.Errorf("%w\nTry again, with sudo if it is another user's. If the disk is failing, back the folder up under a new name, and restore both backups into a new folder", err)
	case err != nil:
		return err
	}
	trust.NoteInForce(folder.dir)
	cmd.PrintErrf("Restored the backup of %s to %s, which needed %d of its %d files.\n", dateOf(archive), folder.dir, done.Files, archive.Files)
	for _, name := range slices.Sorted(maps.Keys(done.SetAside)) {
		cmd.PrintErrf("The folder had another %s, which is now %s.\n", name, done.SetAside[name])
	}
	for _, what := range done.Revoked {
		cmd.PrintErrln(what)
	}
	for _, name := range done.Unread {
		cmd.PrintErrf("The folder's %s could not be read. If a key or token there was removed since the backup, remove it again.\n", name)
	}
	if done.KeptKey {
		cmd.PrintErrln("The node keeps its present key, since it has left the backup's to a copy of its folder. To take that back, add --other-node.")
	}
	if done.LeftOut > 0 {
		cmd.PrintErrf("The disk had no room for %d files of others' messages, which are older than all of the folder's.\n", done.LeftOut)
	}
	if done.Unended > 0 {
		cmd.PrintErrf("%d files of others' old messages were left out, since the node has given up the ends of their calls. To read them, restore the backup into a new folder.\n", done.Unended)
	}
	return nil
}

// revoker reports whether the folder may have removed a key, and not merely never had it.
type revoker func(trust.Key) bool

// revoke keeps a restore from bringing back a key that has been removed, or a token that has been changed.
func (had revoker) revoke(name string, backedUp, later []byte) (kept []byte, revoked []string) {
	switch {
	case path.Ext(name) == ".token" && later == nil:
		return nil, []string{"The token in " + name + " has been deleted since the backup, so the node will make a new one."}
	case path.Ext(name) == ".token" && shelter.IsToken(later):
		return later, []string{"The token in " + name + " has been changed since the backup, and stays changed."}
	}
	return had.revokeKeys(name, backedUp, later)
}

// revokeKeys is all of that which holds for another node's backup, whose tokens this folder never had.
func (had revoker) revokeKeys(name string, backedUp, later []byte) (kept []byte, revoked []string) {
	if name != filepath.ToSlash(trust.Path("")) {
		return backedUp, nil
	}
	keys, _ := trust.Parse(bytes.NewReader(backedUp))
	still, err := trust.Parse(bytes.NewReader(later))
	if err != nil && len(still) == 0 { // a list that is all damage shows no removal
		return backedUp, nil
	}
	for key, office := range keys {
		mistyped := bytes.Contains(append([]byte("\n"), bytes.ToLower(later)...), fmt.Appendf(nil, "\n%x", key))
		if still[key] == "" && had(key) && !mistyped {
			delete(keys, key)
			revoked = append(revoked, fmt.Sprintf("The key %x of %q has been removed since the backup, and stays out.", key, office))
		}
	}
	slices.Sort(revoked)
	return []byte(trust.Format(keys)), revoked
}
