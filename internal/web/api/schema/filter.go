package schema

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const maxSearchBytes = 200

// FilterNames lists the parameters that ParseFilter reads.
func FilterNames() []string { return []string{"state", "untaken", "search", "near", "within_m"} }

// ParseFilter reads a filter of calls, as a query or the command line gives it.
func ParseFilter(values url.Values) (f index.Filter, err error) {
	if states := values.Get("state"); states != "" {
		for state := range strings.SplitSeq(states, ",") {
			if f.States = append(f.States, call.State(state)); !slices.Contains(allStates, call.State(state)) {
				return f, fmt.Errorf("a state is one of %v, not %.40q", allStates, state)
			}
		}
	}
	untaken := values.Get("untaken")
	if f.Untaken = untaken == "true"; !f.Untaken && untaken != "" && untaken != "false" {
		return f, fmt.Errorf("untaken must be true or false, not %.40q", untaken)
	}
	if f.Search = values.Get("search"); len(f.Search) > maxSearchBytes {
		return f, fmt.Errorf("a search has at most %d bytes", maxSearchBytes)
	}
	near, within := values.Get("near"), values.Get("within_m")
	if near == "" && within == "" {
		return f, nil
	}
	var ok bool
	if f.From, ok = call.ParseTypedPosition(near); !ok {
		return f, fmt.Errorf("near must be %s, not %.40q", call.PositionForm, near)
	}
	if f.WithinM, err = strconv.ParseFloat(strings.TrimSpace(within), 64); err != nil || !(f.WithinM > 0) || math.IsInf(f.WithinM, 0) {
		return f, errors.New("near needs a distance in metres, above zero")
	}
	return f, nil
}

var allStates = []call.State{call.StateOpen, call.StateCancelled, call.StateResolved, call.StateClosed}

// FormatFilter is the reverse of ParseFilter.
func FormatFilter(f index.Filter) (url.Values, error) {
	if f.Exercise {
		return nil, errors.New("the API has no filter for practice: go by each call's Exercise")
	}
	values := url.Values{}
	var states []string
	for _, state := range f.States {
		states = append(states, string(state))
	}
	if len(states) > 0 {
		values.Set("state", strings.Join(states, ","))
	}
	if f.Untaken {
		values.Set("untaken", "true")
	}
	if f.Search != "" {
		values.Set("search", f.Search)
	}
	if f.WithinM != 0 {
		values.Set("near", fmt.Sprintf("%f,%f", f.From.Lat, f.From.Lon))
		values.Set("within_m", strconv.FormatFloat(f.WithinM, 'f', -1, 64))
	}
	return values, nil
}
