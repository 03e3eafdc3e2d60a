package whereabouts

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFileThatIsPutBackHasAnotherGeneration(t *testing.T) {
	dir := t.TempDir()
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil || disk.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("it needs a temporary folder on ext4")
	}
	path := filepath.Join(dir, "identity")
	written := func(err error) string {
		if err = errors.Join(err, os.WriteFile(path, []byte("key"), 0o600)); err != nil {
			t.Fatal(err)
		}
		return generation(path)
	}
	first, again := written(nil), written(nil)
	if putBack := written(os.Remove(path)); first != again || first == putBack {
		t.Errorf("one file gives %q and %q, and the next %q", first, again, putBack)
	}
}
