package core
import ("time";"floodlight.example/floodlight/internal/knob";"floodlight.example/floodlight/internal/link";"floodlight.example/floodlight/internal/message";"floodlight.example/floodlight/internal/fifo")
var (
 kSticky = knob.S("sticky", 0)
 kSeed = knob.F("seed", 0)
 kMin = knob.S("min", 1)
 kMax = knob.S("max", 6)
 kSOS = knob.B("sos", 0)
 kOld = knob.B("old", 0)
 kAny = knob.B("any", 0)
 kHurry = knob.B("hurry", 0)
 kBusy = knob.S("busy", 0.5)
)
type deferred struct { key message.Key; to link.Set; at time.Duration; fresh bool }
type seeding struct { later fifo.Queue[deferred]; sole link.Set; nextSeed int }

func (n *Node) reviewSole() {
	n.sole = n.tree.Bridges()
	for s := range n.views.Up().All() {
		l := &n.links[s]
		if _, since := n.views.Peer(s); n.sole.Has(s) && n.now > since+2*time.Second { l.soleUntil = n.now + kSticky }
		if n.now < l.soleUntil { n.sole.Put(s, true) }
	}
}
func (n *Node) queuedAll() (q int) {
	for s := range n.views.Up().All() { q += n.scheduler.Queued(s) }
	return
}
func (n *Node) seed(m *message.Message, fresh bool, from link.Slot, lacking link.Set) link.Set {
	if kSeed == 0 || n.deep() || !kAny && from != link.None && !n.sole.Has(from) || m.Kind() == message.SOS && !kSOS || !fresh && !kOld { return 0 }
	if !n.swamped && n.backlog < kBusy && n.airtime(n.queuedAll()*len(m.Raw)) < kBusy { return 0 }
	rest := lacking &^ n.sole
	for range int(kSeed) {
		if rest == 0 { return 0 }
		n.nextSeed++
		i := n.nextSeed % rest.Len()
		for s := range rest.All() { if i == 0 { rest.Put(s, false); break }; i-- }
	}
	if rest != 0 { n.later.Push(deferred{m.Key, rest, n.now, fresh}); n.tickSoon() }
	return rest
}
func (n *Node) releaseSeeds() {
	busy := n.queuedAll() > 0
	for s := range n.sole.All() { busy = busy || n.puller.Outstanding(s) > 1 }
	for n.later.Len() > 0 {
		d := *n.later.At(0)
		if n.now < d.at+kMin || busy && n.now < d.at+kMax { break }
		n.later.Pop()
		if to := d.to & n.views.Up(); to != 0 { n.announceLater(d.key, d.fresh, to) }
	}
}
