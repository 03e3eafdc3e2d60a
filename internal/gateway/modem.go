package gateway

import "time"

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
}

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
		own := g.peers[self].spells
		own[len(own)-1].endsAt = g.endsAt()
	}
	return !g.empty
}
