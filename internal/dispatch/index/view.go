package index

import (
	"fmt"
	"maps"
	"sort"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// View answers one goroutine's questions about one moment of an index.
type View struct {
	tables   *callTables
	shown    *shownReceipts
	tx       *tables.Tx
	folder   folder
	progress progress
	departed []departure
	status   floodlight.Status
	now      second
	gaveWay  int                   // see follower
	guest    *guest                // nil for the node's owner
	basis    uint32                // stands for the folder and the trusted keys, once a cursor has needed it
	clocks   map[sender]reading    // the last of each station, once it is needed
	desks    []voice               // likewise
	unread   atomic.Pointer[error] // a read of history failed, so an answer may lack a message
}

// Reader is a node with some status as package call knows it.
func (x *Index) Reader(status floodlight.Status) call.Reader {
	return call.Reader{
		Trust: (*x.trust.Load())(), Roster: x.roster.Load(), Keyring: x.keyring.Load(), Identity: status.Identity, Former: status.Former, Now: x.options.Now(),
		GaveUp: status.GivenUp > 0 && !status.SOSKeptSince.IsZero(), KeptSince: status.SOSKeptSince,
	}
}

// view ends the turn that its caller has taken.
func (x *Index) view(need need) (*View, error) {
	defer x.calls.Unlock()
	status, err := x.begin()
	if err != nil {
		return nil, err
	}
	c, reader := x.calls.tables, x.Reader(status)
	now := reader.Now
	if c == nil {
		x.used.Store(true)
		c = &callTables{shown: &x.shown, upgraded: x.options.Upgraded, secret: x.Secret}
		c.open(x, callsFile)
		c.wanted = x.calls.wanted
		c.guard = func(run func() error) error { return x.guardCalls(c, run) }
	}
	if c.fit(status, fmt.Sprintf("%x %x", status.Identity, status.Former)) || c != x.calls.tables {
		x.calls.tables, c.departed, c.folder.history, c.viewed = c, nil, &c.follower, secondOf(now)
		c.folder.forget()
	}
	c.folder.reader, c.passing = reader, need != needAll && x.readingAll.Load() > 0
	c.need, c.needed = need, c.need
	if err := c.beginKeyring(); err != nil {
		return nil, err
	}
	if err := c.followTrust(); err != nil {
		return nil, err
	}
	departed := c.departed
	if err = c.advance(status, c); !c.progress.reading() {
		c.spare = nil
	}
	if err != nil {
		c.departed = departed
		return nil, err
	}
	if x.choking.Store(nil); c.progress.reading() && c.choked() {
		x.choking.Store(new(c.set.Saved()))
	}
	c.viewed = secondOf(now)
	x.roster.Store(c.progress.roster)
	x.keyring.Store(c.progress.keyring)
	return &View{shown: &x.shown, tables: c, tx: c.set.Begin(), folder: c.folder, progress: c.progress, departed: c.departed, status: status, now: secondOf(now), gaveWay: c.gaveWay}, nil
}

// guardCalls keeps the tables as they are for other readers, while a step may hang.
func (x *Index) guardCalls(c *callTables, run func() error) error {
	tx, folder, progress, departed := c.set.Begin(), c.folder, c.progress, c.departed
	progress.Behind = true
	return tx.Run(func() error {
		return x.calls.step(func() (*View, bool) {
			if !maps.Equal((*x.trust.Load())(), folder.reader.Trust) {
				return nil, false
			}
			v := &View{shown: &x.shown, tables: c, tx: tx.Twin(), folder: folder, progress: progress, departed: departed, status: x.source.Status()}
			v.folder.reader.Now = x.Now()
			v.now = secondOf(v.folder.reader.Now)
			return v, true
		}, run)
	})
}

func (v *View) fail(err error) {
	if err != nil {
		v.unread.CompareAndSwap(nil, new(err))
	}
}

func (v *View) err() error {
	if err := v.unread.Load(); err != nil {
		return *err
	}
	return nil
}

// Reading reports whether there is history that the index has not read yet, or not by the keys that are now trusted.
func (v *View) Reading() bool { return v.progress.reading() || len(v.progress.Stale) > 0 }

// Cut reports whether older history is left out, because neither a disk nor memory has room for its calls.
func (v *View) Cut() bool { return v.progress.cut }

// End is the cursor after the history that has been read. While it is Reading, there may be more before that.
func (v *View) End() floodlight.Cursor { return v.progress.end() }

// Status is the node's, and Now the time, when the view was made.
func (v *View) Status() floodlight.Status { return v.status }

// Now is to the second.
func (v *View) Now() time.Time { return v.now.time().UTC() }

// Reader is the node as package call knows it.
func (v *View) Reader() call.Reader { return v.folder.reader }

// Trusted is the name under which the node trusts its own key, or empty.
func (v *View) Trusted() string { return v.folder.reader.Trust.Name(v.status.Identity) }

// Call is a call as this node has it. It is also Partial if the node may have given up messages about it.
type Call struct {
	call.Call
	Code call.Code
	// Old says that its caller last spoke before the time since which the node has every SOS, so it may well have ended.
	Old bool
	// Checking says that it seems free, but may have been taken or ended while the node was away. A Feed never says so.
	Checking bool
	Changed  floodlight.Cursor // where the last message about it is in history
	After    Cursor            // asks a Feed for what has changed since
	Posts    []call.Post       // all of its messages, in order of history

	now second
}

// Call returns a call with at most mostReplies of its replies, or false if the node has none to show.
func (v *View) Call(id floodlight.ID, mostReplies int) (Call, bool) {
	r := rowOf(v.tx, id)
	if r == nil {
		return Call{}, false
	}
	c, ok := v.fold(r, r.places(), nil, mostReplies, v.moveTo(Cursor{}, r.changed+1))
	c.Code, c.Checking = v.codeOf(r), v.checking(r)
	for i := range c.Assignments {
		c.Assignments[i].State = v.jobOn(r, c.Assignments[i].State)
	}
	return c, ok
}

// fold may be called from any goroutine. near is a stretch of history that has been read already.
func (v *View) fold(r *row, places []floodlight.Cursor, near []floodlight.Entry, mostReplies int, after Cursor) (c Call, ok bool) {
	fresh := make([]call.Post, 0, min(len(places), len(near)))
	for _, at := range places {
		if i := sort.Search(len(near), func(i int) bool { return near[i].At >= at }); i < len(near) && near[i].At == at {
			fresh = append(fresh, v.folder.reader.Post(near[i]))
		}
	}
	posts, err := v.folder.posts(places, fresh)
	v.fail(err)
	v.progress.Clock.endClaims(posts)
	if c.Call, ok = call.Fold(r.id, posts, v.readerOf(r.id, posts)); !ok {
		return c, false
	}
	c.Trim(mostReplies)
	c.Partial = c.Partial || v.Cut() || len(posts) < len(places) ||
		v.before(v.status.KeptSince, r, r.made) || v.before(v.status.SOSKeptSince, r, r.made) || v.mayLackWords(r)
	c.Old, c.Changed, c.After, c.Posts, c.now = v.old(r), r.changed, after, posts, v.now
	return c, true
}

// Posts returns every message that is filed under an id, in order of history.
func (v *View) Posts(id floodlight.ID) []call.Post {
	r := rowOf(v.tx, id)
	if r == nil {
		return nil
	}
	posts, err := v.folder.posts(r.places(), nil)
	v.fail(err)
	v.progress.Clock.endClaims(posts)
	return posts
}

// before reports whether a caller's message is from before a time since which the node has kept everything, so
// that what followed may have been given up. Her clock may be far ahead, so it counts only if the node's is plainly behind.
func (v *View) before(keptSince time.Time, r *row, message dated) bool {
	kept, arrived := dateOf(keptSince), v.progress.Clock.date(message)
	return !keptSince.IsZero() && arrived < kept && (date(r.sent) < kept || date(v.now) >= kept)
}

func (v *View) old(r *row) bool { return v.before(v.status.SOSKeptSince, r, r.spoke) && !r.is(ownKey) }
