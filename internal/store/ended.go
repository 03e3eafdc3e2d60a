package store

import (
	"hash/maphash"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// A catch-up brings ends before their calls, and a full folder may give an end up in between. The call would then be
// open, and so be kept for good. The store remembers the ends that have gone, and gives such a call up as it comes.

const (
	// It remembers one sign for each bytesPerSign of its limit, up to mostSigns, and as many earlier ones.
	bytesPerSign, mostSigns = 1 << 10, 32 << 10
	leastSigns              = 1 << 10
)

// effects is what some Orders can also tell. Effect may be called from any goroutine.
type effects interface {
	Effect(body []byte) (_ segment.Effect, device string)
}

// signs are hashes of what has been said on calls, in order.
type signs []uint64

func (s signs) has(sign uint64) bool {
	_, has := slices.BinarySearch(s, sign)
	return has
}

// with takes some in any order.
func (s signs) with(more signs) signs {
	all := slices.Concat(s, more)
	slices.Sort(all)
	return slices.Compact(all)
}

// ending is that memory.
type ending struct {
	effects effects      // or nil
	seed    maphash.Seed // so that nobody can make a message which passes for the end of another's call
	gone    [2]signs     // of the files that have gone, the latest first
	revived signs        // of messages that have come since the last of those, in no order
}

func (e *ending) sign(call message.ID, effect segment.Effect, key []byte, device string) uint64 {
	return maphash.Bytes(e.seed, slices.Concat(call[:], []byte{byte(effect)}, key, []byte(device)))
}

// signer makes signs, on any goroutine.
type signer struct {
	ending
	calls   segment.Calls
	trusted func(*message.Message) bool
}

func (s *writer) signer() *signer {
	voices := s.trustedVoices()
	return &signer{ending{effects: s.effects, seed: s.seed}, s.calls, func(m *message.Message) bool { return voices[segment.Voice(m.Origin())] }}
}

// add takes a word on a call. Its end counts only if asked for.
func (s *signer) add(to signs, m *message.Message, ends bool) signs {
	if s.effects == nil {
		return to
	}
	switch effect, device := s.effects.Effect(m.Body()); {
	case effect == segment.Revives, effect == segment.Retracts && s.trusted(m):
		return append(to, s.sign(s.calls.About(m.Body()), segment.Revives, nil, ""))
	case effect == segment.Closes && ends:
		return append(to, s.sign(s.calls.About(m.Body()), effect, m.Origin(), ""))
	case effect == segment.Cancels && ends:
		return append(to, s.sign(s.calls.About(m.Body()), effect, m.Origin(), device))
	}
	return to
}

// noteRevival takes each word that a filling folder writes, since its file will not be read for some time.
func (s *writer) noteRevival(m *message.Message) {
	const mostUnsorted = 256
	signer := signer{s.ending, s.calls, s.isTrusted}
	if s.revived = signer.add(s.revived, m, false); len(s.revived) >= mostUnsorted {
		s.rememberSigns(s.revived)
		s.revived = nil
	}
}

func (s *writer) rememberSigns(some signs) {
	if len(some) == 0 {
		return
	} else if len(s.gone[0]) >= int(min(max(s.steady/bytesPerSign, leastSigns), mostSigns)) {
		s.gone = [2]signs{nil, s.gone[0]}
	}
	s.gone[0] = s.gone[0].with(some)
}

// hasEnded reports whether a message makes a call whose end has gone, and of which nothing says that it may be open again.
func (s *writer) hasEnded(m *message.Message) bool {
	if len(s.gone[0]) == 0 || m.Kind() != message.SOS || s.calls.About(m.Body()) != (message.ID{}) {
		return false
	}
	gone := func(sign uint64) bool { return s.gone[0].has(sign) || s.gone[1].has(sign) }
	_, device := s.effects.Effect(m.Body())
	ended := gone(s.sign(m.ID, segment.Cancels, m.Origin(), device))
	for key := range s.judge.Trusted() {
		ended = ended || gone(s.sign(m.ID, segment.Closes, key[:], ""))
	}
	revival := s.sign(m.ID, segment.Revives, nil, "")
	return ended && !gone(revival) && !slices.Contains(s.revived, revival) && !slices.ContainsFunc(s.segments, func(g *stock) bool {
		return slices.ContainsFunc(g.parts, func(p *part) bool { return p.signs.has(revival) })
	})
}

// passOver notes a message as had and given up. It gets no place in history.
func (s *writer) passOver(key message.Key, missed bool) {
	entries := []ledger.Entry{ledger.Add(ledger.IDs, ledger.Word(key.Tag), 0), ledger.Add(ledger.Keys, key, 0)}
	if missed {
		entries = append(entries, ledger.Remove(ledger.Missed, key))
	}
	s.change(entries...)
	s.restless = true
}
