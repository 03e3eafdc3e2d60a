package call

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// A caller's message is composed from an Intent that has been left Open. What that leaves out follows in a Sealed part.

// Sealed is the act of a message that carries the rest of the one that it has Seen. It counts only under the same key.
// One that has Seen none carries the words of an answer.
const Sealed Act = "sealed"

// SealedWords is the line that stands in an open text for the words that are sealed.
const SealedWords = "[sealed]"

// earlierMark parts, in a hidden text, the words of an earlier call from the present ones.
const earlierMark = "\n\x1d"

// Audience says who may read somebody's words. With neither, a caller's are open if a life is in danger or she has
// given no place, and a helper's are as SealAnswer says.
type Audience string

// The audiences.
const (
	ForAll    Audience = "open"
	ForCounty Audience = "sealed"
)

// Offices is the public keys of some, as text.
type Offices string

// OfficesOf leaves out those that no piece has room for.
func OfficesOf(keys []seal.Public) Offices {
	var all []byte
	for _, key := range keys[:min(len(keys), mostOffices)] {
		all = append(all, key[:]...)
	}
	return Offices(base64.RawURLEncoding.EncodeToString(all))
}

// Keys is nil unless the text is from OfficesOf.
func (o Offices) Keys() (keys []seal.Public) {
	const size = len(seal.Public{})
	if all, err := base64.RawURLEncoding.DecodeString(string(o)); err == nil && len(all)%size == 0 && len(all) <= mostOffices*size {
		for key := range slices.Chunk(all, size) {
			keys = append(keys, seal.Public(key))
		}
	}
	return keys
}

// Limits of what is always sealed.
const (
	MaxPhoneBytes   = 80
	MaxPrivateBytes = 1000
)

const (
	sealedLetters = 6
	// A piece has room for the keys of mostOffices, and any body fits in mostPieces.
	pieceBytes, mostOffices, mostPieces = 900, 4, 16
	wrapBytes                           = len(seal.Secret{}) + seal.Overhead
	// A hidden place is given to the nearest hundredth of a degree.
	stepsInDegree, hiddenWithinM = 100, 1000
)

func (in Intent) checkPrivate() error {
	switch {
	case in.Words != "" && in.Words != ForAll && in.Words != ForCounty:
		return fmt.Errorf("%w: words are %s or %s", ErrMalformed, ForAll, ForCounty)
	case in.SealTo != "" && in.SealTo.Keys() == nil:
		return fmt.Errorf("%w: seal_to is not as a node gave it", ErrMalformed)
	case len(in.Phone) > MaxPhoneBytes || len(in.Private) > MaxPrivateBytes:
		return fmt.Errorf("%w: a telephone number has at most %d bytes, and the private details %d", ErrMalformed, MaxPhoneBytes, MaxPrivateBytes)
	}
	return nil
}

// private is the lines that are sealed whoever reads her other words.
func (in Intent) private() string {
	phone := strings.Join(strings.Fields(in.Phone), " ")
	if phone != "" {
		phone = "Tel. " + phone
	}
	return lines(phone, strings.TrimSpace(in.Private))
}

// HasPrivate reports whether it has something that only a caller can give.
func (in Intent) HasPrivate() bool { return in.private() != "" }

// Whole is the intent that one was left Open from, or else itself.
func (in Intent) Whole() Intent { return *cmp.Or(in.whole, &in) }

// WithoutPrivate leaves that out.
func (in Intent) WithoutPrivate() Intent {
	in.Text, in.Phone, in.Private = cmp.Or(in.Text, strings.Repeat(SealedWords, min(len(in.private()), 1))), "", ""
	return in
}

// WithoutWords is for another call, which the sealed part of an intent does not reach.
func (in Intent) WithoutWords() Intent {
	if in.sealed != "" {
		in.Text, in.sealed = without(in.Text, SealedWords), ""
	}
	return in
}

// MaySeal reports whether it has anything to seal, if it is a caller's.
func (in Intent) MaySeal() bool {
	return rules[in.Act].side != AsHelper && in.Side != AsHelper &&
		(in.Text != "" || in.Name != "" || in.Earlier != "" || in.private() != "" || in.At != nil || in.Place != "")
}

// sealsWords goes by her choice, or else by her call as it will then stand. Words that she has sealed in spite of the rule stay so.
func (in Intent) sealsWords(was *Call) bool {
	if in.Words != "" {
		return in.Words == ForCounty
	}
	life := cmp.Or(in.Danger, was.SaidDanger) == Life
	placed := in.At != nil || strings.TrimSpace(in.Place) != "" || !in.Moved && (was.At != nil || was.Place != "")
	return !life && placed || was.Hidden.Words && in.Danger != Life && !in.Moved
}

// Open is the intent without all that is to be sealed, on a call as it was, which may be nil. It is the same in each try
// under one retry key. It reports false if nothing is to be sealed.
func (in Intent) Open(was *Call, node seal.Secret, key string) (Intent, bool) {
	was = cmp.Or(was, new(Call))
	open := in
	open.Name, open.Phone, open.Private, open.Earlier = "", "", "", ""
	if in.Text != "" && in.sealsWords(was) {
		open.Text = ""
	}
	if open.Text != in.Text || in.private() != "" {
		open.Text = lines(open.Text, SealedWords)
	}
	if hide := cmp.Or(in.HidePlace, &was.Hidden.Place); *hide && (in.At != nil || in.Place != "") {
		open.Place, open.Moved = "", in.At == nil && in.Act == Update
		if in.At != nil {
			near := func(degrees float64) float64 { return math.Round(degrees*stepsInDegree) / stepsInDegree }
			open.At, open.WithinM = &Position{near(in.At.Lat), near(in.At.Lon)}, max(in.WithinM, hiddenWithinM)
		}
	}
	if open == in && was.Sealing == "" || open == in && in.Act != "" {
		return in, false
	}
	// Two requests that differ only in what is sealed must be two messages.
	tag := node.For("tag " + OnceOf(cmp.Or(key, NewRun()), NoCall, in))
	open.sealed, open.whole = base64.RawURLEncoding.EncodeToString(tag[:])[:sealedLetters], &in
	return open, true
}

// Beside is what a message lacks of the intent that it was left Open from. A call that continues an old one, which may
// be nil, also gets all that was sealed in that.
func (in Intent) Beside(open Body, old *Call) (hidden Body) {
	hidden.Name = in.Name
	if !strings.Contains(open.Text, in.Text) || in.Text == SealedWords {
		hidden.Text, hidden.Aside = in.Text, true
	}
	if hidden.Text = lines(hidden.Text, in.private()); in.At != nil && open.At != nil && (*in.At != *open.At || in.WithinM != open.WithinM) {
		hidden.At, hidden.WithinM = in.At, in.WithinM
	}
	if open.Place == "" {
		hidden.Place = strings.Join(strings.Fields(in.Place), " ")
	}
	if old == nil || in.Act != "" || old.Exercise != "" && in.Exercise == "" {
		return hidden
	}
	hidden.Name = cmp.Or(hidden.Name, old.Name)
	if in.At == nil && in.Place == "" && old.Hidden.Place {
		hidden.At, hidden.WithinM, hidden.Place = cmp.Or(old.At, old.WasAt), old.WithinM, old.Place
	}
	sent, words := old.AsSent(), wordsOf(old.First, old.Updates)
	earlier := without(lines(without(in.Earlier, words), words), lines(wordsOf(sent.First, sent.Updates), hidden.Text, open.Text, SealedWords))
	hidden.growBy(old.markLeft(earlier, in), func(b *Body, words string) { b.Text = words + earlierMark + b.Text })
	return hidden
}

// A hidden body has no act, so its first byte says whether it has her ordinary words.
func encodeHidden(b Body) []byte {
	words := byte(0)
	if b.Aside {
		words, b.Aside = 1, false
	}
	return append([]byte{words}, b.Encode()...)
}

func partPurpose(what string, sender Holder, of floodlight.ID, c *Cipher) string {
	return fmt.Sprintf("%s %x %v %d %d", what, sender[:], of, c.Piece, c.Pieces)
}

func callKey(node seal.Secret, id floodlight.ID) seal.Key {
	return node.For("call " + id.String()).Key()
}

// ComposeSealed writes the pieces that carry the hidden rest of a message about a call, from the node with a secret.
// Each has the call's key for every office, so none depends on an earlier message.
func ComposeSealed(id floodlight.ID, of floodlight.Message, hidden Body, node seal.Secret, offices []seal.Public) (pieces []Body, err error) {
	key, plain := callKey(node, id), slices.Collect(slices.Chunk(encodeHidden(hidden), pieceBytes))
	for i, piece := range plain {
		c := Cipher{Piece: i, Pieces: len(plain)}
		if i == 0 { // for the answers
			c.Public = key.Public
		}
		if c.Box, err = key.Public.Seal(partPurpose("words", HolderOf(of.Origin), of.ID, &c), piece); err != nil {
			return nil, err
		}
		for _, office := range offices[:min(len(offices), mostOffices)] {
			if wrap, err := office.Seal(partPurpose("call key", HolderOf(of.Origin), of.ID, &c), key.Secret[:]); err == nil { // one bad key must not cost the others
				c.Tags, c.Wraps = append(c.Tags, office.Tag()), append(c.Wraps, wrap...)
			}
		}
		pieces = append(pieces, Body{Act: Sealed, Call: id, Seq: 1, Seen: of.ID, Cipher: &c})
	}
	return pieces, nil
}
