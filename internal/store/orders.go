package store

import (
	"crypto/ed25519"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// Orders says which messages are standing orders, or are about another. A full folder keeps those for longer.
// It keeps a call's words with the call only if this is also a segment.Calls.
type Orders interface {
	Order(body []byte) (retention.Order, bool)
	Trusted() retention.Offices
	About(body []byte) message.ID
}

type noOrders struct{}

func (noOrders) Order([]byte) (retention.Order, bool) { return retention.Order{}, false }
func (noOrders) Trusted() retention.Offices           { return nil }
func (noOrders) About([]byte) message.ID              { return message.ID{} }

// heldOrder has its message's number in At.
type heldOrder = retention.HeldOrder

// noteOrder reports whether a message is about a standing order.
func (s *writer) noteOrder(m segment.Stored) bool {
	order, is := s.judge.Order(m.Message.Body())
	if !is || !m.InHistory() {
		return false
	}
	held := heldOrder{Order: order, Key: m.Message.Key, At: int64(m.Number)}
	if held.Origin = [ed25519.PublicKeySize]byte(m.Message.Origin()); !m.Flags.Copies().Has(format.Own) {
		held.Bytes = m.Bytes()
	}
	s.orders, s.lastOrder, s.ordersChanged = append(s.orders, held), max(s.lastOrder, m.Number), true
	return true
}

func (s *writer) bestOrders(bytes int64) []heldOrder {
	if len(s.orders) == 0 {
		return nil
	}
	return retention.BestOrders(s.orders, s.judge.Trusted(), s.clock().Unix(), bytes)
}

// keptOrders lists the orders that the folder has room for.
func (s *writer) keptOrders() []heldOrder {
	return s.bestOrders(s.steady.OrderBytes(s.ownBytes))
}

// ordersToFile lists those of a segment that are to outlive its log.
func (s *writer) ordersToFile(g *stock) (numbers []uint64) {
	if s.lastOrder < g.From {
		return nil
	}
	for _, h := range s.keptOrders() {
		if g.Has(uint64(h.At)) && h.Bytes > 0 {
			numbers = append(numbers, uint64(h.At))
		}
	}
	return numbers
}

// Orders implements inbox.Store.
func (s *Store) Orders(from inbox.Cursor) (keys, spent []message.Key, next inbox.Cursor) {
	if len(s.orders) == 0 || s.lastOrder < uint64(from) {
		return nil, nil, from
	}
	for _, h := range s.keptOrders() {
		switch {
		case h.At < int64(from) || !s.Holds(h.Key):
		case h.Spent:
			spent = append(spent, h.Key)
		default:
			keys = append(keys, h.Key)
		}
	}
	return keys, spent, inbox.Cursor(s.next)
}

// OrderPlaces returns the cursors of the best orders that are synced, but for those of an earlier format.
func (s *Store) OrderPlaces() (places []inbox.Cursor) {
	for _, h := range s.keptOrders() {
		if number := uint64(h.At); number >= s.head.Base && number < s.synced.next {
			places = append(places, inbox.Cursor(number))
		}
	}
	return places
}

// copiesOfOrder is the other shelves of the message in an order's file.
func (s *writer) copiesOfOrder(f segment.File) format.Shelves {
	for _, h := range s.orders {
		if f.Shelf == format.Order && uint64(h.At) == f.Extra {
			_, value := s.locate(h.Key)
			return value.Copies()
		}
	}
	return 0
}
