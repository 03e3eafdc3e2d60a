package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
)

// newGateway is a slow node that has begun to fetch history, and has a slower child. With no exits, that has no other way in.
func newGateway(t *testing.T, history int, exits uint32) (r *rig, source, child *puppet) {
	r = newRig(t, phoneBluetooth)
	child = r.slowLink(wire.Child | wire.CaughtUp)
	child.amend = func(a *wire.Advert) { a.Period, a.Exits = 4, exits }
	r.crawl(5 * time.Second)
	child.bytesPerSecond /= 4
	return r, r.slowLink(wire.CaughtUp, r.messages(history)...), child
}

// trickle is crawl, where a neighbour sends one of the messages that were asked of it at each interval.
func (r *rig) trickle(from *puppet, interval time.Duration) (run func(period time.Duration)) {
	var asked [][]byte
	from.withholds, from.overhear = true, func(t wire.Type, payload []byte) {
		if t == wire.TypeWant {
			keys, err := wire.ParseKeys(payload, nil)
			must(r.t, err)
			for _, key := range keys {
				asked = append(asked, from.disk.Get(key).Raw)
			}
		}
	}
	return func(period time.Duration) {
		for end := r.now + period; r.now < end; r.crawl(interval) {
			if len(asked) > 0 {
				from.out, asked = wire.AppendMessage(from.out, wire.MaxAge, asked[0]), asked[1:]
			}
		}
	}
}

func TestSlowRadioFetchesSlowlyWhileItsBridgeIsBehind(t *testing.T) {
	const history = 1000
	for exits, bridge := range []bool{true, false} {
		r, source, child := newGateway(t, history, uint32(exits))
		run := r.trickle(source, 20*time.Millisecond)
		run(10 * time.Second)
		if credit := source.heard.Credit; bridge != (credit != 0 && wire.DecodeRate(credit) < phoneBluetooth/8/3) {
			t.Errorf("bridge %t: it grants a credit of %d", bridge, credit)
		}
		if run(time.Minute); child.held() != history || source.heard.Credit != 0 {
			t.Errorf("bridge %t: in the end the child has %d messages, and the credit is %d", bridge, child.held(), source.heard.Credit)
		}
	}
}

func TestSlowRadioPushesAllItsBacklogOnlyOverABridge(t *testing.T) {
	const history = 200
	for exits, bridge := range []bool{true, false} {
		r, source, child := newGateway(t, history, uint32(exits))
		child.deaf = true
		if r.trickle(source, 20*time.Millisecond)(30 * time.Second); bridge != (child.held() == history) {
			t.Errorf("bridge %t: %d of %d were pushed", bridge, child.held(), history)
		}
	}
}
