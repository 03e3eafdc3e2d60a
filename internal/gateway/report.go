package gateway

import "time"

// Report is what a gateway shows its operator.
type Report struct {
	Self       uint16 // its ID among its neighbours'
	Neighbours []Neighbour
	Held       int           // messages
	Full       bool          // it forgets the oldest of them for each new one
	Waiting    int           // pieces that some neighbour probably lacks
	Wait       time.Duration // about how long those will take
	Lacking    int           // pieces that a neighbour is known to have, and this gateway does not
	Turn       time.Duration // of a typical packet
	Beat       time.Duration // the least time between signs of life on an idle channel
}

// Neighbour is a gateway that is heard directly.
type Neighbour struct {
	ID      uint16
	Quality float64 // the share of packets that get through, both ways
	Quiet   time.Duration
}

// Report changes nothing.
func (g *Gateway) Report(now time.Duration) Report {
	r := Report{Self: uint16(g.peers[self].id), Held: len(g.held), Full: len(g.whole) >= mostHistory, Turn: g.turn, Beat: g.beatGap()}
	var present peerSet
	unsent := 0 // history that a neighbour lacks is live only in part
	for _, e := range g.around(self) {
		if p := &g.peers[e.to]; p.sent > 0 {
			r.Neighbours = append(r.Neighbours, Neighbour{uint16(p.id), float64(e.quality), now - p.heardAt})
			if now-p.heardAt < 2*g.beatGap() {
				present |= 1 << e.to
			}
			if p.digest != nil && p.patience > 0 {
				r.Lacking = max(r.Lacking, p.surplus)
			}
			if p.digest != nil && now-p.heardAt < lately && p.digest.count < len(g.whole)-mostLive {
				unsent = max(unsent, len(g.whole)-p.digest.count)
			}
		}
	}
	// What it does not mean to send waits only for a neighbour that is still there. One that has gone would be owed it for good.
	waiting := map[*piece]bool{}
	for _, o := range g.choose().offers {
		waiting[o.piece] = true
	}
	for _, p := range g.live {
		for peer := range (p.probablyLacking() & present).all() {
			if p.of != nil && (!p.sent || g.peers[peer].heardAt > p.airedAt) {
				waiting[p] = true
			}
		}
	}
	r.Waiting = max(len(waiting), unsent)
	// A piece takes about five turns among the usual rivals, and little over one with none.
	r.Wait = g.span(float64(r.Waiting) * (1.25 + 4*min(g.rivalry(), 1)))
	if duty := g.channel.Duty; r.Waiting > 0 && duty < 1 {
		r.Wait = max(r.Wait, g.MaySend()-now+g.span(float64(r.Waiting)/duty)-DutyPeriod, g.MaySend()-now)
	}
	return r
}
