package station

import (
	"context"
	"log/slog"
	"time"

	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
)

// gatewayLostAfter is when a station says that it no longer hears a gateway. That itself forgets one far later.
const gatewayLostAfter = 10 * time.Minute

// StartGateway runs a gateway beside the node, until Close. Call it at most once, before any other use of the station.
func (s *Station) StartGateway(cfg gatewayhost.Config, logger *slog.Logger) *gatewayhost.Host {
	host := gatewayhost.New(gatewayhost.Station{Node: s.Node, Index: s.Index, Writer: s.Writer, Trust: s.Trusted.Keys, Dir: s.dir, Logger: logger}, cfg)
	ctx, cancel := context.WithCancel(context.Background())
	s.Herald.SetGateway(func() (own uint16, heard []uint16) {
		status := host.Status()
		for _, n := range status.Heard {
			if time.Duration(n.QuietS)*time.Second < gatewayLostAfter {
				heard = append(heard, n.ID)
			}
		}
		return status.ID, heard
	})
	stop := s.stop
	s.stop = func() { cancel(); stop() }
	s.running.Go(func() { host.Run(ctx) })
	return host
}
