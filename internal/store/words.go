package store

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// Files go whole, and neither arrival nor any clock puts a call in an earlier file than its end. So the words of a
// file that pleas elsewhere still need are carried over to a piece, which stays as long as those do.

const (
	// Pleas are looked for in the files of about the same date: in so many bytes of them, and at least so many.
	nearBytes, nearFiles = 16 << 20, 4
	// hurriedRounds takes the place of cutRounds while the owner waits for room.
	hurriedRounds = 2
)

// callKeeper saves those words, and the matters, from a file that is about to go.
type callKeeper struct {
	*worker
	wordsAt int // the round in which the latest chore began
	sheds   int
	mattering
}

func (p *part) staying() bool { return p.stays != nil && !p.matters && p.stays() }

// isRemnant reports whether a file has only words that were carried over.
func (p *part) isRemnant() bool {
	return p.Shelf == format.Piece && len(p.words) == len(p.piece.Copies) &&
		!slices.ContainsFunc(p.words, func(w segment.Word) bool { return w.Role == segment.First })
}

func (p *part) hasCalls() bool {
	return p.Shelf == format.Piece || segment.Tiers[p.Shelf] == retention.Calls || p.Shelf == format.Lot
}

// keepWords is told of the file that is next to go. It returns those that may, or that the deletion must wait.
// With neither, the file is staying.
func (s *callKeeper) keepWords(g *stock, p *part) (going []*part, waits bool) {
	alone := []*part{p}
	if s.calls == nil || !p.hasCalls() || g.lostSome() || s.starved {
		return alone, false
	}
	if s.busy[wordKeeping] > 0 {
		return alone, s.awaitsWords()
	}
	if s.readWords(alone) {
		return nil, true
	} else if len(g.goingWith(p)) == 0 || p.Shelf == format.Piece && !p.isRemnant() {
		return alone, false
	}
	near := s.filesNear(p)
	if s.readWords(near) {
		return nil, true
	}
	room := s.roomForWords()
	for _, g := range s.segments {
		for _, other := range g.parts {
			if other != p && other.staying() {
				room -= other.Bytes
			}
		}
	}
	if p.Shelf != format.Piece {
		return s.carry(g, p, near, room)
	}
	// Pieces can need each other, and then go together.
	going, p.stays = alone, nil
	for i := 0; i < len(going) && p.Bytes <= room; i++ {
		found := s.needsOf(going[i], near)
		if p.stays = found.lasts; p.stays != nil {
			return nil, false
		}
		going = append(going, slices.DeleteFunc(found.remnants, func(o *part) bool { return slices.Contains(going, o) })...)
	}
	return going, false
}

// awaitsWords reports whether deletions still wait for the latest chore. A disk that hangs must not keep the folder full.
func (s *callKeeper) awaitsWords() bool {
	if s.awaited != 0 {
		return s.round < s.wordsAt+hurriedRounds
	}
	return s.round < s.wordsAt+cutRounds
}

// carry writes the words that must outlast a file, which then goes.
func (s *callKeeper) carry(g *stock, p *part, near []*part, room int64) (going []*part, waits bool) {
	words := s.needsOf(p, near).words
	if bytesOf(words) > room-s.roomForWords()/3 { // the last of it is kept for those that can end a call
		words = s.decisive(words, near)
	}
	bytes := bytesOf(words)
	ceiling := s.choresCeiling()
	switch this := s.sheds; {
	case bytes == 0 || bytes > room || s.headDue:
		return []*part{p}, false
	case s.usedBytes()+bytes <= ceiling && s.takenBytes()+bytes > ceiling && len(s.litter) > 0 && !s.failing[sweeping]:
		return nil, true
	case s.takenBytes()+bytes > ceiling && p.Bytes <= room && !p.staying(): // others make way for the piece
		p.stays = func() bool { return s.sheds == this }
		return nil, false
	case s.takenBytes()+bytes > ceiling:
		return []*part{p}, false
	}
	name, free := s.pieceName(g, g.numberOf(words[0]))
	if !free {
		return []*part{p}, false
	}
	s.writeWords(g, p, name, words, func(*part) {
		if !p.gone {
			s.giveUp(p)
		}
	})
	return nil, true
}

// writeWords makes a piece of some of a file's words, and passes that on, or else nil.
func (s *callKeeper) writeWords(g *stock, p *part, name format.Name, words []segment.Word, then func(made *part)) {
	reader, from, bytes := s.readerOf(g, false), p.File, bytesOf(words)
	var piece *part
	var made segment.File
	var contents segment.Contents
	s.carrying, s.wordsAt = s.carrying+bytes, s.round
	s.aside(wordKeeping, func() error { made, contents = reader.Carry(from, name, words); return nil }, func(error) {
		if s.carrying -= bytes; made.Bytes > 0 && (p.gone || g.lostSome()) {
			s.litter = append(s.litter, litter{name: made.String(), bytes: made.Bytes})
		} else if made.Bytes > 0 {
			piece = g.add(made)
			piece.piece = contents
		}
		then(piece)
	})
}

func (g *stock) numberOf(w segment.Word) uint64 { return g.From + uint64(w.Number-uint32(g.From)) }

func bytesOf(words []segment.Word) (bytes int64) {
	for _, w := range words {
		bytes += int64(w.Bytes)
	}
	return bytes
}

func (s *writer) trustedVoices() map[uint32]bool {
	trusted := map[uint32]bool{}
	for key := range s.judge.Trusted() {
		trusted[segment.Voice(key[:])] = true
	}
	return trusted
}

// decisive leaves the words of each call's caller, and those of trusted keys.
func (s *callKeeper) decisive(words []segment.Word, near []*part) []segment.Word {
	type voice struct{ call, by uint32 }
	trusted, decides := s.trustedVoices(), map[voice]bool{}
	for _, w := range words {
		decides[voice{w.Call, w.By}] = trusted[w.By]
	}
	noteCallers := func(pleas []segment.Word) {
		for _, plea := range pleas {
			if _, spoke := decides[voice{plea.Call, plea.By}]; spoke && plea.Role != segment.Reply {
				decides[voice{plea.Call, plea.By}] = true
			}
		}
	}
	noteCallers(s.arrived)
	for _, p := range near {
		noteCallers(p.words)
	}
	return slices.DeleteFunc(words, func(w segment.Word) bool { return !decides[voice{w.Call, w.By}] })
}

// goingWith lists the words that only one file of a segment has, but for first messages, which need nothing.
func (g *stock) goingWith(p *part) (words []segment.Word) {
	for _, w := range p.words {
		number := g.numberOf(w)
		if w.Role != segment.First && !(g.shelves &^ (1 << p.Shelf)).Hold(format.Shelves(w.Copies)) && (p.Shelf == format.Piece || !g.inPiece(number) && g.order(number) == nil) {
			words = append(words, w)
		}
	}
	return words
}

// needs is what pleas elsewhere need of a file.
type needs struct {
	words    []segment.Word
	remnants []*part     // that have such pleas
	lasts    func() bool // while one of any other file is known to be held. It is nil if there is none
}

func (s *callKeeper) needsOf(p *part, near []*part) (n needs) {
	words, byCall := s.stockOf(p).goingWith(p), map[uint32][]int{}
	for i, w := range words {
		byCall[w.Call] = append(byCall[w.Call], i)
	}
	needed := make([]bool, len(words))
	trusted := s.trustedVoices()
	needsSome := func(pleas []segment.Word, own bool) (some bool) {
		for _, plea := range earliestPleas(pleas, byCall) {
			for _, i := range byCall[plea.Call] {
				// What an own message needs stays for good, so no stranger may add to it.
				if words[i].Amends(plea) && (!own || trusted[words[i].By] || words[i].By == plea.By) {
					needed[i], some = true, true
				}
			}
		}
		return some
	}
	for _, other := range near {
		switch {
		case other == p || !needsSome(other.words, other.Shelf == format.Own):
		case other.isRemnant() && !other.matters:
			n.remnants = append(n.remnants, other)
		default:
			n.lasts = func() bool { return !other.gone }
		}
	}
	uncopied := slices.DeleteFunc(slices.Clone(s.arrived), func(w segment.Word) bool {
		number := s.next - uint64(uint32(s.next)-w.Number)
		g := s.segmentOf(number)
		return number < s.synced.next && (g == nil || g.sealed)
	})
	if open := s.open(); needsSome(uncopied, false) && n.lasts == nil {
		round := s.round
		n.lasts = func() bool { return !open.sealed && s.round == round }
	}
	for i, w := range words {
		if needed[i] {
			n.words = append(n.words, w)
		}
	}
	return n
}

// earliestPleas gives one for each of some calls, since the words that a later one needs are among those that it does.
func earliestPleas(words []segment.Word, calls map[uint32][]int) map[uint32]segment.Word {
	pleas := map[uint32]segment.Word{}
	for _, w := range words {
		if had, some := pleas[w.Call]; w.Role != segment.Reply && calls[w.Call] != nil && (!some || had.Amends(w)) {
			pleas[w.Call] = w
		}
	}
	return pleas
}

// filesNear lists those in which the pleas for a file's words are looked for, and forgets the words of all others.
func (s *callKeeper) filesNear(p *part) []*part {
	type dated struct {
		*part
		gap int64
	}
	var all []dated
	near, date := []*part{p}, int64(s.stockOf(p).dateOf(p))
	unlisted := s.stockOf(p).To > s.listedTo // so it may have ended any of the matters
	for _, g := range s.segments {
		for _, other := range g.parts {
			if other.matters && other != p && (unlisted || other.mixed) {
				near = append(near, other)
			} else if gap := int64(g.dateOf(other)) - date; other.hasCalls() && other != p {
				all = append(all, dated{other, max(gap, -gap)})
			} else if other.Shelf == format.Own && g.sealed { // which outlasts any word
				near = append(near, other)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b dated) int { return cmp.Compare(a.gap, b.gap) })
	var bytes int64
	for i, other := range all {
		if bytes += other.Bytes; bytes <= nearBytes || i < nearFiles {
			near = append(near, other.part)
		} else {
			other.words, other.signs = nil, nil
		}
	}
	return near
}

// readWords reports whether some files' words have yet to be read, and has that done.
func (s *callKeeper) readWords(files []*part) bool {
	var unread []*part
	var reads []func() ([]segment.Word, signs)
	var signer *signer
	for _, p := range files {
		if p.words == nil {
			g := s.stockOf(p)
			reader, file, to, calls := s.readerOf(g, false), p.File, g.To, s.calls
			if signer == nil {
				signer = s.signer()
			}
			unread, reads = append(unread, p), append(reads, func() (words []segment.Word, found signs) {
				words = reader.Words(file, to, calls, func(m *message.Message) { found = signer.add(found, m, file.Shelf != format.Own) })
				return words, signs(nil).with(found)
			})
		}
	}
	if len(unread) == 0 {
		return false
	}
	words, found := make([][]segment.Word, len(unread)), make([]signs, len(unread))
	s.wordsAt = s.round
	s.aside(wordKeeping, func() error {
		for i, read := range reads {
			words[i], found[i] = read()
		}
		return nil
	}, func(error) {
		for i, p := range unread {
			if !p.gone {
				p.words, p.signs = words[i], found[i]
			}
		}
	})
	return true
}
