package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// opened is a caller's intent without what is to be sealed. It reports false if that is nothing.
func (w *Writer) opened(in call.Intent, was *call.Call, key string) (call.Intent, bool) {
	if secret, has := w.index.Secret(w.node.Status().Identity); has {
		return in.Open(was, secret, key)
	}
	return in, false
}

// officesFor gives the keys that the node knows, or else those by which her form has promised to seal.
func officesFor(county index.County, in call.Intent) []seal.Public {
	if len(county.Keys) == 0 {
		return in.SealTo.Keys()
	}
	return county.Publics()
}

// toSend is opened if there is a county's key, and otherwise all of the intent.
func (w *Writer) toSend(in call.Intent, was *call.Call, key string) call.Intent {
	if officesFor(w.index.County(), in) != nil {
		in, _ = w.opened(in, was, key)
	}
	return in
}

// waysToCall has toSend first. The node may have learnt or lost the county's key since an earlier try, which then went the other way.
func (w *Writer) waysToCall(in call.Intent, key string) []call.Intent {
	county := w.index.County()
	if !county.Trusted && in.SealTo == "" {
		return []call.Intent{in}
	}
	switch open, seals := w.opened(in, nil, key); {
	case !seals:
		return []call.Intent{in}
	case officesFor(county, in) == nil:
		return []call.Intent{in, open}
	default:
		return []call.Intent{open, in}
	}
}

// secrets is all that a caller has said, of which her message hides some.
type secrets struct {
	in    call.Intent
	old   *call.Call // that her call takes over from
	parts [][]byte   // once they have been sealed
}

func (s *secrets) seal(body call.Body, of floodlight.Message, secret seal.Secret, offices []seal.Public) error {
	pieces, err := call.ComposeSealed(cmp.Or(body.Call, of.ID), of, s.in.Beside(body, s.old), secret, offices)
	s.parts = nil
	for _, piece := range pieces {
		s.parts = append(s.parts, piece.Encode())
	}
	return err
}

// partsOf asks the node beforehand for all that it takes to seal. It leaves any failure for sealRest to tell.
func (w *Writer) partsOf(body call.Body, hidden *secrets) func(floodlight.Message) [][]byte {
	status, offices, own := w.node.Status(), officesFor(w.index.CountySoFar(), hidden.in), map[string]seal.Secret{}
	for _, key := range append(status.Former, status.Identity) {
		if secret, has := w.index.Secret(key); has {
			own[string(key)] = secret
		}
	}
	return func(of floodlight.Message) [][]byte {
		if secret, has := own[string(of.Origin)]; !has || offices == nil || hidden.seal(body, of, secret, offices) != nil {
			hidden.parts = nil
		}
		return hidden.parts
	}
}

// sealCall is sealRest for a first message. A retry sends no part if the call has it.
func (w *Writer) sealCall(ctx context.Context, first call.Post, hidden secrets, retry bool) error {
	var r record
	if retry && first.Sealed != "" {
		r, _ = w.read(ctx, first.Message.ID, time.Now().Add(pleaPatience)) // a second part does no harm
	}
	return w.sealRest(ctx, first, hidden, r.posts)
}

// sealRest sends what a saved message hides, unless that went with it or is among some posts. No ration holds it back.
func (w *Writer) sealRest(ctx context.Context, saved call.Post, hidden secrets, posts []call.Post) (err error) {
	if saved.Sealed == "" {
		return nil
	}
	if hidden.parts == nil {
		err = w.sealAfterwards(saved, &hidden, posts)
	}
	for _, part := range hidden.parts {
		if err == nil && !w.node.Repeats(floodlight.KindSOS, part, floodlight.PartKey) {
			_, err = w.node.Send(context.WithoutCancel(ctx), floodlight.KindSOS, part, floodlight.PartKey)
		}
	}
	if err != nil {
		return partlySaved(fmt.Errorf("the call has gone out without its sealed details: %w", err))
	}
	return nil
}

func (w *Writer) sealAfterwards(saved call.Post, hidden *secrets, posts []call.Post) error {
	of, _, held := w.node.Find(saved.Message.ID)
	if held && call.HasSealedPart(of, posts) {
		return nil
	}
	var secret seal.Secret
	if held {
		secret, held = w.index.Secret(of.Origin)
	}
	offices := officesFor(w.index.County(), hidden.in)
	if !held || offices == nil {
		return errors.New("the node cannot find its key, or the county's")
	}
	return hidden.seal(saved.Body, of, secret, offices)
}

// isAnswer reports whether a body from Compose is a helper's or a desk's, and not the caller's own.
func isAnswer(id floodlight.ID, posts []call.Post, r call.Reader, in call.Intent, body call.Body) bool {
	return body.Act != call.Cancel && (!call.IsHers(id, posts, r, body) || call.IsDesksNote(r, body, in.Side))
}

// forRow chooses who reads an answer to a joined call, once for all of its row. It reports whether any of that has a key.
func (w *Writer) forRow(id floodlight.ID, r record, who call.Speaker, in call.Intent) (_ call.Intent, keyed bool, err error) {
	if in.Text == "" || in.Words == call.ForAll || len(r.reader.Trust) == 0 || in.Act == call.Update {
		return in, false, nil
	}
	who.Resumes = nil
	if body, err := call.Compose(id, r.posts, r.reader, who, in); err != nil || !isAnswer(id, r.posts, r.reader, in, body) {
		return in, false, err
	}
	err = w.index.Read(func(v *index.View) {
		g, _ := v.Group(id, math.MaxInt)
		if keyed = slices.ContainsFunc(g.Others(), func(c index.Call) bool { return c.HasKey }); len(g.Others()) > 0 && g.SealsAnswers() {
			in.Words = call.ForCounty
		}
	})
	return in, keyed, err
}

// wordsWent refuses an answer whose words are for a call with no key, unless an earlier try has sealed them to others of its row.
func (w *Writer) wordsWent(id floodlight.ID, who call.Speaker) error {
	refusal := fmt.Errorf("%w: this caller cannot read sealed words, and her row has sealed details, so send public words or none", call.ErrMalformed)
	err := w.index.Read(func(v *index.View) {
		g, _ := v.Group(id, math.MaxInt)
		for _, c := range g.Others() {
			if _, tried := who.Tried(c.Posts, v.Reader()); tried {
				refusal = nil
			}
		}
	})
	return cmp.Or(err, refusal)
}

// keyJoined gives a key to each of the node's calls that has nothing sealed, once a desk has joined it to another.
// Its caller can then read that row's sealed answers.
func (w *Writer) keyJoined(ctx context.Context, county index.County, done map[floodlight.ID]bool) {
	for _, id := range county.Joined {
		first, _, held := w.node.Find(id)
		if done[id] || !held || len(county.Keys) == 0 {
			continue
		}
		secret, _ := w.index.Secret(first.Origin)
		pieces, err := call.ComposeSealed(id, first, call.Body{}, secret, county.Publics())
		if err == nil {
			_, err = w.node.Send(ctx, floodlight.KindSOS, pieces[0].Encode(), "")
		}
		done[id] = err == nil
	}
}

// composeSealed is call.Compose, with the words of an answer sealed.
func composeSealed(id floodlight.ID, posts []call.Post, r call.Reader, who call.Speaker, in call.Intent) (call.Body, error) {
	body, err := call.Compose(id, posts, r, who, in)
	if err != nil || body.Text == "" || !isAnswer(id, posts, r, in, body) {
		return body, err
	}
	return call.SealAnswer(id, posts, r, who, in, body)
}

// openAct is toSend for a caller's act.
func (w *Writer) openAct(id floodlight.ID, r record, who call.Speaker, in call.Intent) (call.Intent, error) {
	if !in.MaySeal() && !in.HasPrivate() {
		return in, nil
	}
	who.Resumes = nil
	body, err := call.Compose(id, r.posts, r.reader, who, in.WithoutPrivate())
	switch {
	case err != nil:
		return in, err
	case !isAnswer(id, r.posts, r.reader, in, body):
		was, _ := call.Fold(id, r.posts, r.reader)
		return w.toSend(in, &was, who.Once), nil
	case in.HasPrivate():
		return in, fmt.Errorf("%w: only a caller gives a telephone number or private details", call.ErrMalformed)
	}
	return in, nil
}
