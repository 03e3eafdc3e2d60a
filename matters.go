package floodlight

import (
	"context"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store"
)

// MaxMatter is the most messages of one Matter.
const MaxMatter = wire.MaxMatterKeys

// Matter is the messages about one thing, such as a call, by their places in history.
type Matter struct {
	Places []Cursor
	// Over says that it has ended. A neighbour then fetches it early only if it has the beginning.
	Over bool
}

// Lack describes a node that is behind, by senders' clocks.
type Lack struct {
	// Since is the time before which it lacks no SOS.
	Since time.Time
	// Until is the time after which it has none, or zero if it has none at all.
	Until time.Time
	// Own says that it is the node itself, which lacks room, and is choosing what to keep.
	Own bool
	// Again says that the node has had a Ranking for that, and now waits for one that is not Partial.
	Again bool
}

// Ranking is the matters that are in force, and those that have ended while a node was away, the most pressing first.
type Ranking struct {
	Matters []Matter
	// Partial says that a surer one will take longer. The node asks again if the Lack was its Own.
	Partial bool
}

// Ranker says which matters are the most pressing for a Lack. It is called on a goroutine of the node's,
// one call at a time, and may call the node. It should return within seconds. The first call may come before Open has returned.
type Ranker func(context.Context, Lack) (Ranking, error)

// ranking is the node's questions to its Ranker.
type ranking struct {
	ranker Ranker
	asks   []rankAsk
	stop   context.CancelFunc // nil unless some are being answered
}

type rankAsk struct {
	Lack
	ticket uint64 // the core's, for a neighbour
}

// rankForStore follows each run of calls on the core.
func (n *Node) rankForStore() {
	if asks, first := n.store.AsksMatters(); asks && !n.closed {
		n.askRanker(rankAsk{Lack: Lack{Own: true, Again: !first}})
	}
}

// followCheck comes after each Flush of the core.
func (n *Node) followCheck() {
	if n.core.Checking() {
		n.checkedAt = End
	} else if n.checkedAt == End {
		n.checkedAt = n.store.Next()
	}
}

func (h host) Rank(ticket uint64, lack wire.Lack) {
	ask := rankAsk{Lack{Since: time.Unix(int64(lack.Since), 0)}, ticket}
	if lack.Until != 0 {
		ask.Until = time.Unix(int64(lack.Until), 0)
	}
	h.askRanker(ask)
}

func (n *Node) askRanker(ask rankAsk) {
	if n.ranking.asks = append(n.ranking.asks, ask); n.ranking.stop == nil {
		var ctx context.Context
		ctx, n.ranking.stop = context.WithCancel(context.Background())
		go n.runRanker(ctx)
	}
}

func (n *Node) stopRanker() {
	if r := &n.ranking; r.stop != nil {
		r.stop()
		r.stop, r.asks = nil, nil
	}
}

func (n *Node) runRanker(ctx context.Context) {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.stopRanker()
	for r := &n.ranking; len(r.asks) > 0 && !n.closed; {
		ask, ranker := r.asks[0], r.ranker
		if r.asks = r.asks[1:]; !ask.Own && !n.core.AwaitsRanking(ask.ticket) {
			continue
		}
		var answer Ranking
		var err error
		if ranker != nil {
			n.mu.Unlock()
			answer, err = ranker(ctx, ask.Lack)
			if n.mu.Lock(); n.closed {
				return
			}
		}
		switch {
		case !ask.Own: // with no list, the neighbour's search finds all the same messages
			n.core.Ranked(n.now(), ask.ticket, n.listOf(answer.Matters))
		case err != nil:
			n.store.NoMatters()
		case !answer.Partial || !ask.Again:
			n.store.KeepMatters(placesOf(answer.Matters), !answer.Partial)
		}
		if ask.Again = true; ask.Own && answer.Partial && err == nil {
			r.asks = append(r.asks, ask)
		}
		n.flush()
	}
}

func placesOf(matters []Matter) (places [][]Cursor) {
	for _, m := range matters {
		if !m.Over {
			places = append(places, m.Places)
		}
	}
	return places
}

// listOf reads each matter only when a neighbour is about to be told of it.
func (n *Node) listOf(matters []Matter) catchup.List {
	return func() (named wire.Matter, more bool) {
		if len(matters) == 0 {
			return named, false
		}
		m := matters[0]
		matters, named.Over = matters[1:], m.Over
		for _, at := range slices.Backward(m.Places) {
			var page store.Page
			if n.store.Try(func() { page = n.store.After(at, 1, true) }) != nil || len(page.Entries) == 0 || page.Entries[0].At != at {
				return wire.Matter{}, true // a part of it might mislead
			}
			if found := page.Entries[0].Message; n.isReply(found.Body()) {
				named.Replies = append(named.Replies, found.Key)
			} else {
				named.Pleas = append(named.Pleas, found.Key)
			}
		}
		return named, true
	}
}

func (n *Node) isReply(body []byte) bool {
	pleader, is := n.meanings.(Pleader)
	return n.meanings.About(body) != ID{} && (!is || !pleader.Pleads(body))
}

// Survey is a node, as a Ranker reads it that keeps no index of its own.
type Survey struct{ *Node }

// Part visits some messages, in no order. It fails if it may have left out one that the node still has.
type Part func(visit func(Entry)) error

// Parts have between them all the SOS, and all bodies that are About another, that were sent since some time. They have
// some other messages too. They may be read side by side, and do not hold up the node.
func (s Survey) Parts(since time.Time) (parts []Part) {
	_ = s.call(func() error { // a closed node has none
		for _, v := range s.store.Surveys(uint32(min(max(since.Unix(), 0), math.MaxUint32))) {
			parts = append(parts, func(visit func(Entry)) error { return s.readPart(v, visit) })
		}
		return nil
	})
	return parts
}

// readPart goes over a segment again whenever a file of it has been replaced meanwhile.
func (s Survey) readPart(v store.Survey, visit func(Entry)) (err error) {
	var seen []Cursor
	for changed := true; changed; {
		before := slices.Sorted(slices.Values(seen))
		err = v.Read(func(e store.Entry) {
			if _, again := slices.BinarySearch(before, e.At); !again {
				seen = append(seen, e.At)
				visit(exportEntry(e))
			}
		})
		if closed := s.call(func() error { v, changed = s.store.Resurvey(v); return nil }); closed != nil {
			return closed
		}
	}
	return err
}

// Entry returns the message of history that has an id, if the node holds it and can read it at once.
func (s Survey) Entry(id ID) (found Entry, held bool) {
	_ = s.call(func() error {
		return s.store.Try(func() {
			var e store.Entry
			if e, held = s.store.EntryOf(id); held {
				found = exportEntry(e)
			}
		})
	})
	return found, held
}
