package index

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/support/lean"
)

const (
	// busyCall is how many messages a call needs for them to be worth keeping in memory.
	busyCall = 8
	// postBytes is about what a parsed message takes beside its body and its text.
	postBytes = 950
)

// folder reads the messages of calls from history. Any goroutine may use it.
type folder struct {
	history *follower
	reader  call.Reader
	parsed  *cache[floodlight.Cursor, *call.Post]
	past    *cache[pastKey, *digest]
}

// forget leaves the caches to the readers that have them.
func (f *folder) forget() {
	f.parsed = newCache[floodlight.Cursor, *call.Post](f.history.maxBytes / 4)
	f.past = newCache[pastKey, *digest](f.history.maxBytes / 8)
}

// posts returns the messages at some places, in order, but for those that history has lost.
func (f *folder) posts(places []floodlight.Cursor, fresh []call.Post) ([]call.Post, error) {
	slices.SortFunc(fresh, func(a, b call.Post) int { return cmp.Compare(a.Cursor, b.Cursor) })
	fresh = slices.CompactFunc(fresh, func(a, b call.Post) bool { return a.Cursor == b.Cursor }) // what is urgent may be on the step's page too
	if len(fresh) == len(places) {
		return fresh, nil
	}
	posts := make([]call.Post, 0, len(places))
	for _, s := range places {
		if len(fresh) > 0 && fresh[0].Cursor == s {
			posts, fresh = append(posts, fresh[0]), fresh[1:]
		} else if post := f.parsed.get(s); post != nil {
			posts = append(posts, *post)
		} else if e, found, err := f.history.entry(s); err != nil {
			return nil, err
		} else if found {
			if posts = append(posts, f.reader.Post(e)); len(places) >= busyCall {
				f.parsed.put(e.At, new(posts[len(posts)-1]), postBytes+2*len(e.Body))
			}
		}
	}
	return posts, nil
}

// digest is all that the tables keep of a call. None of it depends on the time.
type digest struct {
	row
	words    []byte
	links    []link
	lag      date   // see deskLag
	returned second // see clock.returned
	regraded second // see regradedAt
}

// link leads to a call from a time, a phone or another call.
type link struct {
	table tables.Table
	from  uint64
	value []byte
}

func (f *folder) digest(id floodlight.ID, places []floodlight.Cursor, fresh []call.Post, clock *clock) (d digest, err error) {
	d.id = id
	d.setPlaces(places)
	posts, err := f.posts(places, fresh)
	d.returned = clock.returned(posts)
	clock.endClaims(posts)
	read, ok := call.Fold(id, posts, f.reader)
	c := *read.AsSent() // so that no list or map tells a guest what is sealed
	if err != nil || !ok {
		d.links = append(dealingsWithout(posts), looseJoinsOf(posts)...)
		return d, err
	}
	first := &c.First
	d.made, d.sent, d.arrived = newDated(first.Entry()), secondOf(first.Message.Sent), secondOf(first.Arrived)
	if !c.StandIn {
		d.lag = deskLag(d.made, posts)
	}
	d.sender, d.phone = senderOf(first.Message.Origin), uint32(phoneOf(first.Device))
	d.state = byte(slices.Index(states[:], c.State))
	d.taken, d.saidResolved = secondOf(c.TakenUntil), secondOf(c.SaidResolvedUntil)
	if d.coming = secondOf(c.ComingUntil); c.State != call.StateOpen { // its first reply ended it
		d.ended = secondOf(call.LapseOf(c.Replies[0].Entry()).Add(-call.ClaimTime))
	}
	d.mark(shown, true)
	d.mark(triaged, c.DangerBy != "")
	d.mark(reopened, c.Reopened)
	d.mark(practice, c.Exercise != "")
	d.mark(standIn, c.StandIn)
	d.mark(official, slices.ContainsFunc(posts, restsOnTrust))
	d.mark(late, first.Late)
	d.mark(ownKey, first.Message.Origin.Equal(f.reader.Identity))
	d.setPosition(cmp.Or(c.At, c.WasAt))
	d.mark(moved, c.Moved)
	d.mark(coarse, c.WithinM > coarseMetres)
	if d.danger, d.people, d.into = byte(c.Danger.Rank()), uint16(c.People), c.JoinedTo; c.Spoke[0].Act == call.Update {
		d.plea = call.MarkOf(c.Spoke[0].Message.ID)
	}
	for i := range c.Assignments {
		due := max(secondOf(c.Assignments[i].Due), 1)
		d.due, d.lastDue = min(cmp.Or(d.due, due), due), max(d.lastDue, due)
	}
	d.spoke = d.made
	for i := range c.Spoke {
		if spoke := newDated(c.Spoke[i].Entry()); clock.latestFirst(spoke, d.spoke) < 0 {
			d.spoke = spoke
		}
	}
	if c.StandIn && !c.Began.IsZero() { // both times are by her clock
		d.made.When -= max(dateOf(first.Message.Sent)-dateOf(c.Began), 0)
	}
	d.words, d.links = encodeWords(d.sender, c.Words, sealedWords(&read), read.Answers...), slices.Concat(lapsesOf(&c), involvementsOf(&c, d.is(ownKey)), joinsOf(&d.row), dealingsOf(&c, clock), followUpsOf(&c), signersOf(posts), rosterLinks(&c), keyLinks(&c, posts))
	d.regraded = max(regradedAt(&c, posts, f.reader.Roster), keyedAt(posts, f.reader.Keyring))
	return d, nil
}

// inParallel calls f for each number below n, where each call takes some microseconds.
func inParallel(n int, f func(i int)) { sideBySide(n, 16, 4, f) }

// sideBySide gives out the numbers in batches, and has a thread for every so many of those. It leaves one to the node.
func sideBySide(n, batch, perThread int, f func(i int)) {
	const mostWorkers = 8
	if n >= 4*batch*perThread {
		lean.Burst()
	}
	var next atomic.Int64
	work := func() {
		for from := int(next.Add(int64(batch))) - batch; from < n; from = int(next.Add(int64(batch))) - batch {
			for i := from; i < min(from+batch, n); i++ {
				f(i)
			}
		}
	}
	var others sync.WaitGroup
	for range min(n/batch/perThread, runtime.GOMAXPROCS(0)-1, mostWorkers) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
