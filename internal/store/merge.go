package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
)

// merger keeps the ledger small: it merges runs, makes their filters, and forgets keys.
type merger struct {
	*worker
	replayer *replayer
	regainer *regainer
	sealer   *sealer
	shedder  *shedder
	sweeper  *sweeper

	forgotAt int // the count of absent keys when forgetting last had nothing left to do
}

// mergeable returns the next runs to merge. Each new message costs a read of every run, and a merge needs room
// for a second copy of its runs. So they grow threefold, and then fill up to that room.
func (s *merger) mergeable() []*run {
	most := s.steady.RewriteBytes()
	if !s.hurried && s.next != 0 { // a start pushes no message out
		most = max(most, min(int64(s.steady)/16, s.spareBytes/4)) // for which old messages make way a little early
	} else if s.hurried && s.justUpgraded() { // so it has yet to make that room
		return nil
	}
	for first, r := range s.runs {
		end, total := first, int64(0)
		for ; end < len(s.runs) && s.runs[end].rewritable() && total+s.runs[end].Bytes <= most; end++ {
			total += s.runs[end].Bytes
		}
		// A copy that is under way may miss what a merge replaces, so small runs wait until there are many.
		const many = 12
		if s.hurried && (len(s.runs)-first < many || total > mergedAtStart) {
			continue
		}
		if end-first > 1 && (end-first >= many || total >= min(most/16, 1<<20)) && (total >= 3*r.Bytes-r.Bytes/8 || total > most/2 && total > r.Bytes+r.Bytes/8) {
			return s.runs[first:end]
		}
	}
	return nil
}

func (r *run) rewritable() bool { return r.file != nil && r.users == 0 && r.failures == 0 }

// roomToRewrite has room made for a second copy of some runs, and reports whether that is done.
func (s *merger) roomToRewrite(runs []*run) bool {
	bytes := -s.steady.RewriteBytes()
	for _, r := range runs {
		bytes += r.Bytes
	}
	if s.cramped() && s.unsealed > 0 || s.next == 0 && bytes > 0 { // a start has yet to see which files must stay
		return false
	}
	if s.drafting = min(max(bytes, 0), int64(s.steady)/16); s.drafting > 0 {
		s.shedder.shed()
		s.sweeper.beginSweep()
	}
	return len(runs) > 0 && (s.drafting == 0 || s.litterBytes() == 0 && !s.sealer.shedWaits)
}

// beginMerge merges runs, or rewrites one that has keys to forget.
func (s *merger) beginMerge() {
	if !s.idle(merging) || s.litterBytes() > 0 || s.hurried && s.mergeable() == nil || s.replayer.beginCorrections() {
		return
	}
	if s.uncounted && s.forgotten != (retention.Forgotten{}) { // it cannot tell which keys must stay
		return
	}
	var from []*run
	if !s.hurried {
		from = s.stale()
	}
	if from == nil {
		from = s.mergeable()
	}
	if from = slices.Clone(from); !s.roomToRewrite(from) {
		return
	}
	folder := s.drafts()
	f, write := s.newForgetting(s.between(0, from[len(from)-1].Extra)), s.sealer.writeRun(folder, from)
	summaries := s.regainer.summariesOf(from[0].Segment, from[len(from)-1].Extra)
	for _, r := range from {
		r.busy = true
	}
	var made *run
	layers := layersOf(from)
	s.aside(merging, func() (err error) {
		if err = f.choose(layers); err == nil {
			made, err = write(f.keeps, summaries)
		}
		return err
	}, func(err error) {
		for _, r := range from {
			r.busy = false
		}
		if s.drafting = 0; err == nil {
			if !f.more {
				made.cleanFor = f.forgotten
			}
			at := slices.Index(s.runs, from[0])
			s.replaceRuns(at, at+len(from), made)
			s.retireDrafts(folder, made.File)
		}
	})
}
