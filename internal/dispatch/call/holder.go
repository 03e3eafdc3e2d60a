package call

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// HolderScheme begins the text of a holder's QR code.
const HolderScheme = "FLOODLIGHT:"

const holderLetters, checkLetters = 16, 4

// Holder names a node in a grant: 80 bits of the hash of its key. It is no secret. It prints as
// five groups of four characters, of which the last shows a slip in the others.
type Holder [10]byte

// HolderOf names the node with a key.
func HolderOf(key ed25519.PublicKey) Holder {
	sum := sha256.Sum256(key)
	return Holder(sum[:])
}

// Tag is its first 64 bits, which are the key's fingerprint.
func (h Holder) Tag() uint64 { return binary.BigEndian.Uint64(h[:]) }

func (h Holder) letters() string {
	check := sha256.Sum256(h[:])
	return codeEncoding.EncodeToString(h[:]) + codeEncoding.EncodeToString(check[:])[:checkLetters]
}

func (h Holder) String() string {
	var groups []string
	for group := range slices.Chunk([]byte(h.letters()), checkLetters) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, "-")
}

// ParseHolder reads one as it was scanned, or as somebody may have written it down.
func ParseHolder(text string) (h Holder, err error) {
	letters := heardAs.Replace(strings.TrimPrefix(strings.ToUpper(strings.TrimSpace(text)), HolderScheme))
	if len(letters) != holderLetters+checkLetters {
		return h, fmt.Errorf("%w: a node's code has %d letters and digits, unlike %.40q", ErrMalformed, holderLetters+checkLetters, text)
	}
	if _, err := codeEncoding.Decode(h[:], []byte(letters[:holderLetters])); err != nil || h.letters() != letters {
		return Holder{}, fmt.Errorf("%w: the code %.40q has a wrong character", ErrMalformed, text)
	}
	return h, nil
}

// MarshalText implements encoding.TextMarshaler.
func (h Holder) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Holder) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHolder(string(text))
	return err
}
