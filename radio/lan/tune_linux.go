package lan

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// mostRetryMillis stops TCP from doubling its wait after each loss. On a weak, full path three losses in a row
// would outlast a link's patience, and each new link adds to the load. It is the least that the kernel allows.
// It holds only once a connection is made, or the repeats of a few handshakes would fill a thin path.
const mostRetryMillis = 1000

// attempts are what a dial tries, in order. The second fits the least that IPv4 promises to carry.
var attempts = []attempt{{fullSegment, forLink}, {536, forLink}}

// canBypassRoutes says whether tune takes an interface, and canShrinkSegments whether it takes a size.
const canBypassRoutes, canShrinkSegments = true, true

// tune returns a Control function for a socket that listens on ip or dials it. TCP tells the other end the
// size of a segment, so that limit holds in both directions. Loopback loses no packets, and is cheaper without.
func tune(ip netip.Addr, segment, via int) func(_, _ string, raw syscall.RawConn) error {
	if ip.IsLoopback() {
		return nil
	}
	return func(_, _ string, raw syscall.RawConn) error {
		err := raw.Control(func(fd uintptr) { // most paths work without it
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segment)
		})
		if err == nil && via != 0 {
			err = bypassRoutes(raw, via)
		}
		return err
	}
}

// fitRetries has a connection on a long path wait out its round trip before it repeats a packet.
// The kernel's mean lags far behind a round trip that has just grown, and its deviation makes up for that.
//
// A timeout, or none, applies to bytes that are sent too, since TCP makes no probes behind those. On a full, slow line TCP
// takes its own queue for losses, and the timeout runs through all of that recovery, although the other end is heard.
// So there, and while it recovers, that is far longer. On a full line repeats may also back off.
// The node itself finds such a link dead, since it has traffic.
func fitRetries(conn net.Conn, least, timeout time.Duration) {
	const fullQueue, fullRetry, fullTimeout = 400 * time.Millisecond, 8 * time.Second, 2 * time.Minute
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // as in tune, it is only a help, and the limit on a wait needs Linux 6.15
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			if timeout > 0 && int64(info.Rtt)-int64(info.Min_rtt) >= fullQueue.Microseconds() {
				least, timeout = fullRetry, fullTimeout
			} else if recovering := info.Sacked+info.Lost+info.Retrans > 0; timeout > 0 && recovering {
				timeout = fullTimeout
			}
			micros := (info.Rtt + info.Rttvar) * 5 / 4
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, max(int(micros/1000), int(least.Milliseconds()), mostRetryMillis))
		}
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// bypassRoutes ties a socket to an interface, and has it take every address to be on that. Since Linux 5.7 any user may.
func bypassRoutes(raw syscall.RawConn, via int) (err error) {
	failure := raw.Control(func(fd uintptr) {
		err = errors.Join(unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, via),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DONTROUTE, 1))
	})
	return errors.Join(failure, err)
}
