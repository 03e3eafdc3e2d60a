package notice

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// A desk whose clock has been set since it gave an order says so in a note, which no release shows. It names the order
// and its end, and has the lag of the old clock, as an update would. Unlike one, it alerts nobody and undoes no withdrawal.

const lagPrefix = "clock-"

// end is one that an office has given to a notice.
type end struct {
	topic
	untilS int64
}

// lags has the latest note on each.
type lags map[end]term

// add reports whether a message is such a note.
func (all lags) add(office string, e floodlight.Entry, body call.Body, when float64) bool {
	if body.Act != call.Withdraw || !strings.HasPrefix(body.Topic, lagPrefix) || body.Source == "" || body.UntilS == 0 {
		return false
	}
	on := end{topic{office, body.Source}, body.UntilS}
	body.Source = "" // which would mark a relayed alert
	if t := termOf(e, body, when); t.seq > all[on].seq {
		all[on] = t
	}
	return true
}

func (b *Board) reckon(s *said) { s.end.reckon(b.clocks, b.lags[end{s.topic, s.end.last.untilS}]) }

// LagNotes encodes those that a desk has yet to send, for its orders in force.
func (b *Board) LagNotes(desk ed25519.PublicKey, now time.Time) (bodies [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.official {
		set := s.end.set
		if !set.live || set.fixed || set.by != key(desk) || s.withdrawn() || s.expired(now.Unix()) {
			continue
		}
		told, noted := b.lags[end{s.topic, set.untilS}]
		if !noted {
			told = set
		}
		if off := max(s.end.lagS, 0) - max(told.lagS, 0); max(off, -off) > slackS {
			sum := sha256.Sum256([]byte(s.name))
			body := note(fmt.Sprintf("%s%x", lagPrefix, sum[:8]), s.name)
			body.Seq, body.UntilS, body.LagS = max(now.UnixMilli(), told.seq+1), set.untilS, s.end.lagS
			bodies = append(bodies, Withdrawal(body))
		}
	}
	slices.SortFunc(bodies, slices.Compare)
	return bodies
}

// GoesByClockOf reports whether some order in force ends by a desk's clock.
func (b *Board) GoesByClockOf(desk ed25519.PublicKey, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range b.official {
		if !s.end.set.fixed && s.end.set.by == key(desk) && !s.withdrawn() && !s.expired(now.Unix()) {
			return true
		}
	}
	return false
}
