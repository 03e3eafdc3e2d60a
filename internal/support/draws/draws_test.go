package draws

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
)

var errLate = errors.New("late")

func TestEachReturnsResultsInOrder(t *testing.T) {
	if got := Each(t, 4, func(_ *testing.T, draw int64) int64 { return draw * draw }); !slices.Equal(got, []int64{0, 1, 4, 9}) {
		t.Errorf("got %v", got)
	}
}

func TestOneMissTooManyFails(t *testing.T) {
	results := []error{nil, errLate, nil, errLate}
	if allowed, over := tooMany(t, 2, results), tooMany(t, 1, results); allowed != nil || !errors.Is(over, errLate) {
		t.Errorf("two misses gave %v where two are allowed, and %v where one is", allowed, over)
	}
}

func TestFirstMissStopsAfterTheBatchThatMisses(t *testing.T) {
	for _, c := range []struct {
		from, ran int64
		miss      string
	}{{0, 1, "draw 0: late"}, {5, 7, "draw 5: late"}, {99, 100, "draw 99: late"}, {100, 100, ""}} {
		var ran atomic.Int64
		err := search(t, 100, func(_ *testing.T, draw int64) error {
			if ran.Add(1); draw >= c.from {
				return errLate
			}
			return nil
		})
		if ran.Load() != c.ran || (err == nil) != (c.miss == "") || err != nil && err.Error() != c.miss {
			t.Errorf("%+v: %d ran, and gave %v", c, ran.Load(), err)
		}
	}
}

func TestShortRunGoesOnWhileItMisses(t *testing.T) {
	for misses, want := range [][]error{{nil}, {errLate, nil}, {errLate, errLate}, {errLate, errLate}} {
		got := untilOneKeeps(t, 2, func(_ *testing.T, draw int64) error {
			if draw < int64(misses) {
				return errLate
			}
			return nil
		})
		if !slices.Equal(got, want) {
			t.Errorf("where the first %d miss, it gave %v", misses, got)
		}
	}
}
