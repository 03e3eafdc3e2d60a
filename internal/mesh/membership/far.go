package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/support/mark"
)

// Where a line joins two switches, every node hears every other, and each link across it costs the line its upkeep.
// So a node with links in its own network keeps only those far ones that the tree needs, or that lead to a named peer.
// journal/design/paths.md has the figures.

// leastNear is the links in its own network from which a node does without far ones.
const leastNear = 2

// Of more than fewNamed phones that the operator has named, each is tried once in tryEvery.
const fewNamed, tryEvery = 2, 10 * time.Minute

// SetFar names the links that leave the node's own network.
func (v *Views) SetFar(links link.Set) {
	if links|v.far == 0 {
		return
	}
	for s := range (links | v.far).All() {
		if p := v.peerOf(s); p != nil {
			p.far = links.Has(s)
		}
	}
	v.far = links
}

// keeps reports whether a phone is a way to another place, which no count of hops shows, and so keeps a slot.
// An operator who names many has probably listed a whole network, behind one line.
func (v *Views) keeps(p *peer) bool {
	if !p.listed || p.wired {
		return p.wired
	}
	listed := 0
	for i := range v.passive {
		if other := &v.passive[i]; other.listed && other.missed < memoryScans {
			listed++
		}
	}
	return listed <= fewNamed || mark.Off("many-named")
}

// tries reports whether a phone is worth a dial for its name. Each of many is now and then, and stays if the tree takes it.
func (v *Views) tries(now time.Duration, p *peer) bool {
	return v.keeps(p) || p.listed && now >= p.tryAt
}

// shuns reports whether a phone is worth a dial only to reach what the node cannot reach otherwise.
func (v *Views) shuns(p *peer) bool {
	return p.far && !v.keeps(p) && (v.up&^v.far&^v.place.Silent).Len() >= leastNear
}

// shedFar closes the spare far links that the node has dialled. A caller may have no other kind, and then cannot tell.
// So where there is a network of far phones, each is turned away once, and may then find a near one.
func (v *Views) shedFar(now time.Duration) {
	for s := range v.far.All() {
		p := v.peerOf(s)
		if p == nil || !v.shuns(p) || v.worth(now, s) >= silentWorth {
			continue
		}
		others := func(other peer) bool { return other.far && other.addr != p.addr }
		if called := !v.slots[s].outgoing; !called || !p.turnedAway && slices.ContainsFunc(v.passive, others) {
			p.turnedAway = p.turnedAway || called
			v.Close(now, s, reason.CloseSwapped)
		}
	}
}
