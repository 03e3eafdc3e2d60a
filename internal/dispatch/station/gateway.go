package station

import (
	"context"
	"log/slog"

	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
)

// StartGateway runs a gateway beside the node, until Close. Call it at most once, before any other use of the station.
func (s *Station) StartGateway(cfg gatewayhost.Config, logger *slog.Logger) *gatewayhost.Host {
	host := gatewayhost.New(gatewayhost.Station{Node: s.Node, Index: s.Index, Writer: s.Writer, Trust: s.Trusted.Keys, Dir: s.dir, Logger: logger}, cfg)
	ctx, cancel := context.WithCancel(context.Background())
	s.Herald.SetGateway(func() (own uint16, heard []uint16) {
		status := host.Status()
		return status.ID, status.Lately()
	})
	stop := s.stop
	s.stop = func() { cancel(); stop() }
	s.running.Go(func() { host.Run(ctx) })
	return host
}
