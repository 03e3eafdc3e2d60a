package tree

import "floodlight.example/floodlight/internal/mesh/link"

// The backbone is the links that many phones depend on. On shared air only those pass each message on at once.

// OnBackbone reports whether the node is the root, or has a link of the backbone.
func (t *Tree) OnBackbone() bool { return t.root || t.size >= backboneSize || t.Carries() }

// Backbone is its links at the node.
func (t *Tree) Backbone() link.Set {
	links := t.strands()
	for s := range t.children.All() {
		links.Put(s, links.Has(s) || t.neighbours[s].Size >= backboneSize)
	}
	if t.OnBackbone() {
		links |= link.Only(t.parent)
	}
	return links
}

// Down is the links to the node's children.
func (t *Tree) Down() link.Set { return t.children &^ link.Only(t.parent) }

// Adrift reports whether the node, or an ancestor near it, has lost its parent.
func (t *Tree) Adrift() bool { return t.adrift > 0 }

// AdriftPeers is the neighbours that say the same.
func (t *Tree) AdriftPeers() link.Set {
	return t.heard.Where(func(s link.Slot) bool { return t.neighbours[s].Adrift > 0 })
}
