package pipe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const (
	// The window is the messages that are asked for and have not come. It grows while they wait on
	// their way for less than queueFor, and is what bounds a relay's memory.
	leastWindow, mostWindow, queueFor = 32, 1024, time.Second
	// A source that is silent for leastPatience, and a few times its last delay, is given up.
	leastPatience = 2 * time.Second
)

// fetch is a search of one source, and the fetching of what that finds.
type fetch struct {
	wire.Source
	number  uint32
	session reconcile.Session
	found   []message.Key                 // and not yet asked for
	asked   map[message.Key]time.Duration // when
	surplus int                           // that the source has, until the search says more
	listed  bool                          // something that the node lacks

	window         int
	trip           time.Duration // of the first ask
	delay, heardAt time.Duration
}

func (f *fetch) awaits(key message.Key) bool { return f != nil && f.asked[key] != 0 }

// ToCome is about how many messages the node has yet to get from the source that it is searching.
func (p *Pipes) ToCome() int {
	f := p.fetch
	switch {
	case f == nil:
		return 0
	case !f.Room: // it has had more than it holds
		return len(f.found) + len(f.asked)
	}
	return max(f.surplus, f.session.Likely()+len(f.found)+len(f.asked))
}

func (p *Pipes) beginFetch(source wire.Source) {
	if source.Hits == 0 && p.searched[source.ID] == source.Edition+p.era || !likely(source) && p.Now < p.paidAt-vainAhead {
		return
	}
	f := &fetch{
		Source: source, number: p.next(), asked: map[message.Key]time.Duration{},
		window: leastWindow, delay: time.Duration(len(source.Way)) * p.Tree.RoundTrip(), heardAt: p.Now,
	}
	// Two phones with room compare everything, which is quicker than to wait for the keys to spread.
	whole := source.Room && p.catchUp.HasRoom()
	if p.fetch = f; whole {
		f.surplus = source.Stock - summarise(p.holdings.Stored(), p.called).Count
	}
	f.session.Seek(func(r wire.Range) wire.Range {
		if whole {
			return r.Within(p.called[r.Lo.Kind()])
		}
		return reconcile.Around(p.catchUp.Lacks(), r).Join(r.Within(p.hidden(p.pipes, r.Lo.Kind())))
	})
}

func (p *Pipes) workOnFetch() {
	f, open := p.fetch, true
	put := func(t wire.Type, body []byte) {
		open = open && p.route(wire.Piped{Type: t, Number: f.number, Source: f.ID, Ahead: f.Way, Body: body})
	}
	if len(f.asked) <= f.window*3/4 {
		var keys []message.Key
		for ; len(f.found) > 0 && len(f.asked) < f.window; f.found = f.found[1:] {
			if key := f.found[0]; !p.holdings.Had(key) && p.catchUp.MayFetch(key.Kind()) {
				keys, f.asked[key] = append(keys, key), p.Now
			}
		}
		for some := range slices.Chunk(keys, wire.MaxKeys) {
			put(wire.TypeWant, wire.AppendKeys(nil, some))
		}
	}
	if len(f.found) < 2*mostWindow && (likely(f.Source) || p.Now >= p.paidAt-vainAhead) {
		mostKeys := wire.MaxKeys + int(f.trip/max(recordShare*p.Queue.Airtime(part.KeyBytes), time.Microsecond))
		f.session.Ask(p.holdings.Stored(), p.catchUp.MayFetch, min(mostKeys, 16*mostWindow), func(ask wire.Part) {
			put(wire.TypeAsk, wire.AppendAsk(nil, ask))
		})
	}
	if silent := p.Now - f.heardAt; !open || silent > leastPatience+p.waited+4*f.delay {
		p.waited = min(silent, echoTimeout)
		p.endFetch(false)
	} else if !f.session.Waiting() && len(f.found)+len(f.asked) == 0 {
		p.endFetch(true)
	}
}

// endFetch notes what a search has shown. The keys of what has not come are missed ones from then on.
func (p *Pipes) endFetch(done bool) {
	f := p.fetch
	if p.fetch = nil; done && !f.listed && f.session.Idle() {
		if p.searched == nil || len(p.searched) == mostSearched {
			p.searched = map[uint32]uint32{}
		}
		p.searched[f.ID] = f.Edition + p.era
	}
	if p.fruitful { // the other sources were chosen for what the node lacked before
		p.sources = nil
	}
	if !done && (likely(f.Source) || f.listed) {
		p.Stir()
		p.incomplete, p.unsure = true, true
		p.catchUp.Owe(link.None, append(slices.SortedFunc(maps.Keys(f.asked), message.Key.Compare), f.found...))
	}
}

// onReply takes a source's answer, or its word that it has given up some messages since.
func (p *Pipes) onReply(r wire.Piped) {
	f := p.fetch
	if f == nil || r.Number != f.number {
		return
	}
	if f.trip, f.heardAt = cmp.Or(f.trip, p.Now-f.heardAt), p.Now; !likely(f.Source) {
		p.paidAt = max(p.paidAt, p.Now) + max(part.VainShare*p.Queue.Airtime(len(r.Body)), part.LeastAnswerCost)
	}
	if r.Type == wire.TypeGone {
		keys, _ := wire.ParseKeys(r.Body, nil)
		for _, key := range keys {
			delete(f.asked, key)
		}
	} else if a, err := wire.ParseAnswer(r.Body); err != nil || f.session.Answered(p.holdings.Stored(), a) != nil {
		p.endFetch(false)
	} else {
		a.Keys = slices.DeleteFunc(a.Keys, func(key message.Key) bool { return p.holdings.Had(key) || !p.catchUp.HasUseFor(key) })
		f.found, f.listed = append(f.found, a.Keys...), f.listed || len(a.Keys) > 0
	}
	p.Work()
}

// Arrived takes a new message of some age, and reports whether the node had asked a source for it.
// Work must then follow.
func (p *Pipes) Arrived(key message.Key, age time.Duration) bool {
	f := p.fetch
	if !f.awaits(key) {
		return false
	}
	f.delay, f.heardAt, f.surplus, p.waited = p.Now-f.asked[key], p.Now, 0, 0
	if f.delay < f.trip+queueFor {
		f.window = min(f.window+1, mostWindow)
	} else {
		f.window = max(f.window-1, leastWindow)
	}
	if delete(f.asked, key); age >= part.HeldUpAfter { // or it was on its way in any case
		p.fruitful, p.unsure = true, true
		p.renew()
		p.catchUp.CallAfresh()
	}
	return true
}
