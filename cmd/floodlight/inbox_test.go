package main

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

func TestInboxRepeatsNothingAfterANewKey(t *testing.T) {
	u := newUser(t)
	data := filepath.Join(u.home, "data")
	node, _ := u.startNode("--data", data)
	u.run("send", "one")
	u.shows("one", "inbox")
	node.stop(os.Interrupt)
	check(t, os.Remove(filepath.Join(data, "identity")))
	node, _ = u.startNode("--data", data)
	u.shows("", "inbox")
	node.stop(os.Interrupt)
	check(t, os.CopyFS(filepath.Join(u.home, "backup"), os.DirFS(data)))
	node, _ = u.startNode("--data", data)
	u.run("send", "two")
	u.shows("two", "inbox")
	node.kill()
	u.startNode("--data", "backup")
	u.shows("", "inbox")
}

// A restored folder knows the receipt that a cut-off run kept, and hands the same messages over again.
func TestLedgerRepeatsNothingOfABatchThatWasCutOff(t *testing.T) {
	messages := []floodlight.Message{{ID: floodlight.ID{1}}, {ID: floodlight.ID{2}}, {ID: floodlight.ID{3}}}
	path, shown := filepath.Join(t.TempDir(), "state"), map[floodlight.ID]int{}
	for i, batch := range [][]floodlight.Message{messages, nil, messages} {
		l, err := openLedger(path)
		check(t, err)
		err = l.deliver(batch, floodlight.Receipt{9, byte(i)}, func(m floodlight.Message) error {
			if i == 0 && len(shown) == 2 {
				return os.ErrClosed
			}
			shown[m.ID]++
			return nil
		})
		if errors.Is(err, os.ErrClosed) != (i == 0) {
			t.Fatal(err)
		}
		check(t, l.close())
	}
	for _, m := range messages {
		if shown[m.ID] != 1 {
			t.Errorf("%v was shown %d times", m.ID, shown[m.ID])
		}
	}
}

// fillingFile has room for part of one write.
type fillingFile struct{ *os.File }

func (f fillingFile) Write(line []byte) (int, error) {
	n, _ := f.File.Write(line[:len(line)/2])
	return n, errors.New("no space left")
}

func TestInboxBeginsALineAfterItsOwnFragment(t *testing.T) {
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "calls.jsonl"))
	check(t, err)
	defer file.Close()
	for i, out := range []lineWriter{{out: fillingFile{file}}, {out: file}, {out: file}} {
		l, err := openLedger(filepath.Join(dir, "state"))
		check(t, err)
		r := inboxReader{inboxFlags: &inboxFlags{json: true}, cmd: &cobra.Command{}, ledger: l, out: out}
		m := floodlight.Message{ID: floodlight.ID{byte(i)}, Body: []byte("roof")}
		if err := r.deliver(t.Context(), floodlight.Batch{Messages: []floodlight.Message{m}, Receipt: floodlight.Receipt{9, byte(i)}}); (err != nil) != (i == 0) {
			t.Fatal(err)
		}
		check(t, l.close())
	}
	state, err := os.ReadFile(filepath.Join(dir, "state"))
	check(t, err)
	for record := range slices.Chunk(state[recordBytes:], recordBytes) {
		if tag := record[0]; tag != tagID && tag != tagReceipt && tag != 0 {
			t.Errorf("an earlier release would refuse the record %q", record)
		}
	}
	written, err := os.ReadFile(file.Name())
	check(t, err)
	if _, rest, _ := bytes.Cut(written, []byte("\n")); strings.Join(bodies(t, string(rest)), ",") != "roof,roof" {
		t.Errorf("the file has %s", written)
	}
}

func TestAFolderKeepsItsLedgerWhenAnOldKeyIsPutBack(t *testing.T) {
	dir := t.TempDir()
	var paths []string
	for _, status := range []client.Status{{Folder: "0a", Identity: "01"}, {Folder: "0b", Identity: "02"}, {Folder: "0b", Identity: "01"}} {
		path, err := usualLedger(dir, "", "", status, nil)
		check(t, err)
		paths = append(paths, path)
	}
	if paths[0] == paths[1] || paths[2] != paths[1] {
		t.Errorf("the ledgers are %q", paths)
	}
}

func TestAnEarlierReleasesLedgerOutlivesAKeyThatChangesBeforeTheFirstRun(t *testing.T) {
	t.Parallel()
	for story, c := range map[string]struct {
		removed  []string
		restored bool
	}{
		"the node knows its receipt": {[]string{"identity", "identity.spare"}, false},
		"the node knows its key":     {[]string{"identity"}, true},
	} {
		t.Run(story, func(t *testing.T) {
			u := newUser(t)
			node, _ := u.startNode("--data", "other")
			u.run("send", "elsewhere")
			u.shows("elsewhere", "inbox")
			node.kill()
			node, _ = u.startNode("--data", "data")
			u.run("send", "one")
			node.stop(os.Interrupt)
			for _, backup := range []string{"early", "spare"} {
				check(t, os.CopyFS(filepath.Join(u.home, backup), os.DirFS(filepath.Join(u.home, "data"))))
			}
			node, _ = u.startNode("--data", "data")
			u.shows("one", "inbox")
			node.stop(os.Interrupt)
			check(t, filepath.WalkDir(u.home, func(path string, _ fs.DirEntry, err error) error {
				if strings.Contains(filepath.Base(path), ".uses.") { // which an earlier release did not write
					return os.Remove(path)
				}
				return err
			}))

			data := map[bool]string{false: "data", true: "early"}[c.restored]
			for _, name := range c.removed {
				check(t, os.Remove(filepath.Join(u.home, data, name)))
			}
			node, _ = u.startNode("--data", data)
			u.run("send", "two")
			u.shows("two", "inbox")
			node.kill()
			u.startNode("--data", "spare")
			u.shows("", "inbox")
		})
	}
}
