package pipe

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A source of an earlier release also names what it has no body for, and can be sent for that. Nobody says if it is
// not to be had, so each window of such keys may cost a wait. Errands therefore run beside the rounds, and hold none up.

// errands is the node's part in those, as a caller.
type errands struct {
	turns     []*errand // one for each source, the next first
	sentFor   map[message.Key]bool
	stirredAt time.Duration // when the last of those went, or one came
	namers    map[uint32]namer
}

// namer is a source that has named keys. Such sources take turns to be searched first, and each may name more than the node can note.
type namer struct {
	notedAt time.Duration
	skip    int // the keys of its last search before the first that there was no room for
}

// naming is one search's part in that.
type naming struct{ named, noRoomFrom int }

type errand struct {
	wire.Source
	named  []message.Key // and not yet sent for
	queued map[message.Key]bool
}

// noteNamed takes keys that a source has named, and that the node has a use for.
func (p *Pipes) noteNamed(f *fetch, keys []message.Key) {
	at := slices.IndexFunc(p.turns, func(e *errand) bool { return e.ID == f.ID })
	if at < 0 {
		if at = len(p.turns); at == mostFetches {
			return
		}
		p.turns = append(p.turns, &errand{queued: map[message.Key]bool{}})
	}
	e, skip := p.turns[at], p.namers[f.ID].skip
	e.Source = f.Source
	for _, key := range keys {
		switch f.named++; {
		case f.named <= skip || e.queued[key]:
		case len(e.named) < mostWanted:
			e.named, e.queued[key] = append(e.named, key), true
		default:
			f.noRoomFrom = cmp.Or(f.noRoomFrom, f.named)
		}
	}
}

// endNaming notes where the next search of a source is to go on from.
func (p *Pipes) endNaming(f *fetch) {
	if f.named == 0 {
		return
	}
	if p.namers == nil || len(p.namers) == mostSearched {
		p.namers = map[uint32]namer{}
	}
	p.namers[f.ID] = namer{p.Now, max(f.noRoomFrom-1, 0)}
}

// byTurn orders sources by when they last named keys.
func (p *Pipes) byTurn(a, b wire.Source) int {
	return cmp.Compare(p.namers[a.ID].notedAt, p.namers[b.ID].notedAt)
}

// workOnErrands sends the next source for a window of keys, once the last window has come or has been waited for.
func (p *Pipes) workOnErrands() {
	if p.waiting != 0 { // the rounds' records go first, and the last window may not have left
		p.stirredAt = p.Now
		return
	}
	if p.Now > p.stirredAt+leastPatience+4*p.trip {
		p.sentFor = nil
	}
	for len(p.sentFor) == 0 && len(p.turns) > 0 {
		e := p.turns[0]
		if p.turns = slices.Delete(p.turns, 0, 1); p.sendFor(e) && len(e.named) > 0 {
			p.turns = append(p.turns, e)
		}
	}
}

// sendFor reports whether the source's way is still open. A window is what the link's share carries in about queueFor.
func (p *Pipes) sendFor(e *errand) bool {
	s := first(e.Way)
	if !p.Up().Has(s) {
		return false
	}
	records := 1 + int(queueFor/max(p.keysCost(s), time.Microsecond))
	var keys []message.Key
	p.sentFor, p.stirredAt = map[message.Key]bool{}, p.Now
	for ; len(e.named) > 0 && len(keys) < min(records*wire.MaxKeys, mostWindow); e.named = e.named[1:] {
		key := e.named[0]
		if delete(e.queued, key); p.needs(key) {
			keys, p.sentFor[key] = append(keys, key), true
		}
	}
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		p.route(wire.Piped{Type: wire.TypeWant, Number: p.next(), Source: e.ID, Ahead: e.Way, Body: wire.AppendKeys(nil, some)})
	}
	return true
}
