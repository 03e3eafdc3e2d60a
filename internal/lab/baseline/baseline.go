// Package baseline holds the protocols that Floodlight is measured against. docs/engineer/simulator.md describes them.
package baseline

import (
	"fmt"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/node"
)

// Names lists the protocols that Find knows, without their variants.
func Names() []string { return []string{sim.DefaultProtocol, "flood", "plumtree", "localmesh2"} }

// Find returns the protocol with this name, which may have variants after it. flood and plumtree take
// +pull, for Floodlight's fallback on a swamped radio. plumtree takes a timeout, such as +300ms.
// localmesh2 takes any of +no-echo, +no-path, +steady-links and +catch-up.
func Find(name string) (sim.Factory, error) {
	words := strings.Split(name, "+")
	switch base, variants := words[0], words[1:]; {
	case name == sim.DefaultProtocol:
		return sim.Floodlight, nil
	case base == "flood":
		return withRules(rules{}, variants)
	case base == "plumtree":
		return withRules(rules{prunes: true}, variants)
	case base == "localmesh2":
		mended, err := parseMending(variants)
		return mended.start, err
	}
	return nil, fmt.Errorf("no protocol is called %.40q; there is %s", name, strings.Join(Names(), ", "))
}

// withRules is Floodlight's node with another choice of eager links. A tree's timeout is zero unless a variant
// gives one, since that is the quickest.
func withRules(r rules, variants []string) (sim.Factory, error) {
	for _, variant := range variants {
		switch wait, _ := time.ParseDuration(variant); { // zero if it is no time
		case variant == "pull":
			r.pulls = true
		case r.prunes && wait > 0 && wait <= time.Minute:
			r.timeout = wait
		default:
			return nil, fmt.Errorf("%.40q is neither \"pull\" nor, for plumtree, a timeout of up to a minute such as 300ms", variant)
		}
	}
	return func(_ int, now time.Duration, cfg node.Config) (sim.Node, error) {
		return r.start(now, cfg)
	}, nil
}
