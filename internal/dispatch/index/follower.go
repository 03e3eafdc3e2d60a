package index

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const (
	// layout must change with the tables' form, and with any rule of package call that a row depends on.
	layout = 21
	// pagesPerRead bounds the history that one read takes in, so that the first answer comes quickly.
	pagesPerRead = 20
	// filedAtOnce bounds the messages that are held parsed.
	filedAtOnce = 4000
	// saveEvery bounds the messages that a start reads again. A shorter history needs no file.
	saveEvery = 20_000
)

// The tables. A call is filed under the place in history where it last changed.
const (
	progressTable   tables.Table = iota // one entry
	rowTable                            // place: row
	wordTable                           // place: sender and words
	idTable                             // tag of the call's id, place
	lapseTable                          // when a claim lapses, place
	phoneTable                          // one of the node's phones, place: involvement
	statusTable                         // one of the node's phones, place from the end: its status
	noticeTable                         // place: the sender's key
	joinTable                           // tag of the call that it is joined into, place
	crewTable                           // a helper's phone, place: dealing
	stationTable                        // sender, turn: marks of orders
	receiptTable                        // mark of a plea, place: sender
	signOnTable                         // crew, turn
	checkInTable                        // tag of its id, place: name
	strikeTable                         // tag of the message that it strikes, place
	clockTable                          // station, place of a word that was heard live: the station's time
	jobTable                            // a crew that has an assignment, place: its name there
	slowTable                           // like clockTable, for a message about a call from a slow clock
	followUpTable                       // a Reason, place
	looseJoinTable                      // like joinTable, for a call that is not shown
	openRowTable                        // like rowTable; see shelf
	openWordTable                       // like wordTable
	signerTable                         // the key of an act, or the crew that it assigns, place
	grantTable                          // its sender, place: the message
	returnedTable                       // a revoked holder that had the call, place
	unaskedTable                        // a volunteer or a sheet's node that has taken the call, place: until when
	keyTable                            // like grantTable, for the words that pass keys round
	givenTable                          // likewise, for those that give the county's; see between
	keyedTable                          // like unaskedTable, for a node that has been given the call's key
	threadTable                         // one sender's part of a thread, turn: mark and key
	threadFactTable                     // that part, a mark and what is said of it
	threadKeyTable                      // that part, a key and whom it is given to
	partyTable                          // one sender's parts of a node's threads, crew and place: the party
	lateTextTable                       // place from the end: the party
	groundTable                         // a square of the map, whether its message came late
)

// progress is how much of which history some tables stand for. Its slices are never edited.
type progress struct {
	Basis     string // all else that they depend on
	From, To  floodlight.Cursor
	Bookmark  floodlight.Cursor // of the end
	Ahead     floodlight.Cursor // some messages from To up to here may have been filed; see skim
	Strewn    bool              // and some before From; see gather
	Whole     bool              // From is the start of history
	Behind    bool              // there is more after To
	Stretches []floodlight.Stretch
	Clock     clock
	Trust     string            // the keys by which the messages were filed
	Offices   map[sender]string // their names
	Stale     []tables.Key      // in signerTable, from which a key's calls are yet to be folded again
	Ended     int               // the calls that are shown, and not open
	Sought    floodlight.Cursor // the notices' tables have yet to look before this for some keys' clocks
	Seeking   []sender          // those keys
	Unheard   []sender          // they were trusted late, and have not been sought
	Statuses  []dated           // the latest status messages, latest first
	// Began is where history ended when the tables were begun, and Doubted what it had lost by then.
	Began   floodlight.Cursor
	Doubted doubted
	Unread  dated             // history may have lost messages, up to this place and date, that were never filed
	Gap     floodlight.Cursor // the place after the last message that history has given up
	DeskLag date              // the greatest deskLag

	roster    *call.Roster  // by which the calls are folded, once the tables have been read
	keyring   *call.Keyring // likewise
	cut       bool          // there is no room for all that is before From
	sieve     sieve
	torn      bool // a call may lack some messages from there
	refilling bool // during one step, what is filed has come back at its old place
	grown     int  // about the bytes of what has come since Began
	// gathered has some calls whose messages are all filed, each up to a place. It is never edited.
	gathered map[floodlight.ID]floodlight.Cursor
	// unfolded has, during one step, the calls that are too long to fold again for each few messages.
	unfolded map[floodlight.ID]*revision
}

func (p *progress) reading() bool { return p.Behind || !p.Whole && !p.cut }

// filer is what a follower tells of history. All of a step is undone if any method fails.
type filer interface {
	// file takes messages in any order, and may have had them before.
	file(tx *tables.Tx, p *progress, entries []floodlight.Entry) error
	// forget drops the messages that history has lost.
	forget(tx *tables.Tx, p *progress, lost func(floodlight.Cursor) bool) error
	// needs reports whether what is filed would be wrong without a message.
	needs(tx *tables.Tx, e floodlight.Entry) bool
	// urgent reports whether a message is to go ahead of a long stretch of history.
	urgent(e floodlight.Entry) bool
	// settle ends a step.
	settle(tx *tables.Tx, p *progress) error
}

// follower keeps tables in step with history. They grow from its end in both directions, so the
// latest messages are there at once.
type follower struct {
	source   *hedged
	clock    *shifted
	set      *tables.Set
	maxBytes int
	progress progress
	unsaved  int // messages
	saved    time.Time
	cramped  bool // the tables have had to begin again for want of room
	now      func() time.Time

	// guard runs a part of a step that reads history, and neither saves nor clears the tables.
	guard func(run func() error) error
	// wanted is that of the turns.
	wanted func(byAny bool) bool
	// passing says that the reader whose turn it is can leave history to another, who is reading all of it.
	passing bool
	// need is that reader's, and needed that of the one before.
	need, needed need
	// gaveWay is the pages after which its step was cut short for an act, if it is to come back.
	gaveWay int

	mu     sync.Mutex
	doubts []span // where a reader has found a message missing
}

func (f *follower) open(x *Index, name string) {
	f.source, f.set, f.maxBytes, f.now = &hedged{Source: x.source}, x.room.open(name, x.options.MaxBytes), x.options.MaxBytes, x.options.Now
	f.clock = x.clock
	tx := f.set.Begin()
	if tx.Run(func() error { return json.Unmarshal(tx.Get(progressTable, tables.Key{}), &f.progress) }) != nil {
		f.progress = progress{}
	}
}

// fit starts afresh, and reports that, unless the tables are sound and from this history and basis.
func (f *follower) fit(status floodlight.Status, basis string) (afresh bool) {
	p := &f.progress
	if shifts := f.clock.all(); len(shifts) > 0 {
		basis = fmt.Sprint(basis, shifts)
	}
	if basis = fmt.Sprint(layout, " ", f.source.Folder(), " ", basis); p.Basis == basis &&
		p.end() <= status.End && f.source.Bookmark(p.end()) == p.Bookmark && f.set.Intact() {
		return false
	}
	f.begin(status, basis)
	return true
}

func (f *follower) begin(status floodlight.Status, basis string) {
	f.set.Clear()
	f.progress = progress{
		Basis: basis, From: status.End, To: status.End, Bookmark: f.source.Bookmark(status.End),
		Began: status.End, Doubted: f.clock.doubt(doubtedBy(status, f.now()), f.now()), Unread: unreadBefore(status.End, status, f.now()),
	}
	f.unsaved = 0
}

func (f *follower) step(run func() error) error {
	f.source.stepping.Store(true)
	defer f.source.stepping.Store(false)
	return f.guard(run)
}

// advance takes out what history has lost, reads what is urgent and what is new, and then goes further back.
func (f *follower) advance(status floodlight.Status, to filer) error {
	next := f.progress
	next.Stretches = f.source.Stretches()
	var filed int
	by := f.stride(&next, status)
	f.gaveWay = 0
	err := f.step(func() error {
		urgent, err := f.skim(&next, status, by.reach, to)
		if err != nil {
			return err
		}
		entries, err := f.readMore(&next, by)
		if err != nil {
			return err
		}
		entries = append(entries, urgent...)
		changed := f.changedSpans(next.Stretches)
		if len(changed)+len(entries) == 0 {
			return nil
		}
		return f.set.Update(func(tx *tables.Tx) (err error) {
			if err = f.readAgain(tx, &next, changed, to); err == nil {
				filed, err = f.fileOn(tx, &next, entries, by, to)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	f.progress, f.unsaved = next, f.unsaved+filed
	if f.saveIfDue() {
		return f.mend(to)
	}
	status = f.source.Status()
	f.begin(status, next.Basis)
	return f.advance(status, to)
}

// fileOn files a page of messages, and more up to a stride's most while no other reader waits. If they have long calls
// folded again, it reads on until it has taken in as many as those calls had. So the folding costs no more than the
// reading, where it would grow by its square.
func (f *follower) fileOn(tx *tables.Tx, p *progress, entries []floodlight.Entry, by stride, to filer) (filed int, err error) {
	for read := 1; err == nil; read++ {
		if err := fileAll(tx, p, entries, to); err != nil {
			return 0, err
		}
		enough := read >= by.most || f.wanted(!by.near)
		if filed += len(entries); !p.reading() || enough && filed >= p.toFoldAgain() || tx.Bytes() > f.stepBytes() {
			if by.near && p.reading() && tx.Bytes() <= f.stepBytes() {
				f.gaveWay = read
			}
			return filed, to.settle(tx, p)
		}
		entries, err = f.readMore(p, by)
	}
	return 0, err
}

func (p *progress) toFoldAgain() (messages int) {
	for _, r := range p.unfolded {
		messages += r.had
	}
	return messages
}

// readMore reads a page. The short one at the end of history does not count.
func (f *follower) readMore(p *progress, by stride) ([]floodlight.Entry, error) {
	p.Behind = true
	entries, err := f.readPage(p, by.length)
	if err == nil && !p.Behind && p.reading() {
		var older []floodlight.Entry
		older, err = f.readPage(p, by.length)
		entries = append(entries, older...)
	}
	if p.Whole {
		p.From = floodlight.Start
	}
	return entries, err
}

func (f *follower) readPage(p *progress, length int) ([]floodlight.Entry, error) {
	switch {
	case p.Behind:
		page, err := f.source.History(p.To, length)
		p.Clock.readOn(page.Entries)
		p.noteGaps(page)
		p.To, p.Behind = page.Next, len(page.Entries) == length
		p.Bookmark = f.source.Bookmark(p.end())
		p.grown += bytesToFile(page.Entries)
		if page.GivenUp > 0 || slices.ContainsFunc(page.Entries, func(e floodlight.Entry) bool { return e.GivenUp > 0 }) {
			p.Unread = unreadBefore(page.Next, f.source.Status(), f.now())
		}
		return page.Entries, err
	case f.cramped:
		return f.sift(p, length)
	}
	page, err := f.source.Newest(p.From, length)
	if err == nil {
		err = f.findGap(p, p.From, page.Entries)
	}
	p.Clock.readBack(page.Entries)
	p.From, p.Whole = page.Next, len(page.Entries) < length
	return page.Entries, err
}

func (f *follower) save() {
	p := f.progress
	if p.sifting() { // which a later start cannot take up
		p = progress{}
	}
	if f.set.Update(func(tx *tables.Tx) error {
		encoded, err := json.Marshal(&p)
		tx.Put(progressTable, tables.Key{}, encoded)
		return err
	}) == nil {
		f.set.Save()
		f.unsaved, f.saved = 0, f.now()
	}
}

func (f *follower) close() {
	if (f.set.Saving() || f.set.OnDisk()) && f.unsaved+f.set.Unsaved() > 0 {
		f.save()
	}
	f.set.Close()
}

// entry reads a message again. It is not found if the node has since given it up, or found it damaged.
func (f *follower) entry(at floodlight.Cursor) (e floodlight.Entry, found bool, err error) {
	page, err := f.source.History(at, 1)
	if found = len(page.Entries) > 0 && page.Entries[0].At == at; found {
		e = page.Entries[0]
	} else if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.doubts = append(f.doubts, span{at, at + 1})
	}
	return e, found, err
}
