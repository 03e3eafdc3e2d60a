package county

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// Builder lays out a Ground from a seed.
type Builder struct {
	Ground
	random *rand.Rand
	count  int
}

// NewBuilder starts an empty ground of 2,100 s, on the default channel.
func NewBuilder(seed int64) *Builder {
	return &Builder{Ground: Ground{Packet: scenario.DefaultPacket(), Duration: 2100 * time.Second}, random: rand.New(rand.NewPCG(uint64(seed), 0))}
}

// Join lets two gateways hear each other for a period.
func (b *Builder) Join(one, other int, loss float64, period scenario.Span) {
	b.count = max(b.count, one+1, other+1)
	b.Links = append(b.Links, scenario.PacketLink{Contact: scenario.Contact{Span: period, A: one, B: other}, Loss: loss})
}

// Always is the period of a link that never ends.
func Always() scenario.Span { return scenario.Span{To: scenario.Never - 1} }

// place is in kilometres.
type place struct{ x, y float64 }

// joinNear links the gateways that are within 9 km, with a loss of 5 to 35%.
func (b *Builder) joinNear(places []place, period scenario.Span) {
	const rangeKM = 9
	for i, p := range places {
		for j, q := range places[:i] {
			if apart := math.Hypot(p.x-q.x, p.y-q.y) / rangeKM; apart <= 1 {
				b.Join(j, i, 0.05+0.3*math.Pow(apart, 4), period)
			}
		}
	}
}

// Valley has one of 20 gateways in each of six towns along 30 km of river, and the rest between them.
func (b *Builder) Valley() *Builder {
	b.joinNear(b.valley(), Always())
	return b
}

func (b *Builder) valley() []place {
	places := []place{{12, 0}, {1.5, 0}, {23.1, 0}, {6.6, 0}, {17.4, 0}, {28.5, 0}}
	for len(places) < 20 {
		places = append(places, place{30 * b.random.Float64(), b.random.Float64()})
	}
	return places
}

// Drifting is a Valley in which all but the towns' gateways move along the river at up to 3 m/s.
func (b *Builder) Drifting() *Builder {
	const step, towns = 30 * time.Second, 6
	places, speeds := b.valley(), make([]float64, 20)
	for i := range speeds[towns:] {
		speeds[towns+i] = (6*b.random.Float64() - 3) / 1000
	}
	for t := time.Duration(0); t < b.Duration; t += step {
		b.joinNear(places, scenario.Span{From: t, To: t + step - 1})
		for i := range places {
			if places[i].x += speeds[i] * step.Seconds(); places[i].x < 0 || places[i].x > 30 {
				speeds[i] = -speeds[i]
			}
		}
	}
	return b
}

// Plain has gateways on a rough grid, about 5.5 km apart.
func (b *Builder) Plain(rows, columns int) *Builder {
	var places []place
	for i := range rows * columns {
		places = append(places, place{5.5*float64(i%columns) + 2*b.random.Float64(), 5.5*float64(i/columns) + 2*b.random.Float64()})
	}
	b.joinNear(places, Always())
	return b
}

// Chain has gateways in a row, of which each hears only the next.
func (b *Builder) Chain(gateways int, loss float64) *Builder {
	for i := 1; i < gateways; i++ {
		b.Join(i-1, i, loss, Always())
	}
	return b
}

// Star has gateways that hear only the first, and so are all hidden from each other.
func (b *Builder) Star(gateways int, loss float64) *Builder {
	for i := 1; i < gateways; i++ {
		b.Join(0, i, loss, Always())
	}
	return b
}

// Crowd has gateways that all hear each other.
func (b *Builder) Crowd(gateways int, loss float64) *Builder {
	for i := range gateways {
		for j := range i {
			b.Join(j, i, loss, Always())
		}
	}
	return b
}

// Call adds a timed SOS from a new caller on a gateway's island. The result is valid until the next is added.
func (b *Builder) Call(at time.Duration, from, bodyBytes int) *Call {
	return b.CallAs(len(b.Calls), at, from, bodyBytes)
}

// CallAs is Call for a caller that may have called before.
func (b *Builder) CallAs(caller int, at time.Duration, from, bodyBytes int) *Call {
	b.Calls = append(b.Calls, Call{
		Message: newMessage(b.random, caller, at, bodyBytes), Urgency: gateway.Usual, At: at, Reaches: []Arrival{{at, from}}, Timed: true,
	})
	return &b.Calls[len(b.Calls)-1]
}

// Scatter adds calls of about 75 bytes at random times in a period. Half come from the first five gateways, which have the towns.
func (b *Builder) Scatter(calls int, from, to time.Duration) *Builder {
	for range calls {
		at, origin := from+time.Duration(b.random.Int64N(int64(to-from))), b.random.IntN(b.count)
		if b.random.IntN(2) == 0 {
			origin %= 5
		}
		down := slices.ContainsFunc(b.absences(origin), func(gap scenario.Span) bool { return gap.From <= at+300*time.Second && gap.To > at })
		b.Call(at, origin, max(20, int(75+24*b.random.NormFloat64()))).Timed = !down
	}
	return b
}

// Flood adds a day's trouble: two calls a minute, a burst of 22 in one minute, two long calls, and a gateway that is down for 500 s.
func (b *Builder) Flood() *Builder {
	b.Outages = append(b.Outages, Outage{Span: scenario.Span{From: 250 * time.Second, To: 750 * time.Second}, Gateway: b.count - 1})
	b.Call(700*time.Second, 1%b.count, 400)
	b.Call(1400*time.Second, 2%b.count, 900)
	return b.Scatter(48, 180*time.Second, 1500*time.Second).Scatter(22, 900*time.Second, 960*time.Second)
}
