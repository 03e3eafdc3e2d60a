package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/power"
)

const (
	// calmAfter is how long there must have been no word on any call, and no order in force, for a CalmPeriod.
	calmAfter = 6 * time.Hour
	// Beside a few at once, a station has one word in newsTime. It has more for the ends of orders and a desk's
	// receipts, and more again for as many as fill a word.
	fewWords                            = 3
	newsTime, receiptTime, fullWordTime = 2 * time.Minute, 10 * time.Second, 2 * time.Second
	// The loss of a link has a few more, and then one in lossTime.
	lossTime = 20 * time.Minute
	// mostMarks fit into a message beside the longest Setting, and with no vitals.
	mostMarks = 150
	// A herald looks at what has come after batchTime, and at the clock after idleTime.
	batchTime, idleTime = time.Second, 5 * time.Second
	// watchTime is short, since a burst can turn a small folder over within a second.
	watchTime = time.Second / 4
)

// Node is the part of a *floodlight.Node that a Herald uses.
type Node interface {
	Status() floodlight.Status
	Wait(ctx context.Context, after floodlight.Cursor) error
	Find(id floodlight.ID) (m floodlight.Message, sentHere, held bool)
	Send(ctx context.Context, kind floodlight.Kind, body []byte, key string) (floodlight.ID, error)
}

// Herald speaks for a node that is a station. Its methods may be called from any goroutine.
type Herald struct {
	node    Node
	index   *index.Index
	dir     string
	setting atomic.Pointer[Setting]
	count   atomic.Pointer[Occupancy]
	supply  atomic.Pointer[power.Supply]
	gateway atomic.Pointer[Radio]
	changed chan struct{}
	clock   shownClock // for tellClock alone

	saving sync.Mutex // for its files, and names
	names  []string

	mu                    sync.Mutex
	news, receipts, fulls *rate.Limiter
	losses                *rate.Limiter
	ears                  ears
	told                  *Setting // by the last word of this run
	toldVitals            vitals
	spoke, stirred        time.Time
	every                 time.Duration
	looked                floodlight.Cursor
	ledger                ledger
}

// ledger is how far a desk has come with its receipts. New calls do not wait for those that it had at first.
type ledger struct {
	trust            call.Trust // by which receipts counted
	old, began, live floodlight.Cursor
}

// NewHerald makes the one of a node, with the Setting that its data folder has.
func NewHerald(node Node, x *index.Index, dir string) *Herald {
	h := &Herald{
		node: node, index: x, dir: dir, changed: make(chan struct{}, 1),
		news: rate.NewLimiter(rate.Every(newsTime), fewWords), receipts: rate.NewLimiter(rate.Every(receiptTime), fewWords),
		fulls: rate.NewLimiter(rate.Every(fullWordTime), 1), losses: rate.NewLimiter(rate.Every(lossTime), fewWords),
	}
	s, err := load(dir)
	if err != nil {
		slog.Warn("the node is no station until it is set again", "cause", err)
	}
	h.setting.Store(&s)
	h.count.Store(loadOccupancy(dir))
	return h
}

// Setting is zero if the node is no station, or the Herald is nil.
func (h *Herald) Setting() Setting {
	if h == nil {
		return Setting{}
	}
	return *h.setting.Load()
}

// Set makes the node a station, or with the zero Setting none. It keeps that in the data folder, and tells the mesh.
// A station that only moves tells of that in its turn.
func (h *Herald) Set(ctx context.Context, s Setting) error {
	if err := s.Check(); err != nil && s != (Setting{}) {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.Setting()
	if err := h.keep(s); err != nil {
		return err
	}
	err := h.speak(ctx)
	if errors.Is(err, floodlight.ErrDiskFull) && h.keep(before) != nil { // which is not wrapped, as it would say that nothing was saved
		return fmt.Errorf("the setting is saved, but the mesh has not been told: %s", err.Error())
	}
	return err
}

func (h *Herald) keep(s Setting) error {
	h.saving.Lock()
	defer h.saving.Unlock()
	if err := saveAs(h.dir, fileName, s); err != nil {
		return err
	}
	h.setting.Store(&s)
	select {
	case h.changed <- struct{}{}:
	default:
	}
	return nil
}

// Run speaks whenever a word is due, until ctx ends. While the node is no station, it only watches for receipts.
func (h *Herald) Run(ctx context.Context) {
	go h.watch(ctx) // which no stop waits for, since its read may hang
	go h.tellClock(ctx)
	go h.watchLastRun(ctx)
	for ctx.Err() == nil {
		var batched <-chan time.Time
		if h.Setting() != (Setting{}) {
			end := h.node.Status().End
			h.mu.Lock()
			_ = h.speak(ctx) // or the word stays due
			h.mu.Unlock()
			idle, cancel := context.WithTimeout(ctx, idleTime)
			_ = h.node.Wait(idle, end)
			cancel()
			batched = time.After(batchTime)
		}
		select {
		case <-ctx.Done():
		case <-h.changed:
		case <-batched:
		}
	}
}

// watch sleeps while no message comes.
func (h *Herald) watch(ctx context.Context) {
	for receipts := h.index.WatchReceipts(); ; {
		end := h.node.Status().End
		for more := h.Setting() == (Setting{}); more && ctx.Err() == nil; { // a station's index reads every message
			more = receipts.Look()
		}
		if !h.awaitNews(ctx, end) {
			return
		}
	}
}

// awaitNews reports false once ctx has ended.
func (h *Herald) awaitNews(ctx context.Context, end floodlight.Cursor) bool {
	_ = h.node.Wait(ctx, end) // if that fails, the pause below is all that there is
	select {
	case <-ctx.Done():
		return false
	case <-time.After(watchTime):
		return true
	}
}

// word is what a station would say now.
type word struct {
	call.Body
	ledger ledger      // after it
	former []call.Post // see index.View.FormerStations
	vitals vitals
	news   bool // readers would learn something from it, beside its receipts for calls
	ends   bool // such as that an order has ended
	full   bool
	listed bool // the latest word under the node's key is a station's
}

func (h *Herald) speak(ctx context.Context) error {
	s, now := h.setting.Load(), h.index.Now().Round(0) // a monotonic clock stops while a laptop sleeps
	first := h.told == nil || h.told.Name != s.Name || h.told.Kind != s.Kind
	if first {
		h.stirred = now
	} else if *s == (Setting{}) {
		return nil
	}
	w, err := h.compose(ctx, *s, now)
	if err != nil {
		return err
	}
	h.strike(ctx, w.former)
	every, kind := time.Duration(w.EveryS)*time.Second, floodlight.KindStatus
	w.First = first
	changed, loss := w.vitals.newsBeside(h.toldVitals)
	w.news = w.news || changed || first || every < h.every || !slices.Equal(h.told.body().Encode(), s.body().Encode())
	// Stations speak at the same moments of the clock, so that a resting mesh wakes once for them all.
	due := now.Before(h.spoke) || now.Truncate(h.every).After(h.spoke.Add(h.every/2))
	switch {
	case first, w.Got != "" && (h.receipts.AllowN(now, 1) || w.full && h.fulls.AllowN(now, 1)):
		kind = floodlight.KindSOS
	case due && (len(h.node.Status().Links) > 0 || h.gateway.Load() != nil):
		h.news.ReserveN(now, 1)
	case h.ears.missed && now.Sub(h.spoke) >= cutPatience/2: // whatever its ration, or the desk names a cut
	case !w.news || !h.news.AllowN(now, 1) && (!w.ends || !h.receipts.AllowN(now, 1)) && (!loss || !h.losses.AllowN(now, 1)):
		return nil
	}
	// A thin line, or a full mesh or disk, must not pass for a cut.
	if h.node.Status().BeyondThinLines > 0 {
		kind = floodlight.KindSOS
	}
	_, err = h.node.Send(ctx, kind, w.Encode(), "")
	if _, refused := errors.AsType[*floodlight.MeshFullError](err); refused || kind != floodlight.KindSOS && errors.Is(err, floodlight.ErrDiskFull) {
		_, err = h.node.Send(ctx, floodlight.KindSOS, w.Encode(), "")
	}
	if err == nil {
		h.told, h.spoke, h.every, h.ledger, h.toldVitals = s, now, every, w.ledger, w.vitals
	}
	return err
}

// strike takes the node's entries under former keys off every list. The node signs each strike with that key.
func (h *Herald) strike(ctx context.Context, former []call.Post) {
	for i := range former {
		if _, sentHere, _ := h.node.Find(former[i].Message.ID); sentHere {
			_, _ = h.node.Send(ctx, floodlight.KindSOS, call.ComposeStrike(&former[i]).Encode(), string(call.Strike)) // or it stays due
		}
	}
}

func (h *Herald) compose(ctx context.Context, s Setting, now time.Time) (w word, err error) {
	list, err := h.index.NoticeList(ctx)
	if err != nil {
		return w, err
	}
	orders := ordersOf(list, now)
	err = h.index.ReadAll(ctx, func(v *index.View) {
		said, held := v.OwnStation()
		w = word{Body: s.body(), listed: held && !said.Off}
		if w.Seq = min(max(now.UnixMilli(), said.Seq+1), call.MaxSeq); w.Off {
			return
		}
		w.former, w.vitals = v.FormerStations(), h.vitals(v, list, said, now)
		w.Vitals = w.vitals.encode()
		if v.Stirred(h.looked) || len(list.First(0)) > 0 {
			h.stirred = now
		}
		if h.looked, w.EveryS = v.End(), int(Period.Seconds()); now.Sub(h.stirred) > calmAfter {
			w.EveryS = int(CalmPeriod.Seconds())
		}
		if w.addHolds(orders, said, now); s.Kind == Desk && v.Trusted() != "" {
			if w.addReceipts(v, h.ledger); w.Got == "" {
				h.ledger = w.ledger
			}
		}
	})
	return w, err
}

// addHolds names every order in force, so that a reader needs no earlier word. If they are too many, it names
// each again long before readers forget it.
func (w *word) addHolds(orders []Order, said index.Station, now time.Time) {
	const room = mostMarks * 2 / 3
	editions, spoke := editionsOf(orders), cmp.Or(said.Heard, now)
	known := receiptsIn(said.Holding, spoke, editions)
	lately := receiptsIn(said.Holding[:min(len(said.Holding), index.StationWords/2)], spoke, editions)
	lost := maps.Clone(known.outdated)
	standing := map[call.Mark]bool{} // topics
	for i := range orders {
		if o := &orders[i]; o.inForce() {
			standing[o.mark>>editionBits] = true
		}
	}
	var news, repeats, rest, ends []call.Mark
	for i := range orders {
		o := &orders[i]
		switch delete(lost, o.mark>>editionBits); {
		case o.Missing > 0 && o.inForce():
		case known.lack(o):
			news = append(news, o.mark)
		case o.inForce() && lately.lack(o):
			repeats = append(repeats, o.mark)
		case o.inForce(), standing[o.mark>>editionBits]: // or a reader may take another office's order for an old edition of this
			rest = append(rest, o.mark)
		case o.Withdrawal != nil && now.Sub(o.Heard) < travelTime: // a reader may hear it after this word
			ends = append(ends, o.mark)
		}
		w.ends = w.ends || !o.inForce() && known.lack(o)
	}
	all := slices.Concat(news, repeats, rest, ends)
	w.Holds, w.news = call.MarksOf(all[:min(len(all), room)]), len(news)+len(lost) > 0
	w.Afresh = len(all)-len(ends) <= room || len(lost) > 0 || len(said.Holding) == 0
}

func (w *word) roomForMarks() int { return mostMarks - len(w.Vitals)/call.MarkBytes - 1 }

func (w *word) addReceipts(v *index.View, l ledger) {
	if trust := v.Reader().Trust; !maps.Equal(l.trust, trust) {
		l = ledger{trust: trust, began: v.End(), live: v.End()}
	}
	var live, old []call.Mark
	room := w.roomForMarks() - len(w.Holds)/call.MarkBytes
	live, l.live = v.Unreceipted(l.live, v.End(), room)
	old, l.old = v.Unreceipted(l.old, l.began, room-len(live))
	w.Got, w.ledger, w.full = call.MarksOf(append(live, old...)), l, l.live < v.End() || l.old < l.began
}
