package index

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// fileKeys keeps the words that pass keys round. It marks the calls that the node can now read, so that they can be searched.
func (c *callTables) fileKeys(tx *tables.Tx, p *progress, posts []call.Post) {
	for i := range posts {
		word := &posts[i]
		if word.Act != call.Key || word.Call != call.NoCall {
			continue
		}
		putWhole(tx, keyTable, uint64(senderOf(word.Message.Origin)), word)
		if !word.IsKey(call.KeysOfReader) {
			continue
		}
		putWhole(tx, givenTable, between(word.Message.Origin, word.Cipher.Holder), word)
		if !slices.ContainsFunc(givers(c.folder.reader), func(key ed25519.PublicKey) bool { return key.Equal(word.Message.Origin) }) {
			continue
		}
		if more := p.keyring.With(word); more != p.keyring {
			c.useKeyring(tx, p, more)
		}
	}
}

func (c *callTables) useKeyring(tx *tables.Tx, p *progress, ring *call.Keyring) {
	for tag := range ring.Tags() {
		if _, had := p.keyring.County(tag); !had {
			p.refoldAny(tx, tag)
		}
	}
	p.keyring, c.folder.reader.Keyring = ring, ring
	c.folder.forget()
}

// givers are those from whom a node takes keys. A stranger could give it any number.
func givers(r call.Reader) []ed25519.PublicKey {
	all := r.Keys()
	for key := range r.Trust {
		all = append(all, key[:])
	}
	return all
}

// between files what one node gives another where no third can add to it.
func between(from ed25519.PublicKey, to call.Holder) uint64 {
	return uint64(senderOf(slices.Concat(from, to[:])))
}

func givenTo(tx *tables.Tx, r call.Reader, h call.Holder) (words []call.Post) {
	for _, from := range givers(r) {
		words = append(words, wholeUnder(tx, givenTable, between(from, h))...)
	}
	return words
}

func (c *callTables) readKeyring(tx *tables.Tx) *call.Keyring {
	return call.NewKeyring(c.folder.reader.Keys(), c.secret, func(h call.Holder) []call.Post { return givenTo(tx, c.folder.reader, h) })
}

// beginKeyring reads that of tables which have just been opened.
func (c *callTables) beginKeyring() (err error) {
	if c.progress.keyring == nil {
		tx := c.set.Begin()
		err = tx.Run(func() error {
			c.progress.keyring = c.readKeyring(tx)
			return nil
		})
	}
	c.folder.reader.Keyring = c.progress.keyring
	return err
}

// KeysFrom returns the words about no call in which a node has passed keys round.
func (v *View) KeysFrom(h call.Holder) []call.Post { return wholeFrom(v.tx, keyTable, h) }

// Recipient reports false until a node has said what to seal its keys to.
func (v *View) Recipient(h call.Holder) (call.Recipient, bool) {
	for _, p := range v.KeysFrom(h) {
		if p.IsKey(call.KeyOfNode) {
			return call.Recipient{Holder: h, Public: p.Cipher.Public}, true
		}
	}
	return call.Recipient{}, false
}

// HasBeenGiven reports whether a trusted key has sent a node one of the county's keys.
func (v *View) HasBeenGiven(h call.Holder, key seal.Public) bool {
	return slices.ContainsFunc(givenTo(v.tx, v.Reader(), h), func(p call.Post) bool { return slices.Contains(p.Cipher.Tags, key.Tag()) })
}

// keyedAt is like regradedAt, for the county's key to a call.
func keyedAt(posts []call.Post, ring *call.Keyring) (when second) {
	for i := range posts {
		if p := &posts[i]; p.Act == call.Sealed {
			for _, tag := range p.Cipher.Tags {
				if key, _ := ring.County(tag); key.At > posts[len(posts)-1].Cursor {
					when = max(when, secondOf(key.Arrived))
				}
			}
		}
	}
	return when
}

// guest is a reader who is not the node's owner.
type guest struct {
	callers []string
	crew    call.Crew
}

// ReadAsGuest has the view show only those sealed parts that a guest may read: of the calls that she has made here under
// some devices, and of the jobs that a desk has given her crew the keys of.
func (v *View) ReadAsGuest(callers []string, crew call.Crew) { v.guest = &guest{callers, crew} }

// readerOf is the node, with only the keys that the view's reader may use on a call.
func (v *View) readerOf(id floodlight.ID, posts []call.Post) call.Reader {
	r, g := v.folder.reader, v.guest
	if g == nil || g.crew != 0 && call.KeyedFor(g.crew, posts) {
		return r
	}
	// An update shows whose the call is only if it stands in for the first message, and then all must be hers.
	pleas := slices.DeleteFunc(slices.Clone(posts), func(p call.Post) bool { return p.Message.ID != id })
	if len(pleas) == 0 {
		pleas = slices.DeleteFunc(slices.Clone(posts), func(p call.Post) bool { return p.Act != call.Update })
	}
	if slices.ContainsFunc(pleas, func(p call.Post) bool { return !p.Own || !slices.Contains(g.callers, p.Device) }) {
		r.Keyring = nil
	}
	return r
}

// keyLinks lead to a call from the county's keys that the node lacks for it, and from those who have been given its own unasked.
func keyLinks(c *call.Call, posts []call.Post) (links []link) {
	if c.State == call.StateOpen && (c.JoinedTo != floodlight.ID{} || c.Sealing != "" && slices.ContainsFunc(helpersOf(c), func(h helper) bool { return !call.KeyedFor(h.crew, posts) })) {
		links = append(links, link{followUpTable, uint64(unkeyed), []byte{}})
	}
	seen := map[tables.Key]bool{}
	add := func(table tables.Table, from uint64, value []byte) {
		if key := (tables.Key{A: uint64(table), B: from}); !seen[key] {
			seen[key], links = true, append(links, link{table, from, value})
		}
	}
	for i := range posts {
		switch p := &posts[i]; {
		case p.Act == call.Sealed && c.Sealing != call.SealRead && p.Message.Origin.Equal(c.First.Message.Origin):
			for _, tag := range p.Cipher.Tags {
				add(signerTable, tag, []byte{})
			}
		case p.IsKey(call.KeyOfJob) && p.Verified != "" && p.Cipher.Unasked:
			add(keyedTable, p.Cipher.Holder.Tag(), le.AppendUint32(nil, uint32(secondOf(call.LapseOf(p.Entry())))))
		}
	}
	return links
}

// KeyedUnasked counts the calls whose keys a node has been given in the last hour, for claims with no assignment.
func (v *View) KeyedUnasked(h call.Holder) int { return v.pendingUnder(keyedTable, h) }

// helper is a crew that has a call, and that may be unable to read it.
type helper struct {
	crew    call.Crew
	node    call.Holder // zero if it has not spoken on the call
	unasked bool
}

func helpersOf(c *call.Call) (all []helper) {
	for i := range c.Assignments {
		if a := &c.Assignments[i]; a.Answer != call.JobDeclined && a.Answer != call.JobEnded {
			all = append(all, helper{crew: a.Crew})
		}
	}
	for i := range c.Replies {
		r := &c.Replies[i]
		at := slices.IndexFunc(all, func(h helper) bool { return h.crew == r.Speaker() })
		switch {
		case at >= 0:
			all[at].node = call.HolderOf(r.Message.Origin)
		case r.Act == call.OnMyWay && r.Role != "" && r.Role != call.RoleCrew && r.Role != call.RoleDesk && !r.Unheeded && (r.Lapsed || !r.Lapses.IsZero()):
			all = append(all, helper{r.Speaker(), call.HolderOf(r.Message.Origin), true})
		}
	}
	return all
}

// JobKey is one that a desk may owe a crew.
type JobKey struct {
	Call    floodlight.ID
	Crew    call.Crew
	To      call.Recipient
	Keys    []seal.Key
	Unasked bool
}

// JobKeys are those that the node can give, to the crews of each call and of all that are joined to it.
func (v *View) JobKeys() (due []JobKey) {
	for key := range v.tx.Under(followUpTable, uint64(unkeyed)) {
		g, _ := v.Group(rowAt(v.tx, floodlight.Cursor(key.B)).id, MostOnRoll)
		calls := append(g.Others(), g.Call)
		for i := range calls {
			for _, h := range helpersOf(&calls[i].Call) {
				due = v.appendJobKeys(due, h, calls)
			}
		}
	}
	return due
}

func (v *View) appendJobKeys(due []JobKey, h helper, calls []Call) []JobKey {
	crew, signedOn := v.Crew(h.crew, 0)
	if signedOn {
		h.node = call.HolderOf(crew.Message.Origin)
	}
	to, known := v.Recipient(h.node)
	if m := v.Reader().Roster.Member(h.node); !known || m != nil && m.Role == call.RoleRevoked || crew.Role == call.RoleCrew && crew.By == v.Trusted() {
		return due
	}
	for i := range calls {
		c := &calls[i]
		if id := c.First.Message.ID; c.State == call.StateOpen && c.Keys != nil && !call.KeyedFor(h.crew, c.Posts) &&
			!slices.ContainsFunc(due, func(k JobKey) bool { return k.Call == id && k.Crew == h.crew }) {
			due = append(due, JobKey{id, h.crew, to, c.Keys, h.unasked})
		}
	}
	return due
}
