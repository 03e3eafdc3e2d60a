package store

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// byEffect is byRole, with a segment.Effect and a device of one byte after the id.
type byEffect struct{ byRole }

const effectAt = roleAt + 1 + len(message.ID{})

func (byEffect) Effect(body []byte) (segment.Effect, string) {
	return segment.Effect(body[effectAt]), string(body[effectAt+1 : effectAt+2])
}

var callerKey, strangerKey = [ed25519.PublicKeySize]byte{4}, [ed25519.PublicKeySize]byte{5}

type saying struct {
	key    [ed25519.PublicKeySize]byte
	effect segment.Effect
	device byte
}

func (s saying) on(call message.ID, number int, sent uint32) *message.Message {
	const bodyBytes = 60
	role := segment.Reply
	if call == (message.ID{}) {
		role = segment.First
	}
	raw := wordOn(call, role, number, sent, bodyBytes).Raw
	copy(raw[len(raw)-ed25519.SignatureSize-bodyBytes+effectAt:], []byte{byte(s.effect), s.device})
	m, _ := message.Parse(raw)
	return storetest.From(s.key[:], m)
}

func openWithEffects(t *testing.T, folder *memfs.Folder) *Store {
	s, err := OpenFolder(folder, Options{MaxBytes: 400 << 10, Orders: byEffect{}, Clock: func() time.Time { return time.Unix(floodStart, 0) }})
	must(t, err)
	return s
}

// pushOut brings newer calls until a message has gone, and returns those.
func (p *phone) pushOut(t *testing.T, m *message.Message) (all []*message.Message) {
	for i := 1000; p.store.Holds(m.Key); i++ {
		if all = append(all, saying{key: strangerKey}.on(message.ID{}, i, floodStart)); i == 10000 {
			t.Fatal("it never went")
		}
		if p.storeAll(all[len(all)-1:], false); !p.store.Holds(all[len(all)-1].Key) {
			t.Fatal("a new call was refused")
		}
	}
	return all
}

func TestACallThatComesAfterItsEndHasGoneIsGivenUpToo(t *testing.T) {
	t.Parallel()
	cancel, closed := saying{callerKey, segment.Cancels, 0}, saying{deskKey, segment.Closes, 0}
	revival := saying{strangerKey, segment.Revives, 0}
	for _, c := range []struct {
		name        string
		gone, since []saying
		live, kept  bool
	}{
		{name: "her cancel", gone: []saying{cancel}},
		{name: "a trusted close", gone: []saying{closed}},
		{name: "a close, and a stranger who turns back", gone: []saying{closed, {strangerKey, segment.Retracts, 0}}},
		{name: "a stranger's cancel", gone: []saying{{strangerKey, segment.Cancels, 0}}, kept: true},
		{name: "another device's cancel", gone: []saying{{callerKey, segment.Cancels, 1}}, kept: true},
		{name: "a stranger's close", gone: []saying{{strangerKey, segment.Closes, 0}}, kept: true},
		{name: "a reply", gone: []saying{{deskKey, segment.NoEffect, 0}}, kept: true},
		{name: "a close that was taken back", gone: []saying{closed, {deskKey, segment.Retracts, 0}}, kept: true},
		{name: "an update that has gone too", gone: []saying{cancel, revival}, kept: true},
		{name: "an update that has just come", gone: []saying{closed}, since: []saying{revival}, kept: true},
		{name: "a call that is live", gone: []saying{cancel}, live: true, kept: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			p, plea := newPhone(t, openWithEffects(t, flooded())), saying{key: callerKey}.on(message.ID{}, 0, floodStart-1000)
			var words []*message.Message
			for i, s := range slices.Concat(c.gone, c.since) {
				words = append(words, s.on(plea.ID, 1+i, floodStart-900))
			}
			p.storeAll(words[:len(c.gone)], true)
			p.pushOut(t, words[0])
			p.storeAll(append(words[len(c.gone):], plea), !c.live)
			if p.store.Holds(plea.Key) != c.kept || !p.store.Has(plea.Key) {
				t.Errorf("it holds the call: %v; it has had it: %v", p.store.Holds(plea.Key), p.store.Has(plea.Key))
			}
		})
	}
}

func TestACallThatWasGivenUpAsItCameIsKnownAfterARestart(t *testing.T) {
	t.Parallel()
	folder, plea := flooded(), saying{key: callerKey}.on(message.ID{}, 0, floodStart-1000)
	p, end := newPhone(t, openWithEffects(t, folder)), saying{callerKey, segment.Cancels, 0}.on(plea.ID, 1, floodStart-900)
	p.storeAll([]*message.Message{end}, true)
	arrivals := append([]*message.Message{end}, p.pushOut(t, end)...)
	p.store.Miss([]message.Key{plea.Key})
	p.storeAll([]*message.Message{plea}, true)
	killed := folder.Copy()
	must(t, p.store.Close())
	for _, from := range []*memfs.Folder{killed, folder.Copy()} {
		s := openWithEffects(t, from)
		checkHistory(t, s, arrivals)
		if checkKnown(t, s, append(keysOf(arrivals), plea.Key)); !s.Has(plea.Key) || s.Get(plea.Key) != nil || s.Find(plea.ID) != nil {
			t.Errorf("it has had the call: %v; it gives it: %v", s.Has(plea.Key), s.Get(plea.Key) != nil)
		}
	}
}
