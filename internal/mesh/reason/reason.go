// Package reason names why a node dials, closes a link, pulls a message or refuses a send, and counts each.
// docs/engineer/architecture.md and docs/engineer/protocol.md say what each name means.
package reason

import (
	"strings"

	json "github.com/go-json-experiment/json/v1"
)

// Reason is one cause of one kind of act.
type Reason uint8

// Why a node dials.
const (
	DialFirstLinks Reason = iota // it has fewer than two
	DialStarved                  // its links bring nothing, while beacons name messages that it lacks
	DialRoot                     // it has lost its way to the root, and the phone has one
	DialJoin                     // the phone is in another piece of the mesh
	DialShortCut                 // the phone offers a shorter or less loaded way to the root
	DialSecondWay                // the phone would be a second parent, for a node on the spine
	DialFill                     // it has fewer links than it aims for

	// Why a link, or a dial that held a slot, ends.
	CloseRadio     // the other end closed or refused it, or the radio lost it
	CloseSilent    // it stopped keeping its promise to be heard
	CloseSwapped   // the slot went to a better link, and nothing was split
	CloseTurnOver  // it was a bridge and had had its turn, and another piece was waiting
	CloseUseless   // it did not bring what it offered, or what others had
	CloseDuplicate // there is another link to the same phone
	CloseBehind    // it fell too far behind, or did not answer a search
	CloseViolation // the neighbour broke the protocol

	// Why a node pulls a message.
	PullLate    // a lazy link announced it, and the tree did not bring it in time
	PullNoPush  // no push is coming: the node or its tree neighbour has fallen back on pulling
	PullCatchUp // a search found it

	// Why a node refuses a send.
	RefuseOverRate // the origin's line keeps growing, in an overload that has lasted
	RefuseLineFull // more waits at the origin than the whole mesh could take in time
	RefuseWaited   // it waited as long as it could, and the mesh was still full

	count
)

// names are the act, a space, and the cause.
var names = [count]string{
	DialFirstLinks: "dial first_links", DialStarved: "dial starved", DialRoot: "dial root", DialJoin: "dial join",
	DialShortCut: "dial short_cut", DialSecondWay: "dial second_way", DialFill: "dial fill",

	CloseRadio: "close radio", CloseSilent: "close silent", CloseSwapped: "close swapped", CloseTurnOver: "close turn_over",
	CloseUseless: "close useless", CloseDuplicate: "close duplicate", CloseBehind: "close behind", CloseViolation: "close violation",

	PullLate: "pull late", PullNoPush: "pull no_push", PullCatchUp: "pull catch_up",

	RefuseOverRate: "refusal over_rate", RefuseLineFull: "refusal line_full", RefuseWaited: "refusal waited",
}

func (r Reason) String() string { return names[r] }

// Cause is the reason's name without its act.
func (r Reason) Cause() string { return names[r][strings.IndexByte(names[r], ' ')+1:] }

// Counts is how often each reason has applied.
type Counts [count]uint64

// Add adds other counts to these.
func (c *Counts) Add(more *Counts) {
	for r := range c {
		c[r] += more[r]
	}
}

// ByAct gives every count, by act and then by cause.
func (c *Counts) ByAct() map[string]map[string]uint64 {
	acts := map[string]map[string]uint64{}
	for r, name := range names {
		act, cause, _ := strings.Cut(name, " ")
		if acts[act] == nil {
			acts[act] = map[string]uint64{}
		}
		acts[act][cause] = c[r]
	}
	return acts
}

// MarshalJSON writes ByAct.
func (c Counts) MarshalJSON() ([]byte, error) { return json.Marshal(c.ByAct()) }
