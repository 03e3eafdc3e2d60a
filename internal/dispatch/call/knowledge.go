package call

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// maskBits is how far back from a run's latest message a mask can say what was not read.
const maskBits = 32

// span is the messages of a run from one number to another, with both.
type span struct{ from, to uint32 }

// united sorts spans, and makes one of those that touch.
func united(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	all := spans[:0]
	for _, s := range spans {
		if last := len(all) - 1; last >= 0 && s.from <= all[last].to+1 {
			all[last].to = max(all[last].to, s.to)
		} else {
			all = append(all, s)
		}
	}
	return all
}

// outside is the numbers from 1 to n that are in none of some united spans.
func outside(spans []span, n uint32) (rest []span) {
	next := uint32(1)
	for _, s := range spans {
		if to := min(s.from-1, n); next <= to {
			rest = append(rest, span{next, to})
		}
		next = s.to + 1
	}
	if next <= n {
		rest = append(rest, span{next, n})
	}
	return rest
}

// reach is how much of a run somebody knew of: all up to n. She may have read only some of that,
// since a catch-up brings the latest first.
type reach struct {
	n    uint32
	read []span // united, and never changed
}

func wholeTo(n uint32) reach { return reach{n, []span{{1, n}}} }

func (a reach) whole() bool { return len(a.read) == 1 && a.read[0] == span{1, a.n} }

func (a reach) with(b reach) reach {
	n := max(a.n, b.n)
	switch {
	case b.read == nil, a.n == n && a.whole():
		return reach{n, a.read}
	case a.read == nil:
		return reach{n, b.read}
	}
	return reach{n, united(slices.Concat(a.read, b.read))}
}

// knowledge is what somebody knew of each run.
type knowledge map[string]reach

func (k knowledge) covers(s Stamp) bool { return k[s.Run].n >= s.N }

func (k knowledge) read(s Stamp) bool {
	return slices.ContainsFunc(k[s.Run].read, func(part span) bool { return part.from <= s.N && s.N <= part.to })
}

// hearOf adds that a message exists, and hold that it has been read too.
func (k knowledge) hearOf(s Stamp) { k[s.Run] = k[s.Run].with(reach{n: s.N}) }
func (k knowledge) hold(s Stamp)   { k[s.Run] = k[s.Run].with(reach{s.N, []span{{s.N, s.N}}}) }

func (k knowledge) add(other knowledge) {
	for run, r := range other {
		k[run] = k[run].with(r)
	}
}

// allRead takes all that was known of for read.
func (k knowledge) allRead() knowledge {
	all := make(knowledge, len(k))
	for run, r := range k {
		all[run] = wholeTo(r.n)
	}
	return all
}

func (k knowledge) lacking() int {
	var count int64
	for _, r := range k {
		for _, gap := range outside(r.read, r.n) {
			count += int64(gap.to - gap.from + 1)
		}
	}
	return int(min(count, math.MaxInt32))
}

// String is the form of Body.Saw: stamps with spaces between, each with what was not read after a slash.
func (k knowledge) String() string {
	var texts []string
	for _, run := range slices.Sorted(maps.Keys(k)) {
		text := Stamp{run, k[run].n}.String()
		if gaps := outside(k[run].read, k[run].n); gaps != nil {
			text += "/" + gapsText(gaps, k[run].n)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

// gapsText is a mask where that is exact, and else ranges. A release that reads only masks takes
// a run with ranges for unseen.
func gapsText(gaps []span, n uint32) string {
	if n-gaps[0].from < maskBits {
		var mask uint64
		for _, gap := range gaps {
			mask |= 1<<(n-gap.from+1) - 1<<(n-gap.to)
		}
		return strconv.FormatUint(mask, 16)
	}
	var texts []string
	for _, gap := range gaps {
		texts = append(texts, fmt.Sprintf("%d-%d", gap.from, gap.to))
	}
	return strings.Join(texts, "+")
}

func parseGaps(text string, n uint32) (gaps []span, ok bool) {
	if mask, err := strconv.ParseUint(text, 16, maskBits); err == nil {
		for i := range min(n, maskBits) {
			if mask>>i&1 == 1 {
				gaps = append(gaps, span{n - i, n - i})
			}
		}
		return united(gaps), true
	}
	for part := range strings.SplitSeq(text, "+") {
		from, to, _ := strings.Cut(part, "-")
		gap := span{parseNumber(from), parseNumber(to)}
		if gap.from == 0 || gap.to < gap.from {
			return nil, false
		}
		gaps = append(gaps, gap)
	}
	return united(gaps), true
}

// parseKnowledge leaves out what it cannot read, which can only keep a call open.
func parseKnowledge(text string) knowledge {
	k := knowledge{}
	for field := range strings.FieldsSeq(text) {
		stamp, unread, hasGaps := strings.Cut(field, "/")
		if s := parseStamp(stamp); s.N > 0 && !hasGaps {
			k[s.Run] = wholeTo(s.N)
		} else if gaps, ok := parseGaps(unread, s.N); s.N > 0 && ok {
			k[s.Run] = reach{s.N, outside(gaps, s.N)}
		}
	}
	return k
}
