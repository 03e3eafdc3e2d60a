//go:build full

package lan

import (
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/support/knownbug"
	"floodlight.example/floodlight/radio/internal/streams"
)

// mirror makes 10.9.0.2 this machine again, as seen over a long path. To swap a packet's addresses keeps its checksums.
func mirror(t *testing.T, oneWay func(bytes int) time.Duration) {
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR, 0)), must(unix.NewIfreq("mirror"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	ip(t, "address add 10.9.0.1/24 dev mirror")
	ip(t, "link set mirror up")
	go func() {
		for {
			p := make([]byte, 1500)
			if size, err := unix.Read(fd, p); err == nil && p[0]>>4 == 4 {
				p[15], p[19] = p[19], p[15]
				time.AfterFunc(oneWay(size), func() { _, _ = unix.Write(fd, p[:size]) })
			}
		}
	}()
}

func TestNeitherEndOfALongPathRepeatsAPacketWithinItsRoundTrip(t *testing.T) {
	waitsOut(t, 2600*time.Millisecond)
}

func TestNeitherEndOfAPathOfOverASecondRepeatsAPacketWithinItsRoundTrip(t *testing.T) {
	waitsOut(t, 1300*time.Millisecond)
}

// behindMirror runs a test in a namespace of its own. Its dials cross the mirror, and their other ends come as answered.
func behindMirror(t *testing.T, oneWay func(bytes int) time.Duration, test func(dial func() (streams.Conn, error), answered <-chan streams.Conn)) {
	t.Parallel()
	if os.Getenv(insideVariable) == "" {
		if unix.Access("/dev/net/tun", unix.W_OK) != nil {
			t.Skip("this machine has no tunnel devices")
		}
		out, err := inside(t, newNamespace(t, t.Name()), "^"+t.Name()+"$").CombinedOutput()
		if err == nil && strings.Contains(string(out), "--- SKIP") {
			t.Skip(string(out))
		} else if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		t.Logf("%s", out)
		return
	}
	mirror(t, oneWay)
	r := newSlowPath(t, 0).near
	r.slowTicksLeft.Store(slowTicks)
	s := must(bind(netip.MustParseAddrPort("10.9.0.1:4747"), 0))
	defer s.Close()
	answered := make(chan streams.Conn, 1)
	go func() {
		for {
			conn, err := accept(s.tcp)
			if err != nil {
				return
			}
			if r.readHello(conn) == nil { // or the dial has given that attempt up
				answered <- conn
				return
			}
		}
	}()
	test(func() (streams.Conn, error) {
		return r.connect(t.Context(), endpoint{AddrPort: netip.MustParseAddrPort("10.9.0.2:4747")}, func() {})
	}, answered)
}

// overMirror gives a test the two ends of one such connection.
func overMirror(t *testing.T, oneWay func(bytes int) time.Duration, test func(dialler, listener streams.Conn)) {
	behindMirror(t, oneWay, func(dial func() (streams.Conn, error), answered <-chan streams.Conn) {
		dialler := must(dial())
		defer dialler.Close()
		listener := <-answered
		defer listener.Close()
		test(dialler, listener)
	})
}

func TestKnownBugThinLineBehindAShaperNeverLinks(t *testing.T) {
	const bytesPerSecond, burst = 500, 2 * time.Second
	var free time.Time
	shaped := func(bytes int) time.Duration {
		if full := time.Now().Add(-burst); free.Before(full) {
			free = full
		}
		free = free.Add(time.Duration(bytes) * time.Second / bytesPerSecond)
		return max(time.Until(free), 0)
	}
	behindMirror(t, shaped, func(dial func() (streams.Conn, error), _ <-chan streams.Conn) {
		conn, err := dial()
		if err != nil { // the first may only find out what the path is
			conn, err = dial()
		}
		if err == nil {
			conn.Close()
		}
		knownbug.Shows(t, err)
	})
}

// longestWait is the most that an end waits before it repeats a packet.
func longestWait(t *testing.T, conn streams.Conn) time.Duration {
	var millis int
	var err error
	must(0, must(conn.(*carrier).stream.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		millis, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	}))
	if err != nil {
		t.Skip("this kernel cannot limit the wait")
	}
	return time.Duration(millis) * time.Millisecond
}

func waitsOut(t *testing.T, roundTrip time.Duration) {
	overMirror(t, func(int) time.Duration { return roundTrip / 2 }, func(dialler, listener streams.Conn) {
		for end, conn := range map[string]streams.Conn{"dialler": dialler, "listener": listener} {
			if wait := longestWait(t, conn); wait < roundTrip {
				t.Errorf("the %s waits at most %v", end, wait)
			}
		}
	})
}

// TCP would repeat packets that were not lost, which BBR takes for the work of a policer.
func TestPathThatGrowsLongRepeatsNoPacketWithinItsRoundTrip(t *testing.T) {
	const roundTrip = 1500 * time.Millisecond
	var oneWay atomic.Int64
	overMirror(t, func(int) time.Duration { return time.Duration(oneWay.Load()) }, func(dialler, listener streams.Conn) {
		oneWay.Store(int64(roundTrip / 2))
		must(0, listener.SetDeadline(time.Time{}))
		go func() { _, _ = io.Copy(listener, listener) }()
		packet := make([]byte, 100)
		for range 6 { // time enough to learn the new round trip
			must(0, exchange(dialler, packet, packet, time.Minute))
		}
		if wait := longestWait(t, dialler); wait < roundTrip {
			t.Errorf("after six round trips of %v it still waits at most %v", roundTrip, wait)
		}
		oneWay.Store(0)
		for deadline := time.Now().Add(patience); longestWait(t, dialler) > mostRetryMillis*time.Millisecond; time.Sleep(10 * time.Millisecond) {
			if must(0, exchange(dialler, packet, packet, time.Minute)); time.Now().After(deadline) {
				t.Fatalf("on a path that is short again it may wait %v", longestWait(t, dialler))
			}
		}
	})
}
