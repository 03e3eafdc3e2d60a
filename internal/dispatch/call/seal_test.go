package call

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

var (
	callersKey, desksKey = ed25519.PublicKey(bytes.Repeat([]byte{1}, 32)), ed25519.PublicKey(bytes.Repeat([]byte{2}, 32))
	callersSecret        = seal.Secret{1}
	countyKey            = seal.Secret{3}.Key()
)

func ringOf(key ed25519.PublicKey, secret seal.Secret, county ...seal.Key) *Keyring {
	given, _ := ComposeReadersKeys(Recipient{HolderOf(key), NodeKey(secret).Public}, floodlight.ID{}, county)
	return NewKeyring([]ed25519.PublicKey{key}, func(ed25519.PublicKey) (seal.Secret, bool) { return secret, true },
		func(Holder) []Post { return []Post{{Body: Parse(given.Encode())}} })
}

// sealedCall is the messages of one, as a writer sends them.
type sealedCall struct {
	id      floodlight.ID
	entries []floodlight.Entry
}

func (s *sealedCall) add(from ed25519.PublicKey, b Body) floodlight.Message {
	sum := sha256.Sum256(fmt.Append(b.Encode(), len(s.entries)))
	m := floodlight.Message{ID: floodlight.ID(sum[:]), Kind: floodlight.KindSOS, Origin: from, Sent: time.Unix(1e9, 0), Body: b.Encode()}
	s.entries = append(s.entries, floodlight.Entry{Message: m, At: floodlight.Cursor(len(s.entries))})
	return m
}

func (s *sealedCall) posts(r Reader) (posts []Post) {
	for _, e := range s.entries {
		posts = append(posts, r.Post(e))
	}
	return posts
}

func (s *sealedCall) at(r Reader) Call {
	c, _ := Fold(s.id, s.posts(r), r)
	return c
}

var (
	atCaller = Reader{Identity: callersKey, Keyring: ringOf(callersKey, callersSecret), Now: time.Unix(1e9, 0)}
	atDesk   = Reader{Identity: desksKey, Keyring: ringOf(desksKey, seal.Secret{2}, countyKey), Now: time.Unix(1e9, 0)}
)

func (s *sealedCall) say(t rapid.TB, in Intent, sealing bool) {
	was, open, who := s.at(atCaller), in, Speaker{Run: fmt.Sprintf("%05d", len(s.entries))}
	if sealing {
		open, _ = in.Open(&was, callersSecret, "")
	}
	body, err := ComposeCall(nil, who, open)
	if in.Act != "" {
		body, err = Compose(s.id, s.posts(atCaller), atCaller, who, open)
	}
	if err != nil {
		t.Fatal(err)
	}
	m := s.add(callersKey, body)
	if in.Act == "" {
		s.id = m.ID
	}
	if body.Sealed == "" {
		return
	}
	pieces, err := ComposeSealed(s.id, m, in.Beside(body, nil), callersSecret, slices.Repeat([]seal.Public{countyKey.Public}, mostOffices))
	for _, piece := range pieces {
		if s.add(callersKey, piece); err != nil || piece.Fit() != nil {
			t.Fatalf("a piece has %d bytes (%v)", len(piece.Encode()), err)
		}
	}
}

func drawIntent(t *rapid.T, i int) Intent {
	maybe := func(name, text string) string {
		return rapid.SampledFrom([]string{"", fmt.Sprint(text, i)}).Draw(t, name)
	}
	in := Intent{Text: maybe("text", "words"), Name: maybe("name", "SECRET name"), Phone: maybe("phone", "SECRET 555"), Place: maybe("place", "Mill Lane ")}
	in.Private = maybe("private", strings.Repeat("é", rapid.SampledFrom([]int{0, 480}).Draw(t, "length"))+"SECRET insulin")
	in.Danger = rapid.SampledFrom([]Danger{"", "", Life, Usual}).Draw(t, "danger")
	in.Words = rapid.SampledFrom([]Audience{"", "", ForAll, ForCounty}).Draw(t, "words")
	if in.HidePlace = rapid.SampledFrom([]*bool{nil, new(true), new(false)}).Draw(t, "hide"); rapid.Bool().Draw(t, "placed") {
		in.At = &Position{38.31415 + float64(i)/1000, -76.42123}
	}
	if i > 0 {
		in.Act = Update
	}
	return in
}

// A reader with the key sees what all would have seen unsealed, and one without sees nothing that was sealed.
func TestASealedCallReadsAsAnOpenOneOrNotAtAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sealed, plain sealedCall
		var secrets []string
		for i := range rapid.IntRange(1, 5).Draw(t, "messages") {
			in := drawIntent(t, i)
			if in.Text != "" && in.Words == ForCounty {
				secrets = append(secrets, in.Text)
			}
			if in.HidePlace != nil && *in.HidePlace {
				secrets = append(secrets, fmt.Sprint("Mill Lane ", i), fmt.Sprint(38.31415+float64(i)/1000))
			}
			sealed.say(t, in, true)
			plain.say(t, in, false)
		}
		for _, e := range sealed.entries {
			for _, secret := range append(secrets, "SECRET") {
				if bytes.Contains(e.Body, []byte(secret)) {
					t.Fatalf("%q is open in %s", secret, e.Body)
				}
			}
		}
		shown := func(c Call) (text string) {
			for _, p := range c.Spoke {
				text += without(p.Text, BlankCall) + "|"
			}
			return fmt.Sprint(text, c.Name, c.At, c.WasAt, c.WithinM, c.Place, c.Moved, c.Danger, c.State, len(c.Rivals))
		}
		sealed.entries = rapid.Permutation(sealed.entries).Draw(t, "order")
		stranger := sealed.at(Reader{Keyring: ringOf(desksKey, seal.Secret{9}, seal.Secret{8}.Key()), Now: atDesk.Now})
		for _, r := range []Reader{atCaller, atDesk} {
			c := sealed.at(r)
			if got, want := shown(c), shown(plain.at(r)); got != want || c.Version != stranger.Version || shown(*c.AsSent()) != shown(stranger) {
				t.Fatalf("it reads as\n%s\nwant\n%s", got, want)
			}
			if c.Sealing != "" && (c.Sealing != SealRead || stranger.Sealing != SealClosed) {
				t.Fatalf("it is %s, and for a stranger %s", c.Sealing, stranger.Sealing)
			}
		}
	})
}

func TestWhoReadsHerWordsByDefault(t *testing.T) {
	at := &Position{38.3, -76.4}
	for _, c := range []struct {
		said []Intent
		open bool
	}{
		{[]Intent{{At: at}}, false},
		{[]Intent{{Place: "The mill"}}, false},
		{[]Intent{{}}, true},
		{[]Intent{{At: at, Danger: Life}}, true},
		{[]Intent{{At: at}, {Act: Note}}, false},
		{[]Intent{{At: at}, {Act: Update, Danger: Life}}, true},
		{[]Intent{{At: at}, {Act: Update, Moved: true}}, true},
		{[]Intent{{At: at, Danger: Life}, {Act: Update}}, true},
		{[]Intent{{At: at, Danger: Life, Words: ForCounty}, {Act: Update}}, false},
		{[]Intent{{Place: "The mill", HidePlace: new(true)}, {Act: Cancel}}, false},
	} {
		var s sealedCall
		for i, in := range c.said {
			in.Text = fmt.Sprint("words ", i)
			s.say(t, in, true)
		}
		last := fmt.Append(nil, "words ", len(c.said)-1)
		if open := slices.ContainsFunc(s.entries, func(e floodlight.Entry) bool { return bytes.Contains(e.Body, last) }); open != c.open {
			t.Errorf("after %+v her words are open: %v", c.said, open)
		}
	}
}

func TestASealedPartCountsOnlyWithItsOwnMessageAndKey(t *testing.T) {
	var hers, thiefs sealedCall
	hers.say(t, Intent{Private: "insulin"}, true)
	first, part := hers.entries[0], Parse(hers.entries[1].Body)

	thiefs.id = thiefs.add(desksKey, Parse(first.Body)).ID
	copied := part
	copied.Call, copied.Seen = thiefs.id, thiefs.id
	if thiefs.add(desksKey, copied); thiefs.at(atDesk).Sealing != SealClosed || thiefs.at(atDesk).Keys != nil {
		t.Errorf("a copy under another call is %+v", thiefs.at(atDesk))
	}

	hers.entries = hers.entries[:1]
	forged, _ := ComposeSealed(hers.id, floodlight.Message{ID: hers.id, Origin: desksKey}, Body{Text: "all is well"}, seal.Secret{7}, []seal.Public{countyKey.Public})
	if hers.add(desksKey, forged[0]); hers.at(atDesk).Sealing != SealMissing || hers.at(atDesk).First.Text != SealedWords {
		t.Errorf("with a stranger's part in the place of hers it is %+v", hers.at(atDesk))
	}
}

func FuzzSealedParts(f *testing.F) {
	var s sealedCall
	s.say(f, Intent{Text: "roof", Name: "Ann", Private: "insulin"}, true)
	f.Add(s.entries[1].Body)
	f.Fuzz(func(t *testing.T, raw []byte) {
		with := sealedCall{s.id, slices.Clone(s.entries[:1])}
		with.entries = append(with.entries, floodlight.Entry{Message: floodlight.Message{ID: floodlight.ID{1}, Origin: callersKey, Body: raw}, At: 1})
		if c := with.at(atDesk); c.Sealing == SealRead && c.First.Name != "Ann" {
			t.Errorf("it reads as %+v", c.First)
		}
	})
}
