package tree

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const ample = 1 << 28

var seeds = flag.Uint64("seeds", 3, "how many random lives to run")

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, content []byte) *File {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, content, 0o600))
	f, err := Open(path)
	check(t, err)
	t.Cleanup(func() { _ = f.disk.Close() })
	return f
}

func contentOf(t *testing.T, f *File) []byte {
	content, err := os.ReadFile(f.disk.Name())
	check(t, err)
	return content
}

type place struct {
	table Table
	key   Key
}

// model has nil for a deletion.
type model map[place][]byte

func (m model) changes() (all []Change) {
	for at, value := range m {
		all = append(all, Change{at.table, at.key, value})
	}
	slices.SortFunc(all, func(a, b Change) int { return cmp.Or(cmp.Compare(a.Table, b.Table), a.Key.Compare(b.Key)) })
	return all
}

// differs walks three tables, and looks some entries up meanwhile. It closes the Reader.
func (m model) differs(r *Reader) error {
	defer r.Close()
	want := m.changes()
	return Guard(func() error {
		for table := range Table(3) {
			var after Key
			for c := r.Seek(table, Key{}); c.Value != nil; c.Next() {
				if len(want)%7 == 0 {
					other := r.Seek(table, after)
					found := other.Key
					if other.Close(); found != c.Key || !bytes.Equal(r.Get(table, c.Key), c.Value) || (r.Get(table, after) != nil) != (after == c.Key) {
						return fmt.Errorf("look-ups from %v to %v of table %d are wrong", after, c.Key, table)
					}
				}
				if len(want) == 0 || want[0].Table != table || want[0].Key != c.Key || !bytes.Equal(want[0].Value, c.Value) {
					return fmt.Errorf("entry %v of table %d is wrong", c.Key, table)
				}
				want, after = want[1:], Key{c.Key.A, c.Key.B + 1}
			}
		}
		if len(want) > 0 {
			return fmt.Errorf("%d entries are missing", len(want))
		}
		return nil
	})
}

func run(from, to uint64, value []byte) model {
	m := model{}
	for a := from; a < to; a++ {
		m[place{0, Key{A: a}}] = value
	}
	return m
}

// drawChanges makes a few stretches of puts or of deletions, dense or sparse.
func drawChanges(dice *rand.Rand) model {
	const keys = 8000
	m := model{}
	for range 1 + dice.IntN(3) {
		table, deletes, step := Table(dice.IntN(3)), dice.IntN(2) == 0, []uint64{1, 1, 2, 97}[dice.IntN(4)]
		from, count := dice.Uint64N(keys)*dice.Uint64N(2), []uint64{1, 50, keys}[dice.IntN(3)]
		for a := from; a < min(from+count*step, keys); a += step {
			var value []byte
			if size := dice.IntN(40); !deletes {
				if dice.IntN(200) == 0 {
					size = dice.IntN(3000)
				}
				value = bytes.Repeat(le.AppendUint64(nil, dice.Uint64()), size)
			}
			m[place{table, Key{a / uint64(1+table), a % uint64(1+table)}}] = value
		}
	}
	return m
}

func TestEveryReaderAgreesWithAMapAsThatWas(t *testing.T) {
	var refused int
	var height uint8
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice, f, now := rand.New(rand.NewPCG(seed, 0)), open(t, nil), model{}
			var readers []func() error
			for range 40 {
				some, limit := drawChanges(dice), f.Size()+[]int64{0, 100 << 10, ample, ample}[dice.IntN(4)]
				if err := f.Write(some.changes(), limit); errors.Is(err, ErrNoRoom) {
					refused++
				} else {
					check(t, err)
					maps.Copy(now, some)
					maps.DeleteFunc(now, func(_ place, value []byte) bool { return value == nil })
				}
				if info, err := f.disk.Stat(); err != nil || info.Size() != f.Size() || f.Size() > max(limit, pageBytes) {
					t.Fatalf("it says that it has %d bytes of %d, and is %v: %v", f.Size(), limit, info, err)
				}
				r, then := f.Read(), maps.Clone(now)
				for readers = append(readers, func() error { return then.differs(r) }); len(readers) > dice.IntN(12); {
					i := dice.IntN(len(readers))
					check(t, readers[i]())
					readers = slices.Delete(readers, i, i+1)
				}
				height = max(height, f.latest[0].height)
			}
			check(t, now.differs(open(t, contentOf(t, f)).Read()))
		})
	}
	if refused == 0 || height < 2 {
		t.Errorf("%d writes had no room, and the highest root was at %d", refused, height)
	}
}

func TestThinnedEntriesLeaveTheirRoomToOthers(t *testing.T) {
	f, value := open(t, nil), make([]byte, 100)
	check(t, f.Write(run(0, 10_000, value).changes(), ample))
	size := f.Size()
	for from := uint64(0); from < 10_000; from += 20 {
		check(t, f.Write(run(from+1, from+20, nil).changes(), size))
	}
	check(t, f.Write(run(10_000, 18_000, value).changes(), size))
}

func TestAFullFileCanStillDelete(t *testing.T) {
	const limit = 1 << 20
	f, count := open(t, nil), uint64(0)
	for f.Write(run(count, count+1, make([]byte, 500)).changes(), limit) == nil {
		count++
	}
	if count*500 < limit*3/4 {
		t.Errorf("only %d entries had room", count)
	}
	f = open(t, contentOf(t, f))
	for _, a := range rand.New(rand.NewPCG(1, 2)).Perm(int(count)) {
		check(t, f.Write([]Change{{Key: Key{A: uint64(a)}}}, 0))
	}
	check(t, model{}.differs(f.Read()))
}

func TestAPageThatIsSpoiltOrFromAnEarlierWriteGivesNoWrongAnswer(t *testing.T) {
	f := open(t, nil)
	var earlier []byte
	var last model
	for turn := range byte(3) {
		earlier, last = contentOf(t, f), run(0, 300, bytes.Repeat([]byte{turn}, 100))
		check(t, f.Write(last.changes(), ample))
	}
	for name, spoil := range map[string]func(content []byte, at int){
		"a flipped bit": func(content []byte, at int) { content[at+1] ^= 1 },
		"a lost write":  func(content []byte, at int) { copy(content[at:], earlier[at:at+pageBytes]) },
	} {
		noticed := 0
		for at := pageBytes; at < len(earlier); at += pageBytes {
			content := contentOf(t, f)
			spoil(content, at)
			spoilt := open(t, content)
			if err := last.differs(spoilt.Read()); errors.Is(err, ErrDamaged) && errors.Is(spoilt.Write(last.changes(), ample), ErrDamaged) {
				noticed++
			} else if err != nil {
				t.Errorf("%s at %d: %v", name, at, err)
			}
		}
		if noticed == 0 {
			t.Errorf("%s never hit a page in use", name)
		}
	}
}

func TestAFileWithASpoiltHeadIsNotOpened(t *testing.T) {
	f := open(t, nil)
	check(t, f.Write(run(0, 1, []byte{}).changes(), ample))
	sound := contentOf(t, f)
	for _, at := range []int{0, len(magic), 1000} {
		content := bytes.Clone(sound)
		content[at] ^= 1
		check(t, os.WriteFile(f.disk.Name(), content, 0o600))
		if _, err := Open(f.disk.Name()); !errors.Is(err, ErrDamaged) {
			t.Errorf("a flipped bit at %d gave %v", at, err)
		}
	}
}

func TestAFileWhoseFirstWriteFailedCanBeCopied(t *testing.T) {
	f, all := open(t, nil), run(0, 10_000, make([]byte, 100))
	if err := f.Write(all.changes(), 600<<10); !errors.Is(err, ErrNoRoom) {
		t.Fatal(err)
	}
	var content bytes.Buffer
	_, err := f.WriteTo(&content)
	copied := open(t, content.Bytes())
	check(t, errors.Join(err, copied.Write(all.changes(), ample), all.differs(copied.Read())))
}
