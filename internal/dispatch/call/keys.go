package call

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// Key is the act of the words that pass keys round. Its Kind says which.
const Key Act = "key"

// The kinds of Key. All but a job's are about NoCall.
const (
	// KeyOfNode gives the Public key to which others seal keys for its sender.
	KeyOfNode = "node"
	// KeyOfCounty is a desk's word that callers are to seal to a Public key, unless they know one with a higher Seq. Holder
	// is the desk that made it, and Tags are the grants and the desks that it was made to shut out.
	KeyOfCounty = "county"
	// KeysOfReader gives a Holder, under the grant that it has Seen, the county's keys with those Tags.
	KeysOfReader = "reader"
	// KeyOfJob gives a Holder the keys of one call, for a Crew.
	KeyOfJob = "job"
)

// Cipher is what a Key or a Sealed part carries.
type Cipher struct {
	Public seal.Public
	Holder Holder
	Tags   []uint64
	Box    []byte
	// Wraps has, in a Sealed part, the call's key sealed to each of the county's keys in Tags.
	Wraps []byte
	// Piece counts from zero among the Pieces of a Sealed part.
	Piece, Pieces int
	// Unasked says that a job's crew has taken it with no assignment.
	Unasked bool
}

// cipherTrailer ignores a value of another type, as a trailer does for its later keys.
type cipherTrailer struct {
	Public  any `json:"public,omitempty"`
	For     any `json:"for,omitempty"`
	Tags    any `json:"tags,omitempty"`
	Wraps   any `json:"wraps,omitempty"`
	Box     any `json:"box,omitempty"`
	Piece   any `json:"piece,omitempty"`
	Pieces  any `json:"pieces,omitempty"`
	Unasked any `json:"unasked,omitempty"`
}

func bytesText(raw []byte) any {
	if !slices.ContainsFunc(raw, func(b byte) bool { return b != 0 }) {
		return nil
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

func parseBytes(value any) []byte {
	text, _ := value.(string)
	if raw, err := base64.RawURLEncoding.DecodeString(text); err == nil && bytesText(raw) != nil {
		return raw
	}
	return nil
}

func (c *Cipher) trailer() cipherTrailer {
	if c == nil {
		return cipherTrailer{}
	}
	return cipherTrailer{
		bytesText(c.Public[:]), bytesText(c.Holder[:]), given(tagsText(c.Tags)), bytesText(c.Wraps), bytesText(c.Box),
		given(c.Piece), given(c.Pieces), given(c.Unasked),
	}
}

func (t cipherTrailer) cipher() *Cipher {
	c := &Cipher{
		Tags: parseTags(t.Tags), Wraps: parseBytes(t.Wraps), Box: parseBytes(t.Box),
		Piece: int(min(count(t.Piece), mostPieces)), Pieces: int(min(count(t.Pieces), mostPieces)), Unasked: t.Unasked == true,
	}
	copy(c.Public[:], parseBytes(t.Public))
	copy(c.Holder[:], parseBytes(t.For))
	return c
}

// IsKey reports whether a body is a Key of some kind, from its node itself and not from a guest.
func (b *Body) IsKey(kind string) bool {
	return b.Act == Key && b.Kind == kind && (b.Call == NoCall) != (kind == KeyOfJob) && !IsGuest(b.Device)
}

// MostKeys is how many one box has room for.
const MostKeys = 24

func keyWord(kind string, about floodlight.ID, c Cipher) Body {
	return Body{Act: Key, Call: about, Seq: 1, Cipher: &c, DeskKeys: DeskKeys{Kind: kind}}
}

// NodeKey is the one to which others seal keys for the node with a secret.
func NodeKey(node seal.Secret) seal.Key { return node.For("node").Key() }

// ComposeNodeKey is the same each time.
func ComposeNodeKey(node seal.Secret) Body {
	return keyWord(KeyOfNode, NoCall, Cipher{Public: NodeKey(node).Public})
}

// ComposeCountyKey announces one.
func ComposeCountyKey(public seal.Public, edition int64, maker Holder, shut []uint64) Body {
	b := keyWord(KeyOfCounty, NoCall, Cipher{Public: public, Holder: maker, Tags: shut[max(len(shut)-mostListed, 0):]})
	b.Seq = min(edition, MaxSeq)
	return b
}

// Recipient is a node that is to be given keys.
type Recipient struct {
	Holder Holder
	Public seal.Public
}

func keysPurpose(about floodlight.ID, to Holder) string {
	return fmt.Sprintf("keys %v %x", about, to[:])
}

func (to Recipient) give(kind string, about floodlight.ID, keys []seal.Key) (Body, error) {
	var plain []byte
	for _, key := range keys {
		plain = append(plain, key.Secret[:]...)
	}
	box, err := to.Public.Seal(keysPurpose(about, to.Holder), plain)
	return keyWord(kind, about, Cipher{Holder: to.Holder, Box: box}), err
}

// ComposeReadersKeys gives up to MostKeys of the county's. The grant is zero for a desk.
func ComposeReadersKeys(to Recipient, grant floodlight.ID, keys []seal.Key) (Body, error) {
	b, err := to.give(KeysOfReader, NoCall, keys)
	for _, key := range keys {
		b.Cipher.Tags = append(b.Cipher.Tags, key.Public.Tag())
	}
	b.Seen = grant
	return b, err
}

// ComposeJobKey gives a crew the keys of a call.
func ComposeJobKey(to Recipient, id floodlight.ID, crew Crew, keys []seal.Key, unasked bool) (Body, error) {
	b, err := to.give(KeyOfJob, id, keys[:min(len(keys), MostKeys)])
	b.Crew, b.Cipher.Unasked = crew, unasked
	return b, err
}

// Keyring is what a node can open. It never changes. A nil one opens nothing.
type Keyring struct {
	secrets map[Holder]seal.Secret // of each of its identities
	nodes   map[Holder]seal.Key
	county  map[uint64]GivenKey
}

// GivenKey is one of the county's, with the place and the arrival of the word that gave it.
type GivenKey struct {
	seal.Key
	At      floodlight.Cursor
	Arrived time.Time
}

// NewKeyring has the county's keys in the words that givenTo returns for each of the node's identities.
func NewKeyring(identities []ed25519.PublicKey, secretOf func(ed25519.PublicKey) (seal.Secret, bool), givenTo func(Holder) []Post) *Keyring {
	k := &Keyring{map[Holder]seal.Secret{}, map[Holder]seal.Key{}, map[uint64]GivenKey{}}
	for _, identity := range identities {
		if secret, own := secretOf(identity); own {
			k.secrets[HolderOf(identity)], k.nodes[HolderOf(identity)] = secret, NodeKey(secret)
		}
	}
	for holder := range k.nodes {
		for _, p := range givenTo(holder) {
			k.take(&p)
		}
	}
	return k
}

func (k *Keyring) take(given *Post) {
	if slices.ContainsFunc(given.Cipher.Tags, func(tag uint64) bool { _, held := k.county[tag]; return !held }) {
		for _, key := range k.keysIn(&given.Body) {
			if _, held := k.county[key.Public.Tag()]; !held {
				k.county[key.Public.Tag()] = GivenKey{key, given.Cursor, given.Arrived}
			}
		}
	}
}

// With is the keyring after one more word. It is the same one if that gives it nothing.
func (k *Keyring) With(given *Post) *Keyring {
	if k == nil || !k.isOwn(given.Cipher.Holder) {
		return k
	}
	more := &Keyring{k.secrets, k.nodes, maps.Clone(k.county)}
	if more.take(given); len(more.county) == len(k.county) {
		return k
	}
	return more
}

func (k *Keyring) isOwn(h Holder) bool { _, own := k.nodes[h]; return own }

// keysIn opens a word that gives keys, if it is for this node.
func (k *Keyring) keysIn(given *Body) (keys []seal.Key) {
	if own, is := k.nodes[given.Cipher.Holder]; is {
		plain, _ := own.Open(keysPurpose(given.Call, given.Cipher.Holder), given.Cipher.Box)
		for secret := range slices.Chunk(plain, len(seal.Secret{})) {
			if len(secret) == len(seal.Secret{}) {
				keys = append(keys, seal.Secret(secret).Key())
			}
		}
	}
	return keys
}

// County returns the county's key with a tag, if the node has been given it.
func (k *Keyring) County(tag uint64) (key GivenKey, held bool) {
	if k != nil {
		key, held = k.county[tag]
	}
	return key, held
}

// Tags are those of the county's keys that it has.
func (k *Keyring) Tags() iter.Seq[uint64] { return maps.Keys(k.county) }

// CountyKey is one that a desk has announced.
type CountyKey struct {
	Desk    ed25519.PublicKey
	Edition int64
	Public  seal.Public
}

// Later reports whether callers prefer it to another of its office.
func (k CountyKey) Later(other CountyKey) bool {
	return cmp.Or(cmp.Compare(k.Edition, other.Edition), bytes.Compare(k.Public[:], other.Public[:])) > 0
}

// InUse picks the key of each office.
func (t Trust) InUse(announced []CountyKey) map[string]CountyKey {
	best := map[string]CountyKey{}
	for _, k := range announced {
		if office := t.Name(k.Desk); office != "" && k.Later(best[office]) {
			best[office] = k
		}
	}
	return best
}
