package message

import (
	"bytes"
	"crypto/rand"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// MinTogether is the fewest signatures that are quicker to check together. More than maxTogether would
// save little, and one forgery wastes the whole equation.
const MinTogether, maxTogether = 3, 256

// manyTogether is the fewest for which the library has a quicker method, which has no use for unpacked keys.
const manyTogether = 95

// Batch is the Checker of a real node. Told what is about to be parsed, it checks those signatures
// together, at about half of the cost. The equation is cofactored either way, so it accepts just what Verify does.
//
// It never refuses a message for another's fault: once an equation has failed, it checks one at a time until the next Expect.
type Batch struct {
	// Helpers, if set, is asked when many messages are expected, and says how many other threads may check them.
	Helpers func() int

	expected []expectation // in order of arrival
	next     int           // the first that has not been parsed
	spoiled  bool
	verifier voi.BatchVerifier
	origins  origins
}

type expectation struct {
	m            *Message
	sum          digest
	wanted, good bool
	group        *group // nil unless it is checked ahead
}

// Expect takes each encoded message that will be parsed next, in order, in place of any others.
// Those whose keys are held need no check.
func (b *Batch) Expect(each func(visit func(raw []byte)), held func(Key) bool) {
	clear(b.expected)
	b.expected, b.next, b.spoiled = b.expected[:0], 0, false
	each(func(raw []byte) {
		if m, sum, err := parse(raw); err == nil {
			b.expected = append(b.expected, expectation{m: m, sum: sum, wanted: !held(m.Key)})
		}
	})
	b.checkAhead()
}

// Parse is like the package's Parse. It passes over expected messages that never came, as when their link was closed.
func (b *Batch) Parse(raw []byte) (*Message, error) {
	for i := b.next; i < len(b.expected); i++ {
		if m := b.expected[i].m; bytes.Equal(m.Raw, raw) {
			b.next = i + 1
			return m, nil
		}
	}
	return Parse(raw)
}

// Verify gives the same answer as m.Verify. It is quicker for the message that was parsed last.
func (b *Batch) Verify(m *Message) bool {
	if b.next > 0 && b.expected[b.next-1].m == m {
		rest := b.expected[b.next-1:]
		if g := rest[0].group; g != nil {
			rest[0].good = g.check()
		} else if !rest[0].good && !b.spoiled {
			b.verifyTogether(rest)
		}
		if rest[0].good {
			return true
		}
	}
	key := b.origins.find(m.Origin())
	return key != nil && voi.VerifyExpanded(key, m.signed(), m.signature())
}

// verifyTogether marks the first few wanted messages as good, if there are several and all of them are.
func (b *Batch) verifyTogether(from []expectation) {
	some := make([]*expectation, 0, min(len(from), maxTogether))
	for i := 0; i < len(from) && len(some) < maxTogether; i++ {
		if e := &from[i]; e.wanted && !e.good && e.group == nil {
			some = append(some, e)
		}
	}
	if len(some) < MinTogether {
		return
	}
	b.verifier.Reset()
	for _, e := range some {
		if len(some) >= manyTogether {
			b.verifier.ForceNoPublicKeyExpansion().Add(voi.PublicKey(e.m.Origin()), e.sum.signed(e.m.Raw), e.m.signature())
			continue
		}
		key := b.origins.find(e.m.Origin())
		if b.spoiled = key == nil; b.spoiled {
			return
		}
		b.verifier.AddExpanded(key, e.sum.signed(e.m.Raw), e.m.signature())
	}
	b.spoiled = !b.verifier.VerifyBatchOnly(rand.Reader)
	for _, e := range some {
		e.good = !b.spoiled
	}
}
