package node_test

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// reading lets a disk's reads fail, at first briefly, and then so that it no longer serves.
type reading struct{ unreadable, unserving, cutShort bool }

func (d *faultyDisk) read(m *message.Message) *message.Message {
	if m != nil && d.unreadable {
		d.cutShort = true
		return nil
	}
	return m
}

func (d *faultyDisk) Get(key message.Key) *message.Message { return d.read(d.Disk.Get(key)) }
func (d *faultyDisk) Find(id message.ID) *message.Message  { return d.read(d.Disk.Find(id)) }
func (d *faultyDisk) Serves(key message.Key) bool          { return !d.unserving && d.Holds(key) }

func (d *faultyDisk) Try(reads func()) error {
	d.cutShort = false
	if reads(); d.cutShort {
		return inbox.ErrUnreadable
	}
	return nil
}

// askedForUnreadable returns a node, and a neighbour that has asked it for some messages which it cannot read.
func askedForUnreadable(t *testing.T) (r *rig, p *puppet, count int) {
	r = newRig(t, wifi)
	var keys []message.Key
	for _, m := range r.messages(100) {
		must(t, r.disk.Append(m))
		keys = append(keys, m.Key)
	}
	r.disk.unreadable = true
	p = r.link(0)
	r.run(time.Second)
	p.say(wire.TypeWant, wire.AppendKeys(nil, keys))
	return r, p, len(keys)
}

func TestMessagesThatCannotBeReadForAMomentAreSentAfterIt(t *testing.T) {
	r, p, count := askedForUnreadable(t)
	r.run(3 * time.Second)
	r.disk.unreadable = false
	if r.run(time.Second); p.held() != count || len(p.gone) > 0 || p.closed {
		t.Errorf("the neighbour has %d of %d, and was told that %d are gone", p.held(), count, len(p.gone))
	}
}

func TestNeighbourThatWasToldOfNoBodyFindsItOnceItCanBeRead(t *testing.T) {
	r, p, _ := askedForUnreadable(t)
	r.run(3 * time.Second)
	r.disk.unserving = true
	if r.run(10 * time.Second); len(p.gone) == 0 || p.standing.Flags != wire.Short {
		t.Fatalf("it was told that %d are gone, and %+v, so it will not call for them", len(p.gone), p.standing)
	}
	r.disk.reading = reading{}
	var echo wire.Echo
	onFlow(p, wire.FlowEcho, wire.ParseEcho, func(e wire.Echo) { echo = e })
	p.say(wire.TypeFlow, wire.AppendCall(nil, wire.Call{Spans: everything, Sample: p.gone[:1]}))
	if r.run(time.Second); len(echo.Sources) != 1 || echo.Sources[0].Hits != 1 {
		t.Errorf("the echo is %+v", echo)
	}
}

func TestRetryThatCannotBeReadMakesNoTwin(t *testing.T) {
	for _, kind := range []message.Kind{message.SOS, message.Status} {
		r := newRig(t, wifi)
		must(t, r.sendLarge(kind, "key"))
		r.run(time.Second)
		r.disk.unreadable = true
		if err := r.sendLarge(kind, "key"); !errors.Is(err, inbox.ErrUnreadable) {
			t.Errorf("the retry gets %v", err)
		}
		must(t, r.sendLarge(kind, "another"))
	}
}
