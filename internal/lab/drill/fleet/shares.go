package fleet

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// gatherCost is machine 0's work on the journals, as a share of the work of the machines that write them.
const gatherCost = 0.001

// Share says how fast this machine is, and returns every machine's share of the phones, in proportion.
// known is the shares from before a restart, or nil.
func (f *Fleet) Share(ctx context.Context, speed int, known []int) (shares []int, err error) {
	if shares = known; known == nil {
		f.noteSpeed(f.Self, speed)
		shares, err = agree(ctx, f, func(machine int) (shares []int, err error) {
			request, err := f.request(ctx, machine, "/shares", 0, url.Values{"speed": {strconv.Itoa(speed)}}, nil)
			if err == nil {
				err = f.call(request, dialPatience, &shares)
			}
			return shares, err
		}, f.decideShares)
	}
	if err == nil {
		f.shares.Store(&shares)
	}
	return shares, err
}

func (f *Fleet) decideShares(waited time.Duration) ([]int, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Self != 0 || len(f.speeds) < len(f.Hosts) && waited <= f.Patience {
		return nil, false
	}
	for machine := range f.Hosts {
		if _, heard := f.speeds[machine]; !heard {
			f.ready[machine] = true // it has been waited for once
		}
	}
	return sharesOf(f.speeds, len(f.Hosts)), true
}

// sharesOf takes a machine that is missing to be of middling speed, since it may yet join. The quickest fifth count
// as no quicker than the rest: a host that was idle in the trial may not stay so, and one full machine sets the tail.
func sharesOf(speeds map[int]int, machines int) []int {
	sorted := slices.Sorted(maps.Values(speeds))
	middling, most := sorted[len(sorted)/2], 0
	if working := slices.DeleteFunc(sorted, func(speed int) bool { return speed == 0 }); len(working) > 0 {
		most = working[len(working)*4/5]
	}
	shares, total := make([]int, machines), 0
	for machine := range shares {
		speed, heard := speeds[machine]
		if !heard {
			speed = middling
		}
		shares[machine] = min(speed, most)
		total += shares[machine]
	}
	if total == 0 {
		return slices.Repeat([]int{1}, machines)
	}
	shares[0] = max(shares[0]-int(gatherCost*float64(total)), 0)
	return shares
}

func (f *Fleet) noteSpeed(machine, speed int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.speeds[machine] = speed
}

func (f *Fleet) serveShares(w http.ResponseWriter, r *http.Request, machine int) {
	if shares := f.shares.Load(); shares != nil {
		reply(w, shares)
		return
	}
	if speed, err := strconv.ParseUint(r.URL.Query().Get("speed"), 10, 31); err == nil {
		f.noteSpeed(machine, int(speed))
	}
	http.Error(w, "the phones have not been shared out", http.StatusServiceUnavailable)
}
