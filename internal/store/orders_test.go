package store

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/storetest"
)

// bySize takes bodies of one length for orders.
type bySize int

func (size bySize) Order(body []byte) (retention.Order, bool) {
	return retention.Order{Topic: string(body[:8]), Seq: 1}, len(body) == int(size)
}

func (bySize) Trusted() retention.Offices {
	return retention.Offices{[ed25519.PublicKeySize]byte(deskOrder(0).Origin()): "County"}
}

const orderBytes = 777

func deskOrder(number uint64) *message.Message {
	return storetest.From([]byte("desk"), storetest.Unsigned(1e6+number, message.SOS, floodStart, orderBytes))
}

func TestOrdersOutlastFloodsOfCallsAndOfOrders(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{500 << 10, 1700 << 10} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			folder := flooded()
			start := func() *Store {
				s, err := OpenFolder(folder, Options{MaxBytes: limit, Orders: bySize(orderBytes)})
				must(t, err)
				return s
			}
			orders, all := []*message.Message{deskOrder(1), deskOrder(2), deskOrder(3)}, flood(12_000, 200, 200)
			for i := 0; i < len(all); i += 2 {
				all[i] = storetest.Unsigned(uint64(i), message.SOS, all[i].Key.UnixSeconds(), orderBytes)
			}
			p := newPhone(t, start())
			p.endure(orders, 1)
			for some := range slices.Chunk(all, 3000) {
				if refused := p.endure(some, 5); refused > 0 || folder.Peak > limit {
					t.Fatalf("%d were refused, with a peak of %d bytes", refused, folder.Peak)
				}
				must(t, p.store.Close())
				p.start(start())
			}
			keys, spent, next := p.store.Orders(0)
			keys = append(keys, spent...)
			if later, spent, _ := p.store.Orders(next); len(later)+len(spent) > 0 || int64(len(keys)*orderBytes) > limit/8 {
				t.Errorf("it lists %d orders, and then %d more", len(keys), len(later))
			}
			for _, m := range orders {
				if !p.store.Holds(m.Key) || !slices.Contains(keys[:len(orders)], m.Key) {
					t.Errorf("an order is held: %v, and is not listed first", p.store.Holds(m.Key))
				}
			}
		})
	}
}

func (bySize) About([]byte) message.ID { return message.ID{} }
