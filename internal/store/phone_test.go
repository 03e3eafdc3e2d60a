package store

import (
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/storetest"
)

// phone is a store under the real keeper, and an application that outlives restarts.
// It fails the test when a message is handed over twice.
type phone struct {
	t      testing.TB
	store  *Store
	keeper *inbox.Keeper
	sync   func() error // under way

	saved   []*message.Message
	handed  map[message.ID]bool
	skipped map[message.ID]bool // read from history, in a gap that the keeper pointed out
	receipt inbox.Receipt
	failed  error // of the latest send
	resumes int
	givenUp int // before they could be handed over
	maybe   int
}

func newPhone(t testing.TB, s *Store) *phone {
	p := &phone{t: t, handed: map[message.ID]bool{}, skipped: map[message.ID]bool{}}
	p.start(s)
	return p
}

func (p *phone) start(s *Store) {
	p.store, p.keeper, p.sync = s, inbox.New(s, p, rand.Reader, 0), nil
}

// twin is the same application, going on with another disk.
func (p *phone) twin(s *Store) *phone {
	q := *p
	q.saved, q.handed, q.skipped = slices.Clip(p.saved), maps.Clone(p.handed), maps.Clone(p.skipped)
	q.start(s)
	return &q
}

func (p *phone) StartSync() { p.sync = p.store.BeginSync() }

func (p *phone) Saved(_ uint64, m *message.Message, err error) {
	if p.failed = err; err == nil {
		p.saved = append(p.saved, m)
	}
}

func (p *phone) Handed(batch inbox.Batch, err error) {
	if err != nil {
		return
	}
	p.receipt, p.givenUp, p.maybe = batch.Receipt, p.givenUp+batch.GivenUp, p.maybe+batch.MaybeGivenUp
	for _, m := range batch.Messages {
		if p.handed[m.ID] {
			p.t.Fatalf("%v was handed over twice", m.ID)
		}
		p.handed[m.ID] = true
	}
	p.readGap(batch.Skipped)
}

func (p *phone) readGap(gap inbox.Gap) {
	if gap.From == gap.To {
		return
	}
	entries, _ := p.store.History(gap.From, 1<<20)
	for _, e := range entries {
		if e.At < gap.To && !p.handed[e.Message.ID] {
			p.skipped[e.Message.ID] = true
		}
	}
}

// flush runs syncs until none is due, calling during in the middle of the first.
func (p *phone) flush(during ...func()) {
	for p.keeper.Flush(0); p.sync != nil; p.keeper.Flush(0) {
		sync := p.sync
		for _, f := range during {
			f()
		}
		err := sync()
		p.sync, during = nil, nil
		p.store.EndSync(err)
		p.keeper.Synced(err, func(*message.Message) {})
	}
}

func (p *phone) receive(messages ...*message.Message) {
	for _, m := range messages {
		if !p.store.Has(m.Key) {
			_ = p.keeper.Append(m) // a refusal shows as a message that is not held
		}
	}
}

func (p *phone) send(m *message.Message) {
	if p.append(m) == nil {
		p.keeper.Await(0, m)
	}
}

// take does what a careful application does for one batch, and reports whether it got anywhere.
func (p *phone) take(most int, during ...func()) bool {
	before := p.receipt
	gap, err := p.keeper.Take(p.receipt, most)
	if errors.Is(err, inbox.ErrUnknownReceipt) {
		p.resumes++
		_ = p.keeper.Resume(p.receipt, slices.Collect(maps.Keys(p.handed))) // a refusal leaves the receipt as it was
	}
	p.readGap(gap)
	p.flush(during...)
	p.keeper.CancelTake()
	return p.receipt != before
}

func (p *phone) drain() {
	for more := true; more; {
		more = p.take(inbox.MaxBatch)
	}
}

// catchUp has a neighbour offer every message again, and checks that the application ends up with all.
func (p *phone) catchUp(all []*message.Message) {
	p.t.Helper()
	p.receive(all...)
	p.drain()
	storetest.CheckSet(p.t, p.store, all)
	for i, m := range all {
		if !p.handed[m.ID] && !p.skipped[m.ID] {
			p.t.Fatalf("message %d never reached the application", i)
		}
	}
}

// live passes messages through the phone in groups of five, each with a send and a hand-over.
func (p *phone) live(all []*message.Message) {
	for group := range slices.Chunk(all, 5) {
		p.send(group[0])
		p.receive(group[1 : len(group)-1]...)
		p.take(inbox.MaxBatch, func() { p.receive(group[len(group)-1]) })
	}
}

// endure passes messages through the phone in groups, each with a hand-over. It returns how many were refused.
func (p *phone) endure(all []*message.Message, group int) (refused int) {
	for some := range slices.Chunk(all, group) {
		for _, m := range some {
			switch {
			case p.store.Has(m.Key):
			case p.append(m) != nil:
				refused++
			case isOwn(m):
				p.keeper.Await(0, m)
			}
		}
		p.take(inbox.MaxBatch)
		p.flush()
	}
	return refused
}

// insist offers the phone some messages until it has them all.
func (p *phone) insist(some []*message.Message) {
	for tries := 0; slices.ContainsFunc(some, func(m *message.Message) bool { return !p.store.Has(m.Key) }); tries++ {
		if tries == 100 {
			p.t.Fatalf("there is never room: %+v", p.store.Stats())
		}
		p.endure(some, len(some))
		p.store.Maintain()
	}
}

func (p *phone) receiveUnread(all []*message.Message) {
	for some := range slices.Chunk(all, 10) {
		p.receive(some...)
		p.flush()
	}
}

// resumeAmid resumes with a list, and calls between whenever the node would let go of its lock.
func (p *phone) resumeAmid(list []Part, between func()) error {
	err := p.keeper.ResumeBy(inbox.Receipt{1}, func(afresh bool) error {
		return p.store.ExcludeParts(list, afresh, func(work func()) error {
			work()
			if between(); p.store.WantsSync() {
				p.keeper.Written()
			}
			p.flush()
			return nil
		})
	})
	p.flush()
	return err
}

// append waits for room, as a node's send does.
func (p *phone) append(m *message.Message) error {
	for {
		if err := p.keeper.Append(m); !errors.As(err, new(Shortage)) {
			return err
		}
		p.keeper.Written()
		p.flush()
	}
}

// save is a whole send, and reports whether the message was saved.
func (p *phone) save(m *message.Message) bool {
	for p.failed = (Shortage{}); errors.As(p.failed, new(Shortage)); p.flush() {
		if p.failed = p.append(m); p.failed == nil {
			p.keeper.Await(0, m)
		}
	}
	return p.failed == nil
}
