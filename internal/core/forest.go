package core

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
)

const maxTrees = 8

// The experiment's settings, from the environment.
var (
	trees = 1 // TREES
	// backlogOn (BACKLOG) is the tree for old messages: "first", "apart" for a last tree that carries
	// nothing else and avoids the first's trunk, or "hash" to share them among all.
	backlogOn = "first"
	// placed (PLACED) puts the roots along the first tree's spine. Otherwise they fall where the election leaves them.
	placed = true
)

func init() {
	read := func(name string, into ...any) {
		if text := os.Getenv(name); text != "" {
			if _, err := fmt.Sscan(text, into...); err != nil {
				panic(name + ": " + err.Error())
			}
		}
	}
	tolls := &tree.ChildTolls
	read("TREES", &trees)
	read("BACKLOG", &backlogOn)
	read("TOLLS", &tolls[0], &tolls[1], &tolls[2], &tolls[3], &tolls[4])
	read("PLACED", &placed)
	read("AVOID", &tree.AvoidToll)
	read("PACE", &schedule.PaceShare)
}

// forest is the node's trees. The first is also membership's.
type forest struct {
	trees    []*tree.Tree
	orders   [maxTrees][]link.Slot
	eagerAll link.Set // links that are eager in every tree for fresh messages
	carried  [maxTrees]float64
}

func freshTrees() int {
	if backlogOn == "apart" {
		return trees - 1
	}
	return trees
}

func (n *Node) plant(slots int, random *rand.Rand) {
	n.trees = []*tree.Tree{n.tree}
	for range trees - 1 {
		n.trees = append(n.trees, tree.New(n.now, n.cfg.Limits.Addr, slots, random))
	}
	if n.tree.Sides = n.trees[1:]; backlogOn == "apart" {
		n.trees[trees-1].Avoid = n.tree
	}
}

func (n *Node) eagerIn(k uint8) link.Set {
	if k == 0 {
		return n.eager
	}
	return n.trees[k].Eager()
}

// eagerFor is the links that would have pushed any message of this age.
func (n *Node) eagerFor(fresh bool) link.Set {
	if fresh || backlogOn == "hash" {
		return n.eagerAll
	}
	return n.eagerIn(oldTree(message.Key{}))
}

// oldTree depends on the key alone, because a returning phone hands its messages in at several links.
func oldTree(key message.Key) uint8 {
	switch backlogOn {
	case "apart":
		return uint8(trees - 1)
	case "hash":
		return uint8(key.Tag % uint64(trees))
	}
	return 0
}

func (n *Node) nearestTree() (best uint8) {
	least, _ := n.tree.Near(n.now)
	for k, t := range n.trees[:freshTrees()] {
		if distance, ok := t.Near(n.now); ok && distance < least {
			best, least = uint8(k), distance
		}
	}
	return best
}

func (n *Node) nominate() {
	if !placed {
		return
	}
	for i, side := range n.tree.Sides {
		if side.Avoid != nil {
			n.tree.Nominate(n.now, side, 0, 1)
		} else {
			n.tree.Nominate(n.now, side, uint32(i), uint32(freshTrees()-1))
		}
		n.changed = n.changed || side.Owed() != 0
	}
}

func (n *Node) treesDue() time.Duration {
	due := link.Never
	for _, t := range n.trees {
		due = min(due, t.Due())
	}
	return due
}

// copies is the number of tree links that a message crosses at this node, on average over recent traffic.
func (n *Node) copies() float64 {
	var sum, weights float64
	for k, t := range n.trees {
		weight := n.carried[k] + 1
		sum, weights = sum+weight*float64(t.Branches().Len()), weights+weight
		n.carried[k] *= 0.85
	}
	return sum / weights
}

func (n *Node) branches() (all link.Set) {
	for _, t := range n.trees {
		all |= t.Branches()
	}
	return all
}

func (n *Node) settleSides(load tree.Load) {
	for i, side := range n.tree.Sides {
		side.SetLoad(n.now, tree.Load{Toll: load.Toll, Strained: load.Strained})
		for s := range side.Owed().All() {
			advert := side.Advert(s)
			var buffer [64]byte
			n.scheduler.Control(s, wire.TypeSideAdvert, wire.AppendAdvert(append(buffer[:0], byte(i+1)), &advert))
		}
	}
}

// onSide takes an advert or a message that begins with the index of its tree.
func (n *Node) onSide(s link.Slot, t wire.Type, payload []byte) error {
	if len(payload) == 0 || int(payload[0]) >= trees {
		return wire.ErrMalformed
	}
	if t == wire.TypeSideMessage {
		return n.onMessage(s, payload[0], payload[1:])
	}
	advert, err := wire.ParseAdvert(payload[1:])
	if err == nil {
		n.trees[payload[0]].Heard(n.now, s, &advert, n.typicalTrip)
		n.reshape()
	}
	return err
}
