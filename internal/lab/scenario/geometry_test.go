package scenario

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

func prepared(t testing.TB, s *Scenario) *Scenario {
	t.Helper()
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	return s
}

// restless has phones that stand, stroll, race and jump.
func restless(t *testing.T) *Scenario {
	rng, s := rand.New(rand.NewPCG(1, 2)), New()
	for phone := range 80 {
		x, y := rng.Float64()*600-300, rng.Float64()*400-200
		s.Phones = append(s.Phones, Phone{X: x, Y: y, Cap: 4})
		at, stride := time.Duration(0), []float64{0, 15, 60, 400}[phone%4]
		for range 12 * min(phone%4, 1) {
			at += time.Duration(rng.IntN(9)) * 700 * time.Millisecond
			x, y = x+stride*(rng.Float64()-0.5), y+stride*(rng.Float64()-0.5)
			s.Moves = append(s.Moves, Move{at, phone, x, y})
		}
	}
	return prepared(t, s)
}

func TestPosition(t *testing.T) {
	s := New()
	s.Phones = []Phone{{X: 10, Cap: 4}}
	s.Moves = []Move{{20 * time.Second, 0, 30, 100}, {10 * time.Second, 0, 30, 0}, {20 * time.Second, 0, -5, -5}}
	prepared(t, s)
	for seconds, want := range map[float64][2]float64{0: {10, 0}, 5: {20, 0}, 10: {30, 0}, 15: {30, 50}, 20: {-5, -5}, 99: {-5, -5}} {
		if x, y := s.Position(0, Seconds(seconds)); [2]float64{x, y} != want {
			t.Errorf("at %v s: %v, %v; want %v", seconds, x, y, want)
		}
	}
}

func TestNeighboursAreThoseInRange(t *testing.T) {
	s := restless(t)
	var wg sync.WaitGroup
	for phone := range s.Phones {
		wg.Go(func() {
			for at := time.Duration(0); at < 50*time.Second; at += 350 * time.Millisecond {
				var want []int32
				for peer := range s.Phones {
					if peer != phone && s.InRange(phone, peer, at) {
						want = append(want, int32(peer))
					}
				}
				if got := slices.Sorted(slices.Values(s.AppendNeighbours(nil, phone, at))); !slices.Equal(got, want) {
					t.Errorf("phone %d at %v: %v, want %v", phone, at, got, want)
					return
				}
			}
		})
	}
	wg.Wait()
}

func TestSpansAgreeWithInRange(t *testing.T) {
	s, crossings := restless(t), 0
	for a := range s.Phones {
		for b := range a {
			var spans []Span
			for span, ok := s.NextInRange(a, b, 0); ok; span, ok = s.NextInRange(a, b, span.To+1) {
				if spans = append(spans, span); span.To == Never {
					break
				}
				crossings++
			}
			for at := 13 * time.Millisecond; at < 50*time.Second; at += 310 * time.Millisecond {
				want := at
				if i := slices.IndexFunc(spans, func(span Span) bool { return span.From <= at && at <= span.To }); i >= 0 {
					want = spans[i].To
				}
				if got := s.LeavesRange(a, b, at); (got-want).Abs() > time.Microsecond || (want > at) != s.InRange(a, b, at) {
					t.Fatalf("phones %d and %d at %v: leave at %v, in range %v; spans %v", a, b, at, got, s.InRange(a, b, at), spans)
				}
			}
		}
	}
	if crossings < 200 {
		t.Errorf("only %d pairs parted, which tests little", crossings)
	}
}

func TestContactsAloneSayWhoIsInRange(t *testing.T) {
	s := New()
	s.Phones = []Phone{{Cap: 4}, {X: 5000, Cap: 4}, {Cap: 4}}
	s.Contacts = []Contact{{Span{10, 20}, 1, 0}, {Span{30, 40}, 0, 1}, {Span{0, 10}, 0, 1}, {Span{12, 15}, 0, 1}}
	prepared(t, s)
	for at, want := range map[time.Duration]time.Duration{0: 20, 14: 20, 25: 25, 30: 40, 41: 41} {
		if got := s.LeavesRange(0, 1, at); got != want {
			t.Errorf("from %d they part at %d, want %d", at, got, want)
		}
	}
	if got := s.AppendNeighbours(nil, 0, 10); !slices.Equal(got, []int32{1}) || s.InRange(0, 2, 10) || s.Distance(0, 1, 10) != 60 {
		t.Errorf("neighbours %v at %v m, want only phone 1, at half the range", got, s.Distance(0, 1, 10))
	}
}
