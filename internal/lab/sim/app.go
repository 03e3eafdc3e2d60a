package sim

import (
	"errors"
	"fmt"

	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
)

// startUnixSeconds is what a right wall clock says when a run starts.
const startUnixSeconds = 1_800_000_000

// application is what a phone's application keeps through everything but a wipe.
type application struct {
	receipt inbox.Receipt
	// got is nil on a phone that never crashes, since nothing will ask what that one was handed.
	got         *simdisk.Tally
	clockErrorS float64
}

// forget starts a new application. It makes up its first receipt, as floodlight.NewReceipt does, so
// that a disk from before its time is not taken for its own.
func (a *application) forget(chance *entropy) {
	a.got = new(simdisk.Tally)
	chance.fill(a.receipt[:])
}

func (p *phone) send(row int) {
	if p.node == nil || p.paused {
		return
	}
	if p.stalled {
		p.waiting = append(p.waiting, func() { p.send(row) })
		return
	}
	w := p.world
	p.stirred = true
	err := p.node.Send(p.nodeTime(), node.SendRequest{
		Ticket: uint64(row), Kind: w.scenario.Sends[row].Kind, Body: w.recorder.Body(row),
		UnixSeconds: startUnixSeconds + int64(p.now.Seconds()+p.app.clockErrorS),
	})
	if err != nil {
		w.recorder.Refused(row, p.now)
	}
}

// take asks for the next batch. If the disk is an old one, it first says what it already has.
func (p *phone) take() {
	p.taking = true
	_, err := p.node.Inbox().Take(p.app.receipt, inbox.MaxBatch)
	if errors.Is(err, inbox.ErrUnknownReceipt) && p.app.got != nil {
		err = p.node.Inbox().Resume(p.app.receipt, p.app.got.IDs(p.world.library))
	}
	if err != nil {
		p.worker.fail(fmt.Errorf("the inbox: %w", err))
	}
}

// Saved is part of inbox.Host.
func (p *phone) Saved(ticket uint64, m *message.Message, err error) {
	if err != nil {
		p.world.recorder.Refused(int(ticket), p.now)
	} else {
		p.world.recorder.Saved(int(ticket), p.now, m.ID)
		p.station.offer(m, 0)
	}
}

// Handed is part of inbox.Host.
func (p *phone) Handed(batch inbox.Batch, err error) {
	if err != nil { // this disk never fails, and its receipts never change under a waiting Take
		p.worker.fail(fmt.Errorf("the inbox: %w", err))
		return
	}
	p.taking, p.app.receipt = false, batch.Receipt
	p.worker.handOvers += int64(len(batch.Messages))
	for _, m := range batch.Messages {
		// Spam is really sent, so it is no breach, but it is in no scenario and is owed to nobody.
		if !p.world.strangers || p.world.scenario.Phones[p.number].Honest() && !hostile.IsSpam(m) {
			p.world.recorder.Handed(int(p.number), p.now, m.ID, m.Body())
		}
		if p.app.got != nil {
			p.app.got.Add(p.world.library, m)
		}
	}
}
