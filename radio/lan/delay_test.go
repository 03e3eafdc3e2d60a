package lan

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

// delayed passes on what it reads, each piece after a wait.
func delayed(to, from net.Conn, wait time.Duration) {
	defer to.Close()
	for buffer := make([]byte, 1<<16); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(wait)
		_, _ = to.Write(buffer[:size])
	}
}

// The proxy delays data, and not the making of a connection, so this covers the handshake.
func TestDialOverALongRoundTripBecomesALink(t *testing.T) {
	t.Parallel()
	const oneWay = 800 * time.Millisecond
	near, far := onLoopback(t, t.TempDir()), onLoopback(t, t.TempDir())
	ended := make(chan radio.EventKind, 4)
	for _, r := range []*Radio{near, far} {
		must(0, r.Start(func(events []radio.Event) {
			for _, e := range events {
				if e.Kind == radio.Asked {
					r.Accept(e.Link)
				} else if r == near && (e.Kind == radio.Up || e.Kind == radio.Down) {
					ended <- e.Kind
				}
			}
			r.Flush()
		}))
		t.Cleanup(func() { _ = r.Stop() })
	}
	proxy := must(net.Listen("tcp4", "127.0.0.1:0"))
	defer proxy.Close()
	go func() {
		for {
			caller, err := proxy.Accept()
			if err != nil {
				return
			}
			callee := must(net.Dial("tcp4", far.LocalAddr().String()))
			go delayed(callee, caller, oneWay)
			go delayed(caller, callee, oneWay)
		}
	}()
	near.heard(datagram{from: far.Limits().Addr}, endpoint{AddrPort: netip.MustParseAddrPort(proxy.Addr().String())})
	near.Dial(far.Limits().Addr)
	if <-ended != radio.Up {
		t.Error("the dial failed")
	}
}
