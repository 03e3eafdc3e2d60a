//go:build unix

package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/drill/fleet"
	"floodlight.example/floodlight/internal/lab/drill/journal"
	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/drill/rig"
	"floodlight.example/floodlight/internal/lab/nap"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

const journalName = "journal"

// phonesPerThread is how many applications one thread serves with time to spare.
const phonesPerThread = 300

const (
	// aliveInterval is how closely the journal dates a freeze or a loss of power.
	aliveInterval    = 100 * time.Millisecond
	airtimeInterval  = 500 * time.Millisecond
	progressInterval = 5 * time.Second
	// blockedInterval is in step with no other, since the journal's own syncs wait for the disk too.
	blockedInterval = 193 * time.Millisecond
	mostSamples     = 200
)

// machine is one machine's part of a run, from one start of the drill's process to its end.
type machine struct {
	Options
	others  *fleet.Fleet // nil if it is alone
	drill   string       // its fingerprint
	rig     rig.Rig
	phones  map[int]*phone
	catalog catalog
	bodies  *record.Recorder
	meter   meter
	fail    context.CancelCauseFunc

	run     fleet.Run
	since   time.Duration // when the journal began
	journal *journal.Writer
	begun   chan struct{} // closed once the fields above are set
}

// runMachine returns when the run is over and, in a fleet, machine 0 has the journal.
func runMachine(ctx context.Context, options Options, homes []int, dir string, others *fleet.Fleet) (fleet.Journal, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	m, err := newMachine(options, homes, dir, others, fail)
	if err != nil {
		return fleet.Journal{}, err
	}
	defer m.rig.Air.Close()
	defer m.killAll()
	own := fleet.Journal{Path: filepath.Join(dir, journalName)}
	file, size, err := journal.Open(own.Path, m.recall)
	if err != nil {
		return own, err
	}
	defer file.Close()
	if err := errors.Join(rig.Sync(dir), m.begin(ctx)); err != nil {
		return own, err
	}
	own.Since = m.since
	boot := journal.Entry{Kind: journal.Boot, Numbers: []uint64{uint64(m.run.ID), uint64(m.since)}, Data: []byte(m.drill)}
	for _, neighbour := range m.rig.Air.Neighbours() {
		boot.Numbers = append(boot.Numbers, uint64(neighbour))
	}
	m.journal = journal.NewWriter(file, size, m.run.Zero, others != nil, fail)
	m.journal.Add(boot)
	close(m.begun)

	var upload errgroup.Group
	finished := make(chan struct{})
	if m.Index != 0 {
		upload.Go(func() error { return others.Upload(ctx, m.since, m.journal, finished) })
	}
	if m.play(ctx); ctx.Err() == nil {
		m.finish()
	}
	m.journal.Finish()
	close(finished)
	if err := upload.Wait(); err != nil && ctx.Err() == nil {
		return own, fmt.Errorf("machine 0 has not taken the record; run the same command to offer it again: %w", err)
	}
	return own, context.Cause(ctx)
}

func newMachine(options Options, homes []int, dir string, others *fleet.Fleet, fail context.CancelCauseFunc) (*machine, error) {
	m := &machine{
		Options: options, drill: options.fingerprint(), others: others, fail: fail, phones: map[int]*phone{}, begun: make(chan struct{}),
		bodies: record.New(options.World, record.Options{}),
	}
	radios, err := live.New(live.Config{
		World: m.World, Homes: homes, Self: m.Index,
		LinkChanged: func(at time.Duration, phone, peer int, link radio.Link, event air.LinkEvent) {
			m.journal.Add(journal.Entry{Kind: journal.Link, Phone: phone, Numbers: []uint64{uint64(at), uint64(peer), uint64(link), uint64(event)}})
		},
		Misused: func(phone int, err error) { m.trouble(fmt.Errorf("phone %d misused the radio: %w", phone, err)) },
	})
	m.rig = rig.Rig{Dir: dir, Command: m.Command, Air: radios}
	for number, home := range homes {
		if home == m.Index {
			m.phones[number] = &phone{machine: m, number: number}
		}
	}
	for _, fault := range m.World.Faults {
		if p := m.phones[fault.Phone]; p != nil {
			p.faults = append(p.faults, fault)
		}
	}
	for row, send := range m.World.Sends {
		if p := m.phones[send.Phone]; p != nil {
			p.sends = append(p.sends, row)
		}
	}
	return m, err
}

// recall takes an entry from before the machine restarted.
func (m *machine) recall(e *journal.Entry) error {
	switch p := m.phones[e.Phone]; {
	case e.Kind == journal.Boot && string(e.Data) != m.drill:
		return errOtherDrill
	case e.Kind == journal.Boot:
		m.run.ID, m.since = int64(e.Numbers[0]), time.Duration(e.Numbers[1])
	case e.Kind == journal.Message:
		return m.catalog.recall(e.Data)
	case p != nil:
		return p.recall(e)
	}
	return nil
}

// begin boots the nodes and learns the start time. A machine that finds the run under way boots them later.
func (m *machine) begin(ctx context.Context) (err error) {
	rejoining := m.run.ID != 0
	if !rejoining {
		m.say("Starting %d nodes.", len(m.phones))
		if err := m.eachPhone(func(p *phone) error { return p.preboot(ctx) }); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	if m.others == nil {
		m.run.Zero = time.Now().Add(max(time.Until(m.NotBefore), 0))
		return nil
	}
	m.say("Waiting for the start.")
	if m.run, err = m.others.Begin(ctx, m.run.ID); err != nil {
		return err
	}
	if now := m.now(); now > 0 {
		m.say("Joining at %.1f s the run that began at %s.", now.Seconds(), m.run.Zero.Format(time.DateTime))
		if !rejoining {
			m.since = now
		}
	} else {
		m.say("The run begins at %s.", m.run.Zero.Round(100*time.Millisecond).Format(time.RFC3339Nano))
	}
	return nil
}

func (m *machine) eachPhone(do func(*phone) error) error {
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	for _, p := range m.phones {
		group.Go(func() error { return do(p) })
	}
	return group.Wait()
}

func (m *machine) now() time.Duration { return time.Since(m.run.Zero) }

// sleepUntil reports whether the time came before ctx ended.
func (m *machine) sleepUntil(ctx context.Context, at time.Duration) bool {
	return nap.For(ctx, at-m.now())
}

// play runs the scenario to its end.
func (m *machine) play(ctx context.Context) {
	ctx, stop := context.WithDeadline(ctx, m.run.Zero.Add(m.World.Duration()))
	defer stop()
	// More threads than the work needs would spend it on waking each other.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 2+len(m.phones)/phonesPerThread)))
	defer m.rig.Air.Start(ctx, m.run.Zero)()
	var tasks sync.WaitGroup
	tasks.Go(func() { m.sleepUntil(ctx, 0); m.meter.start() })
	if m.others != nil {
		tasks.Go(func() {
			m.others.Link(ctx, m.rig.Air.Neighbours(), func(machine int, conn *net.TCPConn) { m.carry(ctx, machine, conn) })
		})
	}
	joined := max(m.now(), 0)
	if m.others == nil {
		joined = 0
	}
	for _, p := range m.phones {
		tasks.Go(func() { p.play(ctx, joined) })
	}
	every := func(interval time.Duration, do func()) {
		tasks.Go(func() {
			for m.sleepUntil(ctx, max(m.now(), 0).Truncate(interval)+interval) {
				do()
			}
		})
	}
	every(aliveInterval, func() { m.journal.Add(journal.Entry{Kind: journal.Alive}) })
	every(airtimeInterval, m.noteAirtime)
	every(progressInterval, m.showProgress)
	every(blockedInterval, func() { m.meter.noteBlocked(blockedInterval) })
	tasks.Go(func() {
		interval := max(progressInterval, m.World.Duration()/mostSamples)
		for at := joined; m.sleepUntil(ctx, at); at = m.now().Truncate(interval) + interval {
			m.sample()
		}
	})
	tasks.Wait()
	m.sample()
	m.meter.stop()
}

func (m *machine) carry(ctx context.Context, machine int, conn *net.TCPConn) {
	// A connection that another has replaced may report its end after the other's start, so each has a number.
	number := m.meter.connections.Add(1)
	m.journal.Add(journal.Entry{Kind: journal.Joined, Numbers: []uint64{uint64(machine), number}})
	heard, err := m.rig.Air.Carry(ctx, machine, conn)
	if err != nil {
		m.fail(err)
	}
	if ctx.Err() == nil {
		m.journal.Add(journal.Entry{Kind: journal.Cut, Numbers: []uint64{uint64(machine), number, uint64(max(heard.Sub(m.run.Zero), 0))}})
		if m.now() < m.World.Duration()-live.SilenceLimit {
			m.say("%5.0f s  lost touch with machine %d", m.now().Seconds(), machine)
		}
	}
}

func (m *machine) noteAirtime() {
	for _, p := range m.phones {
		if carried := m.rig.Air.Airtime(p.number); carried != p.carried {
			var numbers []uint64
			for i := range carried {
				numbers = append(numbers, uint64(carried[i]-p.carried[i]))
			}
			m.journal.Add(journal.Entry{Kind: journal.Airtime, Phone: p.number, Numbers: numbers})
			p.carried = carried
		}
	}
}

// trouble records a failure that spoils the verdict, and lets the run go on. Before the start, it ends the run.
func (m *machine) trouble(err error) {
	const mostRecorded = 10
	select {
	case <-m.begun:
		if m.meter.troubles.Add(1) <= mostRecorded {
			m.journal.Add(journal.Entry{Kind: journal.Trouble, Data: []byte(err.Error())})
		}
	default:
		m.fail(err)
	}
}

func (m *machine) killAll() {
	_ = m.eachPhone(func(p *phone) error { p.kill(); return nil })
}

// finish reads the disks, and closes the journal with the machine's figures.
func (m *machine) finish() {
	m.noteAirtime()
	m.killAll()
	_ = m.eachPhone(func(p *phone) error {
		m.meter.readLog(p.number, m.rig.Log(p.number))
		if err := p.noteHeld(); err != nil {
			m.trouble(fmt.Errorf("reading the disk of phone %d: %w", p.number, err))
		}
		return nil
	})
	m.journal.Add(journal.Entry{Kind: journal.Summary, Data: m.summary()})
}

func isDiskFault(kind scenario.FaultKind) bool {
	return kind == scenario.Wipe || kind == scenario.Backup || kind == scenario.Restore
}
