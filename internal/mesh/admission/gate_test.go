package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	step         = 100 * time.Millisecond
	messageBytes = 600
	capacity     = 30_000.0
)

// outcome is what a model mesh did: one queue, whose messages and delay every origin hears a second late.
type outcome struct {
	saved      []int // by origin, in the second half
	refused    int   // in the second half
	worstDelay time.Duration
}

func (o outcome) perSecond(period time.Duration) (sum float64) {
	for _, saved := range o.saved {
		sum += float64(saved) / (period / 2).Seconds()
	}
	return sum
}

// offer gives each origin so many messages a second, at gates that are sure of some capacity. None waits.
func offer(offered []float64, sure float64, period time.Duration) outcome {
	return offerAt(capacity, offered, sure, period)
}

// offerAt is offer in a mesh of another capacity.
func offerAt(capacity float64, offered []float64, sure float64, period time.Duration) outcome {
	type sent struct {
		origin  int
		heardAt time.Duration
	}
	random := rand.New(rand.NewPCG(1, uint64(len(offered))))
	gates, o := make([]Gate, len(offered)), outcome{saved: make([]int, len(offered))}
	keys := make([]byte, len(offered))
	for i := range keys {
		keys[i] = byte(random.Uint32())
	}
	var queue []sent
	delays, clearAt := make([]time.Duration, time.Second/step), time.Duration(0)
	for now := step; now <= period; now += step {
		if now == period/2 {
			o.saved, o.refused = make([]int, len(offered)), 0
		}
		for ; len(queue) > 0 && queue[0].heardAt <= now; queue = queue[1:] {
			for i := range gates {
				if i != queue[0].origin {
					gates[i].HearStatus(keys[queue[0].origin], messageBytes)
				}
			}
		}
		for i := range gates {
			gates[i].Update(now, Mesh{Sure: sure, Most: 100 * capacity, Least: sure / 10, Delay: delays[0], Lag: time.Second})
			for due := offered[i] * step.Seconds(); random.Float64() < due; due-- {
				if gates[i].Wait(messageBytes, random.Float64()) > 0 {
					o.refused++
					continue
				}
				gates[i].Spend(keys[i], messageBytes)
				o.saved[i]++
				clearAt = max(clearAt, now) + seconds(messageBytes/capacity)
				queue = append(queue, sent{i, clearAt + time.Second})
			}
		}
		delays, o.worstDelay = append(delays[1:], max(clearAt-now, 0)), max(o.worstDelay, clearAt-now)
	}
	return o
}

func alike(origins int, share float64) []float64 {
	return slices.Repeat([]float64{share * capacity / messageBytes / float64(origins)}, origins)
}

func TestOverloadFillsTheMeshAndStaysInTime(t *testing.T) {
	const period = 2 * time.Minute
	for _, origins := range []int{1, 10, 300, 3000} {
		for _, sure := range []float64{capacity / 5, capacity / 2, capacity, 5 * capacity} {
			t.Run(fmt.Sprint(origins, "/", sure), func(t *testing.T) {
				o := offer(alike(origins, 4), sure, period)
				if used := o.perSecond(period) * messageBytes / capacity; o.worstDelay > 20*time.Second || used < 0.8 {
					t.Errorf("the delay reached %v, and %.2f of the mesh was used", o.worstDelay, used)
				}
			})
		}
	}
}

func TestLoadThatFitsIsSeldomHeldThoughTheMeshWasThoughtSmaller(t *testing.T) {
	const period = time.Minute
	o := offer(alike(3000, 0.7), capacity/5, period)
	if saved := o.perSecond(period) * period.Seconds() / 2; float64(o.refused) > saved/3 {
		t.Errorf("%d would have waited, and %.0f went at once", o.refused, saved)
	}
}

func TestRunawaysShareWhatOthersLeave(t *testing.T) {
	for _, test := range []struct {
		capacity, first, second, modest float64
		period                          time.Duration
	}{{capacity, 300, 100, 0.15, 4 * time.Minute}, {100_000, 1000, 300, 0.5, 2 * time.Minute}} {
		offered := append([]float64{test.first, test.second}, slices.Repeat([]float64{test.modest}, 100)...)
		o := offerAt(test.capacity, offered, test.capacity, test.period)
		others := outcome{saved: o.saved[2:]}.perSecond(test.period)
		if others < 0.95*100*test.modest || o.saved[0] > o.saved[1]*5/4 {
			t.Errorf("the runaways saved %v, and the others %.1f a second", o.saved[:2], others)
		}
	}
}

// sendAll saves messages for as long as the gate lets them by, and returns their bytes a second.
func sendAll(g *Gate, mesh Mesh, period time.Duration) (rate float64) {
	for end := g.at + period; g.at < end; {
		for g.Update(g.at+step, mesh); g.Wait(messageBytes, 1) == 0; rate += messageBytes / period.Seconds() {
			g.Spend(0, messageBytes)
		}
	}
	return rate
}

// afterCrowd is a gate that has just heard one message from each of some origins.
func afterCrowd(origins int, mesh Mesh) *Gate {
	g := new(Gate)
	g.Update(0, mesh)
	for origin := range origins {
		g.HearStatus(byte(origin), messageBytes)
	}
	g.Update(0, mesh)
	return g
}

func TestRunawayGrowsIntoWhatOthersDoNotTake(t *testing.T) {
	g, mesh := new(Gate), Mesh{Sure: capacity, Most: capacity, Heard: 30, Unheard: 10}
	if sendAll(g, mesh, 6*time.Second); sendAll(g, mesh, 2*time.Second) < capacity/2 {
		t.Errorf("its rate is only %.0f", g.rate)
	}
}

func TestLoadOverWhatIsAllowedHoldsStatusBeforeAnyDelayIsTold(t *testing.T) {
	mesh := Mesh{Sure: capacity, Most: capacity}
	if g := afterCrowd(250, mesh); g.rate*g.origins.count() > capacity/4 {
		t.Errorf("under three times what fits, each of %.0f origins may send %.0f", g.origins.count(), g.rate)
	}
}

func TestSOSTakeTheirRoomFromStatus(t *testing.T) {
	g := afterCrowd(0, Mesh{})
	g.HearSOS(0.7 * capacity * loadMemory)
	if g.Update(0, Mesh{Sure: capacity, Most: capacity}); g.allowed > 0.31*capacity {
		t.Errorf("status is allowed %.0f", g.allowed)
	}
}

func TestOriginsWithLittleRateDoNotAllGoTogether(t *testing.T) {
	g := afterCrowd(0, Mesh{Sure: messageBytes / 2 / longestWait.Seconds()})
	if lucky, unlucky := g.Wait(messageBytes, 0.1), g.Wait(messageBytes, 0.9); lucky > 0 || unlucky < time.Second {
		t.Errorf("one waits for %v, and another for %v", lucky, unlucky)
	}
}

func TestOriginsAreCountedByWhatTheySend(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for runaways, want := range map[int]float64{0: 100, 2: 2.4} {
		var o origins
		for i := range 100 + runaways {
			key, count := byte(random.Uint32()), 10
			if i < runaways {
				count = 5000
			}
			for range count {
				o.add(key, messageBytes)
			}
		}
		if count := o.count(); count < want*0.7 || count > want*1.5 {
			t.Errorf("a hundred and %d runaways count as %.1f", runaways, count)
		}
	}
}

func TestDelayCountsForMoreWhereSOSTakeMostOfTheMesh(t *testing.T) {
	allowed := func(sos float64) float64 {
		s := share{shown: capacity, sos: sos}
		s.update(0, Mesh{Most: 100 * capacity, Delay: 1500 * time.Millisecond})
		return s.allowed
	}
	if few, many := allowed(0), allowed(2*capacity); few < capacity || many > capacity/2 {
		t.Errorf("status is allowed %.0f beside few, and %.0f beside many", few, many)
	}
}

func TestOriginsGrowMoreSlowlyAfterADelay(t *testing.T) {
	rate := func(delay time.Duration) float64 {
		g := afterCrowd(0, Mesh{Delay: delay})
		return sendAll(g, Mesh{Sure: capacity, Most: 100 * capacity}, 15*time.Second)
	}
	if fresh, wary := rate(0), rate(10*time.Second); fresh < 2*capacity || wary > 1.3*capacity {
		t.Errorf("one sends %.0f at first, and %.0f after a delay", fresh, wary)
	}
}

func TestCrowdStartsAsIfEveryPhoneWereSending(t *testing.T) {
	rate := func(heard int, crowd float64) float64 {
		return afterCrowd(heard, Mesh{Sure: capacity, Most: capacity, Crowd: crowd}).rate
	}
	if free, crowded := rate(50, 0), rate(50, 4000); 20*crowded > free || rate(5, 4000) != rate(5, 0) || rate(1000, 4000) != rate(1000, 0) {
		t.Errorf("the rate is %.0f on free air and %.0f in a crowd, or a trickle or a torrent is held back", free, crowded)
	}
}

// onCrowdedAir is the status that is allowed beside a capacity's worth of SOS, as a part of that.
func onCrowdedAir(shown float64, price, delay time.Duration) float64 {
	s := share{shown: shown * capacity, sos: capacity}
	s.update(0, Mesh{Most: 100 * capacity, ByPrice: 1, Price: price, Delay: delay})
	return s.allowed / capacity
}

func TestOriginsGrowOnlyWhileTheDearestAirIsCheap(t *testing.T) {
	if cheap, dear := onCrowdedAir(1, time.Second/4, 0), onCrowdedAir(1, 3*time.Second, 0); cheap < 1.5 || dear > 0.7 {
		t.Errorf("they may send %.2f of what is delivered on cheap air, and %.2f on dear", cheap, dear)
	}
}

func TestStatusOnCrowdedAirOutlastsAHiccup(t *testing.T) {
	if during, after := onCrowdedAir(0.5, 0, 2*time.Second), onCrowdedAir(0, time.Second/2, 0); during < 0.5 || after < 0.5 {
		t.Errorf("status may be %.2f of the SOS during a short delay, and %.2f after a pause", during, after)
	}
}
