//go:build unix

package store

import (
	"io"
	"testing"

	"floodlight.example/floodlight/internal/store/backup"
)

func TestFilesThatABackupHoldsOpenCountAsASnapshots(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(dir, Options{})
	must(t, err)
	for _, m := range someMessages(100) {
		must(t, s.Append(m))
	}
	must(t, s.Close())
	s, err = Open(dir, Options{})
	must(t, err)
	defer s.Close()
	check := func(want bool) {
		t.Helper()
		found := survey(s.folder, s.sealedFiles())
		if first := s.sealedFiles()[0]; found[first] != want {
			t.Errorf("%v counts as shared: %v", first, found[first])
		}
	}
	r, w := io.Pipe()
	go func() {
		_, err := backup.Write(t.Context(), w, dir)
		w.CloseWithError(err)
	}()
	_, err = r.Read(make([]byte, 1))
	must(t, err)
	check(true)
	_, err = io.Copy(io.Discard, r)
	must(t, err)
	check(false)
}
