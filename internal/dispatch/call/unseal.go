package call

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// Sealing is what a reader has of a call's sealed parts. It is empty if the call has none.
type Sealing string

// The states. Where parts differ, a call has the last of these that any has.
const (
	SealRead    Sealing = "read"
	SealClosed  Sealing = "closed"  // the reader lacks the key
	SealMissing Sealing = "missing" // a part has not come
)

var sealings = []Sealing{"", SealRead, SealClosed, SealMissing}

// Hidden says, of a call that has been read, whether her latest words and her latest place were sealed.
type Hidden struct{ Words, Place bool }

// AsSent is the call as those see it who cannot read what is sealed.
func (c *Call) AsSent() *Call { return cmp.Or(c.sent, c) }

// piecesOf gives a message's sealed part, or nil unless all of it is among some posts.
func piecesOf(of floodlight.Message, parts []*Post) []*Post {
	var pieces []*Post
	for _, p := range parts {
		if c := p.Cipher; p.Message.Origin.Equal(of.Origin) {
			if pieces == nil {
				pieces = make([]*Post, c.Pieces)
			}
			if c.Pieces == len(pieces) && c.Piece < c.Pieces {
				pieces[c.Piece] = cmp.Or(pieces[c.Piece], p)
			}
		}
	}
	if len(pieces) == 0 || slices.Contains(pieces, nil) {
		return nil
	}
	return pieces
}

func sealedParts(posts []Post) map[floodlight.ID][]*Post {
	parts := map[floodlight.ID][]*Post{}
	for i := range posts {
		if p := &posts[i]; p.Act == Sealed {
			parts[p.Seen] = append(parts[p.Seen], p)
		}
	}
	return parts
}

// HasSealedPart reports whether the whole of a message's is among some posts.
func HasSealedPart(of floodlight.Message, posts []Post) bool {
	return piecesOf(of, sealedParts(posts)[of.ID]) != nil
}

// mostOpenings bounds the work on one call, whose sender may give it any number of parts.
const mostOpenings = 400

// opener finds the keys of one call as it needs them.
type opener struct {
	ring  *Keyring
	id    floodlight.ID
	posts []Post
	keys  []seal.Key // that have opened something
	jobs  []seal.Key // nil until they have been looked for
	tries int
}

func (o *opener) try(key seal.Key, purpose string, box []byte) ([]byte, bool) {
	if o.tries++; o.tries > mostOpenings {
		return nil, false
	}
	return key.Open(purpose, box)
}

func (o *opener) open(piece *Post) ([]byte, bool) {
	c, sender := piece.Cipher, HolderOf(piece.Message.Origin)
	purpose := partPurpose("words", sender, piece.Seen, c)
	for _, key := range o.keys {
		if plain, ok := o.try(key, purpose, c.Box); ok {
			return plain, true
		}
	}
	for _, key := range o.candidates(piece, sender) {
		if plain, ok := o.try(key, purpose, c.Box); ok {
			o.keys = append(o.keys, key)
			return plain, true
		}
	}
	return nil, false
}

func (o *opener) candidates(piece *Post, sender Holder) []seal.Key {
	if secret, own := o.ring.secrets[sender]; own && o.tries < mostOpenings {
		return []seal.Key{callKey(secret, o.id)}
	}
	c := piece.Cipher
	for i, tag := range c.Tags {
		if county, held := o.ring.county[tag]; held && len(c.Wraps) == len(c.Tags)*wrapBytes {
			if secret, ok := o.try(county.Key, partPurpose("call key", sender, piece.Seen, c), c.Wraps[i*wrapBytes:][:wrapBytes]); ok {
				return []seal.Key{seal.Secret(secret).Key()}
			}
		}
	}
	if o.jobs == nil {
		o.jobs = []seal.Key{}
		for i := range o.posts {
			if p := &o.posts[i]; p.IsKey(KeyOfJob) && p.Verified != "" {
				o.jobs = append(o.jobs, o.ring.keysIn(&p.Body)...)
			}
		}
	}
	return o.jobs
}

// hiddenIn reads a whole sealed part.
func (o *opener) hiddenIn(pieces []*Post) (hidden Body, ok bool) {
	if o.ring == nil {
		return hidden, false
	}
	var whole []byte
	for _, piece := range pieces {
		plain, ok := o.open(piece)
		if whole = append(whole, plain...); !ok || len(whole) == 0 {
			return hidden, false
		}
	}
	hidden = Parse(whole[1:])
	hidden.Aside = whole[0] == 1
	return hidden, true
}

// reveal puts what was hidden back into a message.
func (p *Post) reveal(hidden Body) {
	if hidden.Text != "" {
		earlier, now, continues := strings.Cut(hidden.Text, earlierMark)
		if !continues {
			earlier, now = "", earlier
		}
		open := slices.DeleteFunc(strings.Split(p.Text, "\n"), func(line string) bool { return continues && line == BlankCall })
		for i, line := range slices.Backward(open) { // any other stands for the earlier words
			if line == SealedWords {
				open[i], now = now, ""
			}
		}
		p.Text = lines(earlier, lines(open...), now)
	}
	if hidden.Name != "" {
		p.Name, p.Since[name] = hidden.Name, p.Stamp
	}
	switch {
	case hidden.At != nil && p.At != nil:
		p.At, p.WithinM = hidden.At, hidden.WithinM
	case hidden.At != nil && p.LastAt != nil:
		p.LastAt, p.WithinM = hidden.At, hidden.WithinM
	}
	if hidden.Place != "" && p.LastAt == nil {
		p.Place, p.Text = hidden.Place, lines(without(p.Text, BlankCall), hidden.Place)
	}
}

// unseal shows what the reader can open of a call that has been folded from its open fields, which alone decide how it stands.
func (t *thread) unseal(c *Call, posts []Post) {
	hers := where(t.words, func(w *word) bool { return w.Sealed != "" && t.byCaller(w) })
	if t.first.Sealed != "" && !t.standIn {
		hers = slices.Insert(hers, 0, newWord(&t.first))
	}
	if hers == nil && !slices.ContainsFunc(posts, func(p Post) bool { return p.Act == Sealed || p.Boxes != "" }) {
		return
	}
	o, parts := opener{ring: t.Keyring, id: t.id, posts: posts}, sealedParts(posts)
	read := map[floodlight.ID]Body{}
	for _, w := range hers { // her first, and then her latest
		state, tries := SealMissing, w.ids
		if w.Restates {
			tries = []floodlight.ID{t.id}
		}
		for _, try := range tries {
			pieces := piecesOf(floodlight.Message{ID: try, Origin: w.Message.Origin}, parts[try])
			if pieces == nil || state == SealRead {
				continue
			}
			if hidden, ok := o.hiddenIn(pieces); ok {
				state, read[w.Message.ID] = SealRead, hidden
			} else {
				state = SealClosed
			}
		}
		c.Sealing = sealings[max(slices.Index(sealings, c.Sealing), slices.Index(sealings, state))]
	}
	if pieces := piecesOf(t.first.Message, parts[t.id]); pieces != nil && hers == nil {
		o.hiddenIn(pieces) // which is empty, and gives a joined call a key for its row's answers
	}
	if c.Keys = o.keys; len(read) > 0 {
		t.show(c, posts, read)
	}
	t.unsealAnswers(c, &o)
}

// show folds the call again with what has been read, and takes her words and details from that.
func (t *thread) show(c *Call, posts []Post, read map[floodlight.ID]Body) {
	named := slices.ContainsFunc(slices.Collect(maps.Values(read)), func(hidden Body) bool { return hidden.Name != "" })
	posts = slices.Clone(posts)
	for i := range posts {
		p := &posts[i]
		if named && p.Act == Update && p.stamped() && p.Since[name] != p.Stamp && !p.Restates { // it can repeat only a name that was open
			p.Name = ""
		}
		if hidden, is := read[p.Message.ID]; is {
			p.reveal(hidden)
		}
	}
	var whole Call
	again, _ := newThread(t.id, posts, t.Reader)
	again.logged = t.logged
	again.fold(&whole)
	c.sent = new(*c)
	c.First, c.Details, c.Rivals, c.Stale = whole.First, whole.Details, whole.Rivals, whole.Stale
	c.Updates, c.MoreUpdates, c.Spoke, c.LastNote, c.Words = whole.Updates, whole.MoreUpdates, whole.Spoke, whole.LastNote, whole.Words
	c.Replies = slices.Clone(c.Replies)
	for i, r := range c.Replies {
		if j := slices.IndexFunc(whole.Replies, func(other Reply) bool { return r.ByCaller && other.Message.ID == r.Message.ID }); j >= 0 {
			c.Replies[i].Post = whole.Replies[j].Post
		}
	}
	if i := slices.IndexFunc(c.Spoke, func(p Post) bool { return without(p.Text, lines(BlankCall, p.Place)) != "" }); i >= 0 {
		c.Hidden.Words = read[c.Spoke[i].Message.ID].Aside
	}
	c.Hidden.Place = !c.samePlace(c.sent.Details) || c.WithinM != c.sent.WithinM
}

// KeyedFor reports whether a desk has given a crew the keys of a call with these messages.
func KeyedFor(crew Crew, posts []Post) bool {
	return slices.ContainsFunc(posts, func(p Post) bool { return p.IsKey(KeyOfJob) && p.Verified != "" && p.Crew == crew })
}
