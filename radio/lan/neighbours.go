package lan

import (
	"bytes"
	"net/netip"
	"slices"

	"floodlight.example/floodlight/radio"
)

const (
	maxNeighbours = 1024
	maxEndpoints  = 4
	maxSightings  = 64
	forgetScans   = 120
	// signalDBm stands in for a reading that a LAN does not have: all neighbours are equally near.
	signalDBm = -50
)

// neighbours is what beacons have said. Anyone can forge a beacon, so an endpoint is only a place to try.
type neighbours map[radio.Addr]*neighbour

type neighbour struct {
	beacon      []byte
	endpoints   []netip.AddrPort // in the order to try them
	silentScans int
}

func (all neighbours) heard(d datagram, from netip.AddrPort) {
	n := all[d.from]
	if n == nil {
		if len(all) == maxNeighbours {
			for arbitrary := range all {
				delete(all, arbitrary)
				break
			}
		}
		n = &neighbour{}
		all[d.from] = n
	}
	n.beacon, n.silentScans = bytes.Clone(d.beacon), 0
	if !slices.Contains(n.endpoints, from) { // a new one never pushes out the one that worked last
		n.endpoints = append(n.endpoints[:min(len(n.endpoints), maxEndpoints-1)], from)
	}
}

// scan returns beacons heard since the last scan. In a crowd, the map's order makes it a random draw.
func (all neighbours) scan(filter radio.Filter) []radio.Sighting {
	var sightings []radio.Sighting
	for addr, n := range all {
		if n.silentScans == 0 && len(sightings) < maxSightings && filter.Passes(n.beacon) {
			sightings = append(sightings, radio.Sighting{Peer: addr, SignalDBm: signalDBm, Beacon: n.beacon})
		}
		if n.silentScans++; n.silentScans > forgetScans {
			delete(all, addr)
		}
	}
	return sightings
}

func (all neighbours) endpoints(addr radio.Addr) []netip.AddrPort {
	if n := all[addr]; n != nil {
		return slices.Clone(n.endpoints)
	}
	return nil
}

// tried moves an endpoint to the front if it worked, and to the back if not.
func (all neighbours) tried(addr radio.Addr, endpoint netip.AddrPort, worked bool) {
	n := all[addr]
	if n == nil {
		return
	}
	if at := slices.Index(n.endpoints, endpoint); at >= 0 {
		rest, to := slices.Delete(n.endpoints, at, at+1), 0
		if !worked {
			to = len(rest)
		}
		n.endpoints = slices.Insert(rest, to, endpoint)
	}
}
