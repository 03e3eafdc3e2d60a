package report

import (
	"slices"
	"time"
)

const none = -1 // for a cluster's root, or a phone

// mainland follows the main cluster from look to look. It goes by its phones and not by its size, so a cluster that
// outgrows it for less than half the run is still cut off from it.
type mainland struct {
	// say is each phone's part in choosing. It runs out while the phone is away, and so outlasts a broken link.
	say []time.Duration
	// core is the phones that are in the largest cluster for most of the run. A cluster with most of them is the main one.
	core []int32
}

// newMainland begins with the phones that are most often in the largest cluster.
func newMainland(m *mesh) *mainland {
	const samples = 12
	often := make([]int, len(m.world.Phones))
	for i := range time.Duration(samples) {
		pieces := m.at(m.world.Duration() * (i + 1) / samples)
		for phone := range often {
			if pieces.kind(int32(phone)) == colourLargest {
				often[phone]++
			}
		}
	}
	land, most := &mainland{say: make([]time.Duration, len(often))}, slices.Max(often)
	for phone, times := range often {
		if 2*times >= most {
			land.say[phone] = leastCutOff
		}
		if 2*times > samples {
			land.core = append(land.core, int32(phone))
		}
	}
	return land
}

// follow returns the main cluster's root. While none of its phones has a link there is none, and they keep their say.
func (l *mainland) follow(pieces *clusters, every time.Duration) int32 {
	votes := make([]time.Duration, len(l.say))
	for phone, say := range l.say {
		if root := pieces.root(int32(phone)); pieces.size[root] > 1 {
			votes[root] += say
		}
	}
	main := l.withCore(pieces)
	if most := slices.Max(votes); main == none && most == 0 {
		return none
	} else if main == none {
		main = int32(slices.Index(votes, most))
	}
	for phone := range l.say {
		if l.say[phone] = max(l.say[phone]-every, 0); pieces.root(int32(phone)) == main {
			l.say[phone] = leastCutOff
		}
	}
	return main
}

func (l *mainland) withCore(pieces *clusters) int32 {
	held := make([]int, len(l.say))
	for _, phone := range l.core {
		root := pieces.root(phone)
		if held[root]++; 2*held[root] > len(l.core) && pieces.size[root] > 1 {
			return root
		}
	}
	return none
}

// mainCluster is the main cluster at one look.
type mainCluster struct {
	root   int32 // or none
	size   int
	phones []byte // a bit for each
}

func newMainCluster(pieces *clusters, root int32) mainCluster {
	main := mainCluster{root: root, phones: make([]byte, len(pieces.off)/8+1)}
	for phone := range pieces.off {
		if pieces.root(int32(phone)) == root {
			main.phones[phone/8] |= 1 << (phone % 8)
			main.size++
		}
	}
	return main
}

func (m *mainCluster) has(phone int) bool { return m.phones[phone/8]&(1<<(phone%8)) != 0 }
