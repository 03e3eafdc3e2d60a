package main

import (
	"cmp"
	"io"
	"os"

	"floodlight.example/floodlight/internal/support/draft"
)

// writeOutput calls write with a file. If whole is set, an earlier file stays until the new one is
// complete, so that a map which reloads it never sees half of the calls.
func writeOutput(path string, whole bool, write func(io.Writer) error) error {
	mode := os.FileMode(0o666)
	if earlier, err := os.Lstat(path); err == nil {
		mode = earlier.Mode()
	}
	if whole && mode.IsRegular() {
		return draft.Write(path, mode, write)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return cmp.Or(write(file), file.Close())
}
