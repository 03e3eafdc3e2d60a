package modeltest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// A body is a number in 8 bytes, one of these, and for a reply an id.
const (
	plain byte = iota
	order
	reply
)

const (
	sortAt     = 8
	leastBody  = sortAt + 1 + len(message.ID{})
	mostOrders = 6
)

func sortOf(body []byte) byte {
	if len(body) < leastBody { // as in an earlier release's folder
		return plain
	}
	return body[sortAt]
}

var desk = [ed25519.PublicKeySize]byte{'d', 'e', 's', 'k'}

type judge struct{}

func (judge) Trusted() retention.Offices { return retention.Offices{desk: "County"} }

func (judge) Order(body []byte) (retention.Order, bool) {
	return retention.Order{Topic: string(body[:min(sortAt, len(body))]), Seq: 1}, sortOf(body) == order
}

func (judge) About(body []byte) (id message.ID) {
	if sortOf(body) == reply {
		copy(id[:], body[sortAt+1:])
	}
	return id
}

func (judge) Pleads(body []byte) bool { return len(body)%2 == 0 }

// mesh is all that has ever been sent.
type mesh struct {
	sent     []*message.Message
	byKey    map[message.Key]*message.Message
	missed   map[message.Key]bool
	passed   map[message.Key]bool // own messages that a neighbour is known to have
	unsaved  []*message.Message   // sends that may be tried again
	orders   int
	tickets  uint64
	meanBody int
}

func name(m *message.Message) string {
	return fmt.Sprintf("<%06x/%x>", m.Key.Tag>>40, m.Key.Stamp)
}

func (l *life) isOwn(m *message.Message) bool { return l.own.Equal(m.Origin()) }

func (l *life) compose(origin []byte, kind message.Kind, at time.Time, bodyBytes int, head ...byte) *message.Message {
	raw := storetest.From(origin, storetest.Unsigned(uint64(len(l.byKey)), kind, uint32(at.Unix()), bodyBytes)).Raw
	rest := raw[len(raw)-ed25519.SignatureSize-bodyBytes+sortAt:]
	for i := copy(rest, head); i < len(rest); i++ {
		rest[i] = byte(i) | 1 // so that a hole of zeros shows
	}
	return l.parse(raw)
}

func (l *life) parse(raw []byte) *message.Message {
	m, err := message.Parse(raw)
	if err != nil {
		l.fail("%v", err)
	}
	l.byKey[m.Key] = m
	return m
}

func (l *life) bodyBytes() int { return leastBody + l.random.IntN(2*l.meanBody) }

// others makes up a message of another phone.
func (l *life) others(age time.Duration) (m *message.Message) {
	sender, kind, at := l.random.IntN(40), message.Kind(l.random.IntN(4)/3), time.Now().Add(-age)
	if l.wrongClocks && sender < 4 {
		at = at.Add([]time.Duration{-9e4, -1, 1, 9e4}[sender] * time.Hour)
	}
	origin := []byte{1, 1, 1, byte(sender)}
	switch draw := l.random.IntN(100); {
	case draw == 0 && l.orders < mostOrders:
		l.orders++
		m = l.compose(desk[:], kind, at, leastBody, order)
	case draw < 3 && len(l.saved) > 0:
		m = l.compose(origin, kind, at, l.bodyBytes(), append([]byte{reply}, pick(l, l.saved...).ID[:]...)...)
	case draw < 6 && len(l.sent) > 0:
		m = l.compose(origin, kind, at, l.bodyBytes(), append([]byte{reply}, pick(l, l.sent...).ID[:]...)...)
	case draw < 8 && len(l.sent) > 0:
		if m = pick(l, l.sent...); l.isOwn(m) {
			return m
		}
		raw := slices.Clone(m.Raw)
		raw[4] ^= byte(1 + l.random.IntN(7)) // a twin is signed at another time
		m = l.parse(raw)
	default:
		m = l.compose(origin, kind, at, l.bodyBytes(), plain)
	}
	l.sent = append(l.sent, m)
	return m
}

// offer does what a node does with a message from a neighbour, and reports whether it was refused.
func (l *life) offer(m *message.Message, late bool) (refused bool) {
	late = late || l.isOwn(m)
	outlook := l.store.Outlook()
	if l.store.Has(m.Key) || outlook.MayRepeat(m) && (late || !outlook.Senders.Doubts(retention.SentOf(m))) {
		return false
	}
	if l.noteReturn(m.Key); l.isOwn(m) {
		l.passed[m.Key] = true
	}
	if late {
		return l.append(l.keeper.AppendLate, m) != nil
	}
	return l.append(l.keeper.Append, m) != nil
}

func (l *life) append(write func(*message.Message) error, m *message.Message) error {
	l.follow(nil)
	err := write(m)
	if err == nil {
		l.follow(m)
	}
	return err
}

func (l *life) burst(next func() *message.Message, late bool) {
	group := 1 + l.random.IntN(20)
	for i := range 1 + l.random.IntN(pick(l, 4, 30, 120)) {
		if l.offer(next(), late); i%group == 0 {
			l.run(l.upTo(20 * time.Millisecond))
		}
		if l.disk.off() {
			return
		}
	}
}

func (l *life) hearLive() { l.burst(func() *message.Message { return l.others(0) }, false) }

func (l *life) hearLate() {
	l.burst(func() *message.Message { return l.others(l.upTo(time.Hour)) }, true)
}

func (l *life) hearAgain() {
	if len(l.sent) > 0 {
		l.burst(func() *message.Message { return pick(l, l.sent...) }, l.oneIn(2))
	}
}

// miss has the node do without some messages, of which a few may come later.
func (l *life) miss() {
	keys := []message.Key{l.others(time.Minute).Key, l.others(time.Hour).Key, pick(l, l.sent...).Key}
	for range l.random.IntN(pick(l, 10, 600)) {
		keys = append(keys, message.NewKey(message.Status, uint32(time.Now().Add(-l.upTo(time.Hour)).Unix()), l.random.Uint64()))
	}
	for _, key := range keys {
		l.missed[key] = true
	}
	l.store.Miss(keys)
}

func (l *life) sendAny() {
	if len(l.unsaved) > 0 && l.oneIn(2) {
		m := l.unsaved[len(l.unsaved)-1]
		l.unsaved = l.unsaved[:len(l.unsaved)-1]
		_ = l.send(m)
		return
	}
	for range pick(l, 1, 1, 1, 8) {
		if !l.disk.off() {
			_ = l.send(l.compose(l.own, pick(l, message.Status, message.SOS), l.clock(), l.bodyBytes(), plain))
		}
	}
}

// send saves a keyed message, and checks any refusal.
func (l *life) send(m *message.Message) error {
	since := time.Now().Add(-time.Second) // the store tries a disk that has failed once a second
	if l.syncing {                        // and a sync that has failed already takes this with it
		since = l.syncBegan.Add(-time.Second)
	}
	if m.Kind() == message.SOS {
		l.insistedAt = time.Now()
	}
	err := l.withRoom(func() (err error) {
		var found *message.Message // by a retry, which only waits for a sync
		if err = l.store.Try(func() { found = l.store.Find(m.ID) }); err == nil && found == nil {
			err = l.append(l.keeper.Append, m)
		}
		if err != nil {
			return err
		}
		l.tickets++
		if l.keeper.Await(l.tickets, m); l.oneIn(3) {
			l.offer(l.others(0), false)
		}
		if !l.await("a send", func() (is bool) { err, is = l.answers[l.tickets]; return is }) {
			return memfs.ErrPowerCut
		}
		return err
	})
	if err == nil {
		l.sent = append(l.sent, m)
		return nil
	}
	l.note("the send of %s fails: %v", name(m), err)
	sound := false
	l.disk.set(func() { sound = !l.disk.ended && l.disk.failedAt.Before(since) })
	if hangs := time.Until(l.disk.hungUntil); sound && hangs > 0 && errors.Is(err, inbox.ErrUnreadable) && l.store.JustUnreadable() {
		if l.run(hangs); !l.disk.off() { // as a node waits, and tries again
			return l.send(m)
		}
		sound = false
	}
	if l.unsaved = append(l.unsaved, m); sound && m.Kind() == message.SOS {
		l.checkRefusal(err)
	} else if m.Kind() == message.SOS && !l.disk.off() {
		l.excuse(refusedOnAFailingDisk)
	}
	return err
}

func (l *life) pass() {
	if len(l.saved) > 0 {
		key := pick(l, l.saved...).Key
		l.passed[key] = true
		l.keeper.SetPassed([]message.Key{key})
	}
}
