package credit

import (
	"math/rand/v2"
	"testing"
)

const guess = 30_000.0

// settled is the room of a gauge that has long heard so much status.
func settled(status float64, r Reading) (room float64) {
	var g Gauge
	r.Guess, r.Most, r.Shared = guess, 100*guess, true
	for range 1000 {
		g.Hear(status / 10)
		room = g.Room(0.1, r)
	}
	return room
}

func TestRoomGrowsOnlyWhileTheDearestAirIsCheap(t *testing.T) {
	cheap, dear := settled(guess, Reading{SOS: guess, Price: 0.25}), settled(guess, Reading{SOS: guess, Price: 2.5 * steadyPrice})
	if cheap < 1.5*guess || dear > 0.7*guess {
		t.Errorf("the room is %.2f of what is delivered on cheap air, and %.2f on dear", cheap/guess, dear/guess)
	}
}

func TestStatusOnSharedAirOutlastsAHiccup(t *testing.T) {
	during, after := settled(guess/2, Reading{SOS: guess, Delay: 2}), settled(0, Reading{SOS: guess, Price: 0.25})
	if during < guess/2 || after < guess/2 {
		t.Errorf("status may be %.2f of the SOS during a short delay, and %.2f after a pause", during/guess, after/guess)
	}
}

func TestGuessThatHasProvedTooHighIsNotSoonTriedAgain(t *testing.T) {
	var g Gauge
	reading := Reading{Shared: true, Guess: guess, Most: 100 * guess, SOS: guess / 2, Price: 4 * steadyPrice}
	g.Room(1, reading)
	reading.SOS, reading.Price = 0, 0
	if soon, later := g.Room(40, reading), g.Room(600, reading); soon > 0.7*guess || later < 0.95*guess {
		t.Errorf("the room is %.2f of the guess soon after, and %.2f later", soon/guess, later/guess)
	}
}

func TestNoWordOfStrainTakesTheLeastRoom(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	var g Gauge
	for range 10_000 {
		g.Hear(guess * r.Float64() * r.Float64())
		reading := Reading{Shared: true, Guess: guess, Most: guess, Least: 900, SOS: 500 * r.Float64(), Price: 60 * r.Float64(), Delay: 60 * r.Float64()}
		if room := g.Room(r.Float64(), reading); !(room >= reading.Least-reading.SOS) {
			t.Fatalf("%+v left a room of %v", reading, room)
		}
	}
}

// The air is one queue, whose price rises steeply as it fills. Origins take all the room, and hear of that a second late.
func TestEndlessDemandFillsAirOfAnyCapacityAndStaysInTime(t *testing.T) {
	const step, lag, steps = 0.1, 10, 2400
	for _, carries := range []float64{guess / 3, guess, 5 * guess, 30 * guess} {
		var g Gauge
		var queue, use, total, worst float64
		past := make([]struct{ carried, price, delay float64 }, lag+steps)
		for i := range steps {
			g.Hear(past[i].carried * step)
			room := g.Room(step, Reading{Shared: true, Guess: guess, Most: 100 * guess, Least: 900, Price: past[i].price, Delay: past[i].delay, Lag: 1})
			carried := min(queue/step+room, carries)
			queue, use = queue+(room-carried)*step, use+(carried/carries-use)*step/2
			past[i+lag].carried, past[i+lag].price, past[i+lag].delay = carried, min(10*max(use-0.75, 0)+2*queue/carries, 8), queue/carries
			if worst = max(worst, queue/carries); i >= steps/2 {
				total += carried / (steps / 2)
			}
		}
		if total < 0.75*carries || worst > 10 {
			t.Errorf("of %v bytes a second %.0f were used, with a queue of up to %.1f s", carries, total, worst)
		}
	}
}

func TestDelayOnTheRadiosCountsForMoreWhereSOSTakeMostOfThem(t *testing.T) {
	room := func(sos float64) float64 {
		g := Gauge{shown: guess}
		return g.Room(0, Reading{Most: 100 * guess, SOS: sos, Delay: 1.5})
	}
	if few, many := room(0), room(2*guess); few < guess || many > guess/2 {
		t.Errorf("status has room for %.0f beside few, and %.0f beside many", few, many)
	}
}

// Origins on free air hear each other at once, and a far crowd's price only after some seconds.
func TestUntriedAirIsTriedNoFasterThanItsPriceCanTell(t *testing.T) {
	var g Gauge
	rooms := []float64{0}
	for i := range 300 {
		g.Hear(rooms[i] / 10)
		rooms = append(rooms, g.Room(0.1, Reading{Shared: true, Guess: guess, Most: 1000 * guess}))
	}
	if in5s := rooms[300] / rooms[250]; in5s < 1.5 || in5s > 2.2 {
		t.Errorf("the room grew %.1f times in 5 s", in5s)
	}
}

func TestStatusTriesALittleMoreThanCalmRadiosWereMeasuredAt(t *testing.T) {
	room := func(sos, wary float64) float64 {
		g := Gauge{shown: 2 * guess, wary: wary}
		return g.Room(0, Reading{Most: guess, SOS: sos})
	}
	if calm, wary, urgent := room(0, 0), room(0, 2), room(guess/2, 0); calm < 1.2*guess || wary > guess || urgent > guess/2 {
		t.Errorf("it has room for %.0f, for %.0f after a delay, and for %.0f beside many SOS", calm, wary, urgent)
	}
}

func TestPriceWithNoTrafficBehindItIsNotRemembered(t *testing.T) {
	var g Gauge
	reading := Reading{Shared: true, Guess: guess, Most: 100 * guess, Price: 2 * steadyPrice}
	during := g.Room(5, reading)
	reading.Price = 0
	if after := g.Room(1, reading); during > guess/10 || after < guess || g.Untried() < 1 {
		t.Errorf("the room is %.2f of the guess meanwhile, and %.2f just after", during/guess, after/guess)
	}
}
