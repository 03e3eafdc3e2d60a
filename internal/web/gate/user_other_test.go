//go:build !linux

package gate

import (
	"net"
	"testing"
)

func TestTheSystemTellsTheNodesOwnUserFromNobodyKnown(t *testing.T) {
	ip := net.IPv4(127, 0, 0, 1)
	if !recognizesItself(&net.TCPAddr{IP: ip}) {
		t.Error("its own connection passes for another user's")
	}
	if _, other := otherUserAt(&net.TCPAddr{IP: ip, Port: 1}, &net.TCPAddr{IP: ip, Port: 2}); !other {
		t.Error("a connection that it does not have passes for its own")
	}
}
