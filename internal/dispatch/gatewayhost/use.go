package gatewayhost

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway"
)

// use is the packets that have lately been heard or sent.
type use []packetTime

type packetTime struct {
	endsAt, lasts time.Duration
	own           bool
}

func (u *use) add(endsAt, lasts time.Duration, own bool) {
	*u = append(*u, packetTime{endsAt, lasts, own})
}

// shares are of the duty's period: for all packets, and for this modem's.
func (u *use) shares(now time.Duration) (all, own float64) {
	*u = slices.DeleteFunc(*u, func(p packetTime) bool { return p.endsAt < now-gateway.DutyPeriod })
	for _, p := range *u {
		share := float64(p.lasts) / float64(gateway.DutyPeriod)
		if all += share; p.own {
			own += share
		}
	}
	return min(all, 1), own
}
