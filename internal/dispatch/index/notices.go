package index

import (
	"context"
	"errors"
	"maps"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// mostUnverified bounds the messages of keys that are not trusted which a new board is given.
const mostUnverified = MostStatuses

// mostForClocks bounds the messages that one step reads again after the trusted keys have changed.
const mostForClocks = pagesPerRead * floodlight.MaxPage

// noticeTables keeps where history has notices, whoever sent them, and feeds a board from there.
type noticeTables struct {
	follower
	board     *notice.Board // nil when it must be made again
	trust     call.Trust
	setbacks  []setback // by which its dates were set
	newNotice bool      // a trusted key's has been filed since planSeeking
	orders    func() []floodlight.Cursor
}

// Notices returns the notices of all of history. It never waits for the calls.
func (x *Index) Notices(ctx context.Context) (*notice.Board, error) {
	for ctx.Err() == nil {
		if board, reading, err := x.someNotices(ctx, noAnswer); err != nil || !reading {
			return board, err
		}
	}
	return nil, ctx.Err()
}

// NoticeList returns them as they stand now.
func (x *Index) NoticeList(ctx context.Context) (*notice.List, error) {
	board, err := x.Notices(ctx)
	if err != nil {
		return nil, err
	}
	return board.List(x.source.Status(), x.Now())
}

// NoticesSoFar is like Notices, but takes in only a bounded stretch of history, and says if there is more.
func (x *Index) NoticesSoFar() (board *notice.Board, reading bool, err error) {
	return x.someNotices(context.Background(), earlierAnswer)
}

// NoticesUnlessHung is like NoticeList, but returns nil while another reader hangs on them, or much history is unread.
func (x *Index) NoticesUnlessHung(ctx context.Context) (*notice.List, error) {
	for {
		if _, hung, err := x.notices.await(ctx, anyAnswer); err != nil || hung {
			return nil, err
		}
		if board, unread, err := x.moreNotices(); err != nil || unread > farBehind {
			return nil, err
		} else if unread == 0 {
			return board.List(x.source.Status(), x.Now())
		}
	}
}

func (x *Index) someNotices(ctx context.Context, instead fallback) (*notice.Board, bool, error) {
	if board, earlier, err := x.notices.await(ctx, instead); err != nil || earlier {
		return board, true, err
	}
	board, unread, err := x.moreNotices()
	return board, unread > 0, err
}

// moreNotices ends the turn that its caller has taken. It says about how many messages are left to read.
func (x *Index) moreNotices() (_ *notice.Board, unread int, _ error) {
	defer x.notices.Unlock()
	status, err := x.begin()
	if err != nil {
		return nil, 0, err
	}
	if x.notices.tables == nil {
		n := new(noticeTables)
		n.open(x, noticesFile)
		n.wanted, n.orders = x.notices.wanted, x.orders
		n.guard = func(run func() error) error {
			board, trust := n.board, n.trust
			return x.notices.step(func() (*notice.Board, bool) { return board, board != nil && maps.Equal(trust, (*x.trust.Load())()) }, run)
		}
		x.notices.tables = n
	}
	n, trust := x.notices.tables, (*x.trust.Load())()
	if err = n.update(status, trust); errors.Is(err, tables.ErrDamaged) {
		err = n.update(status, trust)
	}
	if p := &n.progress; p.reading() || p.seeking() {
		unread = max(p.unread(status), min(int(p.Sought-min(p.From, p.Sought)), status.Messages), 1)
	}
	return n.board, unread, err
}

func (n *noticeTables) update(status floodlight.Status, trust call.Trust) error {
	if n.cramped && !maps.Equal(trust, n.trust) {
		n.begin(status, n.progress.Basis)
	}
	if n.fit(status, "") || !maps.Equal(trust, n.trust) {
		n.board, n.trust = nil, trust
	}
	n.noteTrust()
	if err := n.fileOrders(status); err != nil {
		return err
	}
	if err := n.advance(status, n); err != nil {
		return err
	}
	if err := n.findClocks(); err != nil || n.board != nil && slices.Equal(n.setbacks, n.progress.Clock.Setbacks) {
		return err
	}
	board, tx := notice.NewBoard(n.source.Source, trust), n.set.Begin()
	err := tx.Run(func() error { return n.fill(tx, board) })
	if err == nil {
		n.board, n.setbacks = board, n.progress.Clock.Setbacks
	}
	return err
}

// close keeps no file that lacks the notices of keys which may be trusted later.
func (n *noticeTables) close() {
	if n.cramped {
		n.set.Clear()
	}
	n.follower.close()
}

// fileClock keeps the times of a desk's latest live message, which show how slow its clock is. It reports whether this is that.
func fileClock(tx *tables.Tx, e floodlight.Entry) (latest bool) {
	key := tables.Key{A: uint64(senderOf(e.Origin))}
	had := tx.Get(clockTable, key)
	if latest = had == nil || decodeDated(had).At < e.At; latest {
		tx.Put(clockTable, key, append(le.AppendUint32(newDated(e).encode(), uint32(secondOf(e.Sent))), e.Origin...))
	}
	return latest
}

// fileOrders has tables that are begun on a long history take first the notices that the node keeps as orders.
func (n *noticeTables) fileOrders(status floodlight.Status) error {
	next := n.progress
	if next.Strewn || next.From != next.Began || next.unread(status) <= farBehind || n.cramped {
		return nil
	}
	next.Strewn = true
	err := n.step(func() error {
		var entries []floodlight.Entry
		for _, at := range n.orders() {
			if e, found, _ := n.entry(at); found && at < next.From { // what cannot be read now has its turn later
				entries = append(entries, e)
			}
		}
		return n.set.Update(func(tx *tables.Tx) error { return n.file(tx, &next, entries) })
	})
	if err == nil {
		n.progress = next
	}
	return err
}

func (*noticeTables) urgent(e floodlight.Entry) bool { return notice.MayBe(e.Body) }

// noteTrust lists the keys whose live messages may have been passed over before they were trusted.
func (n *noticeTables) noteTrust() {
	p, offices := &n.progress, officesOf(n.trust)
	for by := range offices {
		if p.Offices[by] == "" && p.From < p.end() && !n.cramped { // cramped tables have begun again
			p.Unheard = append(slices.Clip(p.Unheard), by)
		}
	}
	untrusted := func(by sender) bool { return offices[by] == "" }
	p.Offices, p.Unheard, p.Seeking = offices, slices.DeleteFunc(slices.Clone(p.Unheard), untrusted), slices.DeleteFunc(slices.Clone(p.Seeking), untrusted)
}

// planSeeking begins to seek for those of the Unheard that have sent a notice, as no other key's clock matters.
func (n *noticeTables) planSeeking() error {
	p := &n.progress
	if len(p.Unheard) == 0 || n.board != nil && !n.newNotice {
		return nil
	}
	tx := n.set.Begin()
	return tx.Run(func() error {
		for _, origin := range tx.From(noticeTable, tables.Key{}) {
			if n.trust.Name(origin) == "" {
				continue
			}
			if by := senderOf(origin); slices.Contains(p.Unheard, by) {
				p.Unheard = slices.DeleteFunc(slices.Clone(p.Unheard), func(other sender) bool { return other == by })
				p.Seeking, p.Sought = append(slices.Clip(p.Seeking), by), p.end()
			}
		}
		n.newNotice = false
		return nil
	})
}

// findClocks goes a bounded way further back, for the live messages that were filed before their keys were trusted.
func (n *noticeTables) findClocks() error {
	p := &n.progress
	if err := n.planSeeking(); err != nil {
		return err
	}
	if !p.seeking() {
		return nil
	}
	from, found := p.Sought, false
	err := n.step(func() error {
		return n.set.Update(func(tx *tables.Tx) error {
			for left := mostForClocks; from > p.From && left > 0; left -= n.pageLength() {
				page, unread := n.source.Newest(from, n.pageLength())
				for _, e := range page.Entries {
					if !e.Twin && skew.Live(e) && n.trust.Name(e.Origin) != "" {
						found = fileClock(tx, e) || found
					}
				}
				// A bad sector must not keep every notice back.
				if from = page.Next; unread != nil || len(page.Entries) < n.pageLength() || n.hasClocksSince(tx, from) {
					from = floodlight.Start
				}
			}
			return nil
		})
	})
	if err == nil {
		if p.Sought = from; from <= p.From {
			p.Sought, p.Seeking = floodlight.Start, nil
		}
		if found {
			n.board = nil
		}
	}
	return err
}

func (p *progress) seeking() bool { return p.Sought > p.From }

// hasClocksSince reports whether every key that is sought has been heard live from a place in history on.
func (n *noticeTables) hasClocksSince(tx *tables.Tx, at floodlight.Cursor) bool {
	for _, by := range n.progress.Seeking {
		if had := tx.Get(clockTable, tables.Key{A: uint64(by)}); had == nil || decodeDated(had).At < at {
			return false
		}
	}
	return true
}

func (n *noticeTables) fill(tx *tables.Tx, board *notice.Board) error {
	for _, value := range tx.From(clockTable, tables.Key{}) {
		d, m := decodeDated(value), floodlight.Message{Sent: second(le.Uint32(value[datedBytes:])).time(), Origin: value[datedBytes+4:]}
		board.Add(floodlight.Entry{Message: m, At: d.At, Arrived: second(d.When).time()}, float64(n.progress.Clock.date(d)))
	}
	var official, others []floodlight.Cursor
	for key, origin := range tx.From(noticeTable, tables.Key{}) {
		if at := floodlight.Cursor(key.A); n.trust.Name(origin) != "" {
			official = append(official, at)
		} else {
			others = append(others, at)
		}
	}
	for _, at := range append(official, others[max(len(others)-mostUnverified, 0):]...) {
		if e, found, err := n.entry(at); err != nil {
			return err
		} else if found {
			board.Add(e, float64(n.progress.Clock.date(newDated(e))))
		}
	}
	return nil
}

func (n *noticeTables) file(tx *tables.Tx, p *progress, entries []floodlight.Entry) error {
	for _, e := range entries {
		// Where room is short, strangers' notices must not push out an order.
		trusted := !e.Twin && n.trust.Name(e.Origin) != ""
		topical, timed := !e.Twin && notice.MayBe(e.Body) && (trusted || !n.cramped), trusted && skew.Live(e)
		if topical {
			tx.Put(noticeTable, tables.Key{A: uint64(e.At)}, e.Origin)
			n.newNotice = n.newNotice || trusted
		}
		if timed {
			fileClock(tx, e)
		}
		if (topical || timed) && n.board != nil {
			n.board.Add(e, float64(p.Clock.date(newDated(e))))
		}
	}
	return nil
}

func (n *noticeTables) forget(tx *tables.Tx, _ *progress, lost func(floodlight.Cursor) bool) error {
	if forgetNotices(tx, lost) > 0 {
		n.board = nil
	}
	return nil
}

func (*noticeTables) settle(*tables.Tx, *progress) error { return nil }

func forgetNotices(tx *tables.Tx, lost func(floodlight.Cursor) bool) (count int) {
	return tx.DeleteFunc(noticeTable, func(key tables.Key, _ []byte) bool { return lost(floodlight.Cursor(key.A)) })
}
