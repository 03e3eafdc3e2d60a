package catchup

import "floodlight.example/floodlight/internal/mesh/link"

// State is where catch-up stands with one link. A node becomes current when all its links are Level.
type State uint8

// The states.
const (
	Searching State = iota // the node has yet to compare all its keys with the neighbour's
	Fetching               // the neighbour has old messages that have not come
	Blocked                // the search is done, but forgotten keys may be hiding messages from it
	Level                  // the node has all that the neighbour is known to have
)

func (s State) String() string { return [...]string{"searching", "fetching", "blocked", "level"}[s] }

// State works out that of a link that is up. It is not stored, so it cannot be out of date.
func (c *CatchUp) State(s link.Slot) State {
	switch {
	case c.fetchesFrom(s):
		return Fetching
	case !c.searched.Has(s) || c.slots[s].missedMore:
		return Searching
	case c.slots[s].recalling || c.pipes.Blocks(link.Only(s)):
		return Blocked
	}
	return Level
}

func (c *CatchUp) fetchesFrom(s link.Slot) bool { return c.lacking.Has(s) || c.Puller.Behind(s) }

// Behind is the links that are Fetching.
func (c *CatchUp) Behind() link.Set { return c.Up().Where(c.fetchesFrom) }

// Awaits reports whether a link that is ending leaves the node behind. One that is current must have found something there.
func (c *CatchUp) Awaits(s link.Slot) bool {
	state := c.State(s)
	return state == Fetching || c.awaitsRecall(s) || c.pipes.Finding(link.Only(s)) ||
		!c.current && (state != Level || c.believed().Has(s))
}

// Lag is why a node may not say that it is current.
type Lag uint8

// The reasons. The first that holds is given.
const (
	Current     Lag = iota // there is none
	Unproven               // it has not been level with trusted links since it started, or last fell behind
	SOSOnly                // its radio is so slow that it is sent no status
	Backlog                // a link is Fetching
	DiskLacks              // its disk has refused or lost messages
	Outrun                 // messages come faster than it can take them
	Unavailable            // it knows of messages that no neighbour has given it
	Hidden                 // messages have turned up, or may, among forgotten keys
)

// Lag is the only answer to whether the node is catching up.
func (c *CatchUp) Lag() Lag {
	switch {
	case !c.current:
		return Unproven
	case c.flow.SOSOnly():
		return SOSOnly
	case c.Behind() != 0:
		return Backlog
	case c.holdings.Troubled():
		return DiskLacks
	case c.outrun():
		return Outrun
	case c.Unavailable() > 0:
		return Unavailable
	case c.pipes.Finding(c.Up()) || c.Up().Where(c.awaitsRecall) != 0:
		return Hidden
	}
	return Current
}
