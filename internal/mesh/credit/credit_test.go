package credit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// parts is those of a random tree, which is anything from a chain to a bush.
func parts(r *rand.Rand, w Word) []float64 {
	sizes, children := make([]uint32, w.Phones), make([][]uint32, w.Phones)
	reach, all := 1<<r.IntN(12), []float64{}
	for i := len(sizes) - 1; i >= 0; i-- {
		sizes[i]++
		if part := w.Part(sizes[i], children[i], i == 0); part != 0 {
			all = append(all, part)
		}
		if i > 0 {
			parent := i - 1 - r.IntN(min(i, reach))
			sizes[parent], children[parent] = sizes[parent]+sizes[i], append(children[parent], sizes[i])
		}
	}
	return all
}

func randomWord(r *rand.Rand) Word {
	room := 1000 * math.Exp2(10*r.Float64())
	return Word{Burst: 3, Room: room, Whole: room, Lag: 6 * r.Float64(), Phones: 1 + r.Uint32N(1<<r.IntN(16))}
}

func TestThePartsOfAnyTreeAddUpToOne(t *testing.T) {
	for seed := range uint64(200) {
		r, sum := rand.New(rand.NewPCG(seed, 1)), 0.0
		w := randomWord(r)
		for _, part := range parts(r, w) {
			sum += part
		}
		if math.Abs(sum-1) > 1e-9 {
			t.Fatalf("seed %d: the parts of %+v add up to %v", seed, w, sum)
		}
	}
}

// drain has every purse pay all that it will, and returns the bytes.
func drain(purses []Purse, parts []float64, now float64, w Word, bytes, weight float64) (paid float64) {
	for i, part := range parts {
		for purses[i].Fill(now, &w, part); purses[i].Grant(bytes, weight); {
			paid += bytes
		}
	}
	return paid
}

func TestAllOriginsAtOnceGetOnlyTheBurst(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 2))
		w, bytes := randomWord(r), 100+2000*r.Float64()
		all := parts(r, w)
		// A purse may be overdrawn by one status.
		if paid := drain(make([]Purse, len(all)), all, 3600, w, bytes, 0); paid > w.Burst*w.Room+bytes*float64(len(all)) || paid < w.Burst*w.Room/2 {
			t.Fatalf("seed %d: %d purses paid %.0f bytes at once under %+v", seed, len(all), paid, w)
		}
	}
}

func TestEndlessDemandGetsAboutTheRoom(t *testing.T) {
	const step, seconds, bytes = 0.5, 240, 500
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 3))
		w := randomWord(r)
		all := parts(r, w)
		purses, paid, late := make([]Purse, len(all)), []float64{}, 0.0
		for i := range int(seconds / step) {
			paid = append(paid, drain(purses, all, float64(i)*step, w, bytes, 0))
			if i >= int(w.Lag/step) {
				w.Hear(paid[i-int(w.Lag/step)], false)
			}
			w.Age(step)
			if float64(i)*step >= seconds/2 {
				late += paid[i] / (seconds / 2)
			}
		}
		if late > 1.1*w.Room || late < 0.8*w.Room {
			t.Fatalf("seed %d: %.0f bytes a second were paid under %+v", seed, late, w)
		}
	}
}

func TestARunawayLeavesCreditForARareSender(t *testing.T) {
	w := Word{Burst: 3, Room: 40000, Phones: 1}
	var purse Purse
	var runaway Sender
	for now := 0.0; now < 60; now += 0.1 {
		for purse.Fill(now, &w, 1); purse.Grant(500, runaway.Weight(now)); {
			runaway.Saved(now, 500)
		}
		if left := purse; !left.Grant(2000, new(Sender).Weight(now)) {
			t.Fatalf("at %.1f s the runaway left nothing", now)
		}
	}
}

func TestOriginsThatAreAllDeniedGoWithoutCreditOnlyAsFastAsTheyHearEachOther(t *testing.T) {
	const bytes = 500
	for seed := range uint64(200) {
		w := randomWord(rand.New(rand.NewPCG(seed, 4)))
		gone := func(denied float64) float64 { return min(w.Chance(bytes, denied), 1) * bytes * float64(w.Phones) }
		for denied := 0.0; denied < 30; denied += 0.1 {
			if unheard := gone(denied); gone(denied-w.Lag) < w.Room && unheard > 2*w.Room {
				t.Fatalf("seed %d: %.0f bytes had gone after %.1f s, before any could hear of a full mesh under %+v", seed, unheard, denied, w)
			}
		}
	}
}

func TestLotLetsFewGoTogetherWhereOneStatusFillsTheRoom(t *testing.T) {
	for bytes, want := range map[float64]int{100: 100, 1000: 20} {
		gone := 0
		for luck := range 100 {
			if new(Sender).Free(0, &Word{Room: 1000, Open: true}, bytes, 0, (float64(luck)+0.5)/100) {
				gone++
			}
		}
		if gone != want {
			t.Errorf("%d of 100 went, with %v bytes each", gone, bytes)
		}
	}
}

func TestPoolsThatKeepMovingPayNoMoreThanTheRoomOfAFullMesh(t *testing.T) {
	const seconds, stays = 120, 8
	w, paid := Word{Burst: 4, Room: 800, Heard: 800, Owed: 1000}, 0.0
	purses, all := make([]Purse, fewestPools), slices.Repeat([]float64{1.0 / fewestPools}, fewestPools)
	for now := range seconds {
		if now%stays == 0 {
			purses = slices.Repeat([]Purse{{at: float64(now)}}, fewestPools)
		}
		paid += drain(purses, all, float64(now), w, 500, 0)
	}
	if paid > w.Room*seconds {
		t.Errorf("they paid %.0f bytes a second", paid/seconds)
	}
}

func TestOneOfSeveralWithLongLinesIsLentNothing(t *testing.T) {
	lends := func(own float64) bool {
		w := Word{Room: 1000, Whole: 1000, Heard: 1000, Own: own, Phones: 50}
		return w.Lends(8000, 20)
	}
	if alone, fifth := lends(1000), lends(200); !alone || fifth {
		t.Errorf("the only sender is lent to: %t; one of five: %t", alone, fifth)
	}
}

// Each of these purses holds a quarter of a status.
func TestSmallPursesOnTheRadiosPayAboutWhatTheyHold(t *testing.T) {
	const meshes, bytes = 50, 1000
	w, r, paid := Word{Burst: 4, Room: 1000, Open: true}, rand.New(rand.NewPCG(1, 5)), 0.0
	for range meshes * fewestPools {
		paid += drain(make([]Purse, 1), []float64{1.0 / fewestPools}, 60+60*r.Float64(), w, bytes, 0) / meshes
	}
	if held := w.Burst * w.Room; paid > 1.2*held || paid < 0.8*held {
		t.Errorf("together they paid %.0f bytes at once, and held %.0f", paid, held)
	}
}

func TestSmallPurseOnTheRadiosSavesUpForALongStatus(t *testing.T) {
	const seconds, bytes = 3600, 2000
	w, purse, paid := Word{Burst: 4, Room: 1000, Heard: 1000, Owed: 1000, Open: true}, make([]Purse, 1), 0.0
	for now := 0.0; now < seconds; now += 0.25 {
		paid += drain(purse, []float64{1.0 / fewestPools}, now, w, bytes, 0) / seconds
	}
	if share := w.Room / fewestPools; paid < 0.9*share || paid > 1.5*share {
		t.Errorf("it paid %.0f bytes a second, and its share is %.0f", paid, share)
	}
}
