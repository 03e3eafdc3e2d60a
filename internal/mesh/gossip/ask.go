package gossip

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// When a link is asked for what it has offered, and when it is given up on.

const (
	// maxDistrust bounds the extra wait before pulling from a link that has failed to serve.
	maxDistrust = 2 * time.Second
	// distrustFactor is how many times longer than that wait the distrust lasts.
	distrustFactor = 15
	// recheck bounds the sleep on a long wait, which shortens when the tree falls quiet.
	recheck = 250 * time.Millisecond
)

func (p *Puller) wait(now time.Duration, s link.Slot, lane Lane) time.Duration {
	if from := &p.sources[s]; now >= from.trustAt[lane] {
		return p.node.PullWait(now, s, lane)
	}
	return p.node.PullWait(now, s, lane) + mark.Or("distrust", p.sources[s].distrust, 0)
}

// release gives up on what was asked of a link, and offers it again from the other holders.
// It goes to the front, or under a backlog it would wait its turn twice.
// With again, the link is asked once more for what nobody else has: a search would come only after any backlog.
func (p *Puller) release(s link.Slot, lane Lane, again bool) {
	q := &p.sources[s].lanes[lane]
	for q.asked.Len() > 0 {
		key := q.asked.Pop().key
		if a, ok := p.absent[key]; ok && a.askedOn == s && a.lane == lane {
			a.askedOn = link.None
			if again && mark.On("ask-again") && a.holders == link.Only(s) {
				p.absent[key] = a
				q.offered.PushFront(offer{key: key})
				continue
			}
			p.disown(s, key, a)
			for other := range (a.holders &^ link.Only(s)).All() {
				p.queues(other, lane).offered.PushFront(offer{key: key})
			}
		}
	}
	q.outstanding, p.due = 0, 0
}

// Run sends the pulls that are due, and gives up on links that do not serve theirs.
func (p *Puller) Run(now time.Duration) {
	for s := range p.active.All() {
		for lane := range lanes {
			if now >= p.giveUpAt(s, lane) {
				from := &p.sources[s]
				from.failed += from.lanes[lane].outstanding
				p.node.Unserved(s, from.lanes[lane].outstanding)
				p.release(s, lane, lane.Fresh() && from.served > from.failed)
				from.distrust = min(2*from.distrust+p.node.Patience(s, lane), maxDistrust)
				for lane := range lane + 1 {
					from.trustAt[lane] = now + distrustFactor*from.distrust
				}
			}
		}
	}
	p.due = link.Never
	for s := range p.active.All() {
		due := link.Never
		for lane := lanes; lane > 0; lane-- {
			due = min(due, p.ask(now, s, lane-1), p.giveUpAt(s, lane-1))
		}
		p.active.Put(s, due != link.Never)
		p.due = min(p.due, due)
	}
	if p.active == 0 {
		p.absent, p.words = nil, [FoundFresh + 1]int{} // a map never shrinks
	}
}

func (p *Puller) giveUpAt(s link.Slot, lane Lane) time.Duration {
	// A link that serves just often enough still cannot sit on one message for ever.
	dripFactor := time.Duration(6)
	if lane.Fresh() {
		dripFactor = 2
	}
	q := &p.sources[s].lanes[lane]
	for q.asked.Len() > 0 {
		head := q.asked.At(0)
		if a, ok := p.absent[head.key]; ok && a.askedOn == s && a.lane == lane {
			patience := p.node.Patience(s, lane)
			serveTime := p.windows.serveTime(q.peak)
			if credit := p.heldTo(s, lane); credit > 0 {
				patience, serveTime = patience+p.windows.timeAt(credit, leastMessages), p.windows.timeAt(credit, q.peak)
			}
			return min(max(head.at, q.servedAt)+patience, head.at+dripFactor*patience+serveTime)
		}
		q.asked.Pop()
	}
	return link.Never
}

// heldTo is the bytes a second that one of a link's lanes can have at most, or zero for any. Fresh SOS have all.
func (p *Puller) heldTo(s link.Slot, lane Lane) (rate float64) {
	if lane.Fresh() && lane.Kind() == message.SOS {
		return 0
	}
	rate = p.node.PathRate(s)
	if credit := p.node.Credit(s); credit > 0 && !lane.Fresh() && (rate == 0 || credit < rate) {
		rate = credit
	}
	return rate
}

// window is the most messages that may be outstanding in one of a link's lanes.
func (p *Puller) window(s link.Slot, lane Lane) int {
	from, trip := &p.sources[s], p.node.LeastTrip(s)
	window := p.windows.size(from, from.lanes[lane].filling || !lane.Fresh() && p.node.Hurried(s) && mark.On("hurried-window"), p.active.Len(), trip)
	if credit := p.heldTo(s, lane); credit > 0 {
		if mark.On("credit-window") {
			window = min(window, p.windows.within(credit, trip))
		}
	}
	if p.most != Unbounded && lane != announcedTier+Lane(message.SOS) {
		window = min(window, p.room(lane)+from.lanes[lane].outstanding)
	}
	return window
}

// Unbounded is the bound that a Puller starts with.
const Unbounded = math.MaxInt

// room is how many more may be asked for in a lane. Old messages get what all others leave. Each tier of fresh ones has
// the whole bound, since what a search finds is nearer its deadline than what is announced.
func (p *Puller) room(lane Lane) int {
	room := p.most
	for s := range p.active.All() {
		for other := range announcedTier + Lane(message.SOS) {
			if (other.tier() == lane.tier() || !lane.Fresh()) && other.Kind() >= lane.Kind() {
				room -= p.sources[s].lanes[other].outstanding
			}
		}
	}
	return max(room, 0)
}

// SetMost bounds the messages that are asked of all links at once, apart from fresh SOS.
func (p *Puller) SetMost(messages int) {
	if p.most == 0 && messages > 0 {
		p.Wake()
	}
	p.most = messages
}

// ask pulls the offers in one lane that have waited long enough, and returns when the next will have.
func (p *Puller) ask(now time.Duration, s link.Slot, lane Lane) time.Duration {
	q := &p.sources[s].lanes[lane]
	if q.offered.Len() == 0 {
		return link.Never
	}
	wait, due := p.wait(now, s, lane), link.Never
	var keys []message.Key
	searched := 0
	window := p.window(s, lane)
	if q.refillAt = window * 3 / 4; window == 0 {
		return now + time.Second // SetMost, or another lane's last message, ends the wait sooner
	}
	for q.offered.Len() > 0 && q.outstanding < window {
		if lane.tier() == announcedTier && q.shuffled == 0 && q.offered.Len() > window {
			if mark.On("shuffle") {
				p.windows.shuffle(q, now-wait)
			}
		}
		head := *q.offered.At(0)
		if a, ok := p.absent[head.key]; ok && a.mayAsk(now, lane) && a.holders.Has(s) {
			if now < head.at+wait {
				due = min(head.at+wait, now+recheck)
				break
			}
			if a.askedOn != link.None {
				p.sources[a.askedOn].lanes[a.lane].outstanding--
			}
			a.askedOn, a.askedAt, a.lane = s, now, lane
			p.absent[head.key] = a
			q.asked.Push(offer{key: head.key, at: now})
			if q.outstanding++; q.outstanding == 1 || q.outstanding > q.peak {
				q.peak = q.outstanding
			}
			if a.word.Searched() && lane.tier() != announcedTier { // or a whole batch of fresh ones could be served as history
				searched++
			}
			if keys = append(keys, head.key); len(keys) == wire.MaxKeys {
				p.node.Want(s, keys, searched)
				keys, searched = keys[:0], 0
			}
		}
		q.offered.Pop()
		q.shuffled = max(q.shuffled-1, 0)
	}
	if len(keys) > 0 {
		p.node.Want(s, keys, searched)
	}
	return due
}
