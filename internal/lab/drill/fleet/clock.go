package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

const (
	// leadTime, and a little more for each machine, lets all learn the start time and reach their neighbours.
	leadTime       = 2 * time.Second
	leadPerMachine = 25 * time.Millisecond
	clockSamples   = 8
	// rejoinPatience is how long a machine that is back looks for another's clock before it trusts its own.
	rejoinPatience = 3 * time.Second
)

// Run is one run of a drill.
type Run struct {
	ID   int64     // its start by machine 0's wall clock, in Unix nanoseconds
	Zero time.Time // its start by this machine's monotonic clock
}

type clockAnswer struct {
	ID      int64
	Elapsed time.Duration
}

// Begin says that this machine is ready, and returns when the start time is known, which may be in the
// past. known is the run that the machine was in before a restart, or 0. Wall clocks need not agree.
func (f *Fleet) Begin(ctx context.Context, known int64) (Run, error) {
	run, err := f.learn(ctx, known)
	if err == nil {
		f.run.Store(&run)
	}
	return run, err
}

func (f *Fleet) learn(ctx context.Context, known int64) (Run, error) {
	began := time.Now()
	for turn := 0; ; turn++ {
		// Machine 0 sets the time, but it may be down, so every other turn asks somebody else.
		machine := 0
		if f.Self == 0 || turn%2 == 1 {
			machine = (f.Self + 1 + turn/2%(len(f.Hosts)-1)) % len(f.Hosts)
		}
		run, err := f.askClock(ctx, machine, known)
		waited := time.Since(began)
		switch {
		case err == nil || errors.Is(err, errMismatch) && machine == 0: // any other may itself be the odd one out
			return run, err
		case known != 0 && waited > rejoinPatience:
			return Run{known, time.Now().Add(time.Until(time.Unix(0, known)))}, nil
		case known == 0 && f.Self == 0 && (f.allReady() || waited > f.Patience):
			zero := time.Now().Add(leadTime + time.Duration(len(f.Hosts))*leadPerMachine)
			return Run{zero.UnixNano(), zero}, nil
		case waited > 2*f.Patience+rejoinPatience && machine == 0:
			return run, fmt.Errorf("machine 0 has not started the drill: %w", err)
		case !pause(ctx, retryInterval):
			return run, context.Cause(ctx)
		}
	}
}

func (f *Fleet) allReady() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.ready) == len(f.Hosts)
}

// askClock believes the quickest of several round trips.
func (f *Fleet) askClock(ctx context.Context, machine int, known int64) (run Run, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	quickest := dialPatience
	for range clockSamples {
		request, err := f.request(ctx, machine, "/clock", known, url.Values{}, nil)
		if err != nil {
			return run, err
		}
		var answer clockAnswer
		asked := time.Now()
		if err := f.call(request, &answer); err != nil {
			return run, err
		}
		if trip := time.Since(asked); trip <= quickest || run.ID == 0 {
			quickest, run = trip, Run{answer.ID, asked.Add(trip/2 - answer.Elapsed)}
		}
	}
	return run, nil
}

func (f *Fleet) serveClock(w http.ResponseWriter, r *http.Request, machine int) {
	if run := f.run.Load(); run != nil {
		reply(w, clockAnswer{run.ID, time.Since(run.Zero)})
		return
	}
	if r.URL.Query().Get("run") == "0" {
		f.mu.Lock()
		f.ready[machine] = true
		f.mu.Unlock()
	}
	http.Error(w, "the drill has not begun", http.StatusServiceUnavailable)
}
