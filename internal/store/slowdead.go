package store

import "slices"

// slowFailure is adjoining sectors that have taken long to fail. A reader needs several reads around them, and would never have all
// their results at once. So it is given the failure straight away, while the first sector is tried again in the background.
type slowFailure struct {
	failure
	retrial *lateRead
}

// slowIn returns such a failure within a stretch of a file.
func (l *logFile) slowIn(g *segment, in span) (failure, bool) {
	for _, f := range l.slow {
		if f.in == g && f.overlaps(in) {
			return failure{span{max(f.From, in.From), min(f.To, in.To)}, g, f.err}, true
		}
	}
	return failure{}, false
}

// reviewSlow is called in each round of upkeep.
func (l *logFile) reviewSlow() {
	l.late = slices.DeleteFunc(l.late, l.noteSlow)
	l.slow = slices.DeleteFunc(l.slow, func(f *slowFailure) bool {
		if f.retrial != nil && !f.retrial.ended() {
			return false
		} else if f.retrial != nil && len(f.retrial.failed) == 0 || !slices.Contains(l.segments, f.in) {
			return true
		}
		file, err := l.open(f.in)
		if err == nil {
			f.retrial = l.beginRead(f.in, impatient(file), span{f.From, f.From + sectorBytes})
		}
		return err != nil
	})
}

// noteSlow reports whether it has taken over the failures of a late read.
func (l *logFile) noteSlow(r *lateRead) bool {
	if !r.ended() || len(r.failed) == 0 || len(l.slow) >= mostHungReads {
		return false
	}
	for _, f := range r.failed {
		from := f.From / sectorBytes * sectorBytes
		sector := span{from, from + sectorBytes}
		if _, known := l.slowIn(r.in, sector); known {
			continue
		}
		if before := slices.IndexFunc(l.slow, func(f *slowFailure) bool { return f.in == r.in && f.To == from }); before >= 0 {
			l.slow[before].To = sector.To
		} else {
			l.slow = append(l.slow, &slowFailure{failure: failure{sector, r.in, f.err}})
		}
	}
	return true
}
