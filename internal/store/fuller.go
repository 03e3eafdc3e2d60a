package store

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight/internal/store/vfs"
)

// A restore leaves files of several ages for one stretch of the log. This file gives each stretch to the one that has most of it.

// outline is a segment's history, without the payloads.
type outline struct {
	*segment
	messages []int64  // their places
	gaps     []record // with a count
}

func (o *outline) heldIn(s span) int {
	from, _ := slices.BinarySearch(o.messages, s.From)
	to, _ := slices.BinarySearch(o.messages, s.To)
	return max(to-from, 0)
}

// share is a stretch that one segment is to stand for.
type share struct {
	span
	of *outline
}

// accountsFor is how many messages of a stretch the share holds, or counts as given up.
func (s share) accountsFor(in span) int {
	in = span{max(in.From, s.From), min(in.To, s.To)}
	count := s.of.heldIn(in)
	for _, gap := range s.of.gaps {
		if in.covers(gap.span) {
			count += gap.givenUp
		}
	}
	return count
}

// preferFuller makes strays of the thinned segments that lose any stretch, and new ones of what they win.
func (p *placing) preferFuller() error {
	rivals, err := p.outlineOverlapping()
	if err != nil {
		return err
	}
	shares := shareOut(rivals)
	for _, o := range rivals {
		if o.whole() || slices.Contains(shares, share{o.span, o}) {
			continue
		}
		o.countBeside(shares)
		for _, s := range shares {
			if s.of != o {
				continue
			}
			if err := p.copyShare(s); err != nil {
				return err
			}
		}
		p.strays = append(p.strays, o.name())
	}
	for _, g := range p.whole {
		inside := func(o *segment) bool { return o.locate(g.From) == 0 }
		if g.From == g.To && slices.ContainsFunc(slices.Concat(p.whole, p.kept), inside) && g.name() != logName {
			p.replaced = append(p.replaced, g.name())
		}
	}
	return nil
}

func (p *placing) outlineOverlapping() (rivals []*outline, err error) {
	all := slices.Concat(p.whole, p.kept)
	for _, g := range all {
		if !slices.ContainsFunc(all, func(other *segment) bool { return other != g && other.overlaps(g.span) }) {
			continue
		}
		o := &outline{segment: g}
		err := p.examine(g, func(l *logFile) bool {
			l.walk(g.span, func(r record) bool {
				if r.inHistory() {
					o.messages = append(o.messages, r.From)
				} else if (r.kind == kindGap || r.kind == kindHole) && r.givenUp > 0 {
					o.gaps = append(o.gaps, record{span: r.span, givenUp: r.givenUp})
				}
				return true
			})
			return true // what cannot be read counts against it, and a stray is read again
		})
		if rivals = append(rivals, o); err != nil {
			return nil, err
		}
	}
	return rivals, nil
}

// shareOut goes by counts, since a level says nothing of a segment that was joined from several. Of two that are as full, the
// narrower or the lower is the earlier.
func shareOut(rivals []*outline) (shares []share) {
	var cuts []int64
	for _, o := range rivals {
		cuts = append(cuts, o.From, o.To)
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i := 1; i < len(cuts); i++ {
		s := share{span: span{cuts[i-1], cuts[i]}}
		better := func(a, b *outline) bool {
			if a.whole() || b.whole() {
				return a.whole()
			}
			return cmp.Or(b.heldIn(s.span)-a.heldIn(s.span), cmp.Compare(a.To-a.From, b.To-b.From), cmp.Compare(a.level, b.level)) < 0
		}
		for _, o := range rivals {
			if o.covers(s.span) && (s.of == nil || better(o, s.of)) {
				s.of = o
			}
		}
		if last := len(shares) - 1; last >= 0 && shares[last].of == s.of {
			shares[last].To = s.To
		} else if s.of != nil {
			shares = append(shares, s)
		}
	}
	return shares
}

// countBeside takes out of each gap what the shares of other segments account for, and moves the rest into its own first share there.
func (o *outline) countBeside(shares []share) {
	for i, gap := range o.gaps {
		left, placed := record{givenUp: gap.givenUp}, false
		for _, s := range shares {
			switch {
			case !s.overlaps(gap.span):
			case s.of != o:
				left.givenUp = max(left.givenUp-s.accountsFor(gap.span), 0)
			case !placed:
				left.span, placed = span{max(s.From, gap.From), min(s.To, gap.To)}, true
			}
		}
		o.gaps[i] = left
	}
}

// copyShare makes a thinned segment of part of another.
func (p *placing) copyShare(s share) error {
	made := &segment{span: s.span, level: s.of.level, summary: summary{stamps: s.of.stamps, runs: s.of.runs}}
	gaps := slices.DeleteFunc(slices.Clone(s.of.gaps), func(gap record) bool { return !s.covers(gap.span) })
	var entries []byte
	put := func(r record) {
		givenUp := 0
		for ; len(gaps) > 0 && gaps[0].To <= r.From; gaps = gaps[1:] {
			givenUp += gaps[0].givenUp
		}
		entries = p.log.salt.appendEntry(entries, r, givenUp)
	}
	for _, gap := range gaps {
		made.total += gap.givenUp
	}
	err := p.examine(s.of.segment, func(l *logFile) bool {
		l.entries(l.last(), 0, windowBytes, func(r record, _ span) bool {
			if s.covers(r.span) {
				put(r)
			}
			return true
		})
		return false
	})
	if err != nil {
		return err
	}
	put(record{span: span{s.To, s.To}, kind: kindGap, payload: made.encode()})
	for _, taken := p.sizes[made.name()]; taken; _, taken = p.sizes[made.name()] { // by a file that has lost this stretch
		made.level++
	}
	p.sharedRuns = max(p.sharedRuns, made.runs)
	return p.change(vfs.Making(made.name(), entries))
}
