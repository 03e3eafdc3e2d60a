package index

import (
	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// mayLackWords reports whether the node may have given up a word on a call, such as its end, that is dated before the call.
// If the call came live, any such word came after it. Otherwise it goes by the slowest desk that it has seen.
func (v *View) mayLackWords(r *row) bool {
	if !v.folder.reader.GaveUp {
		return false
	} else if !r.is(late) {
		return r.began < v.progress.Gap
	}
	const slack = 2 // a word shows the lag less the time that its desk took to answer
	return v.progress.DeskLag > 0 && r.made.When < dateOf(v.folder.reader.KeptSince)+slack*v.progress.DeskLag
}

// deskLag is the most by which a trusted key has dated a word before its call.
func deskLag(made dated, posts []call.Post) (lag date) {
	for i := range posts {
		if p := &posts[i]; p.Verified != "" && p.Act != "" {
			lag = max(lag, made.When-dateOf(p.Message.Sent))
		}
	}
	return lag
}

// noteGaps takes a page that was read forwards.
func (p *progress) noteGaps(page floodlight.Page) {
	for _, e := range page.Entries {
		if e.GivenUp > 0 {
			p.Gap = max(p.Gap, e.At)
		}
	}
	if page.GivenUp > 0 {
		p.Gap = max(p.Gap, page.Next)
	}
}

// findGap takes messages that were read backwards from a place, which says nothing of what was given up between them.
func (f *follower) findGap(p *progress, before floodlight.Cursor, entries []floodlight.Entry) error {
	if p.Gap >= before || f.source.Status().GivenUp == 0 {
		return nil
	}
	for _, e := range entries {
		if e.Next < before && p.Gap < before {
			page, err := f.source.History(e.Next, 1)
			if err != nil {
				return err
			}
			p.noteGaps(page)
		}
		before = e.At
	}
	return nil
}
