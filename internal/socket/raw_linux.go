//go:build amd64 || arm64

package socket

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"syscall"
	"unsafe"
)

// sockaddr is the kernel's sockaddr_in: family 2 | port 2 | address 4 | padding 8.
type sockaddr [syscall.SizeofSockaddrInet4]byte

func writeNow(fd uintptr, data []byte) int {
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0
	}
	return int(n)
}

func receive(raw syscall.RawConn, buffer []byte) (size int, from sockaddr, err error) {
	var n uintptr
	var errno syscall.Errno
	err = raw.Read(func(fd uintptr) bool {
		fromBytes := uint32(len(from))
		n, _, errno = syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
			0, uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&fromBytes)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, from, err
	case errno != 0:
		return 0, from, errno
	}
	return int(n), from, nil
}

// Read implements io.Reader.
func (s Stream) Read(buffer []byte) (int, error) {
	n, _, err := receive(s.raw, buffer)
	if n == 0 && err == nil && len(buffer) > 0 {
		err = io.EOF
	}
	return n, err
}

// ReadDatagram waits for a datagram on an IPv4 socket.
func ReadDatagram(conn *net.UDPConn, buffer []byte) (int, netip.AddrPort, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	n, from, err := receive(raw, buffer)
	return n, netip.AddrPortFrom(netip.AddrFrom4([4]byte(from[4:])), binary.BigEndian.Uint16(from[2:])), err
}

// WriteDatagram sends a datagram to an IPv4 address, or fails rather than wait for room.
func WriteDatagram(conn *net.UDPConn, data []byte, to netip.AddrPort) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var address sockaddr
	binary.NativeEndian.PutUint16(address[:], syscall.AF_INET)
	binary.BigEndian.PutUint16(address[2:], to.Port())
	*(*[4]byte)(address[4:]) = to.Addr().As4()
	var errno syscall.Errno
	err = raw.Write(func(fd uintptr) bool {
		_, _, errno = syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
			0, uintptr(unsafe.Pointer(&address)), uintptr(len(address)))
		return true
	})
	if errno != 0 {
		return errno
	}
	return err
}
