package index

import (
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/draft"
)

const receiptsFile, mostShown = "receipts", 4096

type receipt struct {
	Plea call.Mark
	By   sender
}

// shownReceipts are the latest that the node has shown, or given up, for its own calls. A full node keeps those calls for good, but
// gives up a desk's words, each of which is about many. A damaged entry matches no plea and trusted key.
type shownReceipts struct {
	dir string // empty if there is to be no file

	mu                    sync.Mutex
	all                   []receipt
	by                    map[call.Mark][]sender // nil until the file has been read
	dirty, saving, closed bool
	saver                 sync.WaitGroup
}

// with notes who has a plea, and returns all who are known to.
func (s *shownReceipts) with(plea call.Mark, keys []sender) []sender {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.by == nil {
		s.keep(s.load())
	}
	for _, key := range keys {
		if !slices.Contains(s.by[plea], key) {
			s.all, s.by[plea], s.dirty = append(s.all, receipt{plea, key}), append(s.by[plea], key), s.dir != ""
		}
	}
	keys = s.by[plea]
	if len(s.all) > mostShown {
		s.keep(tail(s.all, mostShown/4))
	}
	if s.dirty && !s.saving && !s.closed {
		s.saving = true
		s.saver.Go(s.save)
	}
	return keys
}

func (s *shownReceipts) keep(all []receipt) {
	s.all, s.by = all, map[call.Mark][]sender{}
	for _, r := range all {
		s.by[r.Plea] = append(s.by[r.Plea], r.By)
	}
}

func (s *shownReceipts) load() []receipt {
	if s.dir == "" {
		return nil
	}
	raw, _ := os.ReadFile(filepath.Join(s.dir, receiptsFile)) // without it, there are only those in history
	all := make([]receipt, min(len(raw)/binary.Size(receipt{}), mostShown))
	_, _ = binary.Decode(raw, le, all) // raw is long enough
	return all
}

// save holds up no reader. After a failure, the next receipt tries again.
func (s *shownReceipts) save() {
	path := filepath.Join(s.dir, receiptsFile)
	for all := s.unsaved(); all != nil; all = s.unsaved() {
		_ = os.Mkdir(s.dir, 0o700)
		_ = draft.Write(path, 0o600, func(w io.Writer) error { return binary.Write(w, le, all) })
	}
}

func (s *shownReceipts) unsaved() []receipt {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saving, s.dirty = s.dirty, false; !s.saving {
		return nil
	}
	return s.all
}

func (s *shownReceipts) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.saver.Wait()
}
