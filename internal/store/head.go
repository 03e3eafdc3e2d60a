package store

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/segment"
)

const (
	homeName  = "home" // where the key was made, or has last signed
	homeMagic = "floodlight home\n"

	unknownCursor = math.MaxUint64
)

// namer is the start that names a file which cannot wait for the head. After a kill, one that the head on the disk
// lacks would pass for another history's.
func (s *catalog) namer() uint64 {
	if line := s.head.Line; s.headDue && len(line) > 1 {
		return line[len(line)-2].ID
	}
	return s.named
}

// pruneLine drops the starts that wrote nothing, and old ones that have no files left. It spares the latest few.
func (s *catalog) pruneLine(files []segment.File, spared int) {
	writers := map[uint64]bool{}
	for _, f := range files {
		writers[f.Start] = true
	}
	var line []format.Start
	for i, start := range s.head.Line {
		last := i >= len(s.head.Line)-spared
		idle := !last && start.Segment == s.head.Line[i+1].Segment && uint64(start.From) >= s.head.Base
		bounds := i > 0 && writers[s.head.Line[i-1].ID] // it says where that one's files end
		if last || writers[start.ID] || !idle && (bounds || len(s.head.Line)-i <= format.MostStarts || i == 0) {
			line = append(line, start)
		}
	}
	s.head.Line = line
}

// IsIn reports whether a store has been opened in a real folder.
func IsIn(dir string) bool {
	return slices.ContainsFunc([]string{format.SpareHeadName, identity.Name}, func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err == nil && info.Size() > 0
	})
}

// Name tells this history from every other but its copies. It outlives a new key, and does not reveal the secret.
func (s *Store) Name() [16]byte {
	sum := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("floodlight log name"), s.head.Secret))
	return [16]byte(sum[:])
}

// Starts says which start of the node wrote each stretch of history. Two histories can part only at a start,
// so those that agree on the one that led up to a place agree on all before it.
type Starts struct {
	name uint64
	line *atomic.Pointer[[]format.Start]
	cuts []format.Cut
}

// Starts may be used beside any call. What it says of synced history never changes.
func (s *Store) Starts() Starts {
	name := s.Name()
	return Starts{binary.LittleEndian.Uint64(name[:]), &s.line, s.head.Cuts}
}

// Before stands for all of history before a place, unless that is from before the first start that was noted.
func (s Starts) Before(at inbox.Cursor) (check uint64, noted bool) {
	for _, start := range slices.Backward(*s.line.Load()) {
		if start.From < at {
			return s.name ^ start.ID ^ s.cutsBefore(at), true
		}
	}
	return 0, false
}

// cutsBefore makes another history of all after a cut. What that took is fetched again, and a follower may have it.
func (s Starts) cutsBefore(at inbox.Cursor) (check uint64) {
	for _, cut := range s.cuts {
		if cut.From < uint64(at) {
			check ^= format.Mix(format.Mix(cut.From) + cut.Bytes)
		}
	}
	return check
}

// restartFollowers makes all of history another one, since a follower may have had a message that is to come again.
func (s *catalog) restartFollowers() {
	if cut := (format.Cut{Bytes: s.start()}); !slices.Contains(s.head.Cuts, cut) {
		s.head.Cuts, s.cutsUnsaid, s.restless = append(s.head.Cuts, cut), true, true
	}
}

// wasCut reports whether a start has found a segment's log to end at some size.
func (s *catalog) wasCut(g *stock, bytes int64) bool {
	return slices.Contains(s.head.Cuts, format.Cut{From: g.From, Bytes: uint64(bytes)})
}
