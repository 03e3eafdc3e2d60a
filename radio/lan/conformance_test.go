package lan

import (
	"net/netip"
	"testing"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/radiotest"
)

// onLoopback makes a radio that can reach nothing beyond this machine.
func onLoopback(t *testing.T, dir string, peers ...netip.AddrPort) *Radio {
	t.Helper()
	cfg := Config{Dir: dir, Listen: "127.0.0.1:0", NoDiscovery: true}
	for _, peer := range peers {
		cfg.Peers = append(cfg.Peers, peer.String())
	}
	r, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// Only B is told of a peer, and it comes back from a restart on another port.
func TestConformance(t *testing.T) {
	t.Parallel()
	radiotest.Run(t, func(t *testing.T) radiotest.Pair {
		a, dirB := onLoopback(t, t.TempDir()), t.TempDir()
		return radiotest.Pair{
			A:        func() radio.Radio { return a },
			B:        func() radio.Radio { return onLoopback(t, dirB, a.LocalAddr()) },
			Parallel: true,
		}
	})
}
