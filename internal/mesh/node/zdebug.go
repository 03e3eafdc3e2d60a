package node

import (
	"fmt"
	"time"
	"floodlight.example/floodlight/radio"
)

func (n *Node) Debug(now time.Duration, who func(radio.Addr) int) string {
	b := &n.base
	p := b.Tree.Place(now)
	s := fmt.Sprintf("root=%04x/%d d=%d sz=%d rate=%.0f use=%.2f miss=%d pr=%d mp=%.1f nar=%d", p.Beacon.Root>>16, b.Tree.Phones(), p.Beacon.Distance, p.Size, b.Queue.Rate(), b.Medium.Use(), b.Puller.Missing(), n.admission.Pressure(), b.Tree.MeshPressure().Seconds(), b.Tree.Narrowest())
	for i, f := range []bool{p.Root, p.Orphan, p.Beacon.Flags&2 != 0 && false, n.presence.Returning(), n.flow.Pulling(), n.flow.SOSOnly(), b.Medium.Crowding()>0.05} {
		if f {
			s += " " + []string{"ROOT", "ORPH", "", "RET", "PULL", "SOSONLY", "CROWD"}[i]
		}
	}
	s += " |"
	for l := range b.Up().All() {
		a, _ := b.Views.Peer(l)
		s += fmt.Sprintf(" %d", who(a))
		for i, f := range []bool{l == b.Tree.Parent(), l != b.Tree.Parent() && b.Tree.Branches().Has(l), n.broadcast.Eager().Has(l) && !b.Tree.Branches().Has(l), b.Tree.Bridges().Has(l), p.Silent.Has(l), !n.catchUp.CaughtUp().Has(l)} {
			if f {
				s += "PcgB!~"[i : i+1]
			}
		}
		if q, o := b.Queue.Queued(l), b.Puller.Outstanding(l); q+o > 0 {
			s += fmt.Sprintf("(q%d,o%d)", q, o)
		}
	}
	return s + " | " + b.Views.Debug(who) + n.admission.Debug()
}
