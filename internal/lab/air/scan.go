package air

import (
	"bytes"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/prefetch"
	"floodlight.example/floodlight/radio"
)

// SetBeacon replaces the phone's beacon. An empty one is not sent.
func (p *Phone) SetBeacon(beacon []byte) {
	if len(beacon) > p.model.beaconBytes {
		p.misused(ErrBeaconTooLong, len(beacon))
		return
	}
	p.nextBeacon = append(p.nextBeacon[:0], beacon...)
	p.updateBeacon()
}

// updateBeacon puts the node's latest beacon on the air, unless the last change was too recent.
func (p *Phone) updateBeacon() {
	if p.now < p.beaconFreeAt || bytes.Equal(p.nextBeacon, p.beacon) {
		return
	}
	p.beacon = append(p.beacon[:0], p.nextBeacon...)
	p.announce()
	if p.model.beaconUpdate > 0 {
		p.beaconFreeAt = p.now + p.model.beaconUpdate
		p.remind(kindBeacon, p.beaconFreeAt, 0)
	}
}

// SetFilter replaces the phone's scan filter.
func (p *Phone) SetFilter(filter radio.Filter) {
	if len(filter.Value) != len(filter.Mask) {
		p.misused(ErrBadFilter, len(filter.Value))
		return
	}
	p.filter.Value = append(p.filter.Value[:0], filter.Value...)
	p.filter.Mask = append(p.filter.Mask[:0], filter.Mask...)
	p.filter.Differ = filter.Differ
}

func (p *Phone) announce() {
	if p.audible() {
		p.host.Announce(p.beacon)
	} else {
		p.host.Announce(nil)
	}
}

func (p *Phone) scan(due time.Duration) {
	m := p.model
	if p.power == crashed {
		p.scanning = false
		return
	}
	p.remind(kindScan, max(due+m.scan, p.now), 0)
	if p.power == paused {
		return
	}
	if len(p.beacon) > 0 {
		p.spend(len(p.beacon)+m.overheadBytes, &p.sentBytes)
		if m.idle.UnderWay(p.now) {
			p.idleBeaconBytes += int64(len(p.beacon) + m.overheadBytes)
		}
		if p.station != nil && !p.radioOff {
			p.airBeacon()
		}
	}
	room := m.scans.Get().(*scanRoom)
	room.sightings = room.sightings[:0]
	if !p.radioOff {
		p.listen(room)
		p.hearLines(room)
	}
	p.deliver(radio.Event{Kind: radio.Scanned, Sightings: room.sightings})
	m.scans.Put(room)
	p.reportHeld()
}

// scanRoom is working space for one scan. Phones share it, so that it stays in the cache.
type scanRoom struct {
	near      []int32
	sightings []radio.Sighting
}

// listen draws among the beacons in range that pass the filter, and then loses some. A filter in
// software comes after the draw, so what it drops has used up a place.
func (p *Phone) listen(room *scanRoom) {
	m := p.model
	room.near = m.world.AppendNeighbours(room.near[:0], int(p.number), p.now)
	if p.lines != nil {
		room.near = slices.DeleteFunc(room.near, func(peer int32) bool {
			return p.lineTo(peer) != 0 || m.world.Distance(int(p.number), int(peer), p.now) > m.radio.RangeM
		})
	}
	for _, peer := range room.near {
		prefetch.Value(&m.beaconPlace(int(peer))[0])
	}
	left := room.near
	for drawn := 0; drawn < m.radio.ScanBeacons && len(left) > 0; {
		i := int(p.draw() * float64(len(left)))
		peer := left[i]
		left[i], left = left[len(left)-1], left[:len(left)-1]
		beacon := m.beacon(int(peer))
		if len(beacon) == 0 {
			continue
		}
		if !p.filter.Passes(beacon) {
			if m.radio.SoftwareFilter {
				drawn++
			}
			continue
		}
		distanceM := m.world.Distance(int(p.number), int(peer), p.now)
		if drawn++; p.draw() < m.loss(distanceM) {
			continue
		}
		room.sightings = append(room.sightings,
			radio.Sighting{Peer: m.addrAt(peer, p.now), SignalDBm: m.signalDBm(distanceM, p.random), Beacon: beacon})
	}
}
