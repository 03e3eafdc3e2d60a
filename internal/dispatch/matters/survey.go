package matters

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/lean"
)

// A relay has no index, and one takes minutes to make from a long history. A survey reads only the SOS that a neighbour
// may lack, and goes by the senders' clocks where package call asks who had seen what. A call that it takes for open
// is named with all of its words, and one that it takes for ended comes with the search. So a wrong guess costs only time.

const surveyThreads = 4

// role is what a message does to its call, at a glance.
type role uint8

const (
	other role = iota
	first
	update
	herEnd    // if it is the caller's
	grants    // by a trusted key, and about no call
	closes    // by a trusted key
	takesBack // likewise
)

// glance is a message in few bytes, since there may be millions.
type glance struct {
	call           uint64 // the tag of its id
	at             floodlight.Cursor
	sent           uint32
	sender, device uint32 // hashes
	role           role
	danger         int8 // its rank, or -1 if the message says none
	official       bool
}

type survey struct {
	floodlight.Survey
	reader   call.Reader
	verdicts *verdicts    // nil if a guess will do
	seed     maphash.Seed // so that nobody can make a key which passes for a caller's
}

func (s survey) glance(e floodlight.Entry) (g glance, id floodlight.ID, ok bool) {
	body := call.Body{Binary: true}
	if utf8.Valid(e.Body) { // or Parse would only make a text of it
		body = call.Parse(e.Body)
	}
	id, ok = call.About(e.Message, body)
	g = glance{call: id.Tag(), at: e.At, sent: uint32(e.Sent.Unix()), danger: -1, official: s.reader.Trust.Of(e.Origin, body) != ""}
	g.sender, g.device = uint32(maphash.Bytes(s.seed, e.Origin)), uint32(maphash.String(s.seed, body.Device))
	if body.Danger != "" {
		g.danger = int8(body.Danger.Rank())
	}
	switch {
	case body.Grants() && g.official:
		g.role, g.call, ok = grants, 0, true
	case body.Act == "":
		g.role = first
	case body.Act == call.Update:
		g.role = update
	case body.Act == call.Cancel || body.Act == call.Resolved:
		g.role = herEnd
	case g.official && body.Act == call.Close:
		g.role = closes
	case g.official && (body.Reopen || body.Act == call.Withdraw || body.Act == call.OnMyWay):
		g.role = takesBack
	}
	return g, id, ok
}

func (s survey) glancesOf(posts []call.Post) (words []glance) {
	for _, p := range posts {
		g, _, _ := s.glance(p.Entry())
		words = append(words, g)
	}
	slices.SortFunc(words, earlier)
	return words
}

func earlier(a, b glance) int {
	if a.call != b.call {
		return cmp.Compare(a.call, b.call)
	}
	return cmp.Or(cmp.Compare(a.sent, b.sent), cmp.Compare(a.role, b.role))
}

// read returns the messages about calls, by call and then by time.
func (s survey) read(ctx context.Context, lack floodlight.Lack) ([]glance, error) {
	parts, threads := s.Parts(lack.Since), surveyThreads
	if lack.Own { // nobody waits for it
		threads = 1
	}
	found, failures := make([][]glance, len(parts)), make([]error, len(parts))
	var next atomic.Int32
	var readers sync.WaitGroup
	for range threads {
		readers.Go(func() {
			var some []glance
			for i := int(next.Add(1)) - 1; i < len(parts) && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if i >= surveyThreads && !lack.Own {
					lean.Burst()
				}
				failures[i] = parts[i](func(e floodlight.Entry) {
					if g, _, ok := s.glance(e); ok {
						some = append(some, g)
					}
				})
				found[i], some = slices.Clone(some), some[:0]
			}
		})
	}
	readers.Wait()
	all := slices.Concat(found...)
	clear(found)
	slices.SortFunc(all, earlier)
	return all, cmp.Or(failures...)
}

// briefs is like index.View.InForce. It gives no IDs.
func (s survey) briefs(ctx context.Context, lack floodlight.Lack) (briefs []index.Brief, err error) {
	rest, err := s.read(ctx, lack)
	if s.verdicts != nil {
		if err != nil { // a call that was left out would be given up
			return nil, err
		}
		s.reader.Roster = s.verdicts.begin(s, rest)
	}
	for len(rest) > 0 && ctx.Err() == nil {
		count := 1
		for count < len(rest) && rest[count].call == rest[0].call {
			count++
		}
		words := rest[:count:count]
		if rest = rest[count:]; int64(words[count-1].sent) < lack.Since.Unix() {
			continue
		}
		if !slices.ContainsFunc(words, func(g glance) bool { return g.role == first }) && !lack.Until.IsZero() {
			words = append(s.firstOf(words[0]), words...)
		}
		b, ok := briefOf(words)
		if ok && s.verdicts != nil {
			ok = s.verdicts.open(s, words, &b)
		}
		if ok && (b.Ended.IsZero() || !b.Sent.After(lack.Until)) {
			b.Places = placesOf(words)
			briefs = append(briefs, b)
		}
	}
	return briefs, ctx.Err()
}

// firstOf looks up the call that a word is about, which is from before the survey's time.
func (s survey) firstOf(word glance) []glance {
	if p, held := s.post(word); held {
		id, _ := call.About(p.Message, p.Body)
		if e, held := s.Entry(id); held {
			if g, _, ok := s.glance(e); ok && g.call == word.call {
				return []glance{g}
			}
		}
	}
	return nil
}

// briefOf reports false if no message asks for help.
func briefOf(words []glance) (b index.Brief, ok bool) {
	at := slices.IndexFunc(words, func(g glance) bool { return g.role == first })
	if at < 0 {
		if at = slices.IndexFunc(words, func(g glance) bool { return g.role == update }); at < 0 {
			return b, false
		}
	}
	caller := words[at]
	b = index.Brief{Sender: uint64(caller.sender), Sent: time.Unix(int64(caller.sent), 0)}
	var hers, closed time.Time
	for _, g := range words {
		sent, own := time.Unix(int64(g.sent), 0), g.sender == caller.sender
		switch {
		case g.role == update && own:
			hers, closed = time.Time{}, time.Time{}
		case g.role == herEnd && own && g.device == caller.device:
			hers = sent
		case g.role == closes:
			closed = sent
		case g.role == takesBack:
			closed = time.Time{}
		}
		if g.danger >= 0 && (g.official || own && (g.role == first || g.role == update)) {
			b.Danger = call.Dangers[g.danger]
		}
	}
	b.Ended = cmp.Or(hers, closed)
	return b, true
}
