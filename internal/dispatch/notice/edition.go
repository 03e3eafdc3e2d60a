package notice

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// key is half of a public key.
type key [16]byte

// edition is the latest announcement on a topic, or the latest withdrawal. All of its parts are from one key.
type edition struct {
	seq   int64
	key   key
	sum   uint32
	parts []part // a zero one has not arrived
}

// part is where history has a message, and all that it says but for its text.
type part struct {
	at         floodlight.Cursor
	tag        uint64
	priority   call.Priority
	follows    bool
	replacedBy string
	source     string
}

func seqOf(m floodlight.Message, body call.Body) int64 { return cmp.Or(body.Seq, m.Sent.UnixMilli()) }

// add passes to earlier, unless that is nil, what is not of the latest edition.
func (d *edition) add(e floodlight.Entry, body call.Body, earlier *edition) {
	number, parts := max(body.Part, 1)-1, max(body.Parts, 1)
	if body.Act == call.Withdraw {
		number, parts = 0, 1
	}
	seq, from, sum := seqOf(e.Message, body), key(e.Origin), sumOf(body)
	switch later := cmp.Or(cmp.Compare(seq, d.seq), parts-len(d.parts), bytes.Compare(from[:], d.key[:]), cmp.Compare(sum, d.sum)); {
	case later < 0:
		if earlier != nil {
			earlier.add(e, body, nil)
		}
		return
	case later > 0:
		if earlier != nil {
			*earlier = *d
		}
		*d = edition{seq, from, sum, make([]part, parts)}
	}
	p := part{e.At, e.ID.Tag(), body.Priority, body.Follows, body.ReplacedBy, body.Source}
	if old := &d.parts[number]; cmp.Or(cmp.Compare(p.tag, old.tag), cmp.Compare(p.at, old.at)) > 0 {
		*old = p
	}
}

// sumOf tells long texts with one seq apart. An alert that an earlier release relayed may have no Sum, but its Source
// begins with a digest of its words. The rest depends on what the desk knew, and only its length moves the cuts.
func sumOf(body call.Body) uint32 {
	if body.Sum == 0 && body.Parts > 1 {
		words, _, _ := strings.Cut(body.Source, " ")
		return crc32.ChecksumIEEE([]byte(words)) + uint32(len(body.Source))
	}
	return body.Sum
}

// first is the first part that has arrived.
func (d *edition) first() part {
	for _, p := range d.parts {
		if p.tag != 0 {
			return p
		}
	}
	return part{}
}

func (d *edition) whole() bool {
	return d.parts != nil && !slices.ContainsFunc(d.parts, func(p part) bool { return p.tag == 0 })
}

type topic struct{ office, name string }

// said is what an office has said on one topic. But for a moved end, it is the same in whatever order the messages were added.
type said struct {
	topic
	text, withdrawal edition
	earlier          edition // the text before this one
	firstSeq         int64   // of its earliest edition
	when             float64 // of its latest message
	contested        bool    // its withdrawal is void: see breakCircles
	end              ending
}

func (s *said) withdrawn() bool {
	return s.withdrawal.parts != nil && s.withdrawal.seq >= s.text.seq && !s.contested
}

// revived reports whether the desk has put it back in force after a withdrawal. Relaying a notice that
// an earlier release had withdrawn in advance is no such thing.
func (s *said) revived() bool {
	relayed := s.withdrawal.first().source != "" && s.text.seq == s.withdrawal.seq+1
	return s.withdrawal.parts != nil && !s.withdrawn() && !relayed && !s.contested
}

// heard is false for a notice that only a record tells of.
func (s *said) heard() bool { return s.text.parts != nil || s.withdrawal.parts != nil }

// untilS is its end by the node's clock, or zero.
func (s *said) untilS() int64 { return s.end.last.untilS + max(s.end.lagS, 0) }

func (s *said) expired(nowS int64) bool { return s.untilS() != 0 && s.untilS() < nowS }

type topics map[topic]*said

func (all topics) add(office string, e floodlight.Entry, body call.Body, when float64) *said {
	t := topic{office, body.Topic}
	s := all[t]
	if s == nil {
		s = &said{topic: t, when: when, firstSeq: call.MaxSeq}
		all[t] = s
	}
	if s.when = max(s.when, when); body.Act == call.Withdraw {
		s.withdrawal.add(e, body, nil)
	} else {
		s.text.add(e, body, &s.earlier)
		s.end.add(termOf(e, body, when), s.text.first().tag == e.ID.Tag())
		s.firstSeq = min(s.firstSeq, seqOf(e.Message, body))
	}
	return s
}

func latestFirst(a, b *said) int {
	if a.when != b.when {
		return cmp.Compare(b.when, a.when)
	}
	return cmp.Or(strings.Compare(a.name, b.name), strings.Compare(a.office, b.office))
}
