package backup_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/released/samples"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// node is a store in a real folder, and what it has been given.
type node struct {
	*store.Store
	t     *testing.T
	dir   string
	own   []message.ID
	heard uint64
	limit int64

	perSecond uint64
}

func newNode(t *testing.T) *node { return &node{t: t, dir: t.TempDir(), limit: 500_000} }

func (n *node) start() *node {
	n.Store = must(store.Open(n.dir, store.Options{MaxBytes: n.limit}))
	return n
}

func (n *node) stop() *node {
	must(0, n.Close())
	return n
}

// work saves one message, hears ten, and hands them over, so many times.
func (n *node) work(rounds int) *node {
	for range rounds {
		m := must(message.Sign(n.Identity(), message.Draft{Kind: message.SOS, Body: format.Encode(format.Words{format.NewID()})}))
		must(0, n.Append(m))
		for i := range 10 {
			n.heard++
			must(0, n.Append(storetest.Unsigned(n.heard, message.Kind(i/8), uint32(1e9+n.heard), 2000)))
		}
		_, end := n.Unhanded(inbox.MaxBatch, nil)
		must(0, n.SetMark(inbox.Mark{Receipt: inbox.Receipt(m.ID), Cursor: end}))
		err := n.BeginSync()()
		n.EndSync(err)
		n.Tidy()
		n.own = append(n.own, must(m.ID, err))
	}
	return n
}

func (n *node) history() (ids []message.ID) {
	entries, _ := n.History(0, 1<<20)
	for _, e := range entries {
		ids = append(ids, e.Message.ID)
	}
	return ids
}

func (n *node) hasOnce(ids []message.ID) *node {
	n.t.Helper()
	all := n.history()
	for i, id := range ids {
		if at := slices.Index(all, id); at < 0 || slices.Contains(all[at+1:], id) {
			n.t.Fatalf("message %d of %d is not in history exactly once", i, len(ids))
		}
	}
	return n
}

// meddler does something before each write.
type meddler struct {
	bytes     []byte
	meanwhile func()
}

func (m *meddler) Write(b []byte) (int, error) {
	m.meanwhile()
	m.bytes = append(m.bytes, b...)
	return len(b), nil
}

func (n *node) backUpWhile(meanwhile func()) []byte {
	w := &meddler{meanwhile: meanwhile}
	must(backup.Write(n.t.Context(), w, n.dir))
	return w.bytes
}

func (n *node) backUp() []byte { return n.backUpWhile(func() {}) }

func (n *node) tryRestore(data []byte, otherNode bool) (backup.Result, error) {
	archive, err := backup.Open(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return backup.Result{}, err
	}
	return archive.Restore(n.t.Context(), n.dir, backup.Options{OtherNode: otherNode})
}

func (n *node) restore(data []byte) *node {
	must(n.tryRestore(data, false))
	return n
}

func (n *node) files() map[string]string {
	all := map[string]string{}
	must(0, filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path)
		all[must(filepath.Rel(n.dir, path))] = string(data)
		return err
	}))
	return all
}

func (n *node) put(name, text string) {
	must(0, os.MkdirAll(filepath.Dir(filepath.Join(n.dir, name)), 0o700))
	must(0, os.WriteFile(filepath.Join(n.dir, name), []byte(text), 0o600))
}

func TestABackupIsOfOneMomentWhileAFullNodeReplacesEveryFile(t *testing.T) {
	n := newNode(t).start().work(25)
	defer n.stop()
	history, mark, keys := n.history(), n.Mark(), n.Below(message.EndKey)
	data := n.backUpWhile(func() { n.work(max(60-len(n.own), 0)) })

	back := newNode(t).restore(data).start()
	defer back.stop()
	if !slices.Equal(back.history(), history) || back.Mark() != mark || back.Below(message.EndKey) != keys ||
		!back.Identity().Equal(n.Identity()) || back.Stats().Damaged > 0 || back.Stats().GivenUp == 0 {
		t.Errorf("it had %d messages, and now says %+v", len(history), back.Stats())
	}
}

func TestARestoreOverALaterFolderLosesNothing(t *testing.T) {
	for _, later := range []int{1, 40} {
		n := newNode(t).start().work(9)
		data := n.backUp()
		n.work(2).stop().start().work(later)
		history, mark, keys := n.history(), n.Mark(), n.Below(message.EndKey)
		n.stop().restore(data).start().hasOnce(history)
		if ids, _ := n.Unhanded(1, nil); n.Mark() != mark || len(ids) > 0 || n.Below(message.EndKey) != keys {
			t.Errorf("after %d more rounds, the mark or the keys have changed", later)
		}
		n.work(1).stop().start().hasOnce(n.own).stop()
	}
}

func TestARestoreMendsDamageOnEitherSide(t *testing.T) {
	spoil := func(n *node, files map[string]string) {
		for name, data := range files {
			if _, ok := format.ParseName(name); ok || strings.HasPrefix(name, "identity") || name == "head" {
				n.put(name, strings.Repeat("x", 50)+data[min(len(data), 50):])
			}
		}
	}
	n := newNode(t).start().work(3)
	data := n.backUp()
	key, history := n.Identity(), n.history()
	n.stop()
	spoil(n, n.files())
	if n.restore(data).start().hasOnce(history).stop(); !n.Identity().Equal(key) {
		t.Error("the key has changed")
	}

	n = newNode(t).start().work(3).stop()
	key, bad := n.Identity(), newNode(t).restore(n.backUp())
	spoil(bad, bad.files())
	if n.restore(bad.backUp()).start().hasOnce(n.own).stop(); !n.Identity().Equal(key) {
		t.Error("the key is lost")
	}
}

func TestARestoreOverAnotherHistoryKeepsTheMessagesOfBoth(t *testing.T) {
	n := newNode(t).start().work(2).stop()
	fork := newNode(t).restore(n.backUp())
	fork.heard = 1000
	fork.start().work(3).stop()
	data := n.start().work(3).stop().backUp()
	if fork.restore(data).start().hasOnce(n.own).hasOnce(fork.own).stop(); !fork.Mark().Forgotten() {
		t.Error("the application is not asked what it has")
	}

	unused := newNode(t).start().stop()
	if unused.restore(data).start().hasOnce(n.own).stop(); !unused.Identity().Equal(n.Identity()) {
		t.Error("a node that had sent nothing has not become the backup's")
	}

	other := newNode(t).start().work(3).stop()
	key, before := other.Identity(), other.files()
	if _, err := other.tryRestore(data, false); !errors.Is(err, backup.ErrOtherNode) || !maps.Equal(before, other.files()) {
		t.Fatalf("another node's backup gave %v", err)
	}
	must(other.tryRestore(data, true))
	if other.start().hasOnce(n.own).hasOnce(other.own).stop(); !other.Identity().Equal(n.Identity()) || !other.SignsAs(key[32:]) {
		t.Error("it must have the backup's key, and still be able to end its own calls")
	}
}

func TestARestoreBringsBackSettingsButNotAKeyThatWasGivenUp(t *testing.T) {
	n := newNode(t).start().work(1)
	n.put("trust/keys.txt", "county\n")
	n.put("cache/calls", "made again")
	data := n.backUp()
	n.NewIdentity(func(err error) { must(0, err) })
	key := n.stop().Identity()
	n.put("trust/keys.txt", "county\nstranger\n")
	must(0, os.RemoveAll(filepath.Join(n.dir, "cache")))
	done, files := must(n.tryRestore(data, false)), n.files()
	trusted := filepath.Join("trust", "keys.txt")
	if _, cached := files["cache"]; cached || files[trusted] != "county\n" || files[trusted+backup.ReplacedSuffix] != "county\nstranger\n" ||
		!slices.Equal(slices.Collect(maps.Keys(done.SetAside)), []string{"trust/keys.txt"}) || !n.start().stop().Identity().Equal(key) {
		t.Errorf("it has done %+v, and has %v", done, slices.Sorted(maps.Keys(files)))
	}
}

func TestEarlierReleasesFoldersAreBackedUpAndRestoredToo(t *testing.T) {
	old := func(name string) *node {
		n := newNode(t)
		must(0, samples.All()[name].Unpack(n.dir))
		for _, sent := range samples.All()[name].Sent {
			n.own = append(n.own, must(message.ParseID(sent.ID)))
		}
		return n
	}
	for _, commit := range []string{"e548390", "7fbccfa"} {
		for upgraded := range 4 {
			from, to := old(commit+"/killed"), old(commit+"/forked")
			if upgraded&1 != 0 {
				from.start().stop()
			}
			if upgraded&2 != 0 {
				to.start().stop()
			}
			to.restore(from.backUp()).start().hasOnce(from.own).hasOnce(to.own).stop()
		}
	}
}

func zipOf(comment string, files map[string][]byte) []byte {
	var data bytes.Buffer
	w := zip.NewWriter(&data)
	for name, contents := range files {
		must(must(w.Create(name)).Write(contents))
	}
	must(0, errors.Join(w.SetComment(comment), w.Close()))
	return data.Bytes()
}

func TestARefusalChangesNothing(t *testing.T) {
	const mark = "Floodlight backup, 2027-01-01T00:00:00Z"
	n := newNode(t).start().stop()
	data := newNode(t).start().work(3).stop().backUp()
	flipped := func(name string) []byte {
		bad := slices.Clone(data)
		for _, f := range must(zip.NewReader(bytes.NewReader(data), int64(len(data)))).File {
			if _, isRecords := format.ParseName(f.Name); f.Name == name || isRecords && name == "records" {
				bad[must(f.DataOffset())+int64(f.UncompressedSize64/2)] ^= 1
			}
		}
		return bad
	}
	before := n.files()
	for name, c := range map[string]struct {
		data []byte
		want error
	}{
		"empty":        {nil, backup.ErrCutOff},
		"half":         {data[:len(data)/2], backup.ErrCutOff},
		"a byte short": {data[:len(data)-1], backup.ErrCutOff},
		"a bad bit":    {flipped("records"), backup.ErrCutOff},
		"a bad key":    {flipped("identity"), backup.ErrCutOff},
		"a bad head":   {flipped(format.HeadName), backup.ErrCutOff},
		"text":         {[]byte("Dear county,"), backup.ErrForeign},
		"another ZIP":  {zipOf("", map[string][]byte{"identity": nil}), backup.ErrForeign},
		"a way out":    {zipOf(mark, map[string][]byte{"trust/../../outside": nil}), backup.ErrForeign},
		"newer":        {zipOf(mark, map[string][]byte{"format": format.Small(format.HeadMagic, 99, nil)}), format.ErrNewer},
	} {
		if _, err := n.tryRestore(c.data, true); !errors.Is(err, c.want) || !maps.Equal(before, n.files()) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	defer n.start().stop()
	if _, err := n.tryRestore(data, true); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a running node gave %v", err)
	}
}
