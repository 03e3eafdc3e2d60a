package vfs

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// Unlisted is the error of a List that is whole, but for the sizes of these files.
type Unlisted map[string]error

func (u Unlisted) Error() string {
	name := slices.Min(slices.Collect(maps.Keys(u)))
	return fmt.Sprintf("the file %q cannot be looked at: %v", name, u[name])
}

// GuessedBytes is the size that Lenient gives a file which cannot be looked at.
const GuessedBytes = 4 << 10

// Lenient returns a folder whose List no single file fails. One that still has no size after a disk would have
// reset is given a sector, so that it reads as damaged and not as empty.
func Lenient(folder Folder) Folder { return &lenient{Folder: folder} }

type lenient struct {
	Folder
	waited atomic.Bool
}

func (l *lenient) List() (map[string]int64, error) {
	const patience, pause = 5 * time.Second, 100 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		sizes, err := l.Folder.List()
		bad, some := errors.AsType[Unlisted](err)
		if !some {
			return sizes, err
		} else if l.waited.Load() || time.Since(began) >= patience {
			for name := range bad {
				sizes[name] = GuessedBytes
			}
			l.waited.Store(true)
			return sizes, nil
		}
	}
}
