package index

import (
	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Recent is the calls that have had a message in a stretch of history.
type Recent struct {
	Calls map[floodlight.ID]bool
	From  floodlight.Cursor // the place where it begins
	Next  floodlight.Cursor // a bookmark of its end
	More  bool              // its earlier messages were left unread
}

// Since goes back from the End to a bookmark, or to the start if that is from another history. Unlike a Feed, it
// never falls behind: of a long stretch it gives only the latest calls.
func (v *View) Since(bookmark floodlight.Cursor, most int) Recent {
	const batch, mostRead = 100, 20_000
	r := Recent{Calls: map[floodlight.ID]bool{}, Next: v.tables.source.Bookmark(v.End())}
	if v.Fits(Cursor{From: bookmark}) {
		r.From = min(bookmark.Place(), v.End())
	}
	for before, read := v.End(), 0; before > r.From; read += batch {
		page, err := v.tables.source.Newest(before, batch)
		if v.fail(err); len(page.Entries) == 0 {
			break
		}
		for _, e := range page.Entries {
			if before = e.At; before < r.From || read >= mostRead || len(r.Calls) == most {
				r.More = before >= r.From
				return r
			}
			if id, ok := call.About(e.Message, call.Parse(e.Body)); ok {
				r.Calls[id] = true
			}
		}
	}
	return r
}
