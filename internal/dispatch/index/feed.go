package index

import (
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const (
	// mostLeft bounds Feed.Left.
	mostLeft = 5000
	// foldBatch is how many of a feed's calls are folded side by side.
	foldBatch = 256
)

// Feed is what a follower is told beside the calls.
type Feed struct {
	// Left has every call that changed and that the filter does not pick, whether or not it was also given.
	Left []floodlight.ID
	Next Cursor // asks for what follows
	More bool   // there is more already
	// Missed says that the node has given up a message that the follower had yet to hear of, or the call that
	// one was about. Restarted says that the cursor did not fit, so this is the start of the calls.
	Missed, Restarted bool
	// NextLapse is how long it is until a call may change with no message, or zero.
	NextLapse time.Duration
}

// Follower is who asks for a Feed.
type Follower struct {
	At          Cursor
	Filter      Filter
	Most        int // calls
	MostReplies int // of each
	// Take is given each call, whose After asks for what follows it. It reports whether it has room for more.
	Take func(*Call) bool
}

// change is a call that a follower is to hear of.
type change struct {
	row         row
	places      []floodlight.Cursor // nil if the call is not to be given
	left        bool
	after       Cursor
	call        Call
	stillExists bool
}

var batches = sync.Pool{New: func() any { return new([foldBatch]change) }}

// feeding works out one Feed.
type feeding struct {
	*View
	Follower
	Feed
	terms  search
	passed floodlight.Cursor // by the cursor that was given
	batch  []change
	near   []floodlight.Entry // room for readTogether
	full   bool
	sparse bool // most messages of this stretch are not the last of a call
}

// Feed gives a follower the calls on which a claim has lapsed, and then those that have had a message, in the
// order of their last. The View must come from ReadAll.
func (v *View) Feed(follower Follower) Feed {
	f := feeding{View: v, Follower: follower, terms: v.parseSearch(follower.Filter.Search)}
	batch := batches.Get().(*[foldBatch]change)
	defer batches.Put(batch)
	f.batch = batch[:0]
	f.begin()
	from := f.At.From
	if f.setBack() && f.lapses() && f.changes() && f.flush() {
		f.Next = v.moveTo(f.At, v.End())
	}
	f.Missed = f.Missed || f.Restarted || v.Cut() && from < v.progress.From || v.givenUp(from, f.Next.From)
	return f.Feed
}

// begin fills in what the cursor leaves unsaid.
func (f *feeding) begin() {
	at := &f.At
	if at.From < at.began && at.From <= f.End() && at.mark == f.markAt(at.From) {
		// An earlier release did not mark the rest of its reading, where a restore may have taken away a call's last message.
		*at = Cursor{known: at.began, lapse: at.lapse}
	}
	if f.Restarted = !f.Fits(*at); f.Restarted {
		*at = Cursor{}
	}
	f.passed = at.passed
	switch at.From = at.From.Place(); {
	case at.lapse.when != 0:
	case at.From == floodlight.Start || at.From == floodlight.End:
		at.lapse.when = f.now + 1
	case at.mark == 0: // a plain place, whose follower may have heard of no lapse
		at.lapse.when = 1
	default:
		at.lapse.when = max(secondOf(f.entryBefore(at.From).Arrived), 1)
	}
	if at.From == 0 && at.known == 0 {
		at.began = f.End()
	}
	at.From, at.known = min(at.From, f.End()), min(at.known, f.End())
	*at = f.moveTo(*at, at.From)
	f.Next = *at
}

// lapses leaves out the calls that the follower is to be given anyway, for a message.
func (f *feeding) lapses() (more bool) {
	rewound := f.rewind()
	given, plain := map[floodlight.Cursor]bool{}, f.At.lapse.when == 1
	for key, lost := range f.tx.From(lapseTable, tables.Key{A: uint64(f.At.lapse.when), B: uint64(f.At.lapse.changed)}) {
		if plain && len(lost) > 0 { // or each of its polls would bring most calls of a full node
			continue
		}
		l := lapse{second(key.A), floodlight.Cursor(key.B)}
		if l.when > f.now {
			f.NextLapse = time.Duration(l.when-f.now) * time.Second
			break
		}
		if given[l.changed] || l.changed >= f.At.From {
			continue
		}
		if r := rowAt(f.tx, l.changed); (rewound || len(lost) > 0 || f.Filter.admits(r, f.now)) && f.Filter.mayAdmit(r) && f.mentions(r, f.terms) {
			f.At.lapse, given[l.changed] = lapse{l.when, l.changed + 1}, true
			if !f.addAgain(r) {
				return false
			}
		}
	}
	f.At.lapse = lapse{when: f.now + 1}
	return true
}

func (f *feeding) changes() (more bool) {
	known := max(f.At.From, f.At.known)
	for r := range rowsFrom(f.tx, f.At.From) {
		mentions := f.Filter.mayAdmit(r) && f.mentions(r, f.terms)
		picked := mentions && f.Filter.admits(r, f.now)
		if !picked && r.changed < f.At.began {
			continue
		}
		if !r.is(shown) && (f.folder.reader.GaveUp || f.Cut()) {
			f.Missed = true
		}
		f.At = f.moveTo(f.At, r.changed+1)
		if !f.add(r, picked || mentions && f.couldHavePicked(r, known), !picked) {
			return false
		}
	}
	return true
}

// couldHavePicked reports whether the filter could have picked a call at some time before a place in history. Such
// a call is given as well as named in Left, so that the follower sees why it left. One that came late may have been
// in history before, until it was damaged. One that has lacked its first message may have been anywhere.
func (f *feeding) couldHavePicked(r *row, before floodlight.Cursor) bool {
	if r.is(standIn) || r.began < min(before, r.made.At) && r.spoke != r.made {
		return true
	}
	if r.began >= before && !r.is(late) {
		return false
	}
	return f.Filter.covers(r) || len(r.earlier) > 0 && slices.ContainsFunc(f.Posts(r.id), func(p call.Post) bool {
		var then row
		then.setPosition(p.At)
		return f.Filter.covers(&then) && senderOf(p.Message.Origin) == r.sender
	})
}

// addAgain is add for a call that has changed with no message.
func (f *feeding) addAgain(r *row) bool {
	picked := f.Filter.admits(r, f.now)
	return f.add(r, picked || f.Filter.covers(r), !picked)
}

// add reports whether the page has room for more.
func (f *feeding) add(r *row, give, left bool) bool {
	f.batch = append(f.batch, change{row: r.clone(), left: left, after: f.after()})
	if give {
		f.batch[len(f.batch)-1].places = r.places()
	}
	return len(f.batch) < min(foldBatch, f.Most) || f.flush()
}

// after is the follower's cursor for now. Among lapses it has no room for what it had passed, so that counts as known.
func (f *feeding) after() Cursor {
	at := f.At
	if at.lapse.changed == 0 {
		return at
	} else if f.passed > at.From {
		at.known, at.began = max(at.known, f.passed), 0
	}
	return f.moveTo(at, at.From)
}

// flush hands over the batch, and reports whether all of it had room.
func (f *feeding) flush() bool {
	batch := f.batch
	f.batch = batch[:0]
	near := f.readTogether(batch)
	inParallel(len(batch), func(i int) {
		if c := &batch[i]; c.places != nil && !f.full {
			c.call, c.stillExists = f.fold(&c.row, c.places, near, f.MostReplies, c.after)
		}
	})
	for i := range batch {
		c := &batch[i]
		if f.More = f.full && c.places != nil || len(f.Left) == mostLeft; f.More {
			return false
		}
		if f.Next = c.after; c.left || !c.stillExists {
			f.Left = append(f.Left, c.row.id)
		}
		if c.stillExists {
			f.Most--
			c.call.Code = f.codeOf(&c.row)
			f.full = !f.Take(&c.call) || f.Most <= 0
		} else if c.places != nil {
			f.Missed = true
		}
	}
	return true
}

// readTogether reads the stretch of history in which a batch's calls last changed, unless few of its messages are
// wanted. One read costs as much as several messages.
func (f *feeding) readTogether(batch []change) (near []floodlight.Entry) {
	const mostPerCall = 4
	if f.sparse || f.full || len(batch) < foldBatch/2 {
		return nil
	}
	wanted, last := 0, batch[len(batch)-1].row.changed
	for i := range batch {
		wanted += min(len(batch[i].places), 1)
	}
	near = f.near[:0]
	for from := batch[0].row.changed; from <= last && !f.sparse; f.sparse = len(near) > mostPerCall*wanted {
		page, _ := f.tables.source.History(from, max(len(batch)-len(near), len(batch)/8)) // what it lacks is read again
		if len(page.Entries) == 0 {
			break
		}
		near, from = append(near, page.Entries...), page.Next
	}
	f.near = near
	return near
}
