package index

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// Each sender's part of a thread is filed by itself, where no stranger can add to it. Who is believed is decided at reading.

const (
	// mostLately is how many of the latest texts are looked through for those who are not enrolled.
	mostLately = 2000
	placeMask  = 1<<24 - 1
)

// voice is a sender in a thread.
type voice struct {
	node   call.Holder
	asDesk bool
}

func (s voice) in(p call.Party) uint64 {
	name := le.AppendUint64(slices.Concat(s.node[:], p.Node[:]), uint64(p.Crew))
	if s.asDesk {
		name = append(name, 1)
	}
	sum := sha256.Sum256(name)
	return le.Uint64(sum[:])
}

// factKinds number what threadFactTable has of a mark.
var factKinds = []string{call.SayText, call.SayGot, call.SayRead}

func factKey(from voice, p call.Party, kind string, mark call.Mark) tables.Key {
	return tables.Key{A: from.in(p), B: uint64(mark)<<2 | uint64(slices.Index(factKinds, kind))}
}

func fileSay(tx *tables.Tx, p *call.Post, d []byte) {
	party, asDesk := p.Party()
	from, tags := voice{call.HolderOf(p.Message.Origin), asDesk}, p.Cipher.Tags
	d = slices.Clip(d)
	first := func(table tables.Table, key tables.Key, value []byte) {
		if had := tx.Get(table, key); had == nil || decodeDated(had).At > p.Cursor {
			tx.Put(table, key, value)
		}
	}
	switch p.Kind {
	case call.SayGot, call.SayRead:
		for mark := range p.Got.All() {
			first(threadFactTable, factKey(from, party, p.Kind, mark), d)
		}
	case call.SayText:
		mark, key := p.TextMark(), uint64(0)
		if p.Cipher.Box != nil && len(tags) > 0 {
			key = tags[0]
		}
		first(threadFactTable, factKey(from, party, p.Kind, mark), d)
		first(threadTable, tables.Key{A: from.in(party), B: ^(uint64(p.Order())<<11 | uint64(mark)&(1<<11-1))}, le.AppendUint64(le.AppendUint64(d, uint64(mark)), key))
		named := le.AppendUint64(append(d, party.Node[:]...), uint64(party.Crew))
		tx.Put(partyTable, tables.Key{A: from.in(call.Party{Node: party.Node}), B: uint64(party.Crew)&^placeMask | uint64(p.Cursor)&placeMask}, named)
		if !asDesk || p.Own {
			tx.Put(lateTextTable, tables.Key{A: ^uint64(p.Cursor)}, named)
		}
	}
	for i := 1; i < len(tags); i++ {
		first(threadKeyTable, tables.Key{A: from.in(party), B: tags[0] ^ tags[i]}, d)
	}
}

func decodeParty(value []byte) call.Party {
	rest := value[datedBytes:]
	return call.Party{Node: call.Holder(rest), Crew: call.Crew(le.Uint64(rest[len(call.Holder{}):]))}
}

// deskVoices are in order.
func (v *View) deskVoices() []voice {
	if v.desks == nil {
		for key := range v.Reader().Trust {
			v.desks = append(v.desks, voice{call.HolderOf(key[:]), true})
		}
		slices.SortFunc(v.desks, func(a, b voice) int { return cmp.Compare(a.node.Tag(), b.node.Tag()) })
	}
	return v.desks
}

func (v *View) voices(p call.Party) []voice {
	return append(slices.Clip(v.deskVoices()), voice{node: p.Node})
}

// PartiesAt returns up to most of those at a node in whose threads something has been said.
func (v *View) PartiesAt(node call.Holder, most int) (all []call.Party) {
	for _, from := range v.voices(call.Party{Node: node}) {
		next := tables.Key{A: from.in(call.Party{Node: node})}
		for more := true; more && len(all) < most; next.B++ {
			more = false
			for key, value := range v.tx.From(partyTable, next) {
				if p := decodeParty(value); key.A == next.A {
					if next.B, more = key.B|placeMask, key.B|placeMask < math.MaxUint64; !slices.Contains(all, p) {
						all = append(all, p)
					}
				}
				break
			}
		}
	}
	return all
}

// LateParties returns those who have lately written, or been written to from this node, the latest first.
func (v *View) LateParties() (all []call.Party) {
	left, met := mostLately, map[call.Party]bool{}
	for _, value := range v.tx.From(lateTextTable, tables.Key{}) {
		if p := decodeParty(value); !met[p] {
			all, met[p] = append(all, p), true
		}
		if left--; left == 0 {
			break
		}
	}
	return all
}

// Text is what the tables have of one in a thread.
type Text struct {
	At       floodlight.Cursor
	Mark     call.Mark
	Seq      int64
	From     call.Holder
	FromDesk bool
	Key      uint64 // zero if it is not sealed
	Heard    time.Time
}

// Texts returns the latest from a party and from the trusted desks, up to most of each sender's, the latest first.
func (v *View) Texts(p call.Party, most int) (all []Text) {
	for _, from := range v.voices(p) {
		count := 0
		for key, value := range v.tx.Under(threadTable, from.in(p)) {
			if count == most {
				break
			}
			d, rest := decodeDated(value), value[datedBytes:]
			t := Text{d.At, call.Mark(le.Uint64(rest)), int64(^key.B >> 11), from.node, from.asDesk, le.Uint64(rest[8:]), v.heard(d)}
			if firstTry := v.tx.Get(threadFactTable, factKey(from, p, call.SayText, t.Mark)); firstTry == nil || decodeDated(firstTry).At == d.At {
				all, count = append(all, t), count+1
			}
		}
	}
	slices.SortFunc(all, func(a, b Text) int { return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(b.Mark, a.Mark)) })
	return all
}

// Said is when one side of a thread first sent a text, or a kind of receipt for one. It is zero if that side has not.
func (v *View) Said(p call.Party, byDesk bool, kind string, mark call.Mark) (first time.Time) {
	first, _ = v.SaidAt(p, byDesk, kind, mark)
	return first
}

// SaidAt also gives that message's place.
func (v *View) SaidAt(p call.Party, byDesk bool, kind string, mark call.Mark) (first time.Time, at floodlight.Cursor) {
	for _, from := range v.voices(p) {
		if from.asDesk != byDesk {
			continue
		}
		if value := v.tx.Get(threadFactTable, factKey(from, p, kind, mark)); value != nil {
			if when := v.heard(decodeDated(value)); first.IsZero() || when.Before(first) {
				first, at = when, decodeDated(value).At
			}
		}
	}
	return first, at
}

// KeyGiven returns the places of the words that give a node one of a thread's keys.
func (v *View) KeyGiven(p call.Party, key uint64, to call.Holder) (places []floodlight.Cursor) {
	for _, from := range v.voices(p) {
		if value := v.tx.Get(threadKeyTable, tables.Key{A: from.in(p), B: key ^ to.Tag()}); value != nil {
			places = append(places, decodeDated(value).At)
		}
	}
	return places
}

// PostAt reports false if history has given the message up.
func (v *View) PostAt(at floodlight.Cursor) (call.Post, bool) { return v.post(at) }

// Secret is Index.Secret.
func (v *View) Secret(identity ed25519.PublicKey) (seal.Secret, bool) {
	return v.tables.secret(identity)
}

// Station returns the listed one whose fingerprint is a tag.
func (v *View) Station(tag uint64) (Station, bool) { return v.listed(tag) }
