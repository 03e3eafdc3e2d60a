package floodlight

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/mesh/node"
)

// Find returns the message with an id. It reports false if the node does not have it, or cannot read it now.
func (n *Node) Find(id ID) (found Message, held bool) {
	_ = n.call(func() error {
		return n.store.Try(func() {
			if m, _ := n.store.FindSent(id); m != nil {
				found, held = export(m), true
			}
		})
	})
	return found, held
}

// Repeats reports whether a Send would be the retry of a message that Find gives.
func (n *Node) Repeats(kind Kind, body []byte, idempotencyKey string) (held bool) {
	request := node.SendRequest{Kind: kind, Body: body, IdempotencyKey: idempotencyKey}
	_ = n.call(func() error {
		signers := append([]ed25519.PrivateKey{n.store.Identity()}, n.store.FormerIdentities()...)
		return n.store.Try(func() {
			held = slices.ContainsFunc(signers, func(signer ed25519.PrivateKey) bool {
				found, _ := n.findRetried(signer, request)
				return found
			})
		})
	})
	return held
}
