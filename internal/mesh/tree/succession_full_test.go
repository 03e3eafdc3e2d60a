//go:build full

package tree_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
)

// One slow radio may be the root of a large, fast cluster.
func TestSideLanesSpanAfterASuccession(t *testing.T) {
	m := strip(t, 1600, 1)
	var root *phone
	for _, p := range m.phones {
		if p.SetLoad(m.now, tree.Load{Strained: true}); m.parent(p) == nil {
			root = p
		}
	}
	m.run(5 * time.Second)
	m.phones = append(m.phones, &phone{number: 1600})
	m.boot(1600)
	m.link(root.number, 1600, step)
	m.run(3 * time.Second)
	m.lose(m.end(root.number, 1600))
	m.phones = m.phones[:1600]
	far := root.ends[root.NameSuccessor()].far
	far.at.Succeed(m.now, far.slot)
	m.run(time.Minute)
	m.wantLanesToSpan()
}
