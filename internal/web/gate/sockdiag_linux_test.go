//go:build full

package gate

import (
	"net"
	"os"
	"testing"
)

// Reading the table of sockets allocates for each of its rows.
func TestAConnectionsUserIsFoundWithoutReadingEverySocket(t *testing.T) {
	const others, nobody = 200, 65534
	var listener net.Listener
	var err error
	for range others { // the table lists these first
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
	}
	conn, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	theirs, ours := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	file, err := conn.File()
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []int{os.Geteuid(), nobody} {
		if err := file.Chown(want, -1); err != nil {
			t.Fatal(err)
		}
		if work := testing.AllocsPerRun(100, func() {
			if uid, err := userAt(theirs, ours); uid != want || err != nil {
				t.Fatalf("the user is %d, want %d: %v", uid, want, err)
			}
		}); work >= others {
			t.Errorf("it took %v allocations", work)
		}
	}
	file.Close()
	conn.Close()
	if uid, err := userAt(theirs, ours); err == nil && uid != nobody {
		t.Errorf("her closed socket counts as that of user %d", uid)
	}
}
