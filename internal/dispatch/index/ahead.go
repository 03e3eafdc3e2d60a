package index

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// Tables that are far behind history, as at a desk that catches up, file what is urgent ahead of the rest.
// They come to it again in its turn, and that changes nothing.
const (
	farBehind = pagesPerRead * floodlight.MaxPage
	// screenPages is the most that a screen files of a catch-up, whose end moves on meanwhile.
	screenPages = 8
	// mostSkimmed bounds the messages that one step looks through for what is urgent.
	mostSkimmed = 50 * floodlight.MaxPage
	// tokenLength is the page of a step that is not for taking in history.
	tokenLength = 100
)

// need is what a reader wants of history that is unread.
type need int

const (
	needSome   need = iota // up to pagesPerRead
	needLatest             // what is urgent; the rest too, unless a catch-up is bringing much
	needOwn                // only some calls, for which it will search; so it goes ahead of the others
	needAll
)

// stride is how much a step reads.
type stride struct {
	length int  // of a page
	most   int  // pages; it ends after any if another reader waits
	reach  int  // what is urgent is looked for only if more messages than this have come
	near   bool // its reader can have all of history, so it gives way only to an act, and then comes back
}

// stride keeps steps short while there is much to read, since an act takes several turns.
func (f *follower) stride(p *progress, status floodlight.Status) stride {
	unread, length := p.unread(status), f.pageLength()
	token := min(length, tokenLength)
	far := unread > farBehind || f.need == needOwn && unread > floodlight.MaxPage
	switch {
	case far && f.passing, f.choked():
		return stride{token, 1, token, false}
	case far && f.need == needOwn:
		return stride{length, 1, length, false}
	case f.need == needLatest && status.CatchingUp && !status.Alone && status.End > p.To+floodlight.MaxPage:
		return stride{length, screenPages, length, false}
	case f.need == needAll && f.needed == needOwn: // which will soon be back
		return stride{token, pagesPerRead, farBehind, false}
	}
	return stride{length, pagesPerRead, farBehind, !far && f.need != needAll}
}

// end is the place after all that may have been filed.
func (p *progress) end() floodlight.Cursor { return max(p.To, p.Ahead) }

// unread is about how many messages the tables have yet to take in. The cursors of old formats count bytes.
func (p *progress) unread(status floodlight.Status) int {
	count := status.End - min(p.To, status.End)
	if !p.Whole && !p.cut {
		count += p.From
	}
	return int(min(count, floodlight.Cursor(status.Messages)))
}

// skim returns the urgent ones among the latest messages, if a step of some reach would not get to them.
func (f *follower) skim(p *progress, status floodlight.Status, reach int, to filer) (urgent []floodlight.Entry, err error) {
	if status.End <= p.end() || status.End-p.To <= floodlight.Cursor(reach) || status.Messages <= reach {
		return nil, nil
	}
	from := p.end()
	for before, left := status.End, mostSkimmed; before > from && left > 0 && len(urgent) < filedAtOnce/2; {
		page, err := f.source.Newest(before, int(min(before-from, floodlight.Cursor(f.pageLength()))))
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if e.At >= from && to.urgent(e) {
				urgent = append(urgent, e)
			}
		}
		before, left = page.Next, left-len(page.Entries)
	}
	p.Ahead, p.Bookmark = status.End, f.source.Bookmark(status.End)
	return urgent, nil
}

func (*callTables) urgent(e floodlight.Entry) bool { return !e.Late && e.Kind == floodlight.KindSOS }

// fileAll holds only a few messages parsed at a time.
func fileAll(tx *tables.Tx, p *progress, entries []floodlight.Entry, to filer) error {
	for some := range slices.Chunk(entries, filedAtOnce) {
		if err := to.file(tx, p, some); err != nil {
			return err
		}
	}
	return nil
}

// Unread is about how many messages of history the index has yet to read.
func (v *View) Unread() int { return v.progress.unread(v.status) }
