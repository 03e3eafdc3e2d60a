package floodlight

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
)

// Secret derives 32 bytes from the private half of one of the node's identities, present or former, for an application
// to make keys of its own from. A backup restores it, and it tells nothing of the identity.
func (n *Node) Secret(identity ed25519.PublicKey) (secret [32]byte, own bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return secret, false
	}
	for _, key := range append([]ed25519.PrivateKey{n.store.Identity()}, n.store.FormerIdentities()...) {
		if identity.Equal(key.Public()) {
			derived, _ := hkdf.Key(sha256.New, key.Seed(), nil, "floodlight secret", len(secret)) // it fails only for a far greater length
			return [32]byte(derived), true
		}
	}
	return secret, false
}
