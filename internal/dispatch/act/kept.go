package act

import (
	"io"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight/internal/store/vfs"
)

// keep saves a small list beside the index, or removes an empty one. A disk that fails costs only the list after a restart.
func keep[T any](w *Writer, name string, list []T) {
	dir := w.index.Dir()
	if dir == "" {
		return
	}
	w.keeping.Lock()
	defer w.keeping.Unlock()
	if len(list) == 0 {
		_ = os.Remove(filepath.Join(dir, name))
	} else if folder, err := vfs.Lock(dir); err == nil {
		_ = vfs.Replace(folder, name, func(out io.Writer) error { return json.MarshalWrite(out, list) })
		_ = folder.Close()
	}
}

// kept is empty if the list cannot be read.
func kept[T any](w *Writer, name string) (list []T) {
	if dir := w.index.Dir(); dir != "" {
		if raw, err := os.ReadFile(filepath.Join(dir, name)); err == nil && json.Unmarshal(raw, &list) == nil {
			return list
		}
	}
	return nil
}
