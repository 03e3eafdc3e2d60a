package journal

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// write adds one block for each phone number, and returns the whole file.
func write(t testing.TB, path string, phones ...int) (recalled []int, file []byte) {
	t.Helper()
	opened, size, err := Open(path, func(e *Entry) error {
		if string(e.Data) != "receipt" || !slices.Equal(e.Numbers, []uint64{1, 1 << 60}) {
			t.Errorf("read back %+v", e)
		}
		recalled = append(recalled, e.Phone)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	w := NewWriter(opened, size, time.Now(), true, func(err error) { t.Error(err) })
	for _, phone := range phones {
		<-w.Add(Entry{Kind: Handed, Phone: phone, Numbers: []uint64{1, 1 << 60}, Data: []byte("receipt")})
	}
	w.Finish()
	if file, err = io.ReadAll(w.Kept(0)); err != nil {
		t.Fatal(err)
	}
	return recalled, file
}

func TestATornTailCostsOnlyTheLastBlock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	_, first := write(t, path, 1)
	_, both := write(t, path, 2)
	for size := len(first); size < len(both); size++ {
		for _, tail := range [][]byte{nil, make([]byte, 100)} {
			if err := os.WriteFile(path, slices.Concat(both[:size], tail), 0o600); err != nil {
				t.Fatal(err)
			}
			write(t, path, 3)
			if got, _ := write(t, path); !slices.Equal(got, []int{1, 3}) {
				t.Fatalf("torn at %d of %d: recalled %v", size, len(both), got)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add((&Entry{Kind: Link, At: time.Second, Phone: 7, Numbers: []uint64{1, 2, 3, 4}}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, appendBlock(nil, data)} {
			size, _ := Read(bytes.NewReader(file), func(e *Entry) error {
				if len(e.Numbers) < numbersOf[e.Kind] || len(e.Numbers)+len(e.Data) > len(data) {
					t.Errorf("read %+v", e)
				}
				return nil
			})
			if size > int64(len(file)) {
				t.Errorf("%d whole bytes of %d", size, len(file))
			}
		}
	})
}
