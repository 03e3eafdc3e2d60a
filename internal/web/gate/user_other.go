//go:build !linux

package gate

import (
	"net"
	"sync"
)

// recognized has the addresses at which lookUpUser has known a connection of this very process for its own.
var recognized sync.Map

// otherUserAt believes only a look-up that is seen to work here, or the node's own user could be shut out of her desk.
func otherUserAt(theirs, ours *net.TCPAddr) (name string, other bool) {
	name, other = lookUpUser(theirs, ours)
	return name, other && recognizesItself(ours)
}

func recognizesItself(at *net.TCPAddr) bool {
	if _, known := recognized.Load(at.IP.String()); known {
		return true
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: at.IP, Zone: at.Zone})
	if err != nil {
		return false
	}
	defer listener.Close()
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		return false
	}
	defer conn.Close()
	_, other := lookUpUser(conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr))
	if !other {
		recognized.Store(at.IP.String(), true)
	}
	return !other
}
