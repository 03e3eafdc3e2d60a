package lan

import "sync"

// A radio can be heard and yet hear no group, as when a firewall or another program has that port. It would never dial,
// and its node would not know how few ways in it has. So it asks the group for answers, which come to its own port.
const (
	// deafTicks without a beacon to a group are longer than a neighbour dozes.
	deafTicks = 6
	// answersATick bounds what such a radio costs a crowd: the more answer, the less often it asks.
	answersATick = 8
	// mostAnswers has it ask again before its node forgets them.
	mostAnswers = 12 * answersATick
)

// deafness decides when to ask.
type deafness struct {
	mu         sync.Mutex
	quietTicks int // since another radio's beacon came to a group
	answers    int // that no tick has yet made up for
}

// heard notes another radio's beacon.
func (d *deafness) heard(inGroup bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if inGroup {
		d.quietTicks = 0
	} else {
		d.answers = min(d.answers+1, mostAnswers)
	}
}

// tick reports whether this tick's beacons should ask for answers.
func (d *deafness) tick() (ask bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quietTicks, d.answers = min(d.quietTicks+1, deafTicks), max(d.answers-answersATick, 0)
	return d.quietTicks == deafTicks && d.answers == 0
}
