package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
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
	if keys, _, _ := s.Orders(0); !slices.Contains(keys, order.Key) || folder.Peak > limit {
		t.Errorf("it lists %d orders, and had a peak of %d bytes", len(keys), folder.Peak)
	}
}

func TestNodeThatIsFullOfItsOwnGoesOnTakingOrders(t *testing.T) {
	t.Parallel()
	const limit = 2 << 20
	folder := flooded()
	s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: bySize(orderBytes)})
	must(t, err)
	p := newPhone(t, s)
	for i := 0; p.save(ownSOS(i, 1)[0]); i++ {
		continue
	}
	for i := range uint64(1000) {
		order := storetest.From([]byte("desk"), storetest.Unsigned(1e6+i, message.SOS, floodStart+uint32(i), orderBytes))
		p.receive(order)
		p.flush()
		if upkeep(s, 1); !s.Holds(order.Key) || folder.Peak > limit {
			t.Fatalf("order %d is not held, or the peak is %d bytes", i, folder.Peak)
		}
	}
}
