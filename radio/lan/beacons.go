package lan

import (
	"context"
	"net"
	"net/netip"
	"time"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	// signalDBm stands in for a reading that a LAN does not have: all neighbours are equally near.
	signalDBm = -50
	// warnTicks with nobody heard are far more than discovery needs.
	warnTicks = 15
)

func (r *Radio) ownDatagram(wantsAnswer bool) datagram {
	return datagram{from: r.Limits().Addr, wantsAnswer: wantsAnswer, beacon: r.core.Beacon()}
}

func (r *Radio) announce() {
	r.followAdapter(r.ports[0])
	if r.ticks++; r.guests != nil && r.ticks%guestTicks == 0 && r.guests.reload() {
		r.core.Expel()
	}
	if r.slowTicksLeft.Load() > 0 {
		r.slowTicksLeft.Add(-1)
	}
	if r.discovery != nil {
		ask := r.deafness.tick()
		r.discovery.announce(func(conn *net.UDPConn, to netip.AddrPort) { r.sendBeacon(conn, to, ask) })
		r.announceToStrays()
		if ask && r.ticks%formerTicks == 0 {
			for _, to := range r.former.silent() {
				r.ask(to, single)
			}
		}
		if r.lonelyTicks.Add(1) == warnTicks && r.core.Alone() && r.guests == nil {
			r.cfg.Logger.Warn("no other node is heard on this network; if there is one, a firewall or the access point "+
				"is blocking discovery, so name it with --peer", "interfaces", r.discovery.searched())
		}
	}
	for _, peer := range r.named {
		for _, to := range peer.addresses() {
			switch scarce := r.paths.scarce(to.Addr()); {
			case !scarce && !to.Addr().IsLoopback() && !r.answersUDP(peer):
				r.ask(to, firstOfPair)
				r.ask(to, secondOfPair)
			case !scarce || r.ticks%thinTicks == 0:
				r.ask(to, single)
			}
		}
	}
}

// ask sends a beacon to one place, and wants an answer.
func (r *Radio) ask(to netip.AddrPort, which pairing) {
	if r.resting.at(to) {
		return
	}
	for _, p := range r.ports {
		if p.local.Addr().Is4() == to.Addr().Is4() {
			r.sendPaired(p.Load().udp, to, true, which)
		}
	}
}

func (r *Radio) sendBeacon(conn *net.UDPConn, to netip.AddrPort, wantsAnswer bool) {
	r.sendPaired(conn, to, wantsAnswer, single)
}

// sendPaired treats a failure as a lost beacon: another follows in a second.
func (r *Radio) sendPaired(conn *net.UDPConn, to netip.AddrPort, wantsAnswer bool, which pairing) {
	own := r.ownDatagram(wantsAnswer)
	if own.pairing = which; own.beacon == nil {
		return
	}
	if err := socket.WriteDatagram(conn, own.encode(), to); err != nil {
		r.cfg.Logger.Debug("beacon not sent", "to", to, "error", err)
	}
}

func (r *Radio) heard(d datagram, from endpoint) { r.heardBy(d, from, true) }

// heardBy reports whether the beacon's sender is admitted.
func (r *Radio) heardBy(d datagram, from endpoint, udp bool) bool {
	if d.from != r.Limits().Addr && !r.guests.heeds(d.from, from.AddrPort) {
		return false
	}
	if r.paths.timePair(from.Addr(), d.pairing, time.Now()); d.pairing == firstOfPair { // a dial must wait for the second
		return true
	}
	named := false
	for _, peer := range r.named {
		named = peer.heard(from.AddrPort, udp) || named
	}
	if d.from != r.Limits().Addr {
		r.lonelyTicks.Store(0)
		r.core.Heard(radio.Sighting{Peer: d.from, SignalDBm: signalDBm, Named: named, Beacon: d.beacon}, from)
	}
	return true
}

// ear is a socket that beacons come to.
type ear struct {
	conn   func() *net.UDPConn
	group  bool
	reply  *port
	wanted func(source netip.Addr) bool
	mail   mail
}

// datagramBuffer has one byte more than a datagram, so that a longer one shows as such.
type datagramBuffer [datagramBytes + 1]byte

// readBeacons hears an ear's beacons until the radio stops.
func (r *Radio) readBeacons(e *ear) {
	r.ears = append(r.ears, e)
	r.core.Go(func(ctx context.Context) {
		var buffer datagramBuffer
		for ctx.Err() == nil {
			size, from, err := socket.ReadDatagram(e.conn(), buffer[:])
			if err != nil { // Windows reports long datagrams here, so it must not end the loop
				streams.Pause(ctx, time.Millisecond)
				continue
			}
			r.hear(e, buffer[:size], from)
		}
	})
}

func (r *Radio) hear(e *ear, raw []byte, from netip.AddrPort) {
	if from.Addr().IsUnspecified() { // multicast on the loopback of a machine that has no other address
		from = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), from.Port())
	}
	d, err := parseDatagram(raw)
	if err == nil && e.group {
		r.noteRoute(d.from, from)
	}
	if err != nil || !e.wanted(from.Addr()) {
		return
	}
	if !r.heardBy(d, endpoint{AddrPort: from}, true) || d.from == r.Limits().Addr {
		return
	}
	if r.deafness.heard(e.group); e.group || d.wantsAnswer {
		r.former.heard(from)
	}
	if d.wantsAnswer {
		r.sendPaired(e.reply.Load().udp, from, false, d.pairing)
	}
}

// collect hears the beacons that have waited for this scan. While the radio dozes they do, or each
// neighbour would wake it every second.
func (r *Radio) collect() {
	dozing := r.core.Dozing()
	for _, e := range r.ears {
		e.mail.collect(e.conn(), e.group, dozing, func(raw []byte, from netip.AddrPort) { r.hear(e, raw, from) })
	}
	for index, p := range r.strayPorts {
		p.groupMail.collect(p.group, true, dozing, hearVia(index, r.heardStray))
		p.mail.collect(p.udp, false, dozing, hearVia(index, r.heard))
	}
}

// mail holds a socket's datagrams while the radio dozes.
type mail struct {
	box   *socket.Mailbox
	muted *net.UDPConn // the socket whose place it takes
}

func (m *mail) collect(conn *net.UDPConn, group, dozing bool, hear func(raw []byte, from netip.AddrPort)) {
	if m.box != nil {
		var buffer datagramBuffer
		m.box.Empty(buffer[:], hear)
	}
	switch {
	case !dozing:
		m.close()
	case conn != m.muted:
		m.close()
		m.box, _ = socket.NewMailbox(conn, group) // without one, beacons still come as they did
		m.muted = conn
	}
}

func (m *mail) close() {
	if m.box != nil {
		m.box.Close()
	}
	*m = mail{}
}
