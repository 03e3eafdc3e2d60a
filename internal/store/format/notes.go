package format

import (
	"encoding/binary"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// State is what a store knows beside its messages and its ledger. Each seal has all of it.
type State struct {
	// Written counts the bytes that have ever gone to the log. Of two states, the later has more.
	Written int64
	Mark    inbox.Mark
	// Unhanded is the number that the mark's Cursor stands for, or zero if that is not known yet.
	Unhanded uint64
	// List names the list of ids that the application last gave afresh.
	List uint64
	// Credit is how many ids of that list may be of given-up messages that the ledger has forgotten.
	Credit int64
	// Settled is the Serial of the latest Doubt that the mark allows for.
	Settled uint64
	// Spent is a number from which no log can have been given up: one that is missing is damage.
	Spent uint64
	// Folded is the Covered of the latest file of senders.
	Folded uint64
	// Since is, for each kind, a time after that of all that were given up, or zero.
	Since [2]uint32
	// Listed counts the entries of lists that have ever been logged. So it shows if the ledger lacks any,
	// however they were lost. Unlisted is how many of those the mark allows for.
	Listed, Unlisted int64
	// Vanished is a digest of the numbers that replays have found no message for, and that the mark allows for.
	Vanished uint64
	// Pinched is 1 if the latest file to be given up went for a full disk, or while the folder had missed others.
	Pinched uint64
}

// AllSpent is the Spent of a folder that has ever been near its limit.
const AllSpent = 1<<48 - 1

// SpentName is an empty file which says the same, where the disk has had no room for a seal or has lost it.
const SpentName = "spent"

// RestoredName is a file that a restore leaves until the node has taken in all that it brought. It is empty unless
// that may be others' messages.
const RestoredName = "restored"

// RestoredSeen replaces its contents once a start has given all of those messages their places.
const RestoredSeen = "seen\n"

// StageName is the folder in which a restore's files wait until all have passed their checks.
const StageName = "restore.new"

// Summary describes a closed segment.
type Summary struct {
	Segment  uint64
	From, To uint64 // the numbers of its messages
	LogBytes int64  // without what a crash has left after them
	Written  int64  // the State's, at its end
	// Counts is the messages of history, by the copies that they are meant for.
	Counts [Copies + 1]int32
	// Dates describes each shelf. The log's is of the messages that have no other.
	Dates [Log + 1]Dates
}

// Has reports whether a number is of the segment.
func (s *Summary) Has(number uint64) bool { return s.From <= number && number < s.To }

// MeantFor counts the messages of history that a shelf should have.
func (s *Summary) MeantFor(shelf Shelf) (messages int32) {
	for copies, count := range s.Counts {
		if Shelves(1 << shelf).Hold(Shelves(copies)) {
			messages += count
		}
	}
	return messages
}

// Dates is what the senders' clocks said of some messages. It is zero if there are none.
type Dates struct {
	Date   uint32    // the median, or if later the latest that came by catch-up or was a recent call
	Newest [2]uint32 // of each kind, but for clocks that are ahead
}

// Doubt says that part of the ledger was made from files that had lost something.
type Doubt struct {
	Serial uint64 // higher for a later one, and zero for none
	// Unknown is the lowest number of a message whose id was lost with it, or the highest there is.
	Unknown uint64
	// LostTo is above the number of every lost message.
	LostTo uint64
}

// Join is the doubt that stands for both.
func (d Doubt) Join(o Doubt) Doubt {
	switch {
	case d.Serial == 0:
		return o
	case o.Serial == 0:
		return d
	}
	return Doubt{max(d.Serial, o.Serial), min(d.Unknown, o.Unknown), max(d.LostTo, o.LostTo)}
}

// Notes is what a file of keys says of its segments, so that their logs can go.
type Notes struct {
	State      State // at their end
	Doubt      Doubt
	Forgotten  retention.Forgotten
	Segments   []Summary // those that have a file left, in order
	From, Next uint64    // the numbers of their messages, whether or not those have a file left
	Listed     int64     // their part of the State's
}

// Join is the notes for two runs, of which o is the later.
func (n Notes) Join(o Notes) Notes {
	n.State = n.State.Join(o.State)
	if n.Doubt = n.Doubt.Join(o.Doubt); n.Doubt.Serial <= n.State.Settled {
		n.Doubt = Doubt{}
	}
	n.Forgotten, n.Next = n.Forgotten.Join(o.Forgotten), max(n.Next, o.Next)
	n.Listed += o.Listed
	n.Segments = append(n.Segments[:len(n.Segments):len(n.Segments)], o.Segments...)
	return n
}

// codec writes numbers as varints, or reads them. One list of fields so serves both ways.
type codec struct {
	b       []byte
	reading bool
}

func code[T ~uint64 | ~int64 | ~uint32 | ~int32 | ~int](c *codec, fields ...*T) {
	for _, field := range fields {
		if !c.reading {
			c.b = binary.AppendUvarint(c.b, uint64(*field))
		} else if word, n := binary.Uvarint(c.b); n > 0 {
			*field, c.b = T(word), c.b[n:]
		}
	}
}

func (c *codec) bytes(field []byte) {
	if c.reading {
		c.b = c.b[copy(field, c.b):]
	} else {
		c.b = append(c.b, field...)
	}
}

func codeList[T any](c *codec, list *[]T, each func(*T, *codec)) {
	count := len(*list)
	if code(c, &count); c.reading && count > 0 {
		*list = make([]T, min(count, len(c.b)))
	}
	for i := range *list {
		each(&(*list)[i], c)
	}
}

func (s *State) code(c *codec) {
	s.codeFirst(c)
	s.codeLast(c)
}

// codeLast has the fields that some folders lack, and so comes at the end of any value.
func (s *State) codeLast(c *codec) {
	code(c, &s.Listed, &s.Unlisted)
	if code(c, &s.Vanished); c.reading || s.Pinched != 0 {
		code(c, &s.Pinched)
	}
}

func (s *State) codeFirst(c *codec) {
	c.bytes(s.Mark.Receipt[:])
	c.bytes(s.Mark.Shown[:])
	code(c, &s.Mark.Cursor, &s.Mark.ShownCursor)
	code(c, &s.Written, &s.Credit)
	code(c, &s.Unhanded, &s.List, &s.Settled, &s.Spent, &s.Folded)
	code(c, &s.Since[0], &s.Since[1])
}

func (s *Summary) code(c *codec) {
	code(c, &s.Segment, &s.From, &s.To)
	code(c, &s.LogBytes, &s.Written)
	for i := range s.Counts {
		code(c, &s.Counts[i])
	}
	for i := range s.Dates {
		code(c, &s.Dates[i].Date, &s.Dates[i].Newest[0], &s.Dates[i].Newest[1])
	}
}

func (n *Notes) code(c *codec) {
	n.State.codeFirst(c)
	code(c, &n.Doubt.Serial, &n.Doubt.Unknown, &n.Doubt.LostTo)
	code(c, &n.Forgotten[0].From, &n.Forgotten[0].To, &n.Forgotten[1].From, &n.Forgotten[1].To)
	codeList(c, &n.Segments, (*Summary).code)
	code(c, &n.Next, &n.From)
	code(c, &n.Listed)
	n.State.codeLast(c)
}

// Words is a list of numbers.
type Words []uint64

func (w *Words) code(c *codec) {
	codeList(c, (*[]uint64)(w), func(word *uint64, c *codec) { code(c, word) })
}

type coded[T any] interface {
	*T
	code(*codec)
}

// Encode gives the bytes of a State, Notes, Words or a Head.
func Encode[T any, P coded[T]](value T) []byte {
	var c codec
	P(&value).code(&c)
	return c.b
}

// Decode undoes Encode, for bytes that have passed their check.
func Decode[T any, P coded[T]](b []byte) (value T) {
	P(&value).code(&codec{b, true})
	return value
}

// Join is the later of two states. A file of keys may know of deletions that no seal does.
func (s State) Join(o State) State {
	since := [2]uint32{max(s.Since[0], o.Since[0]), max(s.Since[1], o.Since[1])}
	if o.Written >= s.Written {
		s = o
	}
	s.Since = since
	return s
}
