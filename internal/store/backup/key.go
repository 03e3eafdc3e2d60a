package backup

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/segment"
)

// Reasons why a folder would not get the right key.
var (
	ErrOtherNode = errors.New("it is another node's backup, or from before this node took a new key, and this folder has messages of its own")
	ErrNoKey     = errors.New("both copies of the node's key are damaged or missing")
)

// Key is the public half of the backup's key, or nil if it has no sound copy.
func (a *Archive) Key() ed25519.PublicKey { return identity.Public(identity.Present(a.small)) }

// goesWithKey reports whether a file is a key, or says something of one.
func goesWithKey(name string) bool {
	return identity.IsName(name) || name == "home" || name == "radio.key"
}

// planKey gives the folder the backup's key, or refuses. Only the keys that the two sign with now are compared: copies
// of one disk image share a history and a former key, and are different nodes.
func (r *restore) planKey() error {
	ours, theirs := identity.Present(r.ours), identity.Present(r.small)
	head, theirHead := headOf(r.ours), headOf(r.small)
	related := head != nil && theirHead != nil && head.Secret == theirHead.Secret
	unrelated := head != nil && theirHead != nil && !related
	if theirs == nil {
		if r.sameNode = related && ours != nil; !r.sameNode && !r.OtherNode {
			return ErrNoKey
		}
		return nil
	}
	r.sameNode = identity.Public(ours).Equal(r.Key())
	itsOwn := related && r.ledToBy(withStartsOf(*head, theirHead.Line))
	if !r.sameNode && !r.OtherNode && itsOwn && ours != nil && r.hasLeft(r.Key()) {
		r.sameNode, r.done.KeptKey = true, true
		return nil
	}
	if ours == nil && !related && !r.OtherNode && (r.unread(identity.Name) || r.unread(identity.SpareName)) {
		return fmt.Errorf("%w: %s", ErrUnread, identity.Name)
	}
	lostKey := ours == nil && !unrelated || related && r.ours(identity.DamagedName) != nil && r.ours(identity.SharedName) == nil
	sent := !r.sameNode && r.hasSent()
	if sent && !lostKey && !r.OtherNode {
		return ErrOtherNode
	}
	if !r.sameNode {
		r.retire(ours, identity.SucceededPrefix(r.Key()), sent)
		// A reader of the inbox finds by it what it has printed. But an upgrade needs the backup's own first key.
		name, data := identity.FirstKeyFile(identity.Public(ours))
		if ours != nil && !sent && !exists(r.path(name)) && r.small(name) == nil && r.small(identity.SharedName) == nil {
			r.add(saving, writing(name, data))
		}
	}
	r.takeKeys(ours, theirs)
	r.sameNode = r.sameNode || itsOwn || lostKey && related
	return nil
}

// takeKeys is given the bytes of the folder's key, if it has one, and of the backup's.
func (r *restore) takeKeys(ours, theirs []byte) {
	for _, f := range r.files.File {
		isCopy := f.Name == identity.Name || f.Name == identity.SpareName
		had, data := r.ours(f.Name), r.small(f.Name)
		if !goesWithKey(f.Name) || isCopy || bytes.Equal(had, data) || r.sameNode && had != nil && f.Name != "radio.key" {
			continue
		}
		if strings.HasPrefix(f.Name, identity.SharedName) && identity.Public(had) != nil {
			r.retire(had, identity.FormerPrefix, true)
		}
		s := writing(f.Name, data)
		if r.unread(f.Name) {
			s.asideAs = r.asideName(f.Name)
		}
		r.take(keying, s)
	}
	for _, name := range []string{identity.SpareName, identity.Name} {
		if had := r.ours(name); !identity.Public(had).Equal(r.Key()) {
			s := writing(name, theirs)
			if ours == nil && r.unread(name) {
				s.asideAs = r.asideName(name)
			}
			r.take(keying, s)
		}
	}
}

// hasLeft reports whether a key is one of the folder's former ones.
func (r *restore) hasLeft(key ed25519.PublicKey) bool {
	for name := range r.sizes {
		if strings.HasPrefix(name, identity.SharedName) && key.Equal(identity.Public(r.ours(name))) {
			return true
		}
	}
	return false
}

// retire keeps a key that is being replaced. As a former key, it can still end the calls that it has made.
func (r *restore) retire(key []byte, prefix string, sent bool) {
	if key != nil && sent {
		r.add(saving, writing(prefix+rand.Text(), key))
	} else if key != nil {
		r.add(saving, writing(r.asideName(identity.Name), key))
	}
}

// hasSent reports whether this very folder may have saved a message. One that it has only heard under its key is a copy's.
func (r *restore) hasSent() bool {
	reader := segment.Reader{Folder: r.folder}
	for file, size := range r.sizes {
		if size > 0 && released.IsData(file) || ownlog.IsName(file) && len(ownlog.Files(file, r.ours(file))) > 0 {
			return true
		}
		if name, ok := format.ParseName(file); ok && slices.Contains([]format.Shelf{format.Own, format.Spare}, name.Shelf) {
			for record := range reader.Records(segment.File{Name: name, Bytes: size}, 0) {
				if record.Flags&(format.Mine|format.CameLate) == format.Mine {
					return true
				}
			}
		}
	}
	return reader.Err != nil || len(reader.Holes) > 0
}
