package store

import (
	"crypto/ed25519"

	"floodlight.example/floodlight/internal/store/identity"
)

// Identity is that of identity.Keys.
func (s *Store) Identity() ed25519.PrivateKey { return s.identities.Identity() }

// FormerIdentities is that of identity.Keys.
func (s *Store) FormerIdentities() []ed25519.PrivateKey { return s.identities.FormerIdentities() }

// SucceededIdentities is that of identity.Keys.
func (s *Store) SucceededIdentities() []ed25519.PublicKey { return s.identities.SucceededIdentities() }

// FirstIdentity is that of identity.Keys.
func (s *Store) FirstIdentity() ed25519.PublicKey { return s.identities.FirstIdentity() }

// HelperIdentity is that of identity.Keys.
func (s *Store) HelperIdentity() ed25519.PrivateKey { return s.identities.HelperIdentity() }

// IsIdentity is that of identity.Keys.
func (s *Store) IsIdentity(origin []byte) bool { return s.identities.IsIdentity(origin) }

// SignsAs is that of identity.Keys.
func (s *Store) SignsAs(origin []byte) bool { return s.identities.SignsAs(origin) }

// NewIdentity writes a new key beside the store's calls, which go on with the old one. Tidy then changes over
// and calls then, unless the store is closing. After an error, Identity is as before.
func (s *Store) NewIdentity(then func(error)) {
	if s.busy[rekeying] > 0 {
		return
	}
	var next *identity.Keys
	var err error // which is not the chore's, since nothing tries again
	keys := s.identities
	s.aside(rekeying, func() error { next, err = keys.Renewed(); return nil }, func(error) {
		if s.identities = next; !s.closing {
			then(err)
		}
	})
}
