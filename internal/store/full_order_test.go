package store

import (
	"slices"
	"testing"
)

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
