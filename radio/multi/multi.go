// Package multi lets one node use several radios, so that it joins the phones on each.
//
// The node sees one radio, so its cap counts the links of all, and it keeps one link to a peer however many
// radios hear that peer.
package multi

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"floodlight.example/floodlight/radio"
)

// Radio implements radio.Radio.
type Radio struct {
	parts []radio.Radio
	media []medium // by the number that the node knows

	mu         sync.Mutex
	neighbours neighbours
}

var _ radio.Radio = (*Radio)(nil)

// New joins radios that have not been started, the fastest first. The first one's scans set the pace for
// all. Each must give the caller's beacon with Asked, as those of packages lan and ble do.
func New(fastest radio.Radio, others ...radio.Radio) *Radio {
	r := &Radio{parts: append([]radio.Radio{fastest}, others...), neighbours: newNeighbours()}
	for id := range radio.MediumID(radio.MaxMedia) { // each part's first medium comes before any other
		for part, driver := range r.parts {
			if listed := driver.Limits().Medium(id) != (radio.Medium{}); (id == 0 || listed) && len(r.media) < radio.MaxMedia {
				r.media = append(r.media, medium{part, id})
			}
		}
	}
	return r
}

// medium is one of a part's.
type medium struct {
	part int
	id   radio.MediumID
}

// number is the node's for a part's medium. One that has none counts as that part's first, or else as the slowest.
func (r *Radio) number(part int, id radio.MediumID) radio.MediumID {
	if at := slices.Index(r.media, medium{part, id}); at >= 0 {
		return radio.MediumID(at)
	}
	return radio.MediumID(min(part, len(r.media)-1))
}

// Key implements radio.Keyed, for the first part. It is empty if that has none.
func (r *Radio) Key() string {
	if keyed, ok := r.parts[0].(radio.Keyed); ok {
		return keyed.Key()
	}
	return ""
}

// Limits implements radio.Radio. They are what every part can do, with the media of them all.
func (r *Radio) Limits() radio.Limits {
	all := r.parts[0].Limits()
	for _, part := range r.parts[1:] {
		l := part.Limits()
		all.MaxLinks, all.FrameBytes = min(all.MaxLinks, l.MaxLinks), min(all.FrameBytes, l.FrameBytes)
		all.BeaconBytes, all.Battery = min(all.BeaconBytes, l.BeaconBytes), all.Battery || l.Battery
	}
	for i, m := range r.media[1:] {
		all.Others[i] = r.parts[m.part].Limits().Medium(m.id)
	}
	return all
}

// Start implements radio.Radio. It fails unless every part starts.
func (r *Radio) Start(deliver func([]radio.Event)) error {
	// The node holds its lock during Start, so a part that had got into deliver could not be stopped again.
	var err error
	decided := make(chan struct{})
	for i, part := range r.parts {
		err = part.Start(func(events []radio.Event) {
			if <-decided; err == nil {
				if events = r.translate(i, events); len(events) > 0 {
					deliver(events)
				}
			}
		})
		if err != nil {
			close(decided)
			return errors.Join(err, stop(r.parts[:i]))
		}
	}
	close(decided)
	return nil
}

// Stop implements radio.Radio.
func (r *Radio) Stop() error { return stop(r.parts) }

func stop(parts []radio.Radio) (err error) {
	for _, part := range parts {
		err = errors.Join(err, part.Stop())
	}
	return err
}

func (r *Radio) translate(part int, events []radio.Event) []radio.Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	out := make([]radio.Event, 0, len(events))
	for _, e := range events {
		if e.Kind != radio.Scanned {
			e.Link, e.Medium = r.outer(part, e.Link), r.number(part, e.Medium)
			r.neighbours.observe(e)
			out = append(out, e)
			continue
		}
		for _, s := range e.Sightings {
			s.Beacon, s.Medium = bytes.Clone(s.Beacon), r.number(part, s.Medium)
			r.neighbours.heard(part, s)
		}
		if part == 0 {
			out = append(out, radio.Event{Kind: radio.Scanned, Sightings: r.neighbours.scan()})
		}
	}
	return out
}

// outer is the node's name for a part's link, and inner turns it back.
func (r *Radio) outer(part int, link radio.Link) radio.Link {
	return link*radio.Link(len(r.parts)) + radio.Link(part)
}

func (r *Radio) inner(link radio.Link) (radio.Radio, radio.Link) {
	count := radio.Link(len(r.parts))
	return r.parts[link%count], link / count
}

// Dial implements radio.Port, on the part that heard the address.
func (r *Radio) Dial(peer radio.Addr) radio.Link {
	r.mu.Lock()
	defer r.mu.Unlock()
	part := r.neighbours.partOf(peer)
	link := r.outer(part, r.parts[part].Dial(peer))
	r.neighbours.dialled(link, peer)
	return link
}

// Accept implements radio.Port.
func (r *Radio) Accept(link radio.Link) {
	part, link := r.inner(link)
	part.Accept(link)
}

// Close implements radio.Port.
func (r *Radio) Close(link radio.Link) {
	r.mu.Lock()
	r.neighbours.ended(link)
	r.mu.Unlock()
	part, link := r.inner(link)
	part.Close(link)
}

// Send implements radio.Port.
func (r *Radio) Send(link radio.Link, frame []byte) {
	part, link := r.inner(link)
	part.Send(link, frame)
}

// Rest implements radio.Rester.
func (r *Radio) Rest(link radio.Link, resting bool) {
	part, link := r.inner(link)
	if rester, ok := part.(radio.Rester); ok {
		rester.Rest(link, resting)
	}
}

// Gather implements radio.Gatherer.
func (r *Radio) Gather(on bool) {
	for _, part := range r.parts {
		if gatherer, ok := part.(radio.Gatherer); ok {
			gatherer.Gather(on)
		}
	}
}

// Collect implements radio.Gatherer.
func (r *Radio) Collect() {
	for _, part := range r.parts {
		if gatherer, ok := part.(radio.Gatherer); ok {
			gatherer.Collect()
		}
	}
}

// SetBeacon implements radio.Port.
func (r *Radio) SetBeacon(beacon []byte) {
	for _, part := range r.parts {
		part.SetBeacon(beacon)
	}
}

// SetFilter implements radio.Port.
func (r *Radio) SetFilter(filter radio.Filter) {
	for _, part := range r.parts {
		part.SetFilter(filter)
	}
}

// Flush implements radio.Radio.
func (r *Radio) Flush() {
	for _, part := range r.parts {
		part.Flush()
	}
}
