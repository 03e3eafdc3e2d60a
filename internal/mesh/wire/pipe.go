package wire

import (
	"encoding/binary"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Limits on calls and pipes.
const (
	MaxSample  = 32
	MaxSources = 32
	MaxHops    = math.MaxUint8
)

// Call asks every phone that can be reached through full ones what it has for the caller.
type Call struct {
	Number uint32
	Room   bool // the caller keeps all that it gets
	News   bool // it has changed since its last call, or has a new link
	Spans  [2]keyset.Span
	Had    message.Summary // of the caller, in those
	Sample []message.Key   // of what it lacks
}

// AppendCall appends the payload of a flow record.
func AppendCall(to []byte, c Call) []byte {
	to = binary.BigEndian.AppendUint32(append(to, byte(FlowCall)), c.Number)
	to = appendSpans(append(to, bit(c.Room), bit(c.News)), c.Spans)
	to = binary.BigEndian.AppendUint64(binary.AppendUvarint(to, uint64(c.Had.Count)), c.Had.Sum)
	return AppendKeys(to, c.Sample)
}

// ParseCall reads what AppendCall wrote.
func ParseCall(payload []byte) (c Call, err error) {
	r := reader{rest: payload}
	r.fixed(1)
	c = Call{Number: uint32(r.fixed(4)), Room: r.fixed(1) != 0, News: r.fixed(1) != 0, Spans: r.spans()}
	c.Had = message.Summary{Count: int(r.uvarint(maxCount)), Sum: r.fixed(8)}
	if c.Sample, err = ParseKeys(r.rest, nil); err != nil || len(c.Sample) > MaxSample {
		r.fail()
	}
	return c, r.err
}

// Source is a phone that may have something for a caller.
type Source struct {
	ID      uint32 // of its present run
	Edition uint32 // a hash of that, and of what it has had in the call's spans
	Hits    uint8  // keys of the sample that it holds
	Room    bool
	Stock   int // about how many it holds in the spans
	// Way is the link that each phone is to use to reach it, by that phone's numbers, the first last.
	Way []byte
}

// Echo is the reply to a Call, for all the phones beyond a link.
type Echo struct {
	Number  uint32
	Partial bool // some phone could not be asked, or is still fetching
	Callers int  // phones that make calls themselves
	Sources []Source
}

// AppendEcho appends the payload of a flow record. It leaves off the sources that do not fit.
func AppendEcho(to []byte, e Echo) []byte {
	page, _ := e.Page()
	return append(to, page...)
}

// EchoFull reports whether an echo with so many sources and bytes has no room for another source.
func EchoFull(sources, bytes int) bool { return sources == MaxSources || bytes > MaxRecordBytes/2 }

// Page is the payload of a flow record, and the sources that do not fit in it.
func (e Echo) Page() (payload []byte, rest []Source) {
	to := binary.BigEndian.AppendUint32([]byte{byte(FlowEcho)}, e.Number)
	to = binary.AppendUvarint(append(to, bit(e.Partial)), uint64(e.Callers))
	for i, s := range e.Sources {
		if EchoFull(i, len(to)) {
			return to, e.Sources[i:]
		}
		to = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, s.ID), s.Edition)
		to = appendWay(binary.AppendUvarint(append(to, s.Hits, bit(s.Room)), uint64(s.Stock)), s.Way)
	}
	return to, nil
}

// ParseEcho reads what AppendEcho wrote.
func ParseEcho(payload []byte) (Echo, error) {
	r := reader{rest: payload}
	r.fixed(1)
	e := Echo{Number: uint32(r.fixed(4)), Partial: r.fixed(1) != 0, Callers: int(r.uvarint(MaxMeasure))}
	for len(r.rest) > 0 && !EchoFull(len(e.Sources), len(payload)-len(r.rest)) {
		e.Sources = append(e.Sources, Source{
			uint32(r.fixed(4)), uint32(r.fixed(4)), uint8(r.fixed(1)), r.fixed(1) != 0, int(r.uvarint(maxCount)), r.way(),
		})
	}
	return e, r.err
}

// Piped is a record between a caller and a source. The phones between keep no state for its way.
type Piped struct {
	// Type is TypeAsk or TypeWant on the way out. On the way back it is TypeAnswer or TypeGone, whose
	// body is only keys. An answer with no body says that the way is shut.
	Type           Type
	Number, Source uint32
	// Ahead is the rest of the way, as in a Source. Behind gathers the way back.
	Ahead, Behind []byte
	Body          []byte
}

// AppendPiped appends the payload of a flow record.
func AppendPiped(to []byte, p Piped) []byte {
	to = binary.BigEndian.AppendUint32(append(to, byte(FlowPiped), byte(p.Type)), p.Number)
	to = appendWay(appendWay(binary.BigEndian.AppendUint32(to, p.Source), p.Ahead), p.Behind)
	return append(to, p.Body...)
}

// ParsePiped reads what AppendPiped wrote. The body shares the payload's bytes.
func ParsePiped(payload []byte) (Piped, error) {
	r := reader{rest: payload}
	r.fixed(1)
	p := Piped{Type(r.fixed(1)), uint32(r.fixed(4)), uint32(r.fixed(4)), r.way(), r.way(), nil}
	if p.Body = r.rest; len(p.Ahead)+len(p.Behind) > MaxHops {
		r.fail()
	}
	return p, r.err
}

func appendWay(to, way []byte) []byte { return append(append(to, byte(len(way))), way...) }

func (r *reader) way() (way []byte) {
	if hops := int(r.fixed(1)); hops > len(r.rest) {
		r.fail()
	} else if hops > 0 {
		way, r.rest = slices.Clone(r.rest[:hops]), r.rest[hops:]
	}
	return way
}

func appendSpans(to []byte, spans [2]keyset.Span) []byte {
	for _, span := range spans {
		to = binary.AppendUvarint(binary.AppendUvarint(to, span.From), span.To)
	}
	return to
}

func (r *reader) spans() (spans [2]keyset.Span) {
	for kind := range spans {
		from := r.uvarint(message.EndKey.Stamp)
		spans[kind] = keyset.Span{From: from, To: max(from, r.uvarint(message.EndKey.Stamp))}
	}
	return spans
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}
