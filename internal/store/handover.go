package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// passedStep is how many messages Unhanded goes through in one Try.
const passedStep = 8 << 10

// handover finds what the application has yet to get.
type handover struct {
	*worker
	offer offer
	gap   inbox.Gap // that the latest batch reported, and its application may be reading
	owing
}

// offer is the latest result of Unhanded, from which the next goes on, so that no long run of excluded
// messages is read again. The zero offer is none.
type offer struct {
	messages []offered
	to       inbox.Cursor
	next     uint64 // the number at to
	givenUp  int    // on the way there, but for those that the application has listed
	passed   int    // of those, the ones just before a message that it has listed
	withheld int

	back    []offered // see owing. They come before the others
	skipped []uint64
}

type offered struct {
	*message.Message
	number uint64
}

// excused is how many of those given up are taken to be among the listed ids that the ledger does not know.
// Nothing is left to compare, so that needs a sign that the application has been past them.
func (o offer) excused(credit int64) int { return min(o.passed, int(credit)) }

// Mark implements inbox.Store.
func (s *handover) Mark() inbox.Mark { return s.state.Mark }

// firstUnhanded is the number at the mark.
func (s *handover) firstUnhanded() (number uint64, known bool) {
	if s.state.Unhanded != 0 {
		return min(s.state.Unhanded, s.next), true
	}
	return s.numberAt(s.state.Mark.Cursor)
}

// Unhanded implements inbox.Store.
func (s *handover) Unhanded(most int, to []*message.Message) ([]*message.Message, inbox.Cursor) {
	var back []offered
	failures := s.ledgerFailures
	if err := s.apart(func() { back = s.owedMessages(most) }); err != nil {
		s.cutShort, back = err, nil
	}
	o := s.offer
	if most -= len(back); o.next == 0 || len(o.messages) > most {
		o = offer{to: s.state.Mark.Cursor}
	}
	left := -1
	if s.trying {
		left = passedStep
	}
	o.back = nil
	if err := s.apart(func() { s.extend(&o, most, left) }); err != nil {
		s.cutShort = err
	} else if o.next != 0 {
		o.back = back
	}
	if s.offer = o; s.ledgerFailures != failures { // it may have passed over part of the list
		s.offer, o = offer{}, offer{to: s.state.Mark.Cursor}
	}
	for _, m := range slices.Concat(o.back, o.messages) {
		to = append(to, m.Message)
	}
	return to, o.to
}

func (s *handover) extend(o *offer, most, left int) {
	if o.next == 0 {
		o.next, _ = s.firstUnhanded()
	}
	if o.next == 0 || len(o.messages) == most || !s.needWholeLedger() {
		return
	}
	listing := s.ledger.Count(ledger.ListedTags)+s.ledger.Count(ledger.ListedNumbers) > 0
	reach := func(number uint64, passed bool) {
		if o.next < number {
			listed := s.ledger.Counts(ledger.ListedNumbers).Between(s.onList(o.next), s.onList(number))
			lacking := max(s.passedOver(o.next, number)-listed, 0)
			if o.givenUp += lacking; passed || listed > 0 || o.next < s.head.Last {
				o.passed += lacking
			}
			if lacking > 0 && s.state.Pinched != 0 {
				o.skip(o.next, number)
			}
		}
	}
	if s.walk(o.next, s.next, func(m segment.Stored) bool {
		listed := listing && (s.ledger.Has(ledger.ListedNumbers, s.onList(m.Number)) || s.ledger.Has(ledger.ListedTags, s.onList(m.Message.Key.Tag)))
		reach(m.Number, listed)
		switch o.next, o.to = m.After(), s.entry(m).Next; {
		case listed:
		case m.Flags&format.Withheld != 0 && s.forgotten.Has(m.Message.Key): // a crash may have come before the forgetting
			o.withheld++
		case s.forgotten.Has(m.Message.Key) && !s.ledger.Has(ledger.IDs, ledger.Word(m.Message.Key.Tag)): // its file has come back
			o.withheld++
		default:
			o.messages = append(o.messages, offered{m.Message, m.Number})
		}
		if left--; left == 0 {
			s.cutShort = inbox.ErrUnfinished
		}
		return len(o.messages) < most && left != 0
	}) {
		reach(s.next, false)
		o.next, o.to = s.next, inbox.Cursor(s.next)
	}
}

// Missed implements inbox.Store.
func (s *handover) Missed(to inbox.Cursor) int {
	if o := s.offer; o.next != 0 && o.to == to {
		return o.givenUp - o.excused(s.state.Credit) + o.withheld
	}
	return s.GivenUp(s.state.Mark.Cursor, to)
}

// Excused implements inbox.Store.
func (s *handover) Excused(to inbox.Cursor) int {
	if o := s.offer; o.next != 0 && o.to == to {
		return o.excused(s.state.Credit)
	}
	return 0
}

// shutInbox forgets the receipts, so that the application is asked what it has.
func (s *handover) shutInbox() {
	s.state.Mark, s.offer, s.restless = inbox.Mark{Cursor: max(s.state.Mark.Cursor, 1)}, offer{}, true
}

// guardGaps follows the loss of some messages, from one number up to another. An application that has lost a
// batch would not find them in its gap, so its receipt must lead to a resume.
func (s *handover) guardGaps(from, to uint64) {
	hits := func(gap inbox.Gap) bool {
		lo, _ := s.numberAt(gap.From)
		hi, known := s.numberAt(gap.To)
		return gap.From != gap.To && (!known || max(lo, from) < min(hi, to))
	}
	if mark := &s.state.Mark; hits(inbox.Gap{From: mark.ShownCursor, To: mark.Cursor}) {
		mark.ForgetShown()
	}
	if hits(s.gap) {
		s.shutInbox()
	}
}
