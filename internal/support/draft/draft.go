// Package draft writes a file whole, so that a reader never finds part of it.
package draft

import (
	"cmp"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Write fills a hidden file beside path, and then renames that. It does not sync. After a failure, path is as it was.
func Write(path string, perm fs.FileMode, write func(io.Writer) error) error {
	name := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".part")
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
	if err != nil {
		return err
	}
	defer os.Remove(name)
	if err := cmp.Or(write(file), file.Close()); err != nil {
		return err
	}
	return os.Rename(name, path)
}
