package sim

import (
	"time"

	"floodlight.example/floodlight/internal/lab/hostile"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/radio"
)

// Node is what runs on a simulated phone: a node.Node, or a stand-in that keeps the same contract.
type Node interface {
	Radio(now time.Duration, event *radio.Event)
	Send(now time.Duration, request node.SendRequest) error
	Synced(now time.Duration, err error)
	Inbox() *inbox.Keeper
	Flush(now time.Duration) time.Duration
	Status(now time.Duration) node.Status
}

// Factory starts a node each time that a phone boots. It may be called from many goroutines. The
// phone's number is there for a factory that makes some phones misbehave; no node should see it.
type Factory func(phone int, now time.Duration, cfg node.Config) (Node, error)

// DefaultProtocol names the product's own protocol.
const DefaultProtocol = "floodlight"

// start is the Factory of a run: the scenario's strangers misbehave, and the rest run the chosen protocol.
func (w *world) start(phone int, now time.Duration, cfg node.Config) (Node, error) {
	p := &w.scenario.Phones[phone]
	start := func(cfg node.Config) (Node, error) {
		if !p.Honest() {
			return hostile.New(p.Behaviour, now, cfg)
		}
		return w.factory(phone, now, cfg)
	}
	if p.CPU > 0 {
		return onProcessor(p.CPU, now, cfg, start)
	}
	return start(cfg)
}

// Floodlight is the Factory of the product's own node.
func Floodlight(_ int, now time.Duration, cfg node.Config) (Node, error) {
	return node.New(now, cfg)
}
