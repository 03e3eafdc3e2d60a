package index

import (
	"fmt"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// restsOnTrust reports whether a message can change a row by being from a trusted key.
func restsOnTrust(p call.Post) bool { return p.Act == call.Close || p.Reopen || p.Act.Directs() }

// followTrust works out again the little that depends on the trusted keys, if they have changed.
func (c *callTables) followTrust() error {
	next := c.progress
	if next.Trust = fmt.Sprintf("%x", c.folder.reader.Trust); next.Trust == c.progress.Trust {
		return nil
	}
	c.folder.forget()
	next.torn = true // other strikes may count now
	err := c.set.Update(func(tx *tables.Tx) error {
		var revisions []*revision
		for r := range rowsFrom(tx, floodlight.Start) {
			if r.is(official) {
				revisions = append(revisions, &revision{id: r.id, was: new(r.clone()), places: r.places()})
			}
		}
		if err := c.revise(tx, &next, revisions); err != nil {
			return err
		}
		return c.refileNotices(tx, &next)
	})
	if err == nil {
		c.progress = next
	}
	return err
}

// refileNotices lists among the statuses just those notices that are not official.
func (c *callTables) refileNotices(tx *tables.Tx, p *progress) error {
	var places []floodlight.Cursor
	for key := range tx.From(noticeTable, tables.Key{}) {
		places = append(places, floodlight.Cursor(key.A))
	}
	forgetStatuses(tx, p, func(at floodlight.Cursor) bool {
		_, topical := slices.BinarySearch(places, at)
		return topical
	})
	for some := range slices.Chunk(places, filedAtOnce) {
		posts, err := c.folder.posts(some, nil)
		if err != nil {
			return err
		}
		c.fileStatuses(tx, p, posts)
	}
	return nil
}
