package reconcile

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// What a search has lately found says nothing of a range far below, which has the same counts whether it differs by
// one pair of keys or wholly. So a long search asks about a few short stretches of it, out of turn.

// A sample has sampleKeys of the node's own. Fewer than leastSampled are soon searched anyway.
const sampleKeys, leastSampled = fewKeys / 2, 4 * wire.MaxKeys

// sampling is a search's part in that.
type sampling struct {
	listed  int // keys, counted up to one full list
	sampled int // the keys that the last round stood for
	samples []sample
}

// sample is how many new keys are likely to be hidden around one of the node's.
type sample struct {
	at     message.Key
	hidden int
}

// Sample passes a round of such asks to send, evenly spaced. Another is due once a quarter of the keys are left.
func (s *Session) Sample(set Set, send func(wire.Part)) {
	alike := 0
	for _, d := range s.pending {
		alike += d.alike
	}
	if s.Waiting() || s.listed < wire.MaxKeys || alike < leastSampled || s.sampled > 0 && alike > s.sampled/4 {
		return
	}
	s.sampled, s.samples = alike, nil
	step := alike/MaxAsks + 1
	next := step / 2
	for _, d := range s.pending {
		for ; next < d.alike; next += step {
			floor := set.Below(d.Lo).Count
			rank := floor + int(float64(next)/float64(d.alike)*float64(set.Below(d.Hi).Count-floor))
			if rank+sampleKeys >= set.Below(message.EndKey).Count {
				return
			}
			if r := (wire.Range{Lo: set.KeyAt(rank), Hi: set.KeyAt(rank + sampleKeys)}); !r.Empty() && r.Lo.Kind() == r.Hi.Kind() {
				s.asked = append(s.asked, difference{Range: r, standsFor: step})
				send(wire.Part{Range: r, Summary: summarise(set, r)})
			}
		}
		next -= d.alike
	}
}

// takeSample takes the answer to one. The search comes to its keys again in its own time.
func (s *Session) takeSample(set Set, asked difference, a wire.Answer) {
	found := sampleKeys // if they were too many to list
	if len(a.Parts) == 0 {
		mine := set.KeysBelow(asked.Hi, 2*fewKeys, nil)
		lacked := slices.DeleteFunc(slices.Clone(a.Keys), func(key message.Key) bool { return slices.Contains(mine, key) })
		found = min(len(lacked), fewKeys)
	}
	if found > 0 {
		s.samples = append(s.samples, sample{asked.Lo, asked.standsFor * found / sampleKeys})
	}
}

// sampledIn is how many new keys the samples show in a range.
func (s *Session) sampledIn(r wire.Range) (keys int) {
	for _, one := range s.samples {
		if r.Lo.Compare(one.at) <= 0 && one.at.Compare(r.Hi) < 0 {
			keys += one.hidden
		}
	}
	return keys
}
