package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// A message that a full disk has cost comes back at its old place, which the inbox may have passed. So the store
// remembers the numbers that it told the application it had given up, and hands those over first when they are back.
// It does so only in memory, so that no crash or copy can make it hand one over twice.

// owing is that memory. Its numbers are under the mark, and in order.
type owing struct {
	skipped, owed []uint64 // that are absent, and that are back
	repaid        []uint64 // by the batch with this receipt, until that is synced
	repaidBy      inbox.Receipt
	heardTo       uint64 // the application has shown the receipt of the batch that ended at this number
}

// latestOf keeps as many numbers as can come back.
func latestOf(numbers []uint64) []uint64 { return numbers[max(len(numbers)-mostRegained, 0):] }

// skip notes that an offer passes some numbers which have no message.
func (o *offer) skip(from, to uint64) {
	for number := max(from, to-min(to, mostRegained)); number < to; number++ {
		o.skipped = append(o.skipped, number)
	}
	o.skipped = latestOf(o.skipped)
}

// noteBack follows the writing of some messages to their old places.
func (s *handover) noteBack(back []segment.Stored) {
	var numbers []uint64
	for _, m := range back {
		if _, skipped := slices.BinarySearch(s.skipped, m.Number); skipped {
			numbers, s.restless = append(numbers, m.Number), true // which wakes a Take
		}
	}
	s.skipped, s.owed = without(s.skipped, numbers), merged(s.owed, numbers)
}

// owedMessages returns up to most. Any that has gone again is awaited again.
func (s *handover) owedMessages(most int) (found []offered) {
	var gone, listed []uint64
	for _, number := range s.owed {
		if len(found) == most || number >= s.heardTo || !s.needWholeLedger() {
			break
		}
		switch m, _ := s.fetch(number); {
		case s.cutShort != nil:
			return nil
		case m.Message == nil:
			gone = append(gone, number)
		case s.ledger.Has(ledger.ListedNumbers, s.onList(number)) || s.ledger.Has(ledger.ListedTags, s.onList(m.Message.Key.Tag)):
			listed = append(listed, number)
		default:
			found = append(found, offered{m.Message, number})
		}
	}
	s.owed, s.skipped = without(without(s.owed, gone), listed), merged(s.skipped, gone)
	return found
}

// noteShown comes before a mark. An application that has lost a batch reads its stretch from history, and may
// find there what has come back.
func (s *handover) noteShown(shown inbox.Receipt) {
	switch shown {
	case inbox.Receipt{}:
		s.heardTo = 0
	case s.state.Mark.Receipt:
		s.heardTo = s.state.Unhanded
	}
	s.dropFrom(s.heardTo)
}

// noteHanded follows the mark for an offer, which is zero if the mark is a resume's.
func (s *handover) noteHanded(o offer, receipt inbox.Receipt) {
	s.repaid, s.repaidBy = nil, receipt
	for _, m := range o.back {
		s.repaid = append(s.repaid, m.number)
	}
	s.owed, s.skipped = without(s.owed, s.repaid), latestOf(append(s.skipped, o.skipped...))
	s.dropFrom(s.state.Unhanded)
}

// settleOwed follows a sync, good or not.
func (s *handover) settleOwed(failed bool) {
	if s.synced.state.Mark.Receipt == s.repaidBy {
		s.repaid = nil
	} else if failed {
		s.owed, s.repaid = merged(s.owed, s.repaid), nil
		s.dropFrom(s.state.Unhanded)
	}
}

// dropFrom forgets the numbers that the application will find in another way, as after a mark that has gone back.
func (s *handover) dropFrom(number uint64) {
	before := func(numbers []uint64) []uint64 {
		end, _ := slices.BinarySearch(numbers, number)
		return numbers[:end]
	}
	s.skipped, s.owed, s.heardTo = before(s.skipped), before(s.owed), min(s.heardTo, number)
}

func merged(a, b []uint64) []uint64 {
	if len(b) > 0 {
		a = append(a, b...)
		slices.Sort(a)
	}
	return a
}

func without(all, some []uint64) []uint64 {
	if len(some) == 0 {
		return all
	}
	return slices.DeleteFunc(all, func(number uint64) bool { _, is := slices.BinarySearch(some, number); return is })
}
