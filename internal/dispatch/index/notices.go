package index

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// mostUnverified bounds the messages of keys that are not trusted which a new board is given.
const mostUnverified = MostStatuses

// mostForClocks bounds the messages that are read again when the trusted keys change.
const mostForClocks = pagesPerRead * floodlight.MaxPage

// noticeTables keeps where history has notices, whoever sent them, and feeds a board from there.
type noticeTables struct {
	follower
	board    *notice.Board // nil when it must be made again
	trust    call.Trust
	setbacks []setback // by which its dates were set
}

// Notices returns the notices of all of history. It never waits for the calls.
func (x *Index) Notices(ctx context.Context) (*notice.Board, error) {
	for ctx.Err() == nil {
		if board, reading, err := x.someNotices(ctx, false); err != nil || !reading {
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
	return x.someNotices(context.Background(), true)
}

func (x *Index) someNotices(ctx context.Context, earlierWillDo bool) (*notice.Board, bool, error) {
	if board, instead, err := x.notices.await(ctx, earlierWillDo); err != nil || instead {
		return board, true, err
	}
	defer x.notices.Unlock()
	status, err := x.begin()
	if err != nil {
		return nil, false, err
	}
	if x.notices.tables == nil {
		n := new(noticeTables)
		n.open(x, noticesFile)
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
	return n.board, n.progress.reading(), err
}

func (n *noticeTables) update(status floodlight.Status, trust call.Trust) error {
	if n.cramped && !maps.Equal(trust, n.trust) {
		n.begin(status, n.progress.Basis)
	}
	if n.fit(status, "") || !maps.Equal(trust, n.trust) {
		n.board, n.trust = nil, trust
	}
	if n.board == nil {
		if err := n.findClocks(); err != nil {
			return err
		}
	}
	if err := n.advance(n); err != nil || n.board != nil && slices.Equal(n.setbacks, n.progress.Clock.Setbacks) {
		return err
	}
	board, tx := notice.NewBoard(n.source, trust), n.set.Begin()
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

// fileClock keeps the times of a desk's latest live message, which show how slow its clock is.
func fileClock(tx *tables.Tx, e floodlight.Entry) {
	key := tables.Key{A: uint64(senderOf(e.Origin))}
	if had := tx.Get(clockTable, key); had == nil || decodeDated(had).At < e.At {
		tx.Put(clockTable, key, append(le.AppendUint32(newDated(e).encode(), uint32(secondOf(e.Sent))), e.Origin...))
	}
}

// findClocks looks a bounded way back for the live messages that were filed before their keys were trusted.
func (n *noticeTables) findClocks() (err error) {
	p, keys := &n.progress, fmt.Sprintf("%x", n.trust)
	if keys != p.Trust && len(n.trust) > 0 && !n.cramped { // cramped tables have begun again
		err = n.guard(func() error {
			return n.set.Update(func(tx *tables.Tx) error {
				for from, left := p.To, mostForClocks; from > p.From && left > 0; left -= n.pageLength() {
					page, unread := n.source.Newest(from, n.pageLength())
					for _, e := range page.Entries {
						if !e.Twin && notice.Live(e) && n.trust.Name(e.Origin) != "" {
							fileClock(tx, e)
						}
					}
					if from = page.Next; unread != nil || len(page.Entries) < n.pageLength() {
						break // a bad sector must not keep every notice back
					}
				}
				return nil
			})
		})
	}
	if err == nil {
		p.Trust = keys
	}
	return err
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
		topical, timed := !e.Twin && notice.MayBe(e.Body) && (trusted || !n.cramped), trusted && notice.Live(e)
		if topical {
			tx.Put(noticeTable, tables.Key{A: uint64(e.At)}, e.Origin)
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
