package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestClaimKeepsNoSOSOutAndIsAskedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		p, asked := newPhone(t, openLimited(t, flooded(), limit)), make(chan bool, 1)
		if p.store.OnRoomWanted(func() { asked <- true }); !p.store.ClaimRoom(limit / 2) {
			t.Fatal("the claim was refused")
		}
		p.savesAll(ownSOS(0, 2000))
		if synctest.Wait(); len(asked) == 0 {
			t.Error("the room was not asked back")
		}
	})
}

func TestCopiesOfUnsealedLogsMakeWayForAnSOS(t *testing.T) {
	folder := flooded()
	folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
		if op == memfs.Write && (strings.HasPrefix(name, "keys") || name == reserveName) {
			return syscall.EIO
		}
		return nil
	}
	p := newPhone(t, mustOpen(t, folder))
	p.relay(slices.DeleteFunc(flood(600, 200, 300), isOwn))
	folder.Fault, folder.Capacity = nil, folder.Used()
	p.savesAll(ownSOS(0, 3))
}

func TestNodeThatIsFullOfItsOwnKeepsATrustedOrder(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	folder, order := flooded(), deskOrder(1)
	s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: bySize(orderBytes)})
	must(t, err)
	p := newPhone(t, s)
	for i := 0; p.save(ownSOS(i, 1)[0]); i++ {
		continue
	}
	p.receive(order)
	p.flush()
	must(t, s.Close())
	s, err = OpenFolder(folder, Options{MaxBytes: limit, Orders: bySize(orderBytes)})
	must(t, err)
	if keys, _ := s.Orders(0); !slices.Contains(keys, order.Key) || folder.Peak > limit {
		t.Errorf("it lists %d orders, and had a peak of %d bytes", len(keys), folder.Peak)
	}
}
