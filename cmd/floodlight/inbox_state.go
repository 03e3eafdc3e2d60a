package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/store/vfs"
)

// usualLedger is the path of a node's ledger in dir. A folder can take a new key, and a key can outlive its log.
// So the ledger is named after the first key seen, and an empty file NAME.uses.LEDGER leads to it from each folder and key.
// An earlier release left no such file. Its ledger is the one with a receipt that the node knows, or else that of an earlier key.
// A follower gives the one that it has used so far, which serves for a node that has none: it may be the same one, wiped.
// LEDGER.at then has their address. One of them that is read at any other is a node of its own, and takes a copy.
func usualLedger(dir, soFar, address string, status client.Status, knows func(floodlight.Receipt) (bool, error)) (string, error) {
	uses, unclaimed, err := listLedgers(dir)
	if err != nil {
		return "", err
	}
	ledger := cmp.Or(uses[status.Folder], uses[status.Identity])
	switch {
	case ledger != "":
		if at, _ := os.ReadFile(filepath.Join(dir, ledger+".at")); len(at) > 0 && plainAddress(string(at)) != plainAddress(address) {
			ledger, err = copyLedger(dir, ledger, status, uses)
		}
	case soFar != "":
		ledger, err = soFar, os.WriteFile(filepath.Join(dir, soFar+".at"), []byte(address), 0o600)
	default:
		ledger, err = earlierLedger(dir, uses, unclaimed, status, knows)
	}
	if err != nil {
		return "", err
	}
	for _, name := range []string{status.Folder, status.Identity} {
		if name != "" && uses[name] == "" { // opening the ledger syncs these names
			if err := os.WriteFile(filepath.Join(dir, name+".uses."+ledger), nil, 0o600); err != nil {
				return "", err
			}
		}
	}
	return filepath.Join(dir, ledger), nil
}

// followKeys keeps a usual ledger whole when its node takes another key, and later its first again, as a stand-in does.
// An empty file LEDGER.lacks.OTHER says that the node has printed with the other ledger meanwhile.
func (l *ledger) followKeys(path string, status client.Status) error {
	dir, name := filepath.Split(path)
	uses, _, err := listLedgers(dir)
	if err != nil {
		return err
	}
	for _, key := range status.Earlier {
		other := uses[key]
		if other == "" || other == name {
			continue
		}
		sign := path + ".lacks." + other
		if _, err := os.Stat(sign); err == nil {
			if err := l.takeIn(filepath.Join(dir, other)); err != nil {
				return err
			}
			_ = os.Remove(sign) // or else the next run takes them in again
		}
		if err := errors.Join(os.WriteFile(filepath.Join(dir, other+".lacks."+name), nil, 0o600), vfs.SyncDir(dir)); err != nil {
			return err
		}
	}
	return nil
}

// plainAddress is the same for the usual ways to write an address on this machine.
func plainAddress(address string) string {
	address = strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
	if host, port, err := net.SplitHostPort(address); err == nil && slices.Contains([]string{"localhost", "127.0.0.1", "::1", "0.0.0.0", "::"}, host) {
		return ":" + port
	}
	return address
}

// lockNode keeps a node to one reader, whichever ledger it has or is about to get.
func lockNode(dir string, status client.Status) (*flock.Flock, error) {
	if _, err := hex.DecodeString(status.Identity + status.Folder); err != nil || status.Identity == "" {
		return nil, fmt.Errorf("the node's identity %.80q or folder %.80q is not hex", status.Identity, status.Folder)
	}
	if err := vfs.MakeDir(dir); err != nil {
		return nil, err
	}
	return lockInbox(filepath.Join(dir, status.Identity+".reader"))
}

// copyLedger gives a node its own copy of a ledger that it shares, and returns the name.
func copyLedger(dir, shared string, status client.Status, uses map[string]string) (string, error) {
	sum := sha256.Sum256([]byte(shared + status.Folder + status.Identity))
	own := hex.EncodeToString(sum[:])
	from, err := os.Open(filepath.Join(dir, shared))
	if errors.Is(err, fs.ErrNotExist) {
		return shared, nil
	} else if err != nil {
		return "", err
	}
	defer from.Close()
	to, err := os.OpenFile(filepath.Join(dir, own), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return "", err
	}
	_, err = io.Copy(to, from)
	if err := errors.Join(err, to.Sync(), to.Close(), vfs.SyncDir(dir)); err != nil {
		return "", errors.Join(err, os.Remove(to.Name()))
	}
	for _, name := range []string{status.Identity, status.Folder} { // the folder's counts first, so a crash before it changes nothing
		if uses[name] == shared {
			if err := os.Rename(filepath.Join(dir, name+".uses."+shared), filepath.Join(dir, name+".uses."+own)); err != nil {
				return "", err
			}
		}
	}
	return own, nil
}

// listLedgers returns the ledger of each folder and key, and those to which nothing leads.
func listLedgers(dir string) (uses map[string]string, unclaimed []string, err error) {
	files, err := os.ReadDir(dir)
	uses, claimed := map[string]string{}, map[string]bool{}
	for _, file := range files {
		if name, ledger, ok := strings.Cut(file.Name(), ".uses."); ok {
			uses[name], claimed[ledger] = ledger, true
		} else if _, notKey := hex.DecodeString(name); notKey == nil {
			unclaimed = append(unclaimed, name)
		}
	}
	return uses, slices.DeleteFunc(unclaimed, func(name string) bool { return claimed[name] }), err
}

// earlierLedger chooses among the unclaimed ones, copies that of an earlier key, or names a new one.
func earlierLedger(dir string, uses map[string]string, unclaimed []string, status client.Status, knows func(floodlight.Receipt) (bool, error)) (string, error) {
	if slices.Contains(unclaimed, status.Identity) {
		return status.Identity, nil
	}
	for _, name := range unclaimed {
		if receipt := lastReceiptIn(filepath.Join(dir, name)); receipt != (floodlight.Receipt{}) {
			if known, err := knows(receipt); known || err != nil {
				return name, err
			}
		}
	}
	for _, key := range slices.Backward(status.Earlier) {
		if slices.Contains(unclaimed, key) {
			return key, nil
		} else if uses[key] != "" {
			return copyLedger(dir, lastWritten(dir, uses[key], status.Earlier, uses), status, uses)
		}
	}
	return status.Identity, nil
}

// lastWritten chooses between a ledger and those of some keys, since keys that restores have replaced are in no order.
func lastWritten(dir, ledger string, keys []string, uses map[string]string) string {
	var last time.Time
	for _, key := range keys {
		if info, err := os.Stat(filepath.Join(dir, uses[key])); uses[key] != "" && err == nil && !info.ModTime().Before(last) {
			ledger, last = uses[key], info.ModTime()
		}
	}
	return ledger
}

// lineWriter notes whether the last write to out stopped in the middle of its line.
type lineWriter struct {
	out  io.Writer
	torn bool
}

func (w *lineWriter) Write(line []byte) (int, error) {
	n, err := w.out.Write(line)
	w.torn = n > 0 && n < len(line)
	return n, err
}

// hasEarlierOutput reports whether out is a file that is being added to.
func hasEarlierOutput(out io.Writer) bool {
	file, ok := out.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular() && info.Size() > 0
}
