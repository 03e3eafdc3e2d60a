// Package gossip is the lazy half of Plumtree: it announces messages on the links that do not carry
// them, and pulls a message that was announced and has not come.
package gossip

import (
	"math/rand/v2"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/fifo"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// maxOffers bounds the keys noted for one link and lane. Catch-up finds the rest later.
	maxOffers = 8192
	// roomOffers is the level under which catch-up may look for more.
	roomOffers = 2048
)

// Lane separates pulls that wait for different times: by kind, and by the word that the node has had of the message.
// A higher lane is more urgent.
type Lane uint8

// Each tier has a lane for status, and then one for SOS. What a search finds fresh has a tier of its own:
// it is owed to catch-up as old messages are, but among those it would take their pace, and miss its deadline.
const (
	oldTier Lane = 2 * iota
	foundTier
	announcedTier
	lanes
)

func laneOf(kind message.Kind, word Word) Lane {
	switch word {
	case AnnouncedFresh:
		return announcedTier + Lane(kind)
	case FoundFresh:
		return mark.Or("fresh-finds-at-once", foundTier, oldTier) + Lane(kind)
	default:
		return oldTier + Lane(kind)
	}
}

func (l Lane) tier() Lane { return l &^ 1 }

// Fresh reports whether the lane is for fresh messages.
func (l Lane) Fresh() bool { return l.tier() != oldTier }

// Kind is the kind of the lane's messages.
func (l Lane) Kind() message.Kind { return message.Kind(l & 1) }

// Node is what a Puller needs from the rest of the node.
type Node interface {
	// PullWait is how long an offer on this link is left, in case the tree brings the message.
	PullWait(now time.Duration, s link.Slot, lane Lane) time.Duration
	// Patience is how long the link may take to serve the next message that was asked of it.
	Patience(s link.Slot, lane Lane) time.Duration
	// LeastTrip is the link's round trip when nothing is queued.
	LeastTrip(s link.Slot) time.Duration
	// Rate is the radio's, in bytes a second.
	Rate() float64
	// Credit is the bytes a second of old messages that the link carries, or zero if there is no limit.
	Credit(s link.Slot) float64
	// PathRate is the bytes a second of a link whose path is narrow, and otherwise zero.
	PathRate(s link.Slot) float64
	// Hurried reports whether the link's old messages are short of time.
	Hurried(s link.Slot) bool
	// Want asks the neighbour for at most wire.MaxKeys messages, of which catch-up found some.
	Want(s link.Slot, keys []message.Key, searched int)
	// Dropped says that some of the link's offers were forgotten, so catch-up must look again.
	Dropped(s link.Slot)
	// Unserved is Dropped for messages that the link was asked for, and did not send.
	Unserved(s link.Slot, count int)
}

// Word is how the node learnt that a neighbour has a message.
type Word uint8

// The kinds of word.
const (
	AnnouncedFresh Word = iota
	AnnouncedOld
	// Found is by catch-up, which goes from the newest to the oldest. They are asked for in that order.
	Found
	// FoundFresh is the same for a message with the deadline of a fresh one. It waits for the tree only as those do,
	// and goes ahead of earlier finds, because the oldest is nearest its deadline.
	FoundFresh
)

// Searched reports whether the word came from catch-up.
func (w Word) Searched() bool { return w >= Found }

// absent is a message that neighbours have and this node lacks.
type absent struct {
	holders link.Set
	askedAt time.Duration
	askedOn link.Slot
	lane    Lane // in which it was asked
	word    Word // the first
}

// mayAsk allows a second pull for a message that turns out to be more urgent than those that it is in line with.
func (a *absent) mayAsk(now time.Duration, lane Lane) bool {
	const stuckAfter = 100 * time.Millisecond
	return a.askedOn == link.None || lane > a.lane && now >= a.askedAt+stuckAfter && mark.On("second-pull")
}

type offer struct {
	key message.Key
	at  time.Duration
}

type queues struct {
	offered, asked fifo.Queue[offer]
	servedAt       time.Duration
	outstanding    int
	peak           int  // the most outstanding, since there were none
	refillAt       int  // the number outstanding at which more are asked for
	filling        bool // the latest word came from a search
	shuffled       int  // offers at the front that have been
}

type source struct {
	lanes          *[lanes]queues
	distrust       time.Duration        // added to every wait, after it has failed to serve
	trustAt        [lanes]time.Duration // to be slow in one lane says nothing of the more urgent ones
	served, failed int                  // pulls
	earned         int                  // messages added to its windows
}

// Puller fetches each missing message once, from one of the neighbours that have it.
type Puller struct {
	absent  map[message.Key]absent
	words   [FoundFresh + 1]int // how many of them the node first heard of in each way
	due     time.Duration
	active  link.Set
	most    int // see SetMost
	sources []source
	windows windows
	node    Node
}

// NewPuller returns a puller.
func NewPuller(node Node, slots int, random *rand.Rand) *Puller {
	return &Puller{
		node: node, sources: make([]source, slots), due: link.Never, most: Unbounded,
		windows: windows{node.Rate, message.TypicalBytes, random},
	}
}

// Missing is the number of messages known to be missing.
func (p *Puller) Missing() int { return len(p.absent) }

// Owed is about how many messages the node has yet to fetch from links that serve what they offer:
// those that were heard of in some of the given ways.
func (p *Puller) Owed(now time.Duration, words ...Word) int {
	var heard, offered int
	for _, word := range words {
		heard += p.words[word]
	}
	for s := range p.active.All() {
		if from := &p.sources[s]; now >= from.trustAt[0] || from.served > from.failed {
			for i := range from.lanes {
				offered += from.lanes[i].offered.Len() + from.lanes[i].outstanding
			}
		}
	}
	return min(heard, offered)
}

// Due is when Run has work to do.
func (p *Puller) Due() time.Duration { return p.due }

// Wake makes Run look at its offers again, after a change that may have shortened their wait.
func (p *Puller) Wake() {
	if p.active != 0 {
		p.due = 0
	}
}

// Room reports whether catch-up may offer more keys of this kind from the link.
func (p *Puller) Room(s link.Slot, kind message.Kind) bool {
	q := p.sources[s].lanes
	return !p.active.Has(s) || q[laneOf(kind, Found)].offered.Len()+q[laneOf(kind, FoundFresh)].offered.Len() < roomOffers
}

// Behind reports whether the link has offered messages that have not come yet: old ones, or any that a search found.
func (p *Puller) Behind(s link.Slot) bool {
	return p.BehindOn(s, message.SOS) || p.BehindOn(s, message.Status)
}

// BehindOn is Behind for one kind.
func (p *Puller) BehindOn(s link.Slot, kind message.Kind) bool {
	return p.active.Has(s) && p.sources[s].backlog(kind) > 0
}

// backlog counts those of one kind.
func (s *source) backlog(kind message.Kind) int {
	old, found := &s.lanes[laneOf(kind, Found)], &s.lanes[laneOf(kind, FoundFresh)]
	return old.offered.Len() + old.outstanding + found.offered.Len() + found.outstanding
}

// Outstanding is the number of messages that the link has been asked for and has not sent.
func (p *Puller) Outstanding(s link.Slot) (count int) {
	if p.active.Has(s) {
		for i := range p.sources[s].lanes {
			count += p.sources[s].lanes[i].outstanding
		}
	}
	return count
}

// Offer notes that a neighbour has a message which this node lacks. Offers are taken up in order of
// their times, so one for a message that has been held up may be dated back.
func (p *Puller) Offer(now time.Duration, s link.Slot, key message.Key, word Word) {
	if a := p.absent[key]; a.holders.Has(s) && (word != AnnouncedFresh || a.word == AnnouncedFresh) {
		return
	}
	lane := laneOf(key.Kind(), word)
	q := p.queues(s, lane)
	if q.offered.Len()+q.outstanding >= maxOffers {
		p.node.Dropped(s)
		return
	}
	p.noteHolder(s, key, word)
	q.filling = word.Searched()
	if word == FoundFresh && mark.On("fresh-finds-oldest-first") {
		q.offered.PushFront(offer{key, now})
		p.due = min(p.due, now+p.wait(now, s, lane))
		return
	}
	q.offered.Push(offer{})
	i := q.offered.Len() - 1
	for ; i > 0 && q.offered.At(i-1).at > now; i-- {
		*q.offered.At(i) = *q.offered.At(i - 1)
	}
	if *q.offered.At(i) = (offer{key: key, at: now}); q.offered.Len() == 1 {
		p.due = min(p.due, now+min(p.wait(now, s, lane), recheck))
	}
}

func (p *Puller) noteHolder(s link.Slot, key message.Key, word Word) {
	a, known := p.absent[key]
	if !known {
		a.askedOn, a.word = link.None, word
		p.words[word]++
	}
	if p.absent == nil {
		p.absent = map[message.Key]absent{}
	}
	a.holders.Put(s, true)
	p.absent[key] = a
}

// Hasten ends the wait for the messages that a link has announced, and that no push is going to bring.
func (p *Puller) Hasten(s link.Slot, missed func(key message.Key, fresh bool) bool) {
	if !p.active.Has(s) {
		return
	}
	for lane := range lanes {
		if lane.tier() == foundTier {
			continue
		}
		q := &p.sources[s].lanes[lane]
		for i := q.offered.Len() - 1; i >= 0 && q.offered.At(i).at != 0 && q.offered.Len() < maxOffers; i-- {
			key := q.offered.At(i).key
			if a, ok := p.absent[key]; ok && a.askedOn == link.None && !a.word.Searched() && missed(key, lane.Fresh()) {
				p.Rush(s, key, lane.Fresh())
				i++
			}
		}
	}
}

// Rush ends the wait for one message that a link has announced.
func (p *Puller) Rush(s link.Slot, key message.Key, fresh bool) {
	word := AnnouncedOld
	if fresh {
		word = AnnouncedFresh
	}
	if q := p.queues(s, laneOf(key.Kind(), word)); q.offered.Len() < maxOffers {
		q.offered.PushFront(offer{key: key})
		p.due = 0
	}
}

func (p *Puller) queues(s link.Slot, lane Lane) *queues {
	if p.sources[s].lanes == nil {
		p.sources[s].lanes = new([lanes]queues)
	}
	p.active.Put(s, true)
	return &p.sources[s].lanes[lane]
}

// Asked is the link, if any, that has been asked for a message and has not sent it.
func (p *Puller) Asked(key message.Key) link.Set {
	if a, ok := p.absent[key]; ok {
		return link.Only(a.askedOn)
	}
	return 0
}

// Arrived takes note of a new message, from link s or from None, and returns who is known to have it,
// and whether catch-up found it.
func (p *Puller) Arrived(now time.Duration, s link.Slot, m *message.Message) (holders link.Set, searched bool) {
	if len(p.absent) == 0 {
		return 0, false
	}
	a, known := p.absent[m.Key]
	if !known {
		return 0, false
	}
	p.forget(m.Key, a)
	if a.askedOn != link.None {
		from := &p.sources[a.askedOn]
		q := &from.lanes[a.lane]
		if q.outstanding--; q.outstanding == 0 || q.outstanding == q.refillAt {
			p.due = now
		}
		if s == a.askedOn {
			from.served++
			p.windows.weigh(len(m.Raw))
			p.windows.adjust(from, p.node.LeastTrip(s), now-a.askedAt, q.offered.Len() > 0)
			for lane := range a.lane + 1 { // a more urgent message is a good reason for the others to wait
				from.lanes[lane].servedAt = now
			}
		}
	}
	if len(p.absent) == 0 {
		p.due = min(p.due, now+time.Second/10) // to let go of the offers
	}
	return a.holders, a.word.Searched()
}

func (p *Puller) forget(key message.Key, a absent) {
	delete(p.absent, key)
	p.words[a.word]--
}

// Lost forgets a link, and asks others for what was asked of it.
func (p *Puller) Lost(s link.Slot) {
	if p.active.Has(s) {
		for lane := range lanes {
			p.release(s, lane, false)
		}
	}
	for key, a := range p.absent {
		if a.holders.Has(s) {
			p.disown(s, key, a)
		}
	}
	p.sources[s] = source{}
	p.active.Put(s, false)
}

func (p *Puller) disown(s link.Slot, key message.Key, a absent) {
	if a.holders.Put(s, false); a.holders == 0 {
		p.forget(key, a)
	} else {
		p.absent[key] = a
	}
}
