//go:build full

package lan

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"floodlight.example/floodlight/radio/internal/streams"
)

// A satellite terminal takes the connection at once, and its answer then needs two long round trips.
func TestDialOutwaitsAPathWhoseLengthIsHidden(t *testing.T) {
	t.Parallel()
	terminal := must(net.Listen("tcp4", "127.0.0.1:0"))
	defer terminal.Close()
	go func() {
		for conn, err := terminal.Accept(); err == nil; conn, err = terminal.Accept() {
			time.AfterFunc(4*time.Second, func() {
				defer conn.Close()
				_, _ = io.CopyN(conn, conn, fullSegment) // the dial may have given up
			})
		}
	}()
	r := onLoopback(t, t.TempDir())
	start(t, r)
	var err error
	for range 2 {
		var conn streams.Conn
		if conn, err = r.connect(t.Context(), endpoint{AddrPort: terminal.Addr().(*net.TCPAddr).AddrPort()}, func() {}); err == nil {
			conn.Close()
			return
		}
	}
	t.Errorf("the second dial has failed too: %v", err)
}

// The path passes small packets slowly, and no large one in time.
func TestThinPathIsLinkedOverWithNoProbe(t *testing.T) {
	oneWay := func(bytes int) time.Duration { return time.Duration(bytes) * 3 * time.Millisecond }
	overMirror(t, oneWay, func(dialler, listener streams.Conn) {
		if !dialler.(streams.Sparse).Sparse() || !listener.(streams.Sparse).Sparse() {
			t.Error("an end would send a keepalive at each tick")
		}
	})
}

func TestLaptopFindsItsNeighbourAgainAfterMulticastHasStopped(t *testing.T) {
	t.Parallel()
	here, there := newNamespace(t, "former"), newNamespace(t, "latter")
	ip(t, "-n %s link add eth0 up type veth peer name eth0 netns %s", here, there)
	ip(t, "-n %s link set eth0 up", there)
	first, second := startLaptop(t, here, ""), startLaptop(t, there, "")
	first.await("links 1")
	for _, machine := range []string{here, there} {
		ip(t, "-n %s -6 rule add pref 0 ipproto udp dport %d blackhole", machine, group4.Port())
		ip(t, "-n %s -6 rule del pref 0 table local", machine) // which multicast goes by, so it must come after
		ip(t, "-n %s -6 rule add pref 1 table local", machine)
		ip(t, "-n %s -6 rule add pref 2 ipproto tcp blackhole", machine)
	}
	first.await("links 0")
	time.Sleep(20 * time.Second) // by which each node has forgotten the other
	for _, machine := range []string{here, there} {
		ip(t, "-n %s -6 rule del pref 2", machine)
	}
	fmt.Fprintln(first.input, "on the roof")
	second.await("got on the roof")
}
