package tables

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

var errDisk = errors.New("the disk has failed")

// faultyDisk knows what a power cut could leave of its file.
type faultyDisk struct {
	*os.File
	durable  []byte
	unsynced []pageWrite
	// The reads or syncs until one fails.
	readsLeft, syncsLeft int
	afterWrite           func()
}

type pageWrite struct {
	at   int
	page []byte
}

func (d *faultyDisk) ReadAt(into []byte, at int64) (int, error) {
	if d.readsLeft--; d.readsLeft == 0 {
		return 0, errDisk
	}
	return d.File.ReadAt(into, at)
}

func (d *faultyDisk) WriteAt(page []byte, at int64) (int, error) {
	if d.unsynced = append(d.unsynced, pageWrite{int(at), slices.Clone(page)}); d.afterWrite != nil {
		d.afterWrite()
	}
	return d.File.WriteAt(page, at)
}

// Sync drops the writes if it fails, and does not say so again, as Linux does.
func (d *faultyDisk) Sync() (err error) {
	if d.syncsLeft--; d.syncsLeft == 0 {
		err = errDisk
	}
	d.durable, d.unsynced = d.afterCut(func(write int) bool { return err == nil || write%2 == 0 }), nil
	return err
}

func (d *faultyDisk) afterCut(kept func(write int) bool) []byte {
	content := slices.Clone(d.durable)
	for i, w := range d.unsynced {
		if content = append(content, make([]byte, max(w.at+pageBytes-len(content), 0))...); kept(i) {
			copy(content[w.at:], w.page)
		}
	}
	return content
}

// onFaultyDisk returns some tables that have been saved, and none of whose pages is in memory.
func onFaultyDisk(t *testing.T, dice *rand.Rand) (*Set, model, *faultyDisk) {
	m, path := model{}, filepath.Join(t.TempDir(), "file")
	s := Open(path, anyRoom)
	m.churn(t, s, dice)
	s.Save()
	s.Close()
	s = Open(path, anyRoom)
	t.Cleanup(s.Close)
	content, err := os.ReadFile(path)
	check(t, err)
	opened, _ := s.file.db.pages.file.(*os.File)
	d := &faultyDisk{File: opened, durable: content}
	s.file.db.pages.file = d
	return s, m, d
}

// startsRight reports whether a start throws a file away, or finds one of some models in it. The seal is no help.
func startsRight(t *testing.T, path string, content []byte, models ...model) bool {
	sealed(t, path, content)
	s := Open(path, anyRoom)
	defer s.Close()
	return !s.OnDisk() || slices.ContainsFunc(models, func(m model) bool { return m.compare(s.Begin()) == nil })
}

func TestAFailedReadIsDamageAndNothingWorse(t *testing.T) {
	for turn := range 8 {
		dice := rand.New(rand.NewPCG(3, 0))
		s, m, d := onFaultyDisk(t, dice)
		if turn%2 == 0 {
			m.churn(t, s, dice)
		}
		d.readsLeft = 1 + turn/2
		s.Save()
		s.Wait()
		if err := m.compare(s.Begin()); !errors.Is(err, ErrDamaged) || s.Intact() {
			t.Fatalf("turn %d: a reader gets %v", turn, err)
		}
		s.Clear()
		clear(m)
		m.churn(t, s, dice)
		s.Save()
		if s.Wait(); s.Held() > 0 || m.compare(s.Begin()) != nil {
			t.Errorf("turn %d: it is not built again", turn)
		}
	}
}

func TestAFailedSyncLeavesNoTornFileForSound(t *testing.T) {
	for failing := 1; failing <= 2; failing++ {
		dice := rand.New(rand.NewPCG(4, 0))
		s, m, d := onFaultyDisk(t, dice)
		before := maps.Clone(m)
		d.syncsLeft = failing
		m.churn(t, s, dice)
		for range 2 {
			s.Save()
			s.Wait()
			check(t, m.compare(s.Begin()))
		}
		if d.syncsLeft > 0 || !startsRight(t, s.home.path+"-cut", d.afterCut(func(int) bool { return true }), before, m) {
			t.Errorf("sync %d did not fail, or a torn file is taken up after it", failing)
		}
	}
}

func TestAPowerCutLeavesNoTornFileForSound(t *testing.T) {
	dice := rand.New(rand.NewPCG(5, 0))
	s, m, d := onFaultyDisk(t, dice)
	before := maps.Clone(m)
	var moments []faultyDisk
	d.afterWrite = func() { moments = append(moments, *d) }
	m.churn(t, s, dice)
	s.Save()
	if s.Wait(); len(moments) < 10 {
		t.Fatalf("the save had only %d writes", len(moments))
	}
	for i, then := range moments {
		for name, kept := range map[string]func(int) bool{
			"every other":       func(write int) bool { return write%2 == 0 },
			"all but the first": func(write int) bool { return write > 0 },
			"the last":          func(write int) bool { return write == len(then.unsynced)-1 },
		} {
			if !startsRight(t, s.home.path+"-cut", then.afterCut(kept), before, m) {
				t.Fatalf("a cut at write %d, which keeps %s, leaves a torn file", i, name)
			}
		}
	}
}
