package schema

import "floodlight.example/floodlight/internal/dispatch/call"

// Act is what a user did: she made a call, or said something about one.
type Act struct {
	call.Intent
	// Device tells apart the phones of one node. Without it the node itself speaks.
	Device string `json:"device,omitzero"`
	// As is the Acted.As of a call, for its cancel at a node that has lost it.
	As *string `json:"as,omitzero"`
	// Continues is the call that a new one takes over from.
	Continues *ID `json:"continues,omitzero"`
}

// Acted is the message that an Act was saved as.
type Acted struct {
	ID     ID     `json:"id"`
	Call   ID     `json:"call"`            // the call that it makes or is about
	As     string `json:"as"`              // the device that the mesh sees
	Sealed bool   `json:"sealed,omitzero"` // some of it is, and otherwise all is public
}
