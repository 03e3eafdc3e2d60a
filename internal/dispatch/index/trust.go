package index

import (
	"cmp"
	"fmt"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// restsOnTrust reports whether a message can change a row by being from a trusted key.
func restsOnTrust(p call.Post) bool { return p.Act == call.Close || p.Reopen || p.Act.Directs() }

// refoldedAtOnce bounds the calls that one step folds again for their signers' sake.
const refoldedAtOnce = 2000

func signersOf(posts []call.Post) (links []link) {
	for i := range posts {
		if p := &posts[i]; p.Act != "" {
			links = append(links, link{signerTable, uint64(senderOf(p.Message.Origin)), []byte{}})
			if p.Act == call.Assign && p.Verified != "" {
				links = append(links, link{signerTable, uint64(p.Crew), []byte{}})
			}
		}
	}
	slices.SortFunc(links, func(a, b link) int { return cmp.Compare(a.from, b.from) })
	return slices.CompactFunc(links, func(a, b link) bool { return a.from == b.from })
}

func officesOf(trust call.Trust) map[sender]string {
	offices := map[sender]string{}
	for key, name := range trust {
		offices[senderOf(key[:])] = name
	}
	return offices
}

// refold notes that a key's standing has changed, so that the calls on which it has acted are to be folded again.
func (p *progress) refold(by sender) {
	p.Stale = slices.DeleteFunc(slices.Clone(p.Stale), func(from tables.Key) bool { return from.A == uint64(by) })
	p.Stale = append(p.Stale, tables.Key{A: uint64(by)})
}

// followTrust works out again a bounded part of what depends on the trusted keys, if they have changed.
func (c *callTables) followTrust() error {
	next := c.progress
	next.Trust = fmt.Sprintf("%x", c.folder.reader.Trust)
	changed := next.Trust != c.progress.Trust
	if c.folder.reader.Roster = next.roster; !changed && len(next.Stale) == 0 && (next.roster != nil || len(next.Offices) == 0) {
		return nil
	}
	if changed {
		c.folder.forget()
		next.torn = true // other strikes may count now
		next.Offices = officesOf(c.folder.reader.Trust)
		for _, offices := range []map[sender]string{c.progress.Offices, next.Offices} {
			for by := range offices {
				if next.Offices[by] != c.progress.Offices[by] {
					next.refold(by)
				}
			}
		}
	}
	err := c.set.Update(func(tx *tables.Tx) error {
		if changed {
			next.keyring = nil
			c.useKeyring(tx, &next, c.readKeyring(tx))
		}
		if changed || next.roster == nil {
			c.beginRoster(tx, &next, changed)
		}
		if err := c.foldStale(tx, &next); err != nil || !changed {
			return err
		}
		return c.refileNotices(tx, &next)
	})
	if err == nil {
		c.progress = next
	}
	return err
}

func (c *callTables) foldStale(tx *tables.Tx, p *progress) error {
	for left := refoldedAtOnce; left > 0 && len(p.Stale) > 0; {
		var revisions []*revision
		from := p.Stale[0]
		p.Stale = p.Stale[1:]
		for key := range tx.From(signerTable, from) {
			if key.A != from.A {
				break
			} else if left == 0 {
				p.Stale = append(slices.Clip(p.Stale), key)
				break
			}
			r := rowAt(tx, floodlight.Cursor(key.B))
			revisions, left = append(revisions, &revision{id: r.id, was: r, places: r.places()}), left-1
		}
		if err := c.revise(tx, p, revisions); err != nil {
			return err
		}
	}
	return nil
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
