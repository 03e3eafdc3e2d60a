//go:build unix

package drill

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/lab/drill/journal"
	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// retryWait follows a hand-over that failed.
const retryWait = 100 * time.Millisecond

// application is what a phone's application keeps through everything but a wipe. The journal is its disk.
type application struct {
	skipped []floodlight.Message // as history showed them, since a full disk may give them up before the run ends
	receipt floodlight.Receipt
	have    []uint32        // numbers in the catalog
	kept    <-chan struct{} // closed once the receipt is durable
}

func (a *application) recall(e *journal.Entry, c *catalog) error {
	if len(e.Data) != len(a.receipt) {
		return journal.ErrMalformed
	}
	a.receipt = floodlight.Receipt(e.Data)
	for _, number := range e.Numbers {
		if number >= uint64(len(c.copies)) {
			return journal.ErrMalformed
		}
		a.have = append(a.have, uint32(number))
	}
	return nil
}

// session is the application at work, from one start of its node to that node's end.
type session struct {
	ctx    context.Context
	stop   context.CancelFunc
	tasks  sync.WaitGroup
	client func() (*client.Client, error)
}

func (p *phone) beginSession(ctx context.Context) {
	s, node := &session{}, p.node
	s.ctx, s.stop = context.WithCancel(ctx)
	s.client = sync.OnceValues(func() (*client.Client, error) {
		addr, err := node.Ready(s.ctx)
		if err != nil {
			return nil, err
		}
		return client.New(addr, "")
	})
	faults := p.faults
	s.tasks.Go(func() { p.consume(s, faults) })
	p.session = s
}

func (p *phone) endSession() {
	if s := p.session; s != nil {
		s.stop()
		s.tasks.Wait()
		if node, err := s.client(); err == nil {
			node.Close()
		}
		p.session = nil
	}
}

// consume takes messages as fast as they come.
func (p *phone) consume(s *session, faults []scenario.Fault) {
	m := p.machine
	node, err := s.client()
	if err != nil {
		return // the node's end is reported as that
	}
	keep := func(batch floodlight.Batch) error {
		p.noteSkipped(s.ctx, node, batch.Skipped)
		// A real signal strikes a moment late, but the application stops on time. If it did not, the record
		// could show a hand-over to a phone that was down, or credit it to the application after a wipe.
		soon := m.now() + time.Millisecond
		if awake := awakeAt(faults, soon); awake > soon && !m.sleepUntil(s.ctx, awake) {
			return s.ctx.Err()
		}
		p.keep(batch)
		await(s.ctx, p.app.kept)
		return s.ctx.Err()
	}
	have := func() ([]floodlight.ID, error) { return m.catalog.ids(p.app.have), nil }
	if p.app.kept != nil {
		await(s.ctx, p.app.kept)
	}
	for s.ctx.Err() == nil {
		err := floodlight.Consume(s.ctx, node, floodlight.Consumer{Receipt: cmp.Or(p.app.receipt, floodlight.NewReceipt()), Keep: keep, Have: have})
		if m.sleepUntil(s.ctx, m.now()+retryWait) {
			m.meter.failedTake(err)
		}
	}
}

// awakeAt is the first time from now on that a running phone with these faults ahead is neither paused
// nor crashed. A crash ends the session, so after one that is never.
func awakeAt(faults []scenario.Fault, now time.Duration) time.Duration {
	paused := false
	for _, f := range faults {
		switch {
		case f.At > now && !paused:
			return now
		case f.Kind == scenario.Crash:
			return scenario.Never
		case f.Kind == scenario.Pause:
			paused = true
		case f.Kind == scenario.Resume || f.Kind == scenario.Start:
			paused, now = false, max(now, f.At)
		}
	}
	if paused {
		return scenario.Never
	}
	return now
}

func (p *phone) keep(batch floodlight.Batch) {
	m := p.machine
	numbers := m.catalog.number(batch.Messages, m.journal)
	for _, number := range numbers {
		p.app.have = append(p.app.have, uint32(number))
	}
	p.app.receipt = batch.Receipt
	p.app.kept = m.journal.Add(journal.Entry{Kind: journal.Handed, Phone: p.number, Numbers: numbers, Data: batch.Receipt[:]})
	m.meter.handed.Add(int64(len(numbers)))
}

// send makes one row of the scenario's Sends, once. One that fell due while the machine was frozen is not made.
func (p *phone) send(row int) {
	m, s, send := p.machine, p.session, p.machine.World.Sends[row]
	if m.now()-max(send.At, p.backedUp) > live.FreezeGap {
		return
	}
	m.meter.late(m.now() - send.At)
	s.tasks.Go(func() {
		node, err := s.client()
		if err != nil {
			return
		}
		id, err := node.Send(s.ctx, send.Kind, m.bodies.Body(row), "")
		if _, refused := errors.AsType[*client.Error](err); refused {
			m.journal.Add(journal.Entry{Kind: journal.Refused, Phone: p.number, Numbers: []uint64{uint64(row)}})
		} else if err == nil {
			m.journal.Add(journal.Entry{Kind: journal.Saved, Phone: p.number, Numbers: []uint64{uint64(row)}, Data: id[:]})
			m.meter.saved.Add(1)
		}
	})
}
