// Package baseline holds the protocols that Floodlight is measured against. docs/baselines.md describes them.
package baseline

import (
	"fmt"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/broadcast"
	"floodlight.example/floodlight/internal/core"
	"floodlight.example/floodlight/internal/lab/sim"
)

// Names lists the protocols that Find knows, without their variants.
func Names() []string { return []string{sim.DefaultProtocol, "flood", "plumtree", "localmesh2"} }

// Find returns the protocol with this name. Two have variants: plumtree+WAIT has another timeout, such
// as 300ms, and localmesh2 takes any of +no-echo, +no-path, +steady-links and +catch-up.
func Find(name string) (sim.Factory, error) {
	base, variant, varied := strings.Cut(name, "+")
	switch {
	case name == sim.DefaultProtocol:
		return sim.Floodlight, nil
	case name == "flood":
		return withPolicy(newFlood, 0), nil
	case name == "plumtree":
		return withPolicy(newPlumtree, plumtreeWait), nil
	case base == "plumtree":
		wait, err := time.ParseDuration(variant)
		if err != nil || wait <= 0 || wait > time.Minute {
			return nil, fmt.Errorf("plumtree's timeout is a time up to a minute, such as 300ms, not %.40q", variant)
		}
		return withPolicy(newPlumtree, wait), nil
	case base == "localmesh2" && !varied:
		return mending{}.start, nil
	case base == "localmesh2":
		mended, err := parseMending(variant)
		return mended.start, err
	}
	return nil, fmt.Errorf("no protocol is called %.40q; there is %s", name, strings.Join(Names(), ", "))
}

// withPolicy is Floodlight's node with another choice of eager links, and nothing else changed.
func withPolicy(policy broadcast.NewPolicy, pullWait time.Duration) sim.Factory {
	return func(_ int, now time.Duration, cfg core.Config) (sim.Node, error) {
		cfg.Policy, cfg.PullWait = policy, pullWait
		return core.New(now, cfg)
	}
}
