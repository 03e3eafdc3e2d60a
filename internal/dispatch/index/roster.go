package index

import (
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// fileGrants keeps them whole, whoever sent them, so that the roster never waits for history. It reports whether the roster may have changed.
func fileGrants(tx *tables.Tx, posts []call.Post, r call.Reader) (counts bool) {
	for i := range posts {
		if p := &posts[i]; p.Grants() {
			putWhole(tx, grantTable, uint64(senderOf(p.Message.Origin)), p)
			counts = counts || r.Issues(p.Message.Origin)
		}
	}
	return counts
}

func putWhole(tx *tables.Tx, table tables.Table, under uint64, p *call.Post) {
	value := slices.Concat(le.AppendUint64(nil, uint64(p.Arrived.Unix())), p.Message.ID[:], p.Message.Origin, p.Message.Body)
	tx.Put(table, tables.Key{A: under, B: uint64(p.Cursor)}, value)
}

func wholeUnder(tx *tables.Tx, table tables.Table, under uint64) (posts []call.Post) {
	const idAt, originAt, bodyAt = 8, 8 + len(floodlight.ID{}), 8 + len(floodlight.ID{}) + 32
	for key, value := range tx.Under(table, under) {
		m := floodlight.Message{ID: floodlight.ID(value[idAt:]), Origin: slices.Clone(value[originAt:bodyAt])}
		posts = append(posts, call.Post{Body: call.Parse(value[bodyAt:]), Message: m, Cursor: floodlight.Cursor(key.B), Arrived: time.Unix(int64(le.Uint64(value)), 0)})
	}
	return posts
}

// wholeFrom is for a table that is filed by senders.
func wholeFrom(tx *tables.Tx, table tables.Table, h call.Holder) []call.Post {
	return slices.DeleteFunc(wholeUnder(tx, table, h.Tag()), func(p call.Post) bool { return call.HolderOf(p.Message.Origin) != h })
}

func forgetWhole(tx *tables.Tx, table tables.Table, lost func(floodlight.Cursor) bool) (some bool) {
	return tx.DeleteFunc(table, func(key tables.Key, _ []byte) bool { return lost(floodlight.Cursor(key.B)) }) > 0
}

func (c *callTables) readRoster(tx *tables.Tx) *call.Roster {
	return call.NewRoster(c.folder.reader.Trust, c.upgraded, func(issuer call.Holder) []call.Post { return wholeFrom(tx, grantTable, issuer) })
}

// beginRoster reads the roster of tables that have just been opened, or whose trusted keys have changed.
func (c *callTables) beginRoster(tx *tables.Tx, p *progress, changed bool) {
	if p.roster != nil && len(p.Offices) > 0 {
		c.noteGrants(tx, p)
		return
	}
	p.roster = c.readRoster(tx)
	if c.folder.reader.Roster = p.roster; changed { // anyone's claim may have counted until now, or may from now on
		p.Stale = nil
		for by := range (&View{tx: tx}).speakers(signerTable) {
			p.Stale = append(p.Stale, tables.Key{A: by})
		}
	}
}

// noteGrants marks the calls of those whose standing has changed.
func (c *callTables) noteGrants(tx *tables.Tx, p *progress) {
	roster := c.readRoster(tx)
	changed := roster.Differences(p.roster)
	if p.roster, c.folder.reader.Roster = roster, roster; changed != nil {
		c.folder.forget()
		p.torn = true // the grants of another station may count now
	}
	for _, tag := range changed {
		p.refoldAny(tx, tag)
	}
}

func (p *progress) refoldAny(tx *tables.Tx, tag uint64) {
	for range tx.Under(signerTable, tag) {
		p.refold(sender(tag))
		break
	}
}

func (c *callTables) followGrants(tx *tables.Tx, p *progress) error {
	c.noteGrants(tx, p)
	return c.foldStale(tx, p)
}

// CallsAnsweredBy returns those on which some nodes, or their guests, have acted.
func (v *View) CallsAnsweredBy(holders []call.Holder) (ids []floodlight.ID) {
	var places []floodlight.Cursor
	for _, h := range holders {
		for key := range v.tx.Under(signerTable, h.Tag()) {
			places = append(places, floodlight.Cursor(key.B))
		}
	}
	slices.Sort(places)
	for _, at := range slices.Compact(places) {
		ids = append(ids, rowAt(v.tx, at).id)
	}
	return ids
}

// regradedAt is when the last grant or revocation came that a call rests on, if that was after its last message.
func regradedAt(c *call.Call, posts []call.Post, roster *call.Roster) (when second) {
	members := slices.Clip(c.Returned)
	for i := range posts {
		if p := &posts[i]; roster != nil && p.RestsOnRoster() {
			members = append(members, roster.Member(call.HolderOf(p.Message.Origin)))
		} else if roster != nil && p.Act == call.Assign {
			members = append(members, roster.Listed(p.Crew))
		}
	}
	for _, m := range members {
		if m != nil && m.Last > posts[len(posts)-1].Cursor {
			when = max(when, secondOf(m.Changed))
		}
	}
	return when
}

func rosterLinks(c *call.Call) (links []link) {
	for _, m := range c.Returned {
		links = append(links, link{returnedTable, m.Holder.Tag(), []byte{}})
	}
	unasked := map[sender]second{}
	for i := range c.Replies {
		r := &c.Replies[i]
		if (r.Role == call.RoleVolunteer || r.Role == call.RoleSheet) && r.Act == call.OnMyWay && (r.Lapsed || !r.Lapses.IsZero()) &&
			!slices.ContainsFunc(c.Assignments, func(a call.Assignment) bool { return a.Crew == r.Speaker() }) {
			by := senderOf(r.Message.Origin)
			unasked[by] = max(unasked[by], secondOf(call.LapseOf(r.Entry())))
		}
	}
	for _, by := range slices.Sorted(maps.Keys(unasked)) {
		links = append(links, link{unaskedTable, uint64(by), le.AppendUint32(nil, uint32(unasked[by]))})
	}
	return links
}

// TakenUnasked counts the open calls that a volunteer, or the crews of a node's sheet, are going to with no assignment.
func (v *View) TakenUnasked(h call.Holder) int { return v.pendingUnder(unaskedTable, h) }

func (v *View) pendingUnder(table tables.Table, h call.Holder) (count int) {
	for _, value := range v.tx.Under(table, h.Tag()) {
		if pending(second(le.Uint32(value)), v.now) {
			count++
		}
	}
	return count
}

// Returned gives some of the calls that a holder had when it was revoked, and that nobody has been sent to since.
func (v *View) Returned(h call.Holder, most int) (jobs []Job) {
	for key := range v.tx.Under(returnedTable, h.Tag()) {
		if r := rowAt(v.tx, floodlight.Cursor(key.B)); len(jobs) < most && r.stage(v.now) == Waiting {
			jobs = append(jobs, Job{Call: r.id, Code: v.codeOf(r)})
		}
	}
	return jobs
}
