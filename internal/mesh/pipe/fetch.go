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
	"floodlight.example/floodlight/internal/support/mark"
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
	gap     message.Key                   // an SOS that had no room. It may be an end, so older ones wait for the next search

	window         int
	trip           time.Duration // of the first ask
	delay, heardAt time.Duration
	servedTo       time.Duration // the latest ask whose message has come
}

func (f *fetch) patience() time.Duration { return leastPatience + 4*f.delay }

// fetchOf is the fetch that awaits a message, or nil.
func (p *Pipes) fetchOf(key message.Key) *fetch {
	for _, f := range p.fetches {
		if f.asked[key] != 0 {
			return f
		}
	}
	return nil
}

// ToCome is about how many messages the node has yet to get from the sources that it is searching.
func (p *Pipes) ToCome() (most int) {
	for _, f := range p.fetches {
		count := len(f.found) + len(f.asked)
		if f.Room { // or it has had more than it holds
			count = max(f.surplus, f.session.Likely()+count)
		}
		most = max(most, count)
	}
	return most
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
	if p.fetches = append(p.fetches, f); whole {
		f.surplus = source.Stock - summarise(p.holdings.Stored(), p.called).Count
	}
	f.session.Seek(func(r wire.Range) wire.Range {
		if whole {
			return r.Within(p.called[r.Lo.Kind()])
		}
		return reconcile.Around(p.catchUp.Lacks(), r).Join(r.Within(p.hidden(p.pipes, r.Lo.Kind())))
	})
	p.workOnFetch(f)
}

// awaitsNewer reports whether the next SOS must wait for the search to list newer ones, since the room may run out in between.
func (p *Pipes) awaitsNewer(f *fetch) bool {
	return len(f.found) > 0 && f.found[0].Kind() == message.SOS && p.catchUp.KeepsCalls() && f.session.HasAbove(f.found[0]) &&
		len(f.found) < 16*mostWindow && p.catchUp.MayFetch(message.SOS) && mark.On("pipes-newest-first")
}

// nextWants moves keys into the window, and returns them.
func (p *Pipes) nextWants(f *fetch) (keys []message.Key) {
	if len(f.asked) <= f.window*3/4 {
		for ; len(f.found) > 0 && len(f.asked) < f.window && !p.awaitsNewer(f); f.found = f.found[1:] {
			switch key := f.found[0]; {
			case p.fetchOf(key) != nil || p.holdings.Had(key) || key.Kind() == message.SOS && key.Compare(f.gap) < 0:
			case p.catchUp.MayFetch(key.Kind()):
				keys, f.asked[key] = append(keys, key), p.Now
			case key.Kind() == message.SOS && p.catchUp.KeepsCalls() && mark.On("no-calls-past-a-pipes-gap"):
				f.gap = key
			}
		}
	}
	return keys
}

func (p *Pipes) workOnFetch(f *fetch) {
	open, patience := true, p.waited+f.patience()
	put := func(t wire.Type, body []byte) {
		open = open && p.route(wire.Piped{Type: t, Number: f.number, Source: f.ID, Ahead: f.Way, Body: body})
	}
	for some := range slices.Chunk(p.nextWants(f), wire.MaxKeys) {
		put(wire.TypeWant, wire.AppendKeys(nil, some))
	}
	if (len(f.found) < 2*mostWindow || p.awaitsNewer(f)) && (likely(f.Source) || p.Now >= p.paidAt-vainAhead) {
		mostKeys := wire.MaxKeys + int(f.trip/max(recordShare*p.Queue.Airtime(part.KeyBytes), time.Microsecond))
		f.session.Ask(p.holdings.Stored(), p.catchUp.MayFetch, min(mostKeys, 16*mostWindow), func(ask wire.Part) {
			put(wire.TypeAsk, wire.AppendAsk(nil, ask))
		})
	}
	if silent := p.Now - f.heardAt; !open || silent > patience {
		p.waited = min(silent, echoTimeout)
		p.endFetch(f, false)
	} else if !f.session.Waiting() && len(f.found)+len(f.asked) == 0 {
		p.endFetch(f, true)
	}
}

// endFetch notes what a search has shown. The keys of what has not come are missed ones from then on.
func (p *Pipes) endFetch(f *fetch, done bool) {
	p.fetches = slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == f })
	if done && !f.listed && f.session.Idle() {
		if p.searched == nil || len(p.searched) == mostSearched {
			p.searched = map[uint32]uint32{}
		}
		p.searched[f.ID] = f.Edition + p.era
	}
	if p.fruitful && !p.sweeps(f.Source) { // the other sources were chosen for what the node lacked before
		p.sources, p.paged = nil, nil
	}
	if !done && (likely(f.Source) || f.listed) {
		p.Stir()
		p.incomplete, p.unsure = true, true
		p.catchUp.Owe(link.None, append(slices.SortedFunc(maps.Keys(f.asked), message.Key.Compare), f.found...))
	}
}

// onReply takes a source's answer, or its word that it has no body for some messages.
func (p *Pipes) onReply(r wire.Piped) {
	at := slices.IndexFunc(p.fetches, func(f *fetch) bool { return f.number == r.Number })
	if at < 0 {
		return
	}
	f := p.fetches[at]
	needless := func(key message.Key) bool { return p.holdings.Had(key) || !p.catchUp.HasUseFor(key) }
	f.trip, f.heardAt = cmp.Or(f.trip, p.Now-f.heardAt), p.Now
	if p.trip = f.trip; !likely(f.Source) {
		p.paidAt = max(p.paidAt, p.Now) + max(part.VainShare*p.Queue.Airtime(len(r.Body)), part.LeastAnswerCost)
	}
	if r.Type == wire.TypeGone {
		keys, _ := wire.ParseKeys(r.Body, nil)
		for _, key := range keys {
			delete(f.asked, key)
		}
	} else if a, err := wire.ParseAnswer(r.Body); err != nil || f.session.Answered(p.holdings.Stored(), a) != nil {
		p.endFetch(f, false)
	} else {
		a.Keys = slices.DeleteFunc(a.Keys, needless)
		f.found, f.listed = append(f.found, a.Keys...), f.listed || len(a.Keys) > 0
		if p.catchUp.KeepsCalls() && len(a.Keys) > 0 {
			slices.SortFunc(f.found, func(a, b message.Key) int { return b.Compare(a) })
		}
	}
	p.Work()
}

// pace fits a fetch's window to the delay of a message that has come.
func (p *Pipes) pace(f *fetch, key message.Key) {
	delay := p.Now - f.asked[key]
	if f.asked[key] >= f.servedTo { // one that others have overtaken may have been lost, and come by another way
		f.delay, f.servedTo = delay, f.asked[key]
	}
	f.heardAt, f.surplus, p.waited = p.Now, 0, 0
	if delete(f.asked, key); delay < f.trip+queueFor {
		f.window = min(f.window+1, mostWindow/len(p.fetches))
	} else {
		f.window = max(f.window-1, leastWindow)
	}
}

// Arrived takes a new message of some age, and reports whether the node had asked a source for it.
// Work must then follow.
func (p *Pipes) Arrived(key message.Key, age time.Duration) bool {
	f := p.fetchOf(key)
	if f == nil {
		return false
	}
	p.pace(f, key)
	if age >= part.HeldUpAfter { // or it was on its way in any case
		if p.fruitful, p.unsure = true, true; p.catchUp.HasRoom() && !f.Room { // so the searches have not been in vain
			p.paidAt = min(p.paidAt, p.Now)
		}
		p.renew()
		p.catchUp.CallAfresh()
	}
	return true
}
