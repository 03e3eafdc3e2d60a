package ledger

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// To answer one question of a search, a node asks each run thousands of times what is below a key.
// Runs never change, so neither of the memories here can go stale. See journal/bugs/starved-catch-up-is-late.md.

const (
	// markRows bounds the rows that are added up twice while their page stays in the cache.
	markRows = 16
	// mostAnswers is enough for both ends of both forgotten spans to outlast the keys asked between them.
	mostAnswers = 8
)

// below sums up the section's rows under a key. Without sums, only the count need be right.
func (p *page) below(s Section, key message.Key, sums bool) message.Summary {
	rows := p.rank(key)
	if !sums && p.widths[3] == 0 { // each row is an Add
		return p.before().Plus(message.Summary{Count: rows})
	}
	if len(p.marks) == 0 {
		p.marks = append(p.marks, p.before())
	}
	mark := min(rows/markRows, len(p.marks)-1)
	sum := p.marks[mark]
	for row := mark * markRows; row < rows; row++ {
		if p.widths[3] == 0 {
			sum = sum.Plus(p.key(row).Summary())
		} else {
			sum = sum.Plus(p.entry(s, row).summary())
		}
		if row+1 == len(p.marks)*markRows {
			p.marks = append(p.marks, sum)
		}
	}
	return sum
}

type answer struct {
	key   message.Key
	sums  bool
	below message.Summary
}

// answers are a section's latest, the most recently used first. A set that leaves out a span asks about
// the span's ends with every key, and those would otherwise push each other's pages out of the cache.
type answers []answer

func (a answers) find(key message.Key, sums bool) (_ message.Summary, known bool) {
	for i, found := range a {
		if found.key == key && found.sums == sums {
			copy(a[1:], a[:i])
			a[0] = found
			return found.below, true
		}
	}
	return message.Summary{}, false
}

func (a *answers) add(latest answer) {
	*a = slices.Insert((*a)[:min(len(*a), mostAnswers-1)], 0, latest)
}
