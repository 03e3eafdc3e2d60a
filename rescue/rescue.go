// Package rescue is a Floodlight node that understands calls for help and official notices. It makes,
// answers and lists them, by the rules of docs/developer/calls.md. Package client does the same for a node in
// another process.
package rescue

import (
	"crypto/ed25519"
	"encoding/hex"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/trust"
)

// Node has all the methods of a floodlight.Node too. They may be called from any goroutine.
type Node struct {
	*floodlight.Node
	station *station.Station
}

// Open is like floodlight.Open, and sets the Meanings itself. A Clock may be called from several
// goroutines at once.
func Open(cfg floodlight.Config) (*Node, error) {
	s, err := station.Open(cfg, 0)
	if err != nil {
		return nil, err
	}
	return &Node{s.Node, s}, nil
}

// Close leaves the mesh, and frees the folder.
func (n *Node) Close() error { return n.station.Close() }

// Trust makes a key's notices official under a name, and lets it close calls. The data folder remembers it.
func (n *Node) Trust(key ed25519.PublicKey, name string) error {
	parsed, name, err := trust.ParseLine(hex.EncodeToString(key) + " " + name)
	if err != nil {
		return err
	}
	return n.station.EditTrust(func(keys call.Trust) { keys[parsed] = name })
}

// Distrust undoes Trust.
func (n *Node) Distrust(key ed25519.PublicKey) error {
	parsed, err := trust.ParseKey(hex.EncodeToString(key))
	if err != nil {
		return err
	}
	return n.station.EditTrust(func(keys call.Trust) { delete(keys, parsed) })
}
