package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A neighbour names each order once on a link, so a full node must not let it go while its disk is busy.
func TestOrderThatWaitsForABusyDiskIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		namedFirst bool
		backlog    int
	}{"named while it waits": {}, "named, and then pushed out": {true, 3000}, "pushed out, and then named": {false, 3000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, wifi)
			r.limit(1e6)
			from, order := r.link(wire.Child), r.message(message.SOS, 50)
			keys := []message.Key{order.Key}
			r.pour(from, r.history(8000))
			must(t, from.disk.Append(order))
			r.disk.Miss(keys)
			if r.disk.full = true; !r.disk.Outlook().TooOld(order.Key) {
				t.Fatal("it would keep the order anyway")
			}
			name := func() { from.tellKeys(wire.FlowOrders, keys) }
			if c.namedFirst {
				name()
			} else {
				from.out = wire.AppendMessage(from.out, wire.MaxAge, order.Raw)
			}
			r.run(time.Second / 2)
			for range c.backlog {
				from.out = wire.AppendMessage(from.out, wire.MaxAge, r.message(message.SOS, 8).Raw)
			}
			if r.run(time.Second / 2); !c.namedFirst {
				name()
			}
			r.run(time.Second / 2)
			r.disk.full, r.disk.losses = false, r.disk.losses+1
			if r.run(20 * time.Second); !r.disk.Has(order.Key) {
				t.Errorf("it has let the order go, and its status is %+v", r.status())
			}
		})
	}
}

// A newcomer fetches faster than its disk writes, so an order that its search has found may be pushed out of memory
// before the disk has even heard of it. By then the newcomer has no room left for a search to bring it again.
func TestOrderThatANewcomersDiskNeverSawIsFetchedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(1e6)
	order := r.message(message.SOS, 50)
	from := r.link(wire.Child, order)
	r.disk.full = true
	for range 6000 {
		m := r.message(message.SOS, 200)
		must(t, from.disk.Append(m))
	}
	from.tellKeys(wire.FlowOrders, []message.Key{order.Key})
	r.run(3 * time.Second)
	r.disk.full, r.disk.losses = false, r.disk.losses+1
	for range 200 {
		if r.run(100 * time.Millisecond); !r.disk.Has(order.Key) && !r.status().CatchingUp {
			t.Fatalf("at %v it lacks the order, and says that it is up to date", r.now)
		}
	}
	if !r.disk.Has(order.Key) {
		t.Errorf("it lacks the order, and its status is %+v", r.status())
	}
}

// One real node holds 2,000 notices, and its words are played to another, whose link brings 20 messages a second.
func TestTheBestOrderIsFetchedFirst(t *testing.T) {
	for name, listedFirst := range map[string]time.Duration{"named at once": step, "listed by a search first": time.Second / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holder, r := newRig(t, wifi), newRig(t, bluetooth)
			from, run := r.dripping()
			for range 2000 {
				m := r.message(message.SOS, 100)
				must(t, errors.Join(holder.disk.Append(m), from.disk.Append(m)))
				holder.disk.orders = append(holder.disk.orders, m.Key)
			}
			best := holder.disk.orders[0]
			r.run(listedFirst)
			asker := holder.link(wire.Child)
			asker.overhear = func(kind wire.Type, payload []byte) {
				if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowOrders {
					from.say(kind, payload)
				}
			}
			holder.run(time.Second)
			for !r.disk.Has(best) && r.now < 2*time.Minute {
				run(time.Second)
			}
			if came := r.status().Received; came > 500 {
				t.Errorf("it comes after about %d others", came)
			}
		})
	}
}

// namesOrders reports whether a real node names its standing order to a neighbour of some standing.
func namesOrders(t *testing.T, standing wire.Standing) (named bool) {
	r := newRig(t, wifi)
	order := r.message(message.SOS, 100)
	must(t, r.disk.Append(order))
	r.disk.orders = []message.Key{order.Key}
	to := r.link(wire.Child)
	to.say(wire.TypeStanding, wire.AppendStanding(nil, standing))
	to.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowOrders {
			keys, _ := wire.ParseKeys(payload[1:], nil)
			named = named || slices.Contains(keys, order.Key)
		}
	}
	r.run(5 * time.Second)
	return named
}

// The neighbour sends 20 messages a second, and names the order if a real node would.
func TestCatchUpBringsAStandingOrderBeforeOrdinaryCalls(t *testing.T) {
	t.Parallel()
	const calls = 2000
	ahead := func(names func(wire.Standing) bool) uint64 {
		r := newRig(t, wifi)
		from, run := r.dripping()
		var order message.Key
		for i := range calls + 1 {
			m := r.message(message.SOS, 100)
			if must(t, from.disk.Append(m)); i == calls/2 {
				order = m.Key
			}
		}
		if r.run(step); names(from.standing) {
			from.tellKeys(wire.FlowOrders, []message.Key{order})
		}
		for !r.disk.Has(order) {
			if run(time.Second); r.now > 5*time.Minute {
				t.Fatal("the order never comes")
			}
		}
		return r.status().Received - 1
	}
	if !namesOrders(t, wire.Standing{Flags: wire.Short}) {
		t.Fatal("not even a full phone is told of the order")
	}
	if first := ahead(func(wire.Standing) bool { return true }); first > calls/10 {
		t.Fatalf("even an order that is named comes after %d calls", first)
	}
	if first := ahead(func(s wire.Standing) bool { return namesOrders(t, s) }); first > calls/10 {
		t.Errorf("it comes after about %d calls", first)
	}
}
