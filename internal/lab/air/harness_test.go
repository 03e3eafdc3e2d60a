package air

import (
	"math"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

const ms = time.Millisecond

// bench is a world of radios that a test works by hand.
type bench struct {
	t      *testing.T
	model  *Model
	queue  Queue
	now    time.Duration
	phones []*probe
	drop   func(*Signal) bool
}

type seen struct {
	at time.Duration
	radio.Event
}

// probe is the host of one phone. It accepts every dial, unless onEvent takes over.
type probe struct {
	*Phone
	bench   *bench
	events  []seen
	changes []LinkEvent
	misuses []error
	onEvent func(*radio.Event)
}

// row returns phones at these places on a line, with a radio that leaves nothing to chance.
func row(places ...float64) *scenario.Scenario {
	s := scenario.New()
	for _, x := range places {
		s.Phones = append(s.Phones, scenario.Phone{X: x, Cap: 4, Role: scenario.Resident})
	}
	r := &s.Radio
	r.JitterMS, r.LossNear, r.LossEdge, r.DialFailure, r.LinkMeanLifeS, r.SignalNoiseDB = 0, 0, 0, 0, 0, 0
	r.DialS = [2]float64{2, 2}
	return s
}

func newBench(t *testing.T, s *scenario.Scenario) *bench {
	t.Helper()
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	b := &bench{t: t, model: NewModel(s, 1)}
	for number := range s.Phones {
		p := &probe{bench: b}
		p.Phone = b.model.NewPhone(number, p)
		p.Start(0)
		b.phones = append(b.phones, p)
	}
	return b
}

func (b *bench) run(d time.Duration) {
	b.now += d
	for first := b.queue.First(); first != nil && first.At <= b.now; first = b.queue.First() {
		s := b.queue.Pop()
		b.phones[s.To].Handle(&s)
	}
	for _, p := range b.phones {
		p.Advance(b.now)
	}
}

// link makes a link in three seconds, and forgets the events so far.
func (b *bench) link(from, to int) radio.Link {
	b.t.Helper()
	link := b.phones[from].Dial(AddrOf(to))
	b.run(3 * time.Second)
	for _, p := range []*probe{b.phones[from], b.phones[to]} {
		if len(p.times(radio.Up)) != 1 {
			b.t.Fatalf("phone %d has no new link", p.number)
		}
		p.events, p.changes = nil, nil
	}
	return link
}

// Post sends signals between phones through their encoding, as a drill does.
func (p *probe) Post(s *Signal) {
	b, copied := p.bench, *s
	if s.To != s.From {
		if s.At < p.now+b.model.Lookahead() {
			b.t.Errorf("signal %d is only %v ahead", s.Kind, s.At-p.now)
		}
		encoded, _ := s.AppendBinary(nil)
		if err := copied.UnmarshalBinary(encoded); err != nil {
			b.t.Fatal(err)
		}
		if b.drop != nil && b.drop(s) {
			return
		}
	}
	b.queue.Push(&copied)
}

func (p *probe) Keep(frame []byte) []byte           { return slices.Clone(frame) }
func (p *probe) Release([]byte)                     {}
func (p *probe) Announce(beacon []byte)             { p.model.SetBeacon(int(p.number), beacon) }
func (p *probe) Misused(_ time.Duration, err error) { p.misuses = append(p.misuses, err) }

func (p *probe) LinkChanged(_ time.Duration, _ int, _ radio.Link, event LinkEvent) {
	p.changes = append(p.changes, event)
}

func (p *probe) Deliver(event *radio.Event) {
	kept := seen{p.now, *event}
	kept.Sightings = slices.Clone(event.Sightings)
	for i, s := range event.Sightings {
		kept.Sightings[i].Beacon = slices.Clone(s.Beacon)
	}
	p.events = append(p.events, kept)
	if p.onEvent != nil {
		p.onEvent(event)
	} else if event.Kind == radio.Asked {
		p.Accept(event.Link)
	}
}

func (p *probe) of(kind radio.EventKind) []seen {
	return slices.DeleteFunc(slices.Clone(p.events), func(e seen) bool { return e.Kind != kind })
}

func (p *probe) times(kind radio.EventKind) (times []time.Duration) {
	for _, e := range p.of(kind) {
		times = append(times, e.at)
	}
	return times
}

func (p *probe) expect(kind radio.EventKind, times ...time.Duration) {
	p.bench.t.Helper()
	if got := p.times(kind); !slices.Equal(got, times) {
		p.bench.t.Errorf("phone %d had events of kind %d at %v, want %v", p.number, kind, got, times)
	}
}

func (p *probe) expectRecord(changes ...LinkEvent) {
	p.bench.t.Helper()
	if !slices.Equal(p.changes, changes) {
		p.bench.t.Errorf("phone %d has the record %v, want %v", p.number, p.changes, changes)
	}
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %.5g, want %.5g within %g", what, got, want, within)
	}
}
