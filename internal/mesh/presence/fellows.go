package presence

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// On a slow radio, a phone that is back needs all of it for what it has missed. So it relays for as few as it can, and
// those that came back together fetch from the phones that stayed, not from each other. journal/design/return.md has the figures.

// manyMissing messages take about a second of such a radio.
const manyMissing = 64

// Fellows is the neighbours that have lately come back too, while the node is such a phone.
func (p *Presence) Fellows() link.Set {
	if !p.returning || !p.Medium.Slow() || p.Puller.Missing() <= manyMissing {
		return 0
	}
	return p.Queue.MissedBy(p.Up(), p.Now-wire.FreshFor)
}
