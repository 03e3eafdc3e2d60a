package page

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/calls"
)

const (
	// maxEntries bounds the calls and replies in the index, whoever sends them. Past it, the earliest arrivals leave.
	maxEntries = 200_000
	// maxStatuses is how far back the list of status messages goes.
	maxStatuses = 10_000
	// pagesPerRequest bounds the history that one request reads, so that the first answer comes quickly.
	pagesPerRequest = 20
)

// index is what the board is made from. It grows from the end of history in both directions, so the
// latest calls are on the screen at once, however long history is.
type index struct {
	me    ed25519.PublicKey
	limit int

	fold     calls.Fold
	statuses []floodlight.Cursor // ascending
	myStatus []floodlight.Cursor // the latest, or none

	from, to floodlight.Cursor // the stretch of history that has been read
	behind   bool              // there is more after to
	whole    bool              // from is the start of history
	cut      bool              // the limit was reached, so earlier calls are left out
}

func newIndex(status floodlight.Status, limit int) *index {
	return &index{me: status.Identity, limit: limit, from: status.End, to: status.End}
}

// reading reports whether there is history that the index should hold and has not read yet.
func (x *index) reading() bool { return x.behind || !x.whole && !x.cut }

// advance reads what is new, and then goes further back.
func (x *index) advance(node Node) error {
	x.behind = true
	for range pagesPerRequest {
		var err error
		switch {
		case x.behind:
			err = x.readNewer(node)
		case x.reading():
			err = x.readOlder(node)
		}
		if err != nil {
			return err
		}
	}
	if x.fold.Len() > x.limit {
		x.fold.Trim(x.limit * 3 / 4)
		x.cut = true
	}
	return nil
}

func (x *index) readNewer(node Node) error {
	page, err := node.History(x.to, floodlight.MaxPage)
	if err != nil {
		return err
	}
	x.to, x.behind = page.Next, len(page.Entries) == floodlight.MaxPage
	x.statuses = append(x.statuses, x.add(page.Entries)...)
	x.statuses = x.statuses[max(0, len(x.statuses)-maxStatuses):]
	return nil
}

func (x *index) readOlder(node Node) error {
	page, err := node.Newest(x.from, floodlight.MaxPage)
	if err != nil {
		return err
	}
	x.from, x.whole = page.Next, len(page.Entries) < floodlight.MaxPage
	statuses := x.add(page.Entries)
	statuses = statuses[:min(len(statuses), maxStatuses-len(x.statuses))]
	slices.Reverse(statuses)
	x.statuses = slices.Insert(x.statuses, 0, statuses...)
	return nil
}

// add folds in entries, and returns the places of those that are plain status messages.
func (x *index) add(entries []floodlight.Entry) (statuses []floodlight.Cursor) {
	for _, e := range entries {
		if x.fold.Add(e.Message, calls.Ref(e.At)) {
			continue
		}
		statuses = append(statuses, e.At)
		if x.me.Equal(e.Origin) && (x.myStatus == nil || e.At > x.myStatus[0]) {
			x.myStatus = []floodlight.Cursor{e.At}
		}
	}
	return statuses
}
