package upgrade

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/vfs"
)

// view is a folder as it will be once its upgrade has finished, which it goes on with when it can.
// Until the head is written it refuses every change, so that the earlier release can still be used.
type view struct {
	vfs.Folder
	stop, stopped chan struct{}

	mu      sync.Mutex
	upgrade *upgrade
	refusal error
	unmade  map[string]*unmade
	loaded  []*job // whose files of messages are in memory, the latest last
}

// unmade is a file that is worked out from the old ones.
type unmade struct {
	job   *job // nil for a small file
	size  int64
	data  []byte
	bulky bool // so its data is kept only for a while
}

const mostLoaded = 3

func newView(u *upgrade, refusal error) (*view, error) {
	v := &view{
		Folder: u.folder, stop: make(chan struct{}), stopped: make(chan struct{}),
		upgrade: u, refusal: refusal, unmade: map[string]*unmade{},
	}
	for name, data := range u.small {
		v.unmade[name] = &unmade{size: int64(len(data)), data: data}
	}
	for _, j := range u.pending {
		j.bytes = 0
		err := j.run(u.folder, func(name format.Name, data []byte) {
			f := &unmade{job: j, size: int64(len(data)), bulky: name.Shelf <= format.Log}
			if !f.bulky {
				f.data = bytes.Clone(data)
			}
			if !u.marks[droppedPrefix+name.String()] {
				v.unmade[name.String()], j.bytes = f, j.bytes+f.size
			}
		})
		if err != nil {
			return nil, err
		}
	}
	v.forgetMade()
	go v.goOn()
	return v, nil
}

func (v *view) forgetMade() {
	maps.DeleteFunc(v.unmade, func(_ string, f *unmade) bool {
		return f.job == nil && v.upgrade.committed || f.job != nil && v.upgrade.marks[v.upgrade.doneName(f.job)]
	})
}

func (v *view) goOn() {
	defer close(v.stopped)
	for rest, finished := time.Second, false; !finished; {
		select {
		case <-v.stop:
			return
		case <-time.After(rest):
		}
		began := time.Now()
		v.mu.Lock()
		err := v.upgrade.step()
		v.forgetMade()
		finished = v.upgrade.finished
		v.mu.Unlock()
		// The store waits during a step, and one that fails may have filled the disk for a moment.
		if rest = time.Since(began); err != nil {
			rest = max(100*rest, time.Second)
		}
	}
}

func (v *view) Close() error {
	close(v.stop)
	<-v.stopped
	return v.Folder.Close()
}

// state returns a file that is not made yet, if this is one, and why no file can be changed, if so.
func (v *view) state(name string) (*unmade, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.upgrade.committed {
		return v.unmade[name], nil
	}
	return v.unmade[name], v.refusal
}

func (v *view) mayChange(name string) error {
	f, err := v.state(name)
	if f != nil {
		return fmt.Errorf("%s is not converted yet: %w", name, v.refusal)
	}
	return err
}

func (v *view) Open(name string) (vfs.File, error) {
	if err := v.mayChange(name); err != nil {
		return nil, err
	}
	return v.Folder.Open(name)
}

func (v *view) Rename(from, to string) error {
	if err := v.mayChange(from); err != nil {
		return err
	}
	return v.Folder.Rename(from, to)
}

func (v *view) Remove(name string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.upgrade.committed {
		return v.refusal
	}
	if f := v.unmade[name]; f != nil {
		if err := v.upgrade.mark(droppedPrefix + name); err != nil {
			return err
		}
		f.job.bytes -= f.size
		delete(v.unmade, name)
		if v.frees(f) && !v.upgrade.waits(f.job) && f.job.bytes <= roomIn(v.Folder) { // the store counts on the room at once
			// Any that it has given up before may have waited for this one. After an error the rest is done later.
			for err := v.upgrade.convert(f.job); err == nil && !v.upgrade.punches && len(v.upgrade.pending) > 0; {
				err = v.upgrade.step()
			}
			v.forgetMade()
		}
	}
	return v.Folder.Remove(name)
}

func (v *view) Exists(name string) (bool, error) {
	if f, _ := v.state(name); f != nil {
		return true, nil
	}
	return v.Folder.Exists(name)
}

// frees reports whether the disk gains room by the removal of a file that is not made yet. Where that waits for
// later ones, it counts all the same, or the store would give up its newest messages and spare its oldest.
func (v *view) frees(f *unmade) bool {
	return v.upgrade.committed && !v.upgrade.copies(f.job)
}

func (v *view) Shared(name string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if f := v.unmade[name]; f != nil {
		return !v.frees(f)
	}
	return v.Folder.Shared(name)
}

func (v *view) List() (map[string]int64, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	sizes, err := v.Folder.List()
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(sizes, func(name string, _ int64) bool {
		return released.IsData(name) || released.IsDerived(name) || strings.HasPrefix(name, PlanName)
	})
	for name, f := range v.unmade {
		sizes[name] = f.size
	}
	return sizes, nil
}

func (v *view) Read(name string) (vfs.File, error) {
	if f, _ := v.state(name); f != nil {
		return &unmadeFile{view: v, name: name, size: f.size}, nil
	}
	return v.Folder.Read(name)
}

// contents returns nil for a file that has been made, or removed.
func (v *view) contents(name string) ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f := v.unmade[name]
	if f == nil {
		return nil, nil
	} else if f.data != nil {
		return f.data, nil
	}
	made := map[string][]byte{}
	if err := f.job.run(v.Folder, func(name format.Name, data []byte) { made[name.String()] = data }); err != nil {
		return nil, err
	}
	v.loaded = append(v.loaded[max(len(v.loaded)+1-mostLoaded, 0):], f.job)
	for name, other := range v.unmade {
		if other.bulky && other.job == f.job {
			other.data = append([]byte{}, made[name]...)
		} else if other.bulky && !slices.Contains(v.loaded, other.job) {
			other.data = nil
		}
	}
	return f.data, nil
}

type unmadeFile struct {
	view *view
	name string
	size int64
}

func (f *unmadeFile) ReadAt(b []byte, offset int64) (int, error) {
	data, err := f.view.contents(f.name)
	if err != nil {
		return 0, err
	} else if data != nil {
		return bytes.NewReader(data).ReadAt(b, offset)
	}
	made, err := f.view.Folder.Read(f.name)
	if err != nil {
		return 0, err
	}
	defer made.Close()
	return made.ReadAt(b, offset)
}

func (f *unmadeFile) Size() (int64, error)             { return f.size, nil }
func (*unmadeFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.EROFS }
func (*unmadeFile) Truncate(int64) error               { return syscall.EROFS }
func (*unmadeFile) Sync() error                        { return nil }
func (*unmadeFile) Close() error                       { return nil }
