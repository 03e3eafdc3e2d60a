package core

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

// neighbour is the node's own state for one link.
type neighbour struct {
	link.Health
	greeted bool
	partial []byte        // the start of a record that the next frame goes on with
	gap     time.Duration // what this node has promised
	firsts  int           // see grafting
	wasLazy bool
	served  int // messages that it has asked for
	search

	service
	sosBytes int // fresh, since the last tick
	sosShare float64
	flooding bool
}

// Linked starts every part on a new link.
func (w *wiring) Linked(now time.Duration, s link.Slot, id radio.Link, peer radio.Addr) {
	n := (*Node)(w)
	n.links[s] = neighbour{Health: link.NewHealth(now), gap: link.MaxGap}
	n.scheduler.Linked(now, s, id)
	n.scheduler.Control(s, wire.TypeHello, []byte{wire.Version})
	n.tree.Linked(now, s, peer)
	n.policy.Linked(s)
	n.startSearch(s)
	n.measureTrips()
	n.tickSoon()
	n.reshape()
}

// Unlinked makes every part forget a link.
func (w *wiring) Unlinked(now time.Duration, s link.Slot) {
	n := (*Node)(w)
	n.links[s] = neighbour{}
	n.current = n.current && !n.lacking.Has(s) && !n.puller.Behind(s)
	for _, set := range [...]*link.Set{
		&n.level, &n.working, &n.dropping, &n.silent, &n.unfinished, &n.caughtUp, &n.theyCaughtUp, &n.suspect,
		&n.grafts, &n.searched, &n.lacking, &n.fetchingPeers, &n.toldFetching,
	} {
		set.Put(s, false)
	}
	n.hearStrain(s, 0)
	n.scheduler.Lost(s)
	n.puller.Lost(s)
	n.tree.Lost(now, s)
	n.freshNews.Forget(s)
	n.oldNews.Forget(s)
	n.forgetSent(s)
	n.watchForHunger()
	n.reshape()
}

// Overflowed closes a link that has fallen hopelessly behind. A new one starts with a catch-up.
func (w *wiring) Overflowed(s link.Slot) { w.dropping.Put(s, true) }

func (w *wiring) tellPolicy(s link.Slot, payload []byte) {
	w.scheduler.Control(s, wire.TypePolicy, payload)
}

// reshape follows any change to the links or the tree. The next message must already go the new way.
func (n *Node) reshape() {
	was, pushing, pushingOld := n.eager, n.pushing, n.pushingOld
	if n.eager = n.policy.Eager(n.tree.Eager(), n.views.Up()); n.eager != was {
		n.puller.Wake()
	}
	n.pushing, n.pushingOld = n.eager&^n.fresh.pullingPeers, n.eager&^n.old.pullingPeers
	for s := range ((pushing&^n.pushing | pushingOld&^n.pushingOld) & n.views.Up()).All() {
		n.scheduler.Withdraw(n.now, s, !n.pushing.Has(s), !n.pushingOld.Has(s), func(key message.Key, fresh bool) { n.announceLater(key, fresh, link.Only(s)) })
	}
	n.scheduler.Guests, n.scheduler.Pullers = n.guests(), n.fresh.pullingPeers&n.old.pullingPeers
	n.scheduler.Order = n.tree.Order(n.scheduler.Order[:0])
	n.changed = true
}

// settle tells the neighbours and the beacon what has changed.
func (n *Node) settle() {
	n.changed = false
	n.tree.SetLoad(n.now, n.load())
	n.reshape()
	n.reviewCurrency()
	for s := range n.tree.Owed().All() {
		advert := n.tree.Advert(s)
		advert.Clock = n.links[s].Clock(n.now)
		if n.caughtUp.Has(s) {
			advert.Flags |= wire.CaughtUp
		}
		if n.toldFetching.Has(s) {
			advert.Flags |= wire.Fetching
		}
		advert.Flags |= n.strainFlags()
		var buffer [64]byte
		n.scheduler.Control(s, wire.TypeAdvert, wire.AppendAdvert(buffer[:0], &advert))
	}
	if len(n.links) > 0 {
		n.views.Advertise(n.now)
	}
	n.changed, n.due = false, min(n.due, n.tree.Due())
}

// receive takes a link's next frame.
func (n *Node) receive(s link.Slot, frame []byte) {
	l := &n.links[s]
	l.HeardAt = n.now
	n.scheduler.BytesReceived += uint64(len(frame))
	if n.silent.Has(s) {
		n.setSilent(s, false)
	}
	if l.partial != nil {
		frame = append(l.partial, frame...)
	}
	for l.partial = nil; len(frame) > 0; {
		t, payload, size, err := wire.Next(frame)
		if err == nil && size == 0 {
			l.partial = slices.Clone(frame)
			return
		}
		if err == nil {
			err = n.record(s, t, payload)
		}
		if err != nil {
			n.views.Ban(n.now, s)
			return
		}
		frame = frame[size:]
	}
}

// record acts on one record. An error ends the link.
func (n *Node) record(s link.Slot, t wire.Type, payload []byte) (err error) {
	l := &n.links[s]
	if !l.greeted {
		if l.greeted = t == wire.TypeHello && len(payload) > 0 && payload[0] == wire.Version; !l.greeted {
			return wire.ErrMalformed
		}
	}
	switch t {
	case wire.TypeMessage:
		return n.onMessage(s, payload)
	case wire.TypeHaveFresh, wire.TypeHaveOld, wire.TypeWant:
		return n.onKeys(s, t, payload)
	case wire.TypePulse:
		l.Gap, err = wire.ParsePulse(payload)
		n.watchBy(n.now + l.Gap + n.slack(s))
	case wire.TypeAdvert:
		return n.onAdvert(s, payload)
	case wire.TypeAsk:
		return n.onAsk(s, payload)
	case wire.TypeAnswer:
		return n.onAnswer(s, payload)
	case wire.TypePolicy:
		n.policy.Told(s, payload)
		n.reshape()
	case wire.TypeHello:
	}
	return err
}

// measureTrips finds the median round trip. Waits go by it, because a neighbour can fake its own.
func (n *Node) measureTrips() {
	var buffer [8]time.Duration
	trips := buffer[:0]
	for s := range n.views.Up().All() {
		trips = append(trips, n.links[s].RoundTrip)
	}
	slices.Sort(trips)
	n.typicalTrip = trips[(len(trips)-1)/2]
}

// trip is a link's round trip, as far as it is believable.
func (n *Node) trip(s link.Slot) time.Duration { return min(n.links[s].RoundTrip, 3*n.typicalTrip) }

func (n *Node) onAdvert(s link.Slot, payload []byte) error {
	advert, err := wire.ParseAdvert(payload)
	if err != nil {
		return err
	}
	n.confirmSent(s, n.links[s].Observe(n.now, advert.Clock))
	if advert.Flags&wire.CaughtUp != 0 && !n.theyCaughtUp.Has(s) {
		n.theyCaughtUp.Put(s, true)
		n.confirmAllBefore(s)
		n.working.Put(s, true)
	}
	n.hearStrain(s, advert.Flags)
	n.fetchingPeers.Put(s, advert.Flags&wire.Fetching != 0)
	n.measureTrips()
	n.tree.Heard(n.now, s, &advert, n.typicalTrip)
	n.reviewPulling()
	n.reshape()
	return nil
}
