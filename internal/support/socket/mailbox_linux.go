package socket

import (
	"cmp"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Mailbox takes the datagrams of a socket, and wakes nobody for them. Go's poller wakes for each
// one that comes to a socket of its own, even if no goroutine reads that.
type Mailbox struct {
	fd    int
	muted syscall.RawConn
}

// NewMailbox binds a second socket to the address and interface of conn. The newer of two gets what is sent to
// one machine, and both get what is sent to a group.
func NewMailbox(conn *net.UDPConn, group bool) (_ *Mailbox, err error) {
	m := &Mailbox{fd: -1}
	if m.muted, err = conn.SyscallConn(); err != nil {
		return nil, err
	}
	closed := m.muted.Control(func(fd uintptr) { err = m.open(int(fd), group) })
	if err = cmp.Or(closed, err); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Mailbox) open(first int, group bool) error {
	address, err := unix.Getsockname(first)
	if err != nil {
		return err
	}
	family := unix.AF_INET
	if _, is6 := address.(*unix.SockaddrInet6); is6 {
		family = unix.AF_INET6
	}
	if m.fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	if family == unix.AF_INET6 {
		err = unix.SetsockoptInt(m.fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 1)
	}
	if index, _ := unix.GetsockoptInt(first, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX); index > 0 { // old kernels lack the option
		err = cmp.Or(err, unix.SetsockoptInt(m.fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, index))
	}
	share := func(on int) error {
		return cmp.Or(unix.SetsockoptInt(first, unix.SOL_SOCKET, unix.SO_REUSEADDR, on),
			unix.SetsockoptInt(m.fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, on))
	}
	if err = cmp.Or(err, share(1), unix.Bind(m.fd, address)); !group {
		return cmp.Or(err, share(0)) // or another program could take the port in the same way
	} else if err != nil {
		return err
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	return unix.SetsockoptSockFprog(first, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
}

// Empty passes on the datagrams that have come, up to more than the system holds at once.
func (m *Mailbox) Empty(buffer []byte, take func(datagram []byte, from netip.AddrPort)) {
	for range 1024 {
		switch size, from, _ := unix.Recvfrom(m.fd, buffer, 0); from := from.(type) {
		case *unix.SockaddrInet4:
			take(buffer[:size], netip.AddrPortFrom(netip.AddrFrom4(from.Addr), uint16(from.Port)))
		case *unix.SockaddrInet6:
			ip := netip.AddrFrom16(from.Addr)
			if from.ZoneId != 0 {
				ip = ip.WithZone(strconv.Itoa(int(from.ZoneId)))
			}
			take(buffer[:size], netip.AddrPortFrom(ip, uint16(from.Port)))
		default:
			return
		}
	}
}

// Close has datagrams go to the first socket again.
func (m *Mailbox) Close() {
	_ = m.muted.Control(func(fd uintptr) { // it may be closed, or have no filter
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	})
	unix.Close(m.fd)
}
