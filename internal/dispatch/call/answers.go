package call

import (
	"bytes"
	"fmt"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// The words of a desk's or a helper's act are sealed to the call's key, so they have the readers that the caller's have.
// They go in Sealed parts of their own, which are saved before the act. That names each by the hash of its box.

const (
	boxLetters = 16
	// Any text fits in mostBoxes.
	boxBytes, mostBoxes = 1200, 2
	// mostAnswers is how many of the latest are opened, since anyone can write any number. As many of strangers' are.
	mostAnswers = 100
)

// sealedAnswer is what SealAnswer has taken out of a body.
type sealedAnswer struct {
	words string
	parts [][]byte
}

func boxName(box []byte) string { return digest(string(box))[:boxLetters] }

func answerPurpose(id floodlight.ID) string { return fmt.Sprint("answer ", id) }

// publicKey is the call's, if one of its caller's sealed parts is among some posts.
func (t *thread) publicKey(posts []Post) (key seal.Public, known bool) {
	for i := range posts {
		if p := &posts[i]; p.Act == Sealed && p.Cipher.Public != key && p.Message.Origin.Equal(t.first.Message.Origin) {
			return p.Cipher.Public, true
		}
	}
	return key, false
}

// SealAnswer takes the words out of a helper's body from Compose. Unless the intent chooses, it leaves them to a node that
// cannot open the call: that has nothing to give away, and could not read them again. A call of a row may have no key,
// and words that are to be sealed are then Withheld from it.
func SealAnswer(id floodlight.ID, posts []Post, r Reader, who Speaker, in Intent, body Body) (Body, error) {
	if body.Text == "" || in.Words == ForAll {
		return body, nil
	}
	t, _ := newThread(id, posts, r)
	key, known := t.publicKey(posts)
	switch {
	case !known && in.Words == ForCounty && (who.Along || who.InRow):
		body.Text = SealedWords
		return body, nil
	case !known && in.Words == ForCounty:
		return body, fmt.Errorf("%w: the node has no sealed part of the call, so it cannot seal an answer", ErrMalformed)
	case !known:
		return body, nil
	}
	if in.Words == "" && r.Keyring != nil { // that is nil until the index has been opened
		if c, _ := Fold(id, posts, r); !c.SealsAnswers {
			return body, nil
		}
	}
	// Either of these keys may sign the act. Under any other, the words are somebody's copy.
	signers := []Holder{HolderOf(r.Identity), HolderOf(r.Identity)}
	if i := slices.IndexFunc(posts, func(p Post) bool { return p.Message.ID == body.After }); i >= 0 {
		signers[1] = HolderOf(posts[i].Message.Origin)
	} else if r.signsAs(t.first.Message.Origin) {
		signers[1] = HolderOf(t.first.Message.Origin)
	}
	var parts [][]byte
	for piece := range slices.Chunk([]byte(body.Text), boxBytes) {
		box, err := key.Seal(answerPurpose(id), slices.Concat(signers[0][:], signers[1][:], piece))
		if err != nil { // no caller's node makes such a key
			return body, fmt.Errorf("%w: the call's key is false, so an answer can only be open", ErrMalformed)
		}
		body.Boxes += boxName(box)
		parts = append(parts, Body{Act: Sealed, Call: id, Seq: 1, Cipher: &Cipher{Box: box}}.Encode())
	}
	body.Text, body.answer = SealedWords, &sealedAnswer{body.Text, parts}
	return body, nil
}

// AsOpenAs unseals a body from SealAnswer if one of those for the rest of its row has its words in public.
// Its writer would otherwise be told that they are sealed.
func (b Body) AsOpenAs(others []Body) Body {
	if b.Boxes != "" && slices.ContainsFunc(others, func(other Body) bool { return other.Text == b.answer.words }) {
		b.Text, b.Boxes, b.answer = b.answer.words, "", nil
	}
	return b
}

// Withheld reports whether a body from SealAnswer has gone without its words.
func (b Body) Withheld() bool { return b.Text == SealedWords && b.Boxes == "" && b.Sealed == "" }

// SealedParts are those to send before a body from SealAnswer.
func (b Body) SealedParts() [][]byte {
	if b.answer == nil {
		return nil
	}
	return b.answer.parts
}

// answer reads the sealed words of an act.
func (o *opener) answer(w *word, boxes map[string][]byte, key *seal.Key) (string, Sealing) {
	var whole []byte
	signer := HolderOf(w.Message.Origin)
	for name := range slices.Chunk([]byte(w.Boxes), boxLetters) {
		box, held := boxes[string(name)]
		if !held {
			return "", SealMissing
		} else if key == nil {
			return "", SealClosed
		}
		plain, _ := key.Open(answerPurpose(o.id), box)
		if n := len(signer); len(plain) < 2*n || !bytes.Equal(plain[:n], signer[:]) && !bytes.Equal(plain[n:2*n], signer[:]) {
			return "", SealClosed
		}
		whole = append(whole, plain[2*len(signer):]...)
	}
	return string(bytes.ToValidUTF8(whole, []byte("\uFFFD"))), SealRead
}

// unsealAnswers shows those that the keys to her own words open. Only the lack of a believed speaker's is told of.
func (t *thread) unsealAnswers(c *Call, o *opener) {
	public, known := t.publicKey(o.posts)
	var key *seal.Key
	if i := slices.IndexFunc(o.keys, func(k seal.Key) bool { return k.Public == public }); i >= 0 {
		key = &o.keys[i]
	}
	c.HasKey, c.SealsAnswers = known, known && o.keys != nil && c.Sealing != ""
	answers := where(t.words, func(w *word) bool { return w.Boxes != "" })
	if answers == nil {
		return
	}
	boxes, opened := map[string][]byte{}, map[bool]int{}
	for i := range o.posts {
		if p := &o.posts[i]; p.Act == Sealed && p.Cipher.Pieces == 0 {
			boxes[boxName(p.Cipher.Box)] = p.Cipher.Box
		}
	}
	read := map[floodlight.ID]string{}
	for _, w := range answers {
		believed := t.believes(w)
		if opened[believed]++; opened[believed] > mostAnswers {
			continue
		}
		switch text, state := o.answer(w, boxes, key); {
		case state == SealRead:
			read[w.Message.ID] = text
		case state == SealMissing && believed:
			c.Sealing = SealMissing
		}
	}
	if len(read) > 0 {
		c.showAnswers(answers, read)
	}
}

func (c *Call) showAnswers(answers []*word, read map[floodlight.ID]string) {
	if c.sent == nil {
		c.sent = new(*c)
	}
	c.answered = read
	c.Replies, c.Said, c.Assignments, c.Answers = slices.Clone(c.Replies), slices.Clone(c.Said), slices.Clone(c.Assignments), slices.Clone(c.Answers)
	for _, replies := range [][]Reply{c.Replies, c.Said} {
		for i := range replies {
			replies[i].Text = c.TextOf(&replies[i].Post)
		}
	}
	for i := range c.Assignments {
		c.Assignments[i].Text = c.TextOf(&c.Assignments[i].Post)
	}
	if c.LastNote != nil { // a desk's, on a call that it took
		c.LastNote = new(*c.LastNote)
		c.LastNote.Text = c.TextOf(c.LastNote)
	}
	for _, w := range latest(answers) {
		c.Answers = append(c.Answers, c.TextOf(w.Post))
	}
}

// TextOf is that of an answer to the call, with what the reader can open of it.
func (c *Call) TextOf(p *Post) string {
	if text, read := c.answered[p.Message.ID]; read {
		return text
	}
	return p.Text
}
