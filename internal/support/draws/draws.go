// Package draws runs a simulated test on many draws of chance, side by side.
//
// Any change to the mesh deals every simulation a new draw, so one draw says little about timing. A test asserts safety
// on each draw, with that draw's t, and returns a miss of its timing as an error, which is judged as a rate.
// Draws are numbered from 0. Which of them run never depends on the machine.
package draws

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"testing"
)

// cores is shared by all of a package's tests, so that no more worlds are in memory than can run.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// Each runs some draws as subtests, and returns their results in order. A draw may not call t.Parallel, or this package.
func Each[T any](t *testing.T, count int, run func(t *testing.T, draw int64) T) []T {
	t.Helper()
	return batch(t, 0, count, run)
}

func batch[T any](t *testing.T, from, count int, run func(*testing.T, int64) T) []T {
	results := make([]T, count)
	var running sync.WaitGroup
	for i := range results {
		cores <- struct{}{}
		running.Go(func() {
			defer func() { <-cores }()
			t.Run(fmt.Sprint(from+i), func(t *testing.T) { results[i] = run(t, int64(from+i)) })
		})
	}
	running.Wait()
	return results
}

// AtMost fails the test if more than so many of its draws miss.
func AtMost(t *testing.T, most, count int, miss func(t *testing.T, draw int64) error) {
	t.Helper()
	Few(t, most, Each(t, count, miss))
}

// Usually is AtMost, but under -short it stops at the first draw that does not miss. So it still fails a build that
// always misses, and only where AtMost would.
func Usually(t *testing.T, most, count int, miss func(t *testing.T, draw int64) error) {
	t.Helper()
	if testing.Short() {
		Few(t, most, untilOneKeeps(t, most+1, miss))
	} else {
		AtMost(t, most, count, miss)
	}
}

func untilOneKeeps(t *testing.T, most int, miss func(*testing.T, int64) error) (results []error) {
	for draw := range most {
		if results = append(results, batch(t, draw, 1, miss)...); results[draw] == nil {
			break
		}
	}
	return results
}

// Few is AtMost for draws that have been run.
func Few(t *testing.T, most int, results []error) {
	t.Helper()
	if err := tooMany(t, most, results); err != nil {
		t.Error(err)
	}
}

func tooMany(t *testing.T, most int, results []error) error {
	t.Helper()
	misses := named(0, results)
	t.Logf("%d of %d draws missed", len(misses), len(results))
	if len(misses) <= most {
		return nil
	}
	return fmt.Errorf("at most %d may miss:\n%w", most, errors.Join(misses...))
}

// FirstMiss runs draws until one misses, and returns that miss, or nil. It suits a known bug that only some draws show.
// Under -short it runs one draw, for its checks of safety, and leaves the search to the whole run.
func FirstMiss(t *testing.T, most int, miss func(t *testing.T, draw int64) error) error {
	t.Helper()
	if !testing.Short() {
		return search(t, most, miss)
	}
	err := search(t, 1, miss)
	if err == nil {
		t.Skip("the first draw does not show it")
	}
	return err
}

// search goes in batches that grow, so that a common miss costs few draws and a rare one few rounds.
func search(t *testing.T, most int, miss func(t *testing.T, draw int64) error) error {
	t.Helper()
	const widest = 32
	for done := 0; done < most && !t.Failed(); {
		count := min(done/2+1, widest, most-done)
		if misses := named(done, batch(t, done, count, miss)); len(misses) > 0 {
			return misses[0]
		}
		done += count
	}
	return nil
}

// named returns the misses among some results, each with the number of its draw.
func named(from int, results []error) (misses []error) {
	for i, err := range results {
		if err != nil {
			misses = append(misses, fmt.Errorf("draw %d: %w", from+i, err))
		}
	}
	return misses
}
