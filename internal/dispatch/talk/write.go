package talk

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// ErrCannotSeal says that nothing was sent, since the node has yet to hear which key the other side reads with.
var ErrCannotSeal = errors.New("the other side's key has not come yet, so the words can only be sent open, for anyone to read")

// mostMarks fit into one receipt.
const mostMarks = 200

// Draft is a new line.
type Draft struct {
	Text string `json:"text"`
	// Open lets anyone read it. Only such a line crosses an amateur band.
	Open bool `json:"open,omitzero"`
}

// Sent is a line that is on the node's disk.
type Sent struct {
	ID     LineID    `json:"id"`
	Thread call.Crew `json:"thread"`
}

// Writer adds to threads. Its methods may be called from any goroutine. Each takes a device as NewReader does.
type Writer struct {
	index *index.Index
	send  act.Send
	mu    sync.Mutex // from reading a thread to saving in it
}

// NewWriter makes one that saves each message by way of send.
func NewWriter(x *index.Index, send act.Send) *Writer { return &Writer{index: x, send: send} }

// Say adds a line to a thread, or with zero to her own. A retry with the same key and draft is the same line.
func (w *Writer) Say(ctx context.Context, device string, id call.Crew, d Draft, key string) (sent Sent, err error) {
	switch d.Text = strings.TrimSpace(d.Text); {
	case d.Text == "":
		return sent, floodlight.ErrEmpty
	case len(d.Text) > MaxTextBytes:
		return sent, fmt.Errorf("%w: a line of a thread has at most %d bytes, not %d", call.ErrMalformed, MaxTextBytes, len(d.Text))
	case !utf8.ValidString(d.Text):
		return sent, fmt.Errorf("%w: the text is not valid Unicode", call.ErrMalformed)
	}
	key = cmp.Or(key, rand.Text())
	err = w.write(ctx, device, id, func(r *Reader, p call.Party) (bodies []call.Body, err error) {
		sent.Thread = p.Crew
		sent.ID, bodies, err = r.compose(p, d, key)
		return bodies, err
	})
	return sent, err
}

// MarkRead tells the other side that a person has seen some of its lines. A repeat sends nothing.
func (w *Writer) MarkRead(ctx context.Context, device string, id call.Crew, lines []LineID) error {
	if len(lines) > MostLines {
		return fmt.Errorf("%w: name at most %d lines", call.ErrMalformed, MostLines)
	}
	return w.write(ctx, device, id, func(r *Reader, p call.Party) ([]call.Body, error) {
		var marks []call.Mark
		_, unread := r.summary(p, r.v.Texts(p, Window))
		for _, t := range unread {
			if slices.Contains(lines, LineID(t.Mark)) {
				marks = append(marks, t.Mark)
			}
		}
		return r.receipt(p, call.SayRead, marks), nil
	})
}

func (w *Writer) write(ctx context.Context, device string, id call.Crew, compose func(*Reader, call.Party) ([]call.Body, error)) (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var bodies []call.Body
	readErr := w.index.ReadCrews(ctx, func(v *index.View) {
		r := NewReader(v, device)
		var p call.Party
		if p, err = r.find(id); err == nil {
			bodies, err = compose(r, p)
		}
	})
	err = cmp.Or(readErr, err)
	for i := 0; i < len(bodies) && err == nil; i++ {
		_, err = w.send(context.WithoutCancel(ctx), floodlight.KindSOS, bodies[i].Encode(), "", act.Sealed{})
	}
	return err
}

// word is one of her side's.
func (r *Reader) word(p call.Party, kind string, c call.Cipher) call.Body {
	b := call.Body{Act: call.Say, Call: call.NoCall, Seq: 1, Device: r.guest, Cipher: &c, DeskKeys: call.DeskKeys{Kind: kind}}
	if r.desk {
		c.Holder = p.Node
	}
	if p.Guest() && r.guest == "" {
		b.Crew = p.Crew
	}
	return b
}

func (r *Reader) receipt(p call.Party, kind string, marks []call.Mark) (bodies []call.Body) {
	for some := range slices.Chunk(marks, mostMarks) {
		b := r.word(p, kind, call.Cipher{})
		b.Got = call.MarksOf(some)
		bodies = append(bodies, b)
	}
	return bodies
}

// compose writes nothing for a retry.
func (r *Reader) compose(p call.Party, d Draft, retryKey string) (LineID, []call.Body, error) {
	identity := r.v.Reader().Identity
	secret, has := r.v.Secret(identity)
	if !has {
		return 0, nil, floodlight.ErrClosed
	}
	once := secret.For(fmt.Sprintf("thread once %v %v %q %q", p, r.desk, retryKey, d.Text)) // from which nobody can guess the words
	post := call.Post{Body: r.word(p, call.SayText, call.Cipher{}), Message: floodlight.Message{Origin: identity}}
	post.Once = base64.RawURLEncoding.EncodeToString(once[:6])
	id := LineID(post.TextMark())
	if !r.v.Said(p, r.desk, call.SayText, call.Mark(id)).IsZero() {
		return id, nil, nil
	} else if r.desk && r.standing(p).Role == call.RoleRevoked {
		return 0, nil, act.ErrRevoked
	}
	post.Seq = r.v.Reader().Now.UnixMilli()
	for _, t := range r.v.Texts(p, 1) {
		if t.From == r.self.Node || t.Seq < call.MaxSeq/2 { // or the other side could use up the numbers
			post.Seq = max(post.Seq, t.Seq+1)
		}
	}
	if post.Seq = min(max(post.Seq, 1), call.MaxSeq); d.Open {
		post.Text = d.Text
		return id, []call.Body{post.Body}, nil
	}
	readers, reaches := r.readers(p)
	if !reaches {
		return 0, nil, ErrCannotSeal
	}
	name := r.ownKey(p)
	key := secret.For(name.purpose("key")).Key()
	c := wrap(name, &key, readers)
	box, err := key.Public.Seal(name.textPurpose(r.self.Node, post.Once), []byte(d.Text))
	post.Cipher.Tags, post.Cipher.Wraps, post.Cipher.Box = c.Tags, c.Wraps, box
	return id, []call.Body{post.Body}, err
}
