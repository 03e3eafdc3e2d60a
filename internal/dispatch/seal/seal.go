// Package seal encrypts to a public key. It is crypto/hpke in its base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
package seal

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
)

// Overhead is how much longer a box is than what it holds.
const Overhead = 48

// Secret is what a pair of keys is derived from.
type Secret [32]byte

// Public is the key that boxes are sealed to.
type Public [32]byte

var kem = hpke.DHKEM(ecdh.X25519())

// New draws a secret.
func New() (s Secret) {
	_, _ = rand.Read(s[:]) // which never fails
	return s
}

// For derives a secret that tells nothing of this one, or of those for other purposes.
func (s Secret) For(purpose string) Secret {
	derived, _ := hkdf.Expand(sha256.New, s[:], "floodlight "+purpose, len(s)) // it fails only for a far greater length
	return Secret(derived)
}

// Key opens boxes.
type Key struct {
	Secret  Secret
	Public  Public
	private hpke.PrivateKey
}

// Key works out the pair.
func (s Secret) Key() Key {
	private, _ := kem.DeriveKeyPair(s[:]) // with X25519, every secret gives one
	return Key{s, Public(private.PublicKey().Bytes()), private}
}

// Tag names the key in a list.
func (p Public) Tag() uint64 {
	sum := sha256.Sum256(p[:])
	return binary.BigEndian.Uint64(sum[:])
}

// Seal makes a box that opens only for the same purpose. It fails for the few keys that nobody can have.
func (p Public) Seal(purpose string, plain []byte) ([]byte, error) {
	key, err := kem.NewPublicKey(p[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte("floodlight "+purpose), plain)
}

// Open reports false if the box is for another key or purpose, or has been changed.
func (k Key) Open(purpose string, box []byte) ([]byte, bool) {
	plain, err := hpke.Open(k.private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte("floodlight "+purpose), box)
	return plain, err == nil
}
