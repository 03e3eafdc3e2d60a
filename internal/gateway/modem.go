package gateway

import (
	"slices"
	"time"
)

// DutyPeriod is the time over which a duty is counted.
const DutyPeriod = 10 * time.Minute

// modem is what the gateway can guess of its modem, which never says when a packet has gone, or that it had no room for one.
type modem struct {
	serial   byte
	sentAt   time.Duration
	startsAt time.Duration // when the modem can first have tried the last packet
	lasts    time.Duration // that packet's airtime
	empty    bool          // surely: another gateway has been heard since it went

	// A packet that closely follows another is handed over again in each slot, for as long as it takes to
	// send. So the modem takes it as soon as it has room, and cannot take it twice.
	repeat     []byte
	repeatTill time.Duration

	spells []spell // within the duty's period
}

type spell struct{ endsAt, lasts time.Duration }

// endsAt is when the last packet probably ends.
func (g *Gateway) endsAt() time.Duration { return g.startsAt + meanTries*g.channel.Slot + g.lasts }

// freeAt is when to begin handing over the next.
func (g *Gateway) freeAt() time.Duration {
	if g.empty {
		return 0
	} else if !g.channel.HoldsOne {
		return g.endsAt()
	}
	const shortBytes, lateSlots = 180, 8 // the repeats must last until the modem is almost surely empty
	early := time.Duration(earlySlots * float64(g.channel.Slot))
	return g.endsAt() + max(-early, lateSlots*g.channel.Slot-g.channel.Airtime(min(g.channel.PacketBytes, shortBytes)))
}

func (g *Gateway) newPacket() *packet {
	return &packet{sender: g.peers[self].id, serial: g.serial, newcomer: g.isNewcomer()}
}

func (g *Gateway) hand(p *packet) {
	raw, follows := p.encode(), g.channel.HoldsOne && !g.empty && g.now < g.endsAt()+g.turn
	g.serial, g.sentAt, g.startsAt = (g.serial+1)%serials, g.now, max(g.now, min(g.endsAt(), g.now+meanTries*g.channel.Slot))
	if g.empty {
		g.startsAt = g.now
	}
	if g.lasts, g.empty, g.repeat = g.channel.Airtime(len(raw)), false, nil; follows {
		g.repeat, g.repeatTill = raw, g.now+g.lasts
	}
	g.Spend(g.endsAt(), g.lasts)
	g.host.Transmit(raw)
}

// Spend counts airtime against the duty. The host tells of what the modem has sent for others, or before a restart.
func (g *Gateway) Spend(endsAt, lasts time.Duration) {
	g.spells = append(slices.DeleteFunc(g.spells, func(s spell) bool { return s.endsAt < g.now-DutyPeriod }), spell{endsAt, lasts})
}

// MaySend is when the duty will have room for a packet of any size.
func (g *Gateway) MaySend() time.Duration { return g.fits(g.channel.PacketBytes, 1) }

// tend repeats a packet if that is due, and returns when the modem next needs looking at, which is past if it is free.
func (g *Gateway) tend() time.Duration {
	if g.repeat == nil || g.now >= g.repeatTill {
		return g.freeAt()
	}
	if g.now > g.sentAt {
		g.host.Transmit(g.repeat)
	}
	return min(g.now+g.channel.Slot, g.repeatTill)
}

// deferred takes note that a packet has just been heard, and reports whether that left no time for this gateway's own to go first.
func (g *Gateway) deferred(airtime time.Duration) bool {
	g.repeat = nil
	if g.empty = g.empty || g.now-airtime >= g.sentAt+g.channel.Slot+g.lasts; !g.empty {
		g.sentAt, g.startsAt = g.now, g.now
		g.spells[len(g.spells)-1].endsAt = g.endsAt()
	}
	return !g.empty
}

// dutyAllows is when a packet will fit within a share of the duty, and within all of it however much is added to the packet.
func (g *Gateway) dutyAllows(bytes int, share float64) time.Duration {
	return max(g.fits(bytes, share), g.MaySend())
}

// fits is when so many bytes will fit within a share of the duty. If they are more than the share, they may have it all.
func (g *Gateway) fits(bytes int, share float64) time.Duration {
	if g.channel.Duty >= 1 {
		return 0
	}
	left := time.Duration(share*g.channel.Duty*float64(DutyPeriod)) - g.channel.Airtime(bytes)
	for _, s := range slices.Backward(g.spells) {
		if left -= s.lasts; left < 0 {
			return s.endsAt + DutyPeriod
		}
	}
	return 0
}
