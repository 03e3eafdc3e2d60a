package journal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// groupInterval is the time between writes. An application waits this long, at most, before it may show
// a receipt, which is well within the time that a node leaves between hand-overs.
const groupInterval = 10 * time.Millisecond

// Open opens a journal or a copy of one, replays it, cuts off a torn tail and seeks to the end.
func Open(path string, visit func(*Entry) error) (*os.File, int64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, 0, err
	}
	size, err := Read(file, visit)
	if err == nil {
		err = file.Truncate(size)
	}
	if err == nil {
		_, err = file.Seek(size, io.SeekStart)
	}
	if err != nil {
		file.Close()
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	return file, size, nil
}

// Writer appends to a journal in groups, so that a machine's applications share each sync.
// Its methods may be called from any goroutine.
type Writer struct {
	file    *os.File
	zero    time.Time
	durable bool
	fail    func(error)
	size    atomic.Int64
	stop    chan struct{}
	done    sync.WaitGroup

	mu      sync.Mutex
	entries []byte // of the open block
	blocks  []byte // closed, and not yet written
	written chan struct{}
}

// NewWriter goes on from what Open returned. Entries are stamped with the time since zero. A durable
// journal is synced. If a write fails, fail is called and nothing more is written.
func NewWriter(file *os.File, size int64, zero time.Time, durable bool, fail func(error)) *Writer {
	w := &Writer{file: file, zero: zero, durable: durable, fail: fail, stop: make(chan struct{}), written: make(chan struct{})}
	w.size.Store(size)
	w.done.Go(w.run)
	return w
}

// Add stamps an entry and queues it, without waiting for the disk. The channel is closed once a loss of
// power can no longer undo the entry, which for a journal that is not durable is at once.
func (w *Writer) Add(e Entry) <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	e.At = max(time.Since(w.zero), 0)
	if w.entries = e.append(w.entries); len(w.entries) >= fullBlockBytes {
		w.closeBlock()
	}
	if !w.durable {
		return already
	}
	return w.written
}

var already = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

func (w *Writer) closeBlock() {
	if len(w.entries) > 0 {
		w.blocks, w.entries = appendBlock(w.blocks, w.entries), w.entries[:0]
	}
}

// Kept returns the bytes from an offset on that a loss of power cannot change.
func (w *Writer) Kept(from int64) *io.SectionReader {
	return io.NewSectionReader(w.file, from, max(w.size.Load()-from, 0))
}

func (w *Writer) run() {
	tick := time.NewTicker(groupInterval)
	defer tick.Stop()
	for last := false; !last; {
		select {
		case <-tick.C:
		case <-w.stop:
			last = true
		}
		if err := w.writeGroup(); err != nil {
			w.fail(fmt.Errorf("writing the drill's journal: %w", err))
			return
		}
	}
}

func (w *Writer) writeGroup() error {
	w.mu.Lock()
	w.closeBlock()
	blocks, written := w.blocks, w.written
	w.blocks, w.written = nil, make(chan struct{})
	w.mu.Unlock()
	if len(blocks) == 0 {
		return nil
	}
	_, err := w.file.Write(blocks)
	if w.durable {
		err = errors.Join(err, w.file.Sync())
	}
	if err == nil {
		w.size.Add(int64(len(blocks)))
		close(written)
	}
	return err
}

// Finish writes what is queued, and stops writing. The file stays open.
func (w *Writer) Finish() {
	close(w.stop)
	w.done.Wait()
}
