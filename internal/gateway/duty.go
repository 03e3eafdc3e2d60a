package gateway

import (
	"math"
	"slices"
	"time"
)

// DutyPeriod is the time over which a duty is counted.
const DutyPeriod = 10 * time.Minute

type spell struct{ endsAt, lasts time.Duration }

// spells are the times for which a modem has sent, within the duty's period.
type spells []spell

func (all *spells) add(now, endsAt, lasts time.Duration) {
	*all = append(slices.DeleteFunc(*all, func(s spell) bool { return s.endsAt < now-DutyPeriod }), spell{endsAt, lasts})
}

// Spend counts airtime against the duty. The host tells of what the modem has sent for others, or before a restart.
func (g *Gateway) Spend(endsAt, lasts time.Duration) {
	g.peers[self].spells.add(g.now, endsAt, lasts)
}

// MaySend is when the duty will have room for a packet of any size.
func (g *Gateway) MaySend() time.Duration {
	return g.fits(g.peers[self].spells, g.channel.PacketBytes, 1)
}

// dutyAllows is when a packet will fit within a share of the duty, and within all of it however much is added to the packet.
func (g *Gateway) dutyAllows(bytes int, share float64) time.Duration {
	return max(g.fits(g.peers[self].spells, bytes, share), g.MaySend())
}

// fits is when so many bytes will fit, beside some spells, within a share of the duty. If they are more than the share, they may have it all.
func (g *Gateway) fits(used spells, bytes int, share float64) time.Duration {
	if g.channel.Duty >= 1 {
		return 0
	}
	left := time.Duration(share*g.channel.Duty*float64(DutyPeriod)) - g.channel.Airtime(bytes)
	for _, s := range slices.Backward(used) {
		if left -= s.lasts; left < 0 {
			return s.endsAt + DutyPeriod
		}
	}
	return 0
}

// overheard counts a neighbour's packet, and those that its serial shows to have been lost.
func (g *Gateway) overheard(neighbour int, airtime time.Duration, missed float64) {
	if g.channel.Duty < 1 {
		g.peers[neighbour].spells.add(g.now, g.now, airtime+time.Duration(missed*float64(g.channel.Airtime(g.channel.PacketBytes/2))))
	}
}

// spent is the share of its duty that a peer has used, and 1 if it has no room for a packet.
// A neighbour is taken to have this gateway's duty, unless it has sent clearly more.
func (g *Gateway) spent(peer int) float64 {
	const clearly = 1.5
	var used time.Duration
	for _, s := range g.peers[peer].spells {
		if s.endsAt > g.now-DutyPeriod {
			used += s.lasts
		}
	}
	allowed := g.channel.Duty * float64(DutyPeriod)
	if g.channel.Duty >= 1 || peer != self && float64(used) > clearly*allowed {
		return 0
	}
	return min(float64(used)/max(allowed-float64(g.channel.Airtime(g.channel.PacketBytes)), 1), 1)
}

// scarcity is from 0, for a duty of a hundred packets or more, to 1, for about three.
func (g *Gateway) scarcity() float64 {
	if g.channel.Duty >= 1 {
		return 0
	}
	packets := g.channel.Duty * float64(DutyPeriod) / float64(g.turn)
	return min(max(math.Log(100/packets)/math.Log(30), 0), 1)
}
