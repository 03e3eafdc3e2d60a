package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/store/vfs"
)

// usualLedger is the path of a node's ledger in dir. A folder can take a new key, and a key can outlive its log.
// So the ledger is named after the first key seen, and an empty file NAME.uses.LEDGER leads to it from each folder and key.
// An earlier release left no such file. Its ledger is the one with a receipt that the node knows, or else that of an earlier key.
// A follower gives the one that it has used so far, which serves for a node that has none.
func usualLedger(dir, soFar string, status client.Status, knows func(floodlight.Receipt) (bool, error)) (string, error) {
	if _, err := hex.DecodeString(status.Identity + status.Folder); err != nil || status.Identity == "" {
		return "", fmt.Errorf("the node's identity %.80q or folder %.80q is not hex", status.Identity, status.Folder)
	}
	if err := vfs.MakeDir(dir); err != nil {
		return "", err
	}
	uses, unclaimed, err := listLedgers(dir)
	if err != nil {
		return "", err
	}
	ledger := cmp.Or(uses[status.Folder], uses[status.Identity], soFar)
	if ledger == "" {
		if ledger, err = earlierLedger(dir, unclaimed, status, knows); err != nil {
			return "", err
		}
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

// earlierLedger chooses among the unclaimed ones, or names a new one.
func earlierLedger(dir string, unclaimed []string, status client.Status, knows func(floodlight.Receipt) (bool, error)) (string, error) {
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
		}
	}
	return status.Identity, nil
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
