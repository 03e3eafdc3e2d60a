package packet

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// IdlePeriod is the time over which the idle load is measured.
const IdlePeriod = 120 * time.Second

// IdleLoad is the load just before the first send, or in the quietest of a run's last three periods, whichever is more.
func IdleLoad(settings scenario.Packet, links []scenario.PacketLink, sent []Sent, firstSend, end time.Duration) float64 {
	until := func(t time.Duration) float64 { return load(settings, links, sent, t-IdlePeriod, t) }
	return max(until(firstSend), min(until(end), until(end-IdlePeriod), until(end-2*IdlePeriod)))
}

// load is the largest share of a period for which one gateway, or any of its neighbours, was sending.
func load(settings scenario.Packet, links []scenario.PacketLink, sent []Sent, from, to time.Duration) (most float64) {
	for _, gateway := range scenario.Gateways(links) {
		busy, until := time.Duration(0), from
		for _, p := range sent {
			near := func(l scenario.PacketLink) bool {
				return (l.A == gateway && l.B == p.Phone || l.B == gateway && l.A == p.Phone) && l.From <= p.At && p.At <= l.To
			}
			if end := min(p.At+settings.Airtime(p.Bytes), to); end > until && p.At < to && (p.Phone == gateway || slices.ContainsFunc(links, near)) {
				busy, until = busy+end-max(p.At, until), end
			}
		}
		most = max(most, float64(busy)/float64(to-from))
	}
	return most
}
