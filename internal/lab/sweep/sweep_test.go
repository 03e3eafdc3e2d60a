package sweep_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/sweep"
	"floodlight.example/floodlight/internal/lab/worlds"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/radio"
)

// In each, a history crosses one phone between two crowds, on a radio that adverts could fill.
func TestSlowGatewaysKeepUp(t *testing.T) {
	t.Parallel()
	for _, seed := range []int64{1800, 318974, 320572} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			draws.AtMost(t, 1, 4, lateness(worlds.Random(worlds.Plain, seed)))
		})
	}
}

// deaf never hears its radio.
type deaf struct{ sim.Node }

func (deaf) Radio(time.Duration, *radio.Event) {}

func TestABrokenProtocolFails(t *testing.T) {
	factory := func(phone int, now time.Duration, cfg node.Config) (sim.Node, error) {
		node, err := sim.Floodlight(phone, now, cfg)
		return deaf{node}, err
	}
	failed := 0
	err := sweep.Run(t.Context(), sweep.Options{From: 1, To: 4, Factory: factory}, func(o sweep.Outcome) {
		if o.Failure != nil && strings.Contains(o.Failure.Error(), "never came") {
			failed++
		}
	})
	if err != nil || failed != 4 {
		t.Errorf("%d of 4 worlds failed: %v", failed, err)
	}
}

func TestCancelEndsASweep(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ran := 0
	err := sweep.Run(ctx, sweep.Options{From: 1, To: 1 << 60, Cores: 2}, func(sweep.Outcome) { ran++; cancel() })
	if !errors.Is(err, context.Canceled) || ran != 1 {
		t.Errorf("%d worlds reported, and %v", ran, err)
	}
}
