package message

import (
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Half of the time of a catch-up goes on signatures, and that half needs nothing of the node. So other threads
// check the later messages of a long stretch, while the node's own takes in the earlier ones.

// minAhead is the fewest messages for which that is worth waking a thread, and aheadTogether the size of a group.
const minAhead, aheadTogether = 48, 20

// group is some expected messages that are checked in one equation, by whoever gets to them first.
type group struct {
	once     sync.Once
	taken    atomic.Bool
	messages []expectation
	good     bool
}

var verifiers = sync.Pool{New: func() any { return new(voi.BatchVerifier) }}

// check returns when the group has been checked.
func (g *group) check() (good bool) {
	g.taken.Store(true)
	g.once.Do(func() {
		verifier, _ := verifiers.Get().(*voi.BatchVerifier)
		defer verifiers.Put(verifier)
		verifier.Reset()
		for _, e := range g.messages {
			verifier.Add(voi.PublicKey(e.m.Origin()), e.sum.signed(e.m.Raw), e.m.signature())
		}
		g.good = verifier.VerifyBatchOnly(rand.Reader)
	})
	return g.good
}

// checkAhead has other threads check the expected messages, if there are many. The first few are left to the
// node, which would otherwise only wait.
func (b *Batch) checkAhead() {
	const leftToNode = aheadTogether / 2
	if b.Helpers == nil || len(b.expected) < minAhead {
		return
	}
	var wanted []int
	for i, e := range b.expected {
		if e.wanted {
			wanted = append(wanted, i)
		}
	}
	if len(wanted) < minAhead {
		return
	}
	helpers := b.Helpers()
	if helpers <= 0 {
		return
	}
	var groups []*group
	for some := range slices.Chunk(wanted[leftToNode:], aheadTogether) {
		g := new(group)
		for _, i := range some {
			g.messages, b.expected[i].group = append(g.messages, b.expected[i]), g
		}
		groups = append(groups, g)
	}
	for range min(helpers, len(groups)) {
		go func() {
			for _, g := range groups {
				if !g.taken.Swap(true) {
					g.check()
				}
			}
		}()
	}
}
