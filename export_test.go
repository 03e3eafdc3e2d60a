package floodlight

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/vfs"
)

// PutOnDisk has the node of one data folder keep its store on another disk. The test must run alone.
func PutOnDisk(t *testing.T, dir string, disk vfs.Folder) {
	t.Cleanup(func() { openStore = store.Open })
	openStore = func(asked string, opts store.Options) (*store.Store, error) {
		if asked == dir {
			return store.OpenFolder(disk, opts)
		}
		return store.Open(asked, opts)
	}
}

// Turns dates words as a node does.
type Turns struct{ turns }

func (t *Turns) Date(w Word, now time.Time) int64 { return t.date(w, now) }
