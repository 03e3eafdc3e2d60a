// Package scale holds every threshold of size in the protocol, each once. The tree counts phones
// and hops, and whatever depends on their number asks here.
package scale

import (
	"math"
	"time"
)

// Phones is the size of a cluster, or of a subtree.
type Phones uint32

// Hops is the length of a path.
type Hops uint32

const (
	few, small, prompt, wide Phones = 100, 250, 512, 900

	long Hops = 35
)

// LeastSpan is the path in hops, about a third of a second, that no mesh need be quicker than.
const LeastSpan = 28

// OnesWeight is what one narrow phone counts for, from 1 down. The more there are, the more likely
// it is to be narrow only for a moment; journal/design/signal.md.
func (p Phones) OnesWeight() float64 { return min(float64(few)/float64(p), 1) }

// UsualWorst is the delay that the unluckiest phone has when the mesh has room: under a second
// among a hundred, and ten among forty thousand; journal/design/admission.md.
func (p Phones) UsualWorst() time.Duration {
	return time.Duration(2 * math.Log1p(float64(p)/float64(2*few)) * float64(time.Second))
}

// Delay is what the worst phone's delay says of the mesh's. Among a few it is that of one hop, and a
// message meets several. Among many it is an outlier, and the more so with nothing, from 0 to 1, to bear it out.
func (p Phones) Delay(worst time.Duration, borneOut float64) time.Duration {
	const alarm = 12 * time.Second
	usual := p.UsualWorst()
	worst -= time.Duration((1 - borneOut) * float64(min(usual, max(alarm-usual, 0))))
	return time.Duration(float64(max(worst-usual, 0)) / min(max(usual.Seconds(), 0.5), 2))
}

// BorneOutBy reports whether word of shared air is believed, when so many of the phones are short of it.
func (p Phones) BorneOutBy(some Phones) bool { return some >= max(p/16, 32) }

// Small reports whether the origins of a flood can be counted quickly.
func (p Phones) Small() bool { return p <= small }

// MayHang reports whether a subtree may well hang on one link, and so reports each change of its
// exits at once. A larger one changes too often for that.
func (p Phones) MayHang() bool { return p <= prompt }

// Wide reports whether a cluster has side lanes. It keeps them until it shrinks by a third. In a
// smaller one paths are too short for them to gain what their adverts cost; journal/design/lanes.md.
func (p Phones) Wide(was bool) bool { return p >= wide || was && p >= wide*2/3 }

// Affords reports whether a cluster can pay for side lanes, when some of its phones cannot. It
// gives them up for a quarter of its phones, and takes them again under an eighth.
func (p Phones) Affords(thrifty Phones, did bool) bool { return thrifty < p/8 || did && thrifty < p/4 }

// Long reports whether what is lost at each hop adds up: queues to seconds, and the lack of a
// second parent to a tenth of one; journal/design/backlog.md and spine.md.
func (h Hops) Long() bool { return h >= long }
