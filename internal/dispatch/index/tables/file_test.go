package tables

import (
	"os"
	"path/filepath"
	"testing"
)

// All that is claimed is room that messages cannot have.
func TestASaveThatCannotFitClaimsNothing(t *testing.T) {
	for _, valueBytes := range []int{100, 1100, 1400, 2060} {
		for _, b := range []uint64{0, 1} {
			path := filepath.Join(t.TempDir(), "file")
			var most int64
			s := Open(path, func(bytes int64) bool {
				if bytes > 7<<20 {
					return false
				}
				most = max(most, bytes)
				return true
			})
			check(t, s.Update(func(tx *Tx) error {
				for i := range uint64(4 << 20 / valueBytes) {
					tx.Put(0, Key{A: i, B: b}, make([]byte, valueBytes))
				}
				return nil
			}))
			s.Save()
			s.Close()
			var size int64
			if info, err := os.Stat(path); err == nil {
				size = info.Size()
			}
			if s = Open(path, anyRoom); most > size+1<<20 || most > 0 && !s.OnDisk() {
				t.Errorf("values of %d bytes claimed %d for a file of %d; usable: %v", valueBytes, most, size, s.OnDisk())
			}
			s.Close()
		}
	}
}
