package streams

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/whereabouts"
	"floodlight.example/floodlight/radio"
)

const (
	keyFile = "radio.key"
	// lastingFile has a secret, and then the place at which that was made.
	lastingFile = "radio.key.meet"
	keyBytes    = 32
)

// Key names a public key, by enough of its hash that nobody can make another with that name. An address is too short for that.
type Key [16]byte

func keyOf(public []byte) Key {
	sum := sha256.Sum256(public)
	return Key(sum[:])
}

// Addr is the address that the key's holder may use.
func (k Key) Addr() radio.Addr { return max(radio.Addr(binary.BigEndian.Uint64(k[:])), 1) }

func addrOf(public []byte) radio.Addr { return keyOf(public).Addr() }

// Key is the radio's own.
func (c *Core[E]) Key() Key { return keyOf(c.key.Public) }

// Expel ends the links to keys that Config.Admits no longer does.
func (c *Core[E]) Expel() {
	c.emit(func() {
		for _, l := range c.links {
			if l.conn != nil && !c.cfg.Admits(l.key) {
				l.fail()
			}
		}
	})
}

// loadKey replaces a key that is missing, or that a crash cut short. That costs only a new radio
// address: messages are signed with another key. A copy of the folder gets an address of its own.
func loadKey(dir string) (noise.DHKey, error) {
	path := filepath.Join(dir, keyFile)
	secret, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(secret) != keyBytes {
		secret = make([]byte, keyBytes)
		rand.Read(secret)
		err = writeKey(path, secret)
	}
	if err != nil {
		return noise.DHKey{}, err
	}
	// A folder restored from a copy may have lost its modes. A disk that has no modes refuses this.
	_ = os.Chmod(path, 0o600)
	return pairOf(whereabouts.Bind(secret, dir))
}

// loadLastingKey gives a key that outlasts a boot, so that others can list it. A folder that is plainly a copy gets another.
func loadLastingKey(dir string) (noise.DHKey, error) {
	var stored struct {
		Secret [keyBytes]byte
		Place  whereabouts.Place
	}
	path := filepath.Join(dir, lastingFile)
	raw, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return noise.DHKey{}, err
	}
	if _, err := binary.Decode(raw, binary.BigEndian, &stored); err == nil && stored.Place.Same(whereabouts.Of(dir)) {
		_ = os.Chmod(path, 0o600) // as in loadKey
		return pairOf(stored.Secret[:])
	}
	if err := vfs.MakeDir(dir); err != nil { // its place includes the folder itself
		return noise.DHKey{}, err
	}
	rand.Read(stored.Secret[:])
	stored.Place = whereabouts.Of(dir)
	if raw, err = binary.Append(nil, binary.BigEndian, stored); err == nil {
		err = writeKey(path, raw)
	}
	if err != nil {
		return noise.DHKey{}, err
	}
	return pairOf(stored.Secret[:])
}

func pairOf(secret []byte) (noise.DHKey, error) {
	key, err := ecdh.X25519().NewPrivateKey(secret)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: secret, Public: key.PublicKey().Bytes()}, nil
}

func writeKey(path string, secret []byte) error {
	if err := vfs.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(secret)
	return errors.Join(err, file.Sync(), file.Close())
}
