package tables

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// model is what three tables should hold.
type model map[spot][]byte

// churn makes scattered changes, and adds or deletes a long stretch. A few values are larger than a page.
func (m model) churn(t *testing.T, s *Set, dice *rand.Rand) {
	t.Helper()
	check(t, s.Update(func(tx *Tx) error {
		set := func(at spot, deleted bool) {
			if delete(m, at); deleted {
				tx.Delete(at.table, at.key)
				return
			}
			length := dice.IntN(600)
			if dice.IntN(300) == 0 {
				length = dice.IntN(3 * pageBytes)
			}
			m[at] = bytes.Repeat([]byte{byte(dice.Uint32())}, length)
			tx.Put(at.table, at.key, m[at])
		}
		for range 100 {
			set(spot{Table(dice.IntN(3)), Key{dice.Uint64N(4000), dice.Uint64N(2) << 40}}, dice.IntN(3) == 0)
		}
		table, from, deleted := Table(dice.IntN(3)), dice.Uint64N(2000), dice.IntN(3) == 0
		for i := range dice.Uint64N(2500) {
			set(spot{table, Key{from + i, uint64(table%2) << 40}}, deleted)
		}
		return nil
	}))
}

func (m model) compare(tx *Tx) error {
	return tx.Run(func() error {
		var got []spot
		for table := range Table(3) {
			for key, value := range tx.From(table, Key{}) {
				if got = append(got, spot{table, key}); len(got)%50 == 0 {
					other := spot{table, Key{key.A * 7 % 4000, key.B}}
					if found := tx.Get(table, other.key); !bytes.Equal(found, m[other]) || (found == nil) != (m[other] == nil) {
						return fmt.Errorf("a look-up of %v is wrong", other)
					}
					runtime.Gosched()
				}
				if want := m[spot{table, key}]; want == nil || !bytes.Equal(value, want) {
					return fmt.Errorf("%v of table %d is wrong", key, table)
				}
			}
		}
		if len(got) != len(m) || !slices.IsSortedFunc(got, spot.compare) || len(slices.Compact(got)) != len(m) {
			return fmt.Errorf("%d entries are not the %d in order", len(got), len(m))
		}
		return nil
	})
}

func TestReadersKeepTheirMomentWhileSavesSucceedFailAndMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // in real time, a reader that is held up is overtaken
		for seed := range uint64(4) {
			dice, m := rand.New(rand.NewPCG(seed, 0)), model{}
			var room atomic.Int64
			s := Open(filepath.Join(t.TempDir(), "file"), func(bytes int64) bool { return bytes <= room.Load() })
			if seed%2 == 0 {
				s.Scratch = Scratch{Dir: t.TempDir(), Claim: anyRoom}
			}
			var readers sync.WaitGroup
			for turn := range int64(30) {
				room.Store(2 << 20 << (turn / 20 * 8))
				m.churn(t, s, dice)
				if dice.IntN(2) == 0 {
					s.Save()
				}
				tx, then := s.Begin(), maps.Clone(m)
				readers.Go(func() {
					if err := then.compare(tx); err != nil {
						t.Errorf("seed %d, turn %d: %v", seed, turn, err)
					}
				})
			}
			readers.Wait()
			s.Save()
			if s.Wait(); s.Held() > 0 || s.file.nameless != (seed%2 == 0) {
				t.Errorf("seed %d: %d bytes are still in memory; moved: %v", seed, s.Held(), s.file.nameless)
			}
			check(t, m.compare(s.Begin()))
			s.Close()
		}
	})
}

func TestWritesThatTheDiskRefusesChangeNoAnswer(t *testing.T) {
	dice, m, path := rand.New(rand.NewPCG(1, 0)), model{}, filepath.Join(t.TempDir(), "file")
	s := Open(path, anyRoom)
	defer func() { s.Close() }()
	save := func(succeeds bool) {
		t.Helper()
		m.churn(t, s, dice)
		s.Save()
		if s.Wait(); succeeds != (s.Held() == 0) || !s.Intact() {
			t.Fatalf("%d bytes are in memory; intact: %v", s.Held(), s.Intact())
		}
		check(t, m.compare(s.Begin()))
	}
	save(true)
	readOnly, err := os.Open(path)
	check(t, err)
	defer readOnly.Close()
	writable := s.file.db.pages.file
	s.file.db.pages.file = readOnly
	save(false)
	save(false)
	s.file.db.pages.file = writable
	check(t, s.file.db.flush())
	s.file.reseal()
	s.file.db.pages.file = readOnly
	if err := s.file.write(s.changes, 0); err == nil || len(s.file.db.pages.unwritten) < 2 { // it begins to refuse during a save
		t.Fatalf("no step was left in memory: %v", err)
	}
	save(false)
	s.file.db.pages.file = writable
	save(true)
	s.Close()
	s = Open(path, anyRoom)
	check(t, m.compare(s.Begin()))
}

// sealed writes a file as a failing disk would change it, unseen by the seal.
func sealed(t *testing.T, path string, content []byte) {
	check(t, os.WriteFile(path, content, 0o600))
	(&file{path: path}).reseal()
}

func TestNoDamagedPageGivesAWrongAnswer(t *testing.T) {
	dice, m, path := rand.New(rand.NewPCG(2, 0)), model{}, filepath.Join(t.TempDir(), "file")
	s := Open(path, anyRoom)
	m.churn(t, s, dice)
	m.churn(t, s, dice)
	s.Save()
	s.Close()
	content, err := os.ReadFile(path)
	check(t, err)
	noticed := 0
	for turn := range 100 {
		spoiled := slices.Clone(content)
		page := spoiled[dice.IntN(1+dice.IntN(len(content)/pageBytes))*pageBytes:][:pageBytes]
		for range 3 { // a page has its pointers at its ends
			page[dice.IntN(32)] ^= 1 << dice.IntN(8)
			page[pageBytes-1-dice.IntN(200)] ^= 1 << dice.IntN(8)
		}
		sealed(t, path, spoiled)
		if s = Open(path, anyRoom); s.OnDisk() {
			if err := m.compare(s.Begin()); errors.Is(err, ErrDamaged) && !s.Intact() {
				noticed++
			} else if err != nil {
				t.Errorf("turn %d: %v", turn, err)
			}
		}
		s.Close()
	}
	if noticed < 50 {
		t.Errorf("only %d of the faults were noticed", noticed)
	}
}

func TestAnotherEnginesFileIsDeleted(t *testing.T) {
	dir := t.TempDir()
	sealed(t, filepath.Join(dir, "file"), bytes.Repeat([]byte{0xed, 0xda, 0x0c, 0xed}, pageBytes))
	Open(filepath.Join(dir, "file"), anyRoom).Close()
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Errorf("it leaves %v: %v", left, err)
	}
}
