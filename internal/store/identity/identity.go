// Package identity keeps a node's signing keys in its data folder.
package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Name is the file of the key, and begins the names of the others.
const Name = "identity"

// FormerPrefix begins the name of each key that the node has had before the last.
const FormerPrefix = SharedName + "."

// guestPrefix begins the name of a former key that was never the folder's own, but that some of its messages have.
const guestPrefix = FormerPrefix + "guest."

// GuestName is the file in which a folder keeps such a key.
func GuestName(key ed25519.PublicKey) string { return fmt.Sprintf("%s%x", guestPrefix, key[:8]) }

// SucceededPrefix begins the name of a former key that a restore has replaced with another node's.
func SucceededPrefix(by ed25519.PublicKey) string {
	return fmt.Sprintf("%sto-%x.", FormerPrefix, by[:8])
}

// The other files of keys.
const (
	SpareName   = "identity.spare"   // a copy, which mends the first
	SharedName  = "identity.shared"  // the key that Renewed last replaced; earlier ones have a number after that
	DamagedName = "identity.damaged" // what could not be mended
)

const (
	magic = "floodlight key\n\x00"

	replacedPrefix = "identity.replaced." // a key whose first copy was removed or written over. It signs nothing

	firstKeyName  = "identity.first" // the public half of the first key, once that has been replaced
	firstKeyMagic = "floodlight was\n\x00"
)

// FirstKeyFile is the name and the contents of the file that says which key a folder had first.
func FirstKeyFile(key ed25519.PublicKey) (name string, data []byte) {
	return firstKeyName, format.Small(firstKeyMagic, format.Version, key)
}

// IsName reports whether a file is one of the keys'.
func IsName(name string) bool {
	return slices.Contains([]string{Name, SpareName, DamagedName, firstKeyName}, name) ||
		strings.HasPrefix(name, SharedName) || strings.HasPrefix(name, replacedPrefix)
}

// Keys is a folder's keys.
type Keys struct {
	folder vfs.Folder
	logger *slog.Logger

	identity, helper ed25519.PrivateKey
	former           []ed25519.PrivateKey // that the folder has left to copies of it
	succeeded        []ed25519.PublicKey  // those of them that a restore has replaced with the present one
	firstKey         []byte
}

// Load reads the keys, and reports whether it had to make the node a new one.
func Load(folder vfs.Folder, logger *slog.Logger) (keys *Keys, made bool, err error) {
	keys = &Keys{folder: folder, logger: logger}
	made, err = keys.load()
	return keys, made, err
}

// Recover makes a missing first copy again from the spare, if the key is one to keep. Otherwise Load makes a new key,
// since deleting that file is the way to ask for one.
func Recover(folder vfs.Folder, logger *slog.Logger, keep func(ed25519.PublicKey) bool) error {
	k := &Keys{folder: folder}
	if exists, err := folder.Exists(Name); exists || err != nil {
		return nil //nolint:nilerr // Load tells of it
	}
	spare, _ := k.readKey(SpareName)
	if spare == nil || !keep(public(spare)) {
		return nil
	}
	logger.Warn("the file identity was missing, and is made again from its copy, since this node is a desk; to take a new key, delete identity.spare too")
	return k.writeKey(Name, spare)
}

// Identity is the node's signing key.
func (k *Keys) Identity() ed25519.PrivateKey { return k.identity }

// FormerIdentities are the keys that Renewed has replaced, oldest first.
func (k *Keys) FormerIdentities() []ed25519.PrivateKey { return k.former }

// SucceededIdentities are the former keys that a restore has replaced with the present one. No copy of the folder goes on with them.
func (k *Keys) SucceededIdentities() []ed25519.PublicKey { return k.succeeded }

// FirstIdentity is the public half of the folder's first key, if it is known to have had another. That one may have been removed.
func (k *Keys) FirstIdentity() ed25519.PublicKey { return k.firstKey }

// HelperIdentity is a second key, which goes with the node's and which nobody else can tie to that.
func (k *Keys) HelperIdentity() ed25519.PrivateKey { return k.helper }

func (k *Keys) setIdentity(key ed25519.PrivateKey) {
	seed := sha256.Sum256(append([]byte("floodlight helper key"), key.Seed()...))
	k.identity, k.helper = key, ed25519.NewKeyFromSeed(seed[:])
}

// IsIdentity reports whether a public key is the node's present one.
func (k *Keys) IsIdentity(origin []byte) bool { return bytes.Equal(origin, public(k.identity)) }

// SignsAs implements inbox.Store.
func (k *Keys) SignsAs(origin []byte) bool {
	is := func(key ed25519.PrivateKey) bool { return bytes.HasPrefix(public(key), origin) }
	return is(k.identity) || is(k.helper) || slices.ContainsFunc(k.former, is)
}

func public(key ed25519.PrivateKey) []byte { return key[ed25519.SeedSize:] }

// In is the public key in a real folder, which a node may have open. It is nil if none can be read.
func In(dir string) ed25519.PublicKey {
	return Public(Present(func(name string) []byte {
		b, _ := os.ReadFile(filepath.Join(dir, name))
		return b
	}))
}

// Present returns the bytes of the first sound copy of a node's key, or nil. read gives a file's bytes, or nil.
func Present(read func(name string) []byte) []byte {
	for _, name := range []string{Name, SpareName} {
		if b := read(name); Public(b) != nil {
			return b
		}
	}
	return nil
}

// Public is the public key in the bytes of a file, or nil.
func Public(b []byte) ed25519.PublicKey {
	seed, _, err := format.ParseSmall(b, magic)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil
	}
	return ed25519.PublicKey(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:])
}

// readKey returns nil, and no error, for a file that is absent.
func (k *Keys) readKey(name string) (ed25519.PrivateKey, error) {
	if exists, err := k.folder.Exists(name); err != nil || !exists {
		return nil, err
	}
	seed, _, err := format.ReadSmall(k.folder, name, magic)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, cmp.Or(err, format.ErrDamaged)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func (k *Keys) writeKey(name string, key ed25519.PrivateKey) error {
	return format.WriteSmall(k.folder, name, magic, key.Seed())
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // it never fails
	return key
}

// load reads the node's key. It makes one if there is none, or if both copies are damaged: a phone
// with a new key can still call for help. A copy that only cannot be read may be sound, and is left as it is.
func (k *Keys) load() (made bool, err error) {
	key, err := k.readKey(Name)
	spare, spareErr := k.readKey(SpareName)
	switch damaged := errors.Is(err, format.ErrDamaged); {
	case err == nil:
	case errors.Is(err, format.ErrNewer):
		return false, err
	case spare != nil && damaged:
		k.logger.Warn("the node's key was damaged, and is mended from its copy")
		key = spare
		_ = k.writeKey(Name, spare) // or else the next start does
	case spare != nil:
		k.logger.Warn("the node's key cannot be read, so its copy is used", "cause", err)
		key = spare
	case !damaged || spareErr != nil && !errors.Is(spareErr, format.ErrDamaged):
		return false, fmt.Errorf("neither copy of the node's key can be read; if that lasts, restore the file identity, or remove it to take a new key: %w",
			errors.Join(err, spareErr))
	default:
		k.logger.Error("the node's key is damaged beyond repair; restore the file identity from a backup to get it back")
		if err := k.folder.Rename(Name, DamagedName); err != nil {
			return false, err
		}
	}
	if made = key == nil; made {
		key = newKey()
		if err := k.writeKey(Name, key); err != nil {
			return false, err
		}
	}
	k.setIdentity(key)
	if k.notedFirstKey() {
		k.firstKey, _, _ = format.ReadSmall(k.folder, firstKeyName, firstKeyMagic)
	}
	k.loadFormer()
	if unread := spareErr != nil && !errors.Is(spareErr, format.ErrDamaged); unread && !made { // it may be sound, so a failure leaves it
		_ = k.writeKey(SpareName, k.identity)
	} else if !key.Equal(spare) {
		if k.noteReplaced(spare); k.setAside(spare) {
			k.writeSpare()
		}
	}
	return made, nil
}

// setAside frees the name of a spare that may be the last copy of its key, since a disk can lose the first too.
func (k *Keys) setAside(spare ed25519.PrivateKey) bool {
	if spare == nil || k.SignsAs(public(spare)) {
		return true
	}
	name := fmt.Sprintf("%s%x", replacedPrefix, public(spare)[:8])
	k.logger.Warn("the node's key has changed; to get the old one back, stop the node and rename this file to identity, and otherwise delete it", "file", name)
	return k.folder.Rename(SpareName, name) == nil && k.folder.Sync() == nil
}

// earlierKeyName names the keys that were replaced before the last, from 1 on.
func earlierKeyName(number int) string { return fmt.Sprintf("%s.%04d", SharedName, number) }

// loadFormer leaves out a key that cannot be read, since that must not stop the node.
func (k *Keys) loadFormer() {
	sizes, _ := k.folder.List()
	earlier := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		return !strings.HasPrefix(name, SharedName+".") || strings.HasSuffix(name, vfs.DraftSuffix)
	})
	for _, name := range append(earlier, SharedName) {
		switch key, _ := k.readKey(name); {
		case key == nil || key.Equal(k.identity): // a restore can bring one back
		case strings.HasPrefix(name, guestPrefix):
			k.former = append(k.former, key)
		case strings.HasPrefix(name, SucceededPrefix(public(k.identity))):
			k.succeeded = append(k.succeeded, public(key))
			fallthrough
		default:
			k.addFormer(key)
		}
	}
}

func (k *Keys) addFormer(key ed25519.PrivateKey) {
	k.former = append(k.former, key)
	k.noteReplaced(key)
}

// shelveFormer frees the name of the key that was last replaced.
func (k *Keys) shelveFormer() error {
	sizes, err := k.folder.List()
	if _, exists := sizes[SharedName]; err != nil || !exists {
		return err
	}
	for number := 1; ; number++ {
		if _, taken := sizes[earlierKeyName(number)]; !taken {
			return errors.Join(k.folder.Rename(SharedName, earlierKeyName(number)), k.folder.Sync())
		}
	}
}

// noteReplaced keeps the first key that the folder has had, which may be nil.
func (k *Keys) noteReplaced(key ed25519.PrivateKey) {
	if k.firstKey == nil && key != nil {
		if k.firstKey = public(key); !k.notedFirstKey() {
			_ = format.WriteSmall(k.folder, firstKeyName, firstKeyMagic, k.firstKey) // a full disk must not stop the node
		}
	}
}

func (k *Keys) notedFirstKey() bool {
	exists, _ := k.folder.Exists(firstKeyName)
	return exists
}

// writeSpare may fail, but must not leave an earlier key to mend this one.
func (k *Keys) writeSpare() {
	if k.writeKey(SpareName, k.identity) != nil {
		_ = k.folder.Remove(SpareName)
	}
}

// Renewed replaces the folder's key, keeps the old one beside it, and returns the keys to go on with.
// It is safe beside any other call.
func (k *Keys) Renewed() (*Keys, error) {
	key := newKey()
	err := k.shelveFormer()
	if err == nil {
		err = k.writeKey(SharedName, k.identity)
	}
	if err == nil {
		err = k.writeKey(Name, key)
	}
	if err != nil {
		return k, err
	}
	next := *k
	next.succeeded = nil
	next.addFormer(k.identity)
	next.setIdentity(key)
	next.writeSpare()
	return &next, nil
}
