package api

import (
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
)

// gatewayStatus is nil for a node with no gateway.
func (s *server) gatewayStatus() *gatewayhost.Status {
	if s.gateway == nil {
		return nil
	}
	return new(s.gateway())
}

func (s *server) gatewayMetrics() []metric {
	g := s.gatewayStatus()
	if g == nil {
		return nil
	}
	return []metric{
		{"gateway_fault", "1 while the gateway's modem is unplugged, silent or sending rubbish.", count(g.Fault != "")},
		{"gateway_neighbours", "Other gateways that it hears.", len(g.Heard)},
		{"gateway_load_ratio", "The share of the last ten minutes for which its channel was in use.", g.Load},
		{"gateway_sending_ratio", "The share for which its own modem was sending.", g.Sending},
		{"gateway_waiting_packets", "Packets' worth of messages that some neighbour lacks.", g.Waiting},
		{"gateway_wait_seconds", "About how long those will take.", g.WaitS},
		{"gateway_lacking_packets", "Packets' worth that a neighbour has and it lacks.", g.Lacking},
		{"gateway_sent_packets_total", "Packets handed to the modem.", g.PacketsSent},
		{"gateway_heard_packets_total", "Packets heard from other gateways.", g.PacketsHeard},
		{"gateway_taken_messages_total", "Messages taken off the channel.", g.Taken},
		{"gateway_handheld_texts_total", "Texts from handhelds that made or updated a call.", g.HandheldTexts},
		{"gateway_faults_total", "Connections to the modem that failed or ended.", g.ModemFaults},
	}
}
