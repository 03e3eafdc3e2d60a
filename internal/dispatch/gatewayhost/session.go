package gatewayhost

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/carry"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/modem"
	"floodlight.example/floodlight/internal/support/alarm"
)

const (
	// lookEvery is how often a session makes its report, and looks at what waits for room.
	lookEvery = time.Second
	// mostUnwritten packets may wait for a modem that is slow to take them.
	mostUnwritten = 8
)

// session is the gateway of one connection to the modem. One goroutine runs it, and others only pass it work.
type session struct {
	*Host
	modem   modem.Modem
	channel gateway.Channel
	gateway *gateway.Gateway
	now     func() time.Duration
	fail    context.CancelCauseFunc
	work    chan func()
	writes  chan func() error

	names   map[uint16]string
	heardAt time.Duration
	tidyAt  time.Duration
	use     use
	spare   spare
	twins   twins
	ends    *ends
	ended   map[floodlight.ID]bool
}

func newSession(h *Host, m modem.Modem) *session {
	s := &session{
		Host: h, modem: m, channel: m.Channel(), now: alarm.Stopwatch(), work: make(chan func(), 64), writes: make(chan func() error, mostUnwritten),
		names: map[uint16]string{}, spare: newSpare(), twins: twins{others: map[string][]time.Time{}}, ends: newEnds(), ended: map[floodlight.ID]bool{},
	}
	s.gateway = gateway.New(0, gateway.Config{Channel: s.channel, Host: s, Name: binary.BigEndian.Uint64(h.Node.Status().Identity), Seed: rand.Uint64()})
	for _, spell := range h.memory.spells() {
		endsAt := min(time.Until(spell.Ends), spell.lasts()) // the clock may have been set back
		s.gateway.Spend(endsAt, spell.lasts())
		s.use.add(endsAt, spell.lasts(), true)
	}
	return s
}

// run returns why the connection has ended.
func (s *session) run(ctx context.Context) error {
	ctx, s.fail = context.WithCancelCause(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer s.modem.Close()
	defer s.fail(nil)
	go s.write(ctx) // which no stop waits for, since a serial port may hold it for good
	go s.receive(ctx)
	from := s.Node.Status().End
	s.offerOwed()
	if err := s.offerHistory(ctx); err != nil {
		return fmt.Errorf("read the node's history: %w", err)
	}
	beside.Go(func() { s.follow(ctx, from) })
	beside.Go(func() { s.findSpare(ctx) })
	beside.Go(func() { s.watchEnds(ctx) })
	s.heardAt = s.now()
	look, due := time.NewTicker(lookEvery), time.NewTimer(0)
	defer look.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case do := <-s.work:
			for do(); len(s.work) > 0; {
				(<-s.work)()
			}
		case <-look.C:
			s.look()
		case <-due.C:
		}
		now := s.now()
		due.Reset(min(s.gateway.Flush(now)-now, time.Hour))
	}
}

func (s *session) receive(ctx context.Context) {
	for {
		event, err := s.modem.Receive()
		if errors.Is(err, io.EOF) {
			err = errors.New("the modem has closed the connection")
		}
		if err != nil {
			s.fail(err)
			return
		}
		if event.Text != nil { // which must not wait for the gateway, nor go with it
			s.handhelds.heard(*event.Text)
		}
		if !put(ctx, s.work, func() { s.hear(event) }) {
			return
		}
	}
}

func (s *session) hear(event modem.Event) {
	now := s.now()
	if event.Delivered != 0 {
		s.handhelds.delivered(event.Delivered)
	}
	if event.Bytes > 0 {
		s.heardAt = now
		s.use.add(now, s.channel.Airtime(event.Bytes), false)
		s.mended(true)
	}
	if sender := s.gateway.Hear(now, event.Packet); sender != 0 {
		s.names[sender] = event.From
		s.change(func(status *Status) { status.PacketsHeard++ })
	}
}

func (s *session) write(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case write := <-s.writes:
			if err := write(); err != nil {
				s.fail(err)
			}
		}
	}
}

// send counts airtime before it is used, so that no crash forgets it.
func (s *session) send(bytes int, write func() error) {
	lasts, now := s.channel.Airtime(bytes), s.now()
	s.use.add(now+lasts, lasts, true)
	if s.channel.Duty < 1 {
		s.memory.spend(lasts)
	}
	select {
	case s.writes <- write:
	default:
		s.fail(errStalled)
	}
}

func (s *session) look() {
	now := s.now()
	report := s.gateway.Report(now)
	load, sending := s.use.shares(now)
	if now-s.heardAt > cmp.Or(s.Silence, 10*report.Beat) {
		s.fail(errSilent)
	}
	s.mended(false)
	s.tidy(now, report)
	s.offerTwins(now)
	s.offerSpare(now, report, load, sending)
	if texter, can := s.modem.(modem.Texter); can && s.gateway.MaySend() <= now {
		if a, due := s.handhelds.next(); due {
			s.gateway.Spend(now+s.channel.Airtime(len(a.text)), s.channel.Airtime(len(a.text)))
			s.send(len(a.text), func() error { return texter.Answer(a.to, a.text, a.number) })
		}
	}
	s.change(func(status *Status) {
		*status = Status{
			ID: report.Self, Load: load, Sending: sending, Duty: s.channel.Duty, Counters: status.Counters,
			Held: report.Held, Ended: len(s.ended), Waiting: report.Waiting, WaitS: int64(report.Wait.Seconds()), Lacking: report.Lacking, SpareWaiting: s.spare.count(),
		}
		for _, n := range report.Neighbours {
			status.Heard = append(status.Heard, Neighbour{cmp.Or(s.names[n.ID], fmt.Sprintf("gateway %03x", n.ID)), n.Quality, int64(n.Quiet.Seconds()), n.ID})
		}
	})
}

// tidy drops, once a day, the notes on messages that the gateway has forgotten.
func (s *session) tidy(now time.Duration, report gateway.Report) {
	if report.Full && now >= s.tidyAt {
		s.tidyAt = now + 24*time.Hour
		s.memory.keepOnly(s.gateway.Holds)
		s.ends.lookAgain()
		s.twins.forgetOld()
	}
}

// The rest is gateway.Host.

func (s *session) Transmit(packet []byte) {
	s.send(len(packet), func() error { return s.modem.Send(packet) })
	s.change(func(status *Status) { status.PacketsSent++ })
}

func (s *session) Take(m *message.Message, age time.Duration) {
	if err := s.signed.Adopt(m, age); err != nil {
		s.fail(err)
	}
	s.noteCarried(s.read(m))
	s.change(func(status *Status) { status.Taken++ })
}

func (s *session) Get(key message.Key) *message.Message { return s.signed.Get(key) }

func (s *session) Verify(m *message.Message) bool { return m.Verify() }

func (s *session) Rank(m *message.Message) gateway.Rank { return s.rank(s.read(m)) }

// rank passes on whatever another gateway has seen fit to send, which may be of a later release.
func (h *Host) rank(r reading) gateway.Rank {
	if h.Amateur && carry.Obscured(r.body) {
		return gateway.Rank{Urgency: gateway.StayHome}
	}
	rank := gateway.Rank{Urgency: urgencyOf(r.class), Caller: string(r.Origin)}
	if r.class == carry.Official {
		rank.Caller = ""
	} else if call.IsGuest(r.body.Device) { // a shelter speaks for many, and rations them itself
		rank.Caller += r.body.Device
	}
	return rank
}

func urgencyOf(class carry.Class) gateway.Urgency {
	switch {
	case class <= carry.Life:
		return gateway.Critical
	case class == carry.Call:
		return gateway.Usual
	case class == carry.Sign:
		return gateway.Fleeting
	}
	return gateway.Spare
}
