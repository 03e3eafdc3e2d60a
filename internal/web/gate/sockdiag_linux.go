package gate

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// These are the structures of sock_diag(7).
type (
	socketID struct {
		Ports     [2][2]byte
		Addresses [2][16]byte
		Interface uint32
		Cookie    uint64
	}
	socketQuestion struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		ID                     socketID
	}
	socketAnswer struct {
		unix.NlMsghdr
		_                   [4]byte
		ID                  socketID
		_, _, _, UID, Inode uint32
	}
)

// askKernel finds one socket's user, however many there are. Not every kernel answers.
func askKernel(theirs, ours *net.TCPAddr) (uid int, found bool) {
	q := socketQuestion{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: ^uint64(0)}}
	q.Len, q.Type, q.Flags = uint32(binary.Size(q)), unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_REQUEST
	if theirs.IP.To4() != nil {
		q.Family = unix.AF_INET
	}
	for i, end := range []*net.TCPAddr{theirs, ours} {
		binary.BigEndian.PutUint16(q.ID.Ports[i][:], end.AddrPort().Port())
		copy(q.ID.Addresses[i][:], end.AddrPort().Addr().Unmap().AsSlice())
	}
	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer unix.Close(kernel)
	packed, _ := binary.Append(nil, binary.NativeEndian, q) // it has a fixed size
	_, _ = unix.Write(kernel, packed)                       // if it fails, so does the read
	packed = make([]byte, 1024)
	n, err := unix.Read(kernel, packed)
	if err != nil {
		return 0, false
	}
	var a socketAnswer
	_, err = binary.Decode(packed[:n], binary.NativeEndian, &a)
	// In place of a socket that has gone, the kernel may give one that listens on its port, or one with no inode.
	return int(a.UID), err == nil && a.Type == q.Type && a.ID.Ports == q.ID.Ports && a.Inode != 0
}
