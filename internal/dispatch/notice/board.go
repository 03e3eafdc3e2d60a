package notice

import (
	"crypto/ed25519"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// How many topics a board remembers, at the least. A desk that relays a weather feed makes two for each alert.
const (
	mostOfficialTopics   = 20_000
	mostUnverifiedTopics = 1000
)

// History is the part of a *floodlight.Node from which a board reads the texts.
type History interface {
	History(from floodlight.Cursor, most int) (floodlight.Page, error)
}

// Board is the notices in a node's history. Its methods may be called from any goroutine.
type Board struct {
	history History
	trust   call.Trust
	halves  map[string]bool // the first half of each of those keys, in hex

	mu         sync.Mutex
	official   topics
	unverified topics // with a key for an office
	clocks     clocks // of the trusted keys
	lags       lags
	forgotten  float64 // the latest word on a topic that was trimmed, whose earlier editions may still be read
	judged     *alerts // nil after a change
	list       *List   // the latest
	stale      bool    // since that, there has been a change
}

// NewBoard makes an empty one. The trusted keys must not change.
func NewBoard(history History, trust call.Trust) *Board {
	halves := map[string]bool{}
	for k := range trust {
		halves[hex.EncodeToString(k[:len(key{})])] = true
	}
	return &Board{history: history, trust: trust, halves: halves, official: topics{}, unverified: topics{}, clocks: clocks{}, lags: lags{}, forgotten: math.Inf(-1), list: new(List), stale: true}
}

// Office is the name under which a key is trusted, or empty.
func (b *Board) Office(key ed25519.PublicKey) string { return b.trust.Name(key) }

// Add takes in any message, in any order. Its date, in Unix seconds, orders the lists.
func (b *Board) Add(e floodlight.Entry, when float64) {
	body := call.Parse(e.Body)
	b.mu.Lock()
	defer b.mu.Unlock()
	if skew.Live(e) && b.trust.Name(e.Origin) != "" && b.clocks.hear(e, when) {
		for _, s := range b.official {
			b.reckon(s)
		}
		b.stale = true
	}
	if body.Topic == "" || !b.trustsAll(body.Hearsay) {
		return
	}
	office := b.trust.Of(e.Origin, body)
	if office == "" {
		body.Source = "" // which would only take memory
		b.unverified.add(string(e.Origin), e, body, when)
		b.unverified.trim(mostUnverifiedTopics)
		return
	}
	if !b.lags.add(office, e, body, when) {
		b.reckon(b.official.add(office, e, body, when))
	} else if s := b.official[topic{office, body.Source}]; s != nil {
		b.reckon(s)
	}
	b.forgotten, b.judged, b.stale = max(b.forgotten, b.official.trim(mostOfficialTopics)), nil, true
}

// trustsAll reports whether each key of a call.NoticeKeys.Hearsay is trusted.
func (b *Board) trustsAll(hearsay string) bool {
	for half := range strings.FieldsSeq(hearsay) {
		if !b.halves[half] {
			return false
		}
	}
	return true
}

// trim keeps the notices in force, then the rest of their threads, and then the latest.
// It returns the date of the latest that it dropped.
func (all topics) trim(most int) float64 {
	forgotten := math.Inf(-1)
	if len(all) <= 2*most {
		return forgotten
	}
	judged, nowS := judge(all), time.Now().Unix()
	rank, live := map[*said]int{}, map[*alert]bool{}
	for _, s := range all {
		if n := judged.notices[s]; !s.withdrawn() && !s.expired(nowS) && (n == nil || n.current()) {
			if rank[s] = 2; n != nil {
				live[n.alert.thread()] = true
			}
		}
	}
	for t, s := range all {
		t.name, _, _ = strings.Cut(t.name, ".")
		if a := judged.byTopic[t]; a != nil && live[a.thread()] {
			rank[s] = max(rank[s], 1)
		}
	}
	for _, s := range slices.SortedFunc(maps.Values(all), func(a, b *said) int {
		if rank[a] != rank[b] {
			return rank[b] - rank[a]
		}
		return latestFirst(a, b)
	})[most:] {
		delete(all, s.topic)
		forgotten = max(forgotten, s.when)
	}
	return forgotten
}

// List returns the notices as they are now, on a node with this status. It does no work unless something has changed.
func (b *Board) List(status floodlight.Status, now time.Time) (*List, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stale || !b.list.holds(status, now) {
		r := b.reading(status, now)
		list := r.list()
		if r.err != nil {
			return list, r.err
		}
		list.follow(b.list)
		b.list, b.stale = list, false
	}
	return b.list, nil
}

// On returns all that is known on the topics that match, in their order: replaced notices too, and a
// withdrawal whose notice the node does not have, which is then its Post as well.
func (b *Board) On(status floodlight.Status, now time.Time, match func(topic string) bool) ([]Notice, error) {
	return b.find(status, now, func(s *said, _ bool) bool { return match(s.name) })
}

// Implied is like On, for the notices that have ended with no withdrawal.
func (b *Board) Implied(status floodlight.Status, now time.Time) ([]Notice, error) {
	return b.find(status, now, func(_ *said, implied bool) bool { return implied })
}

func (b *Board) find(status floodlight.Status, now time.Time, match func(s *said, implied bool) bool) ([]Notice, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var all []Notice
	r := b.reading(status, now)
	try := func(s *said) {
		if from := r.alerts.notices[s]; match(s, from != nil && from.endedBy != nil && !from.cancels()) {
			if n := r.notice(s); n.Topic != "" {
				all = append(all, n)
			}
		}
	}
	for _, s := range b.official {
		try(s)
	}
	for s := range r.alerts.notices {
		if !s.heard() {
			try(s)
		}
	}
	slices.SortFunc(all, func(a, b Notice) int {
		return slices.Compare([]string{a.Topic, a.Verified}, []string{b.Topic, b.Verified})
	})
	return all, r.err
}

// Outdated reports whether a status is a notice that its sender has since replaced or withdrawn.
func (b *Board) Outdated(status call.Post) bool {
	if status.Act != call.Announce {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.unverified[topic{string(status.Message.Origin), status.Topic}]
	return s != nil && (s.withdrawn() || s.text.seq > seqOf(status.Message, status.Body))
}
