package floodlight

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/mesh/node"
)

// Find returns the message with an id, and whether this very folder sent it. One that cannot be read now is not held.
func (n *Node) Find(id ID) (found Message, sentHere, held bool) {
	_ = n.call(func() error {
		return n.store.Try(func() {
			if m, here := n.store.FindSent(id); m != nil {
				found, sentHere, held = export(m), here, true
			}
		})
	})
	return found, sentHere, held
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
