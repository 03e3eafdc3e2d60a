//go:build unix

package drill

import (
	"context"
	"fmt"
	"math"
	"time"

	"floodlight.example/floodlight/internal/lab/drill/journal"
	"floodlight.example/floodlight/internal/lab/drill/rig"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// onTime is how late a fault may strike and still be recorded at its scheduled time.
const onTime = time.Second

// phone plays one phone's rows of the scenario. Only play's goroutine uses it while the run lasts.
type phone struct {
	machine *machine
	number  int
	faults  []scenario.Fault // still to come
	sends   []int            // likewise, as rows of the scenario

	crashed, paused bool // what the scenario asks for
	diskFaultsDone  int  // before the machine restarted
	struck          time.Duration
	backedUp        time.Duration // when its last backup ended, which held up its sends

	node       *rig.Node
	nodePaused bool
	session    *session // nil unless the node is on the record as started
	crashes    int
	app        application

	carried [4]int64 // its airtime, as far as the journal has them
}

// recall takes an entry from before the machine restarted.
func (p *phone) recall(e *journal.Entry) error {
	switch kind := scenario.FaultKind(e.Data); {
	case e.Kind == journal.Handed:
		return p.app.recall(e, &p.machine.catalog)
	case e.Kind != journal.Fault:
	case kind == scenario.Start:
		p.crashes++ // if the scenario did not end that start, the machine's restart did
	case isDiskFault(kind):
		if p.diskFaultsDone++; kind == scenario.Wipe {
			p.app = application{}
		}
	}
	return nil
}

// preboot has the node ready by time 0 with its clock set, unless the phone starts switched off.
func (p *phone) preboot(ctx context.Context) error {
	for _, f := range p.faults {
		switch {
		case f.At > 0:
		case f.Kind == scenario.Crash:
			return nil
		case f.Kind == scenario.Clock: // a node that runs hears of it by a pipe, which a send can overtake
			p.machine.rig.Air.SetClock(p.number, scenario.Seconds(f.Value))
		}
	}
	if err := p.spawn(); err != nil {
		return err
	}
	_, err := p.node.Ready(ctx)
	return err
}

func (p *phone) spawn() (err error) {
	p.node, err = p.machine.rig.Start(p.number, p.machine.World.Phones[p.number].DiskBytes(), p.machine.trouble)
	return err
}

// play runs from the time that the machine joined until ctx ends.
func (p *phone) play(ctx context.Context, joined time.Duration) {
	m := p.machine
	if err := p.catchUp(ctx, joined); err != nil {
		m.fail(fmt.Errorf("phone %d: %w", p.number, err))
	}
	for len(p.faults)+len(p.sends) > 0 {
		if len(p.sends) > 0 && (len(p.faults) == 0 || m.World.Sends[p.sends[0]].At < p.faults[0].At) {
			row := p.sends[0]
			if p.sends = p.sends[1:]; !m.sleepUntil(ctx, m.World.Sends[row].At) {
				break
			}
			if p.session != nil && !p.nodePaused && m.World.Sends[row].At >= joined {
				p.send(row)
			}
			continue
		}
		if !m.sleepUntil(ctx, p.faults[0].At) {
			break
		}
		m.meter.late(m.now() - p.faults[0].At)
		if err := p.strike(ctx); err != nil {
			m.fail(fmt.Errorf("phone %d: %w", p.number, err))
		}
	}
	<-ctx.Done()
	p.endSession()
}

// catchUp applies the faults that were due before the machine joined, and then boots the node if it should run.
func (p *phone) catchUp(ctx context.Context, joined time.Duration) error {
	if !p.machine.sleepUntil(ctx, 0) {
		return nil
	}
	p.struck = joined
	for ; len(p.faults) > 0 && p.faults[0].At <= joined; p.faults = p.faults[1:] {
		if f := p.faults[0]; isDiskFault(f.Kind) && p.diskFaultsDone > 0 {
			p.diskFaultsDone--
		} else if err := p.apply(ctx, f); err != nil {
			return err
		}
	}
	return p.settle(ctx, joined)
}

func (p *phone) strike(ctx context.Context) error {
	f := p.faults[0]
	p.faults = p.faults[1:]
	if err := p.apply(ctx, f); err != nil {
		return err
	}
	return p.settle(ctx, f.At)
}

// apply carries out a fault, except that it only notes those that settle carries out on the process.
func (p *phone) apply(ctx context.Context, f scenario.Fault) (err error) {
	r := &p.machine.rig
	switch f.Kind {
	case scenario.Crash, scenario.Start:
		p.crashed, p.paused = f.Kind == scenario.Crash, false
		return nil
	case scenario.Pause, scenario.Resume:
		p.paused = f.Kind == scenario.Pause && !p.crashed
		return nil
	case scenario.RadioOff, scenario.RadioOn:
		r.Air.SetRadio(p.number, f.Kind == scenario.RadioOn)
	case scenario.Clock:
		r.Air.SetClock(p.number, scenario.Seconds(f.Value))
	case scenario.Backup:
		err = r.Backup(p.number, p.node)
	case scenario.Wipe:
		p.kill() // a machine that joins late has booted it already
		p.app, err = application{}, r.Wipe(p.number)
	case scenario.Restore:
		p.kill()
		err = r.Restore(p.number)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.Kind, err)
	}
	if kept := p.note(f); isDiskFault(f.Kind) {
		await(ctx, kept) // or a restart of the machine would do it again, to a newer disk
	}
	if f.Kind == scenario.Backup {
		p.backedUp = p.machine.now()
	}
	return nil
}

// settle brings the process to the state that the scenario asks for. A phone whose machine restarted
// during its pause has lost its memory, and boots when the pause ends.
func (p *phone) settle(ctx context.Context, due time.Duration) error {
	note := func(kind scenario.FaultKind) { p.note(scenario.Fault{At: due, Kind: kind}) }
	if p.crashed {
		running := p.session != nil
		if p.kill(); running {
			p.crashes++
			note(scenario.Crash)
		}
		return nil
	}
	if p.session == nil && (p.node != nil || !p.paused) {
		if p.node == nil {
			if err := p.spawn(); err != nil {
				return err
			}
		}
		note(scenario.Start)
		p.beginSession(ctx)
	}
	if p.node != nil && p.paused != p.nodePaused {
		p.node.SetPaused(p.paused)
		if p.nodePaused = p.paused; p.paused {
			note(scenario.Pause)
		} else {
			note(scenario.Resume)
		}
	}
	return nil
}

// note records a fault that has struck.
func (p *phone) note(f scenario.Fault) <-chan struct{} {
	if p.struck = max(p.struck, f.At); p.machine.now()-p.struck > onTime {
		p.struck = p.machine.now()
	}
	return p.machine.journal.Add(journal.Entry{
		Kind: journal.Fault, Phone: p.number, Numbers: []uint64{uint64(p.struck), math.Float64bits(f.Value)}, Data: []byte(f.Kind),
	})
}

func (p *phone) kill() {
	if p.node != nil {
		p.machine.meter.spent(p.node.Kill())
		p.node, p.nodePaused = nil, false
	}
	p.endSession()
}

func await(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}
