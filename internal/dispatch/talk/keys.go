package talk

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// Each sender seals its part of a thread under a key of its own, and each text gives that key to its readers. The
// county's key would not do, since every crew has it.

const (
	// mostWraps fit beside the longest text. Any further desk gets the key from another.
	mostWraps = 6
	wrapBytes = len(seal.Secret{}) + seal.Overhead
)

type keyName struct {
	party call.Party
	tag   uint64
}

func (n keyName) purpose(what string) string {
	return fmt.Sprintf("thread %s %x %v %x", what, n.party.Node[:], n.party.Crew, n.tag)
}

func (n keyName) textPurpose(from call.Holder, once string) string {
	return n.purpose(fmt.Sprintf("text %x %s", from[:], once))
}

func (r *Reader) desks() (all []call.Holder) {
	for key := range r.v.Reader().Trust {
		all = append(all, call.HolderOf(key[:]))
	}
	slices.SortFunc(all, func(a, b call.Holder) int { return cmp.Compare(a.Tag(), b.Tag()) })
	return all
}

// ownKey names another one whenever the list of desks changes, so that one which is taken off reads nothing further.
func (r *Reader) ownKey(p call.Party) keyName {
	sum := sha256.Sum256(fmt.Append(nil, r.self.Node, r.desks()))
	return keyName{p, max(binary.BigEndian.Uint64(sum[:]), 1)}
}

// readers are the other nodes that a text is sealed for. It reports whether the other side is among them.
func (r *Reader) readers(p call.Party) (all []call.Recipient, reaches bool) {
	if !r.desk {
		all = r.otherDesks()
		reaches = len(all) > 0 || r.v.Trusted() != ""
	} else if to, known := r.v.Recipient(p.Node); p.Node == r.self.Node {
		all, reaches = r.otherDesks(), true
	} else if known {
		all, reaches = append([]call.Recipient{to}, slices.DeleteFunc(r.otherDesks(), func(desk call.Recipient) bool { return desk == to })...), true
	}
	return all[:min(len(all), mostWraps)], reaches
}

// wrap leaves out a reader whose key is none.
func wrap(name keyName, key *seal.Key, readers []call.Recipient) call.Cipher {
	c := call.Cipher{Tags: []uint64{name.tag}}
	for _, to := range readers {
		if box, err := to.Public.Seal(name.purpose("key"), key.Secret[:]); err == nil {
			c.Tags, c.Wraps = append(c.Tags, to.Holder.Tag()), append(c.Wraps, box...)
		}
	}
	return c
}

// hasKey reads no message.
func (r *Reader) hasKey(p call.Party, t index.Text) bool {
	return t.Key == 0 || slices.ContainsFunc(r.v.Reader().Keys(), func(identity ed25519.PublicKey) bool {
		own := call.HolderOf(identity)
		return own == t.From || r.v.KeyGiven(p, t.Key, own) != nil
	})
}

// keysTo yields what the node has for a text's key. Whoever is in a thread can give a false one, so there may be several.
func (r *Reader) keysTo(p call.Party, t index.Text) iter.Seq[*seal.Key] {
	name := keyName{p, t.Key}
	return func(yield func(*seal.Key) bool) {
		if key := r.keys[name]; key != nil && !yield(key) {
			return
		}
		for _, identity := range r.v.Reader().Keys() {
			own := call.HolderOf(identity)
			secret, has := r.v.Secret(identity)
			if has && own == t.From && !yield(new(secret.For(name.purpose("key")).Key())) {
				return
			}
			for _, at := range r.v.KeyGiven(p, t.Key, own) {
				if key := r.unwrap(name, at, own, secret); has && key != nil && !yield(key) {
					return
				}
			}
		}
	}
}

func (r *Reader) unwrap(name keyName, at floodlight.Cursor, own call.Holder, secret seal.Secret) *seal.Key {
	giver, held := r.v.PostAt(at)
	if !held {
		return nil
	}
	i := slices.Index(giver.Cipher.Tags[1:], own.Tag())
	if i < 0 || len(giver.Cipher.Wraps) < (i+1)*wrapBytes {
		return nil
	}
	if r.nodeKeys[own] == nil {
		r.nodeKeys[own] = new(call.NodeKey(secret))
	}
	if plain, ok := r.nodeKeys[own].Open(name.purpose("key"), giver.Cipher.Wraps[i*wrapBytes:][:wrapBytes]); ok {
		return new(seal.Secret(plain).Key())
	}
	return nil
}

// open leaves the key that has worked in r.keys.
func (r *Reader) open(p call.Party, t index.Text, post *call.Post) (words string, opened bool) {
	name := keyName{p, t.Key}
	for key := range r.keysTo(p, t) {
		if plain, ok := key.Open(name.textPurpose(t.From, post.Once), post.Cipher.Box); ok {
			r.keys[name] = key
			return strings.ToValidUTF8(string(plain), "\uFFFD"), true
		}
	}
	return "", false
}
