package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

const (
	// mostOpenFiles bounds those that are kept open for reading, of all kinds, so that sockets and a low limit leave some.
	mostOpenFiles = 48
	// stallWait is the longest that a call waits for the disk.
	stallWait = time.Second / 4
	slowRead  = stallWait / 8
	// mostWasted is the most that all the calls of one round of upkeep wait for a disk that is slow.
	mostWasted = 2 * stallWait
	// mostHungReads may be under way at once. The kernel reads ahead, so one bad sector can take dozens.
	mostHungReads = 128
	// mostLateReads is more than one call makes, so that a caller which keeps coming back to a slow disk
	// gets its answer. They are kept for lateRounds of upkeep.
	mostLateReads, lateRounds = mostHungReads + 64, 3
)

var errStalled = errors.New("the disk is not answering")

// lateRead is a read that its caller did not wait for.
type lateRead struct {
	in     *part
	offset int64
	bytes  []byte
	*task[int]
}

// apart is Try for reads whose failure is no concern of a Try around it.
func (s *disk) apart(reads func()) error {
	trying, cutShort := s.trying, s.cutShort
	defer func() { s.trying, s.cutShort = trying, cutShort }()
	s.trying, s.cutShort = true, nil
	reads()
	return s.cutShort
}

func (s *disk) stop(cause error) { s.cutShort = fmt.Errorf("%w: %w", inbox.ErrUnreadable, cause) }

// read is segment.Read, but gives up on a disk that does not answer.
func (s *disk) read(p *part, b []byte, offset int64) (n int, err error) {
	if p.file == nil {
		p.file = s.folder.File(p.String())
	}
	if s.wake == nil {
		return segment.Read(p.file, b, offset, p.dead)
	}
	if n, err = s.readBriefly(p, b, offset); !errors.Is(err, errStalled) {
		return n, err
	}
	for sector := make([]byte, segment.SectorBytes); n < len(b); { // only some may hang
		within := (offset + int64(n)) % segment.SectorBytes
		if _, err := s.readBriefly(p, sector, offset+int64(n)-within); err != nil {
			return n, err
		}
		n += copy(b[n:], sector[within:])
	}
	return n, nil
}

func (s *disk) readBriefly(p *part, b []byte, offset int64) (int, error) {
	if len(p.dead) == 0 && p.file.ReadCached(b, offset) {
		return len(b), nil
	}
	r := s.readAside(p, len(b), offset)
	if r == nil {
		return 0, errStalled
	}
	if got := copy(b, r.bytes[min(int(offset-r.offset), r.value):r.value]); got < len(b) {
		return got, r.err
	}
	return len(b), nil
}

// readAside returns a read that covers a stretch and has ended, or nil if the disk is too slow.
func (s *disk) readAside(p *part, length int, offset int64) *lateRead {
	hung, wait, end := 0, stallWait, offset+int64(length)
	joinsHung := false
	for _, r := range s.late {
		shared := min(end, r.offset+int64(len(r.bytes))) - max(offset, r.offset)
		if !r.endsWithin(0) {
			hung, wait = hung+1, slowRead
			joinsHung = joinsHung || r.in == p && shared > 0 && (length > segment.SectorBytes || len(r.bytes) <= segment.SectorBytes)
		} else if r.in == p && shared == int64(length) {
			return r
		}
	}
	if joinsHung || hung >= mostHungReads || s.wasted >= mostWasted {
		return nil
	}
	s.buffer = slices.Grow(s.buffer[:0], length)
	file, dead, b, began := p.file, p.dead, s.buffer[:length], time.Now()
	r := &lateRead{p, offset, b, begin(func() (int, error) { return segment.Read(file, b, offset, dead) })}
	ended := r.endsWithin(wait)
	took := time.Since(began)
	if took >= slowRead || ended && r.err != nil {
		s.wasted += took
	}
	if ended && took < slowRead {
		return r
	}
	if len(s.late) >= mostLateReads {
		oldest := slices.IndexFunc(s.late, func(r *lateRead) bool { return r.endsWithin(0) })
		s.late = slices.Delete(s.late, oldest, oldest+1)
	}
	if s.late, s.lateAt, s.buffer = append(s.late, r), s.round, nil; ended {
		return r
	}
	return nil
}

// restLateReads is called in each round of upkeep.
func (s *disk) restLateReads() {
	if s.wasted = 0; s.round-s.lateAt > lateRounds {
		s.late = slices.DeleteFunc(s.late, func(r *lateRead) bool { return r.endsWithin(0) })
	}
	if last := len(s.late) - 1; last >= 0 && !s.late[last].endsWithin(0) {
		s.lateAt = s.round
	}
}

func (s *disk) hangs(p *part) bool {
	return slices.ContainsFunc(s.late, func(r *lateRead) bool { return r.in == p && !r.endsWithin(0) })
}

// diskAnswers reports whether the head can be read. If not, a failure shows no dead sector, however long it
// lasts, and a message that was fetched again could not be read either.
func (s *disk) diskAnswers() bool {
	_, err := briefly(s, &s.probe, func() (head []byte, err error) {
		if head, _, err = format.ReadSmall(s.folder, format.HeadName, format.HeadMagic); err != nil {
			head, _, err = format.ReadSmall(s.folder, format.SpareHeadName, format.HeadMagic)
		}
		return head, err
	})
	return err == nil
}

// noteDead takes the sectors of a file that a chore has written off.
func (s *disk) noteDead(p *part, reader *segment.Reader) {
	p.dead = reader.Dead[p.Name]
	s.someDead = s.someDead || len(p.dead) > 0
}

// readerOf returns a reader for a chore, which passes over the sectors that are known to be dead.
func (s *disk) readerOf(g *stock, writesOff bool) *segment.Reader {
	reader := &segment.Reader{Folder: s.folder, Dead: map[format.Name]segment.Sectors{}}
	if writesOff {
		reader.Tries = deadTries
	}
	if g != nil {
		for _, p := range g.parts {
			if len(p.dead) > 0 {
				reader.Dead[p.Name] = maps.Clone(p.dead)
			}
		}
	}
	return reader
}
