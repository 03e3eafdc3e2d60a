package gatewayhost

import (
	"context"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/carry"
	"floodlight.example/floodlight/internal/gateway"
)

const (
	// Nothing spare is let on to the channel above spareLoad, nor above spareDuty of the modem's own duty.
	spareLoad, spareDuty = 0.3, 0.25
	mostSpareWords       = 256
)

// spare is what waits for room. There may be far more of it than the channel can ever carry, and whatever one
// gateway sends all must pass on. So it is offered one at a time, while nothing else waits.
type spare struct {
	words   []reading    // receipts and signs of life, in the order in which they will go
	rest    chan *placed // the next check-in
	offerAt time.Duration
}

type placed struct {
	reading
	next floodlight.Cursor
}

func newSpare() spare { return spare{rest: make(chan *placed, 1)} }

func (s *spare) count() int { return len(s.words) + len(s.rest) }

// add lets a sign of life take the place of its sender's last.
func (s *spare) add(r reading) {
	at := slices.IndexFunc(s.words, func(w reading) bool {
		return w.class == carry.Sign && w.body.Act == r.body.Act && w.Origin.Equal(r.Origin) && w.body.Device == r.body.Device
	})
	if at < 0 {
		s.words = append(s.words[max(0, len(s.words)+1-mostSpareWords):], r)
	} else if s.words[at].body.Seq <= r.body.Seq {
		s.words[at] = r
	}
}

// findSpare goes through history at the pace at which there is room, from where it last stopped.
// It also finds acts that were sent as status while there was no gateway.
func (s *session) findSpare(ctx context.Context) {
	const noteEvery = 10_000
	passed := 0
	for e, err := range s.Node.Follow(ctx, s.memory.looked()) {
		if err != nil {
			return // so does follow
		}
		if e.Kind == floodlight.KindStatus {
			if r := s.readEntry(e.Message); r.class == carry.CheckIn || r.class < carry.Receipt {
				if !s.memory.carries(r.key) && !put(ctx, s.spare.rest, &placed{r, e.Next}) {
					return
				}
				continue
			}
		}
		if passed++; passed >= noteEvery && put(ctx, s.spare.rest, &placed{next: e.Next}) {
			passed = 0
		}
	}
}

func (s *session) offerSpare(now time.Duration, report gateway.Report, load, sending float64) {
	idle := len(report.Neighbours) > 0 && report.Waiting == 0 && report.Lacking == 0
	if !idle || now < s.spare.offerAt || load > spareLoad || sending > spareDuty*s.channel.Duty {
		return
	}
	s.spare.words = slices.DeleteFunc(s.spare.words, func(r reading) bool { return s.gateway.Holds(r.key) })
	switch {
	case len(s.spare.words) > 0:
		s.offer(s.spare.words[0], 0)
		s.spare.words = s.spare.words[1:]
	case len(s.spare.rest) > 0:
		p := <-s.spare.rest
		news := p.Origin != nil && !s.gateway.Holds(p.key)
		if news {
			s.offer(p.reading, 0)
		}
		if s.memory.look(p.next); !news {
			return
		}
	default:
		return
	}
	s.spare.offerAt = now + report.Turn*time.Duration(2+3*len(report.Neighbours))
}
