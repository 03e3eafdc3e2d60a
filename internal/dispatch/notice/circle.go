package notice

import (
	"cmp"
	"slices"
	"strings"
)

// Desks that are cut off can each replace a notice by the one that the other has replaced. Neither meant that none
// should stand, so their withdrawals are void, and the office is asked again. Its answer is marked Follows, and then
// only one of them is.

// breakCircles marks the withdrawals that are void.
func (all topics) breakCircles() {
	reachedFrom := map[*said]*said{}
	for _, s := range all {
		s.contested = false
	}
	for _, start := range all {
		s := start
		for ; s != nil && reachedFrom[s] == nil && s.withdrawn() && s.withdrawal.first().replacedBy != ""; s = all.successor(s) {
			reachedFrom[s] = start
		}
		if reachedFrom[s] != start {
			continue
		}
		circle := []*said{s}
		for next := all.successor(s); next != s; next = all.successor(next) {
			circle = append(circle, next)
		}
		if slices.ContainsFunc(circle, func(s *said) bool { return s.answers() > 0 }) {
			circle = []*said{slices.MinFunc(circle, func(a, b *said) int {
				return cmp.Or(a.answers()-b.answers(), cmp.Compare(a.withdrawal.seq, b.withdrawal.seq), strings.Compare(a.name, b.name))
			})}
		}
		for _, s := range circle {
			s.contested = true
		}
	}
}

func (all topics) successor(s *said) *said {
	return all[topic{s.office, s.withdrawal.first().replacedBy}]
}

// answers is 1 if the withdrawal was written in the knowledge of a circle.
func (s *said) answers() int {
	if s.withdrawal.first().follows {
		return 1
	}
	return 0
}
