package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/storetest"
)

// repliesTo takes bodies of an order's length for replies to one call.
type repliesTo struct {
	noOrders
	call message.ID
}

func (r repliesTo) About(body []byte) (id message.ID) {
	if len(body) == orderBytes {
		return r.call
	}
	return id
}

func TestAReplyThatCameAgainStaysAwayFromItsOldPlaceOnceItsIDIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, call, reply := flooded(), ownSOS(0, 1)[0], storetest.Unsigned(1e6, message.Status, floodStart, orderBytes)
		others := slices.DeleteFunc(flood(8000, 200, 100), isOwn)
		start := func() *phone {
			s, err := OpenFolder(folder, Options{MaxBytes: 200 << 10, Orders: repliesTo{call: call.ID}, Clock: func() time.Time { return time.Unix(floodStart, 0) }})
			must(t, err)
			return newPhone(t, s)
		}
		place := func(s *Store) inbox.Cursor {
			entries, _ := s.History(0, 1<<20)
			if at := slices.IndexFunc(entries, func(e Entry) bool { return e.Message.ID == reply.ID }); at >= 0 {
				return entries[at].At
			}
			return 0
		}
		// The copies of the SOS around them keep their numbers in the segment.
		amid := []*message.Message{storetest.Unsigned(2e6, message.SOS, floodStart, 50), call, reply, storetest.Unsigned(2e6+1, message.SOS, floodStart, 50)}
		p := start()
		p.endure(slices.Concat(others[:30], amid, others[30:60]), 7)
		first := place(p.store)
		must(t, p.store.Close())

		sound, own := folder.Copy(), filesOn(folder, format.Own)
		for _, shelf := range []format.Shelf{format.Own, format.Spare, format.Log, format.Keys} {
			for _, name := range filesOn(folder, shelf) {
				folder.Delete(name)
			}
		}
		p = start()
		p.receiveUnread([]*message.Message{reply})
		must(t, p.store.Close())
		for _, name := range own {
			folder.Put(name, sound.Bytes(name))
		}
		if p = start(); place(p.store) <= first {
			t.Fatalf("the reply was at %d, and has come again at %d", first, place(p.store))
		}
		if p.relay(others[60:]); place(p.store) == first {
			t.Error("the reply is back at its old place")
		}
	})
}
