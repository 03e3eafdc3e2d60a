package trust

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// Watch follows a data folder's list while its node runs. It looks at the file only when asked, so an
// idle node does not wake for it. Its methods may be called from any goroutine.
type Watch struct {
	dir    string
	logger *slog.Logger

	mu    sync.Mutex
	held  *os.Root    // nil unless Hold has opened the folder
	read  os.FileInfo // nil if there was no file
	keys  call.Trust
	fault atomic.Pointer[error] // in that file, or in the reading of it, which may pass with no change to it

	prompt struct { // see Promptly
		sync.Mutex
		last call.Trust
		look chan call.Trust // nil unless one is overdue
	}
}

// promptWait is the longest that Promptly waits for the disk.
const promptWait = time.Second / 4

// NewWatch trusts no key for as long as the list cannot be read, since that must not keep an SOS from being sent.
func NewWatch(dir string, logger *slog.Logger) *Watch {
	w := &Watch{dir: dir, logger: logger}
	w.prompt.last = w.Keys()
	return w
}

// Hold has the watch go by the folder itself, as its node does, and not by its path, until release is called.
func (w *Watch) Hold() (release func()) {
	root, err := os.OpenRoot(w.dir)
	if err != nil {
		return func() {}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = root
	return func() { _ = root.Close() }
}

// find looks at the list, and returns how to open it. A link that leaves the folder can be followed only by path.
func (w *Watch) find() (os.FileInfo, func() (*os.File, error)) {
	if w.held != nil {
		if info, err := w.held.Stat(Path("")); err == nil || errors.Is(err, fs.ErrNotExist) {
			return info, func() (*os.File, error) { return w.held.Open(Path("")) }
		}
	}
	info, _ := os.Stat(Path(w.dir))
	return info, func() (*os.File, error) { return os.Open(Path(w.dir)) }
}

// Keys returns the sound lines of the list as it is now, or as it last could be read. The caller must not change them.
func (w *Watch) Keys() call.Trust { return w.look(false) }

// Fault says what is wrong with the list, if anything is.
func (w *Watch) Fault() error {
	w.Promptly()
	return *w.fault.Load()
}

// Reread is for after an edit, which may be too quick for the file's date to show.
func (w *Watch) Reread() { w.look(true) }

func (w *Watch) look(again bool) call.Trust {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, open := w.find()
	if changed := w.keys == nil || !same(now, w.read); changed || again || unreadable(*w.fault.Load()) {
		l, err := load(open())
		if w.read = now; !unreadable(err) {
			w.keys = l.keys
		} else if w.keys == nil {
			w.keys = call.Trust{}
		}
		if atPath, _ := os.Stat(Path(w.dir)); changed && same(now, atPath) {
			noteInForce(w.dir, l.keys)
		}
		if w.fault.Store(&err); changed && err != nil {
			w.logger.Error("the list of trusted keys needs mending", "cause", err, "trusted", len(w.keys))
		}
	}
	return w.keys
}

// Promptly is Keys for a node, which must not wait for a disk that hangs. Meanwhile it gives the last list.
func (w *Watch) Promptly() call.Trust {
	p := &w.prompt
	p.Lock()
	defer p.Unlock()
	if p.look != nil {
		select {
		case p.last = <-p.look:
		default:
			return p.last
		}
	}
	look := make(chan call.Trust, 1)
	go func() { look <- w.Keys() }()
	select {
	case p.last = <-look:
		p.look = nil
	case <-time.After(promptWait):
		p.look = look
	}
	return p.last
}

func same(a, b os.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.Mode() == b.Mode() && a.ModTime().Equal(b.ModTime())
}
