package rescue

import (
	"context"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

type (
	// Intent is what a user did: an Act, which is empty for a new call, and a Text. A caller may give
	// Name, People, Danger, At with AtS and WithinM, and Place, or take them back with Moved and Uncounted. A
	// new call may be ForOther, or have the ID of an Exercise. Version is that of the Call that she saw.
	Intent = call.Intent
	// Position is a place: Lat and Lon, in WGS 84 degrees.
	Position = call.Position
)

// The acts.
const (
	Update   = call.Update   // the caller's news; give only the details that she changed
	Cancel   = call.Cancel   // she ends her call
	Resolved = call.Resolved // the same from her, and from anyone else only a claim
	OnMyWay  = call.OnMyWay  // counts for an hour
	Withdraw = call.Withdraw // takes back a helper's last word
	Close    = call.Close    // ends a call on the nodes that trust this one's key
	Reopen   = call.Reopen   // takes back the Close of any key that is trusted under the same name
	Note     = call.Note     // words for the other side, which a desk must read before it closes a call if they are the caller's

	// These are for a node that trusts its own key.
	Triage   = call.Triage // overrides the caller's Danger, or with none takes that back
	Assign   = call.Assign // gives the call to a Crew
	Unassign = call.Unassign
	Join     = call.Join // says that it is a duplicate of the call that it goes Into
	Split    = call.Split
)

// The dangers. Only a Triage may give Minor.
const (
	Life  = call.Life
	Usual = call.Usual
	Minor = call.Minor
)

// Reasons why nothing was sent or found. Test for them with errors.Is.
var (
	ErrMalformed  = call.ErrMalformed
	ErrNotFound   = call.ErrNotFound
	ErrNotYours   = call.ErrNotYours
	ErrEnded      = call.ErrEnded
	ErrNotClosed  = call.ErrNotClosed
	ErrNotTrusted = call.ErrNotTrusted
	ErrAmbiguous  = call.ErrAmbiguous
)

// CallForHelp makes a call, and returns its id once it is durable. A retry with the same idempotency
// key and intent is the same call, across restarts too. An empty key makes a new one each time.
func (n *Node) CallForHelp(ctx context.Context, intent Intent, idempotencyKey string) (floodlight.ID, error) {
	saved, err := n.station.Writer.Call(ctx, call.Speaker{}, intent, idempotencyKey)
	return saved.Call, err
}

// Act says something about a call, and returns the id of that message. An Update that no crew would
// count fails with ErrEnded, ErrNotYours or ErrNotFound. If the call was the user's, then CallAgain.
func (n *Node) Act(ctx context.Context, id floodlight.ID, intent Intent, idempotencyKey string) (floodlight.ID, error) {
	saved, err := n.station.Writer.Act(ctx, id, call.Speaker{}, intent, idempotencyKey)
	return saved.ID, err
}

// CallAgain makes a call with the words and details of an old one, and returns its id. While that
// call is open, another CallAgain for the same old one updates it, and returns the same id.
func (n *Node) CallAgain(ctx context.Context, old floodlight.ID, intent Intent, idempotencyKey string) (floodlight.ID, error) {
	saved, err := n.station.Writer.CallAgain(ctx, old, call.Speaker{}, intent, idempotencyKey)
	return saved.Call, err
}
