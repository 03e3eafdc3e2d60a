package schema

import (
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/talk"
)

// ThreadLines is how many a thread has, unless it is asked for another number.
const ThreadLines = 50

// Threads are all of them at a desk, and elsewhere the reader's own.
type Threads struct {
	Threads []talk.Thread `json:"threads"`
}

// Saying is a new line of a thread.
type Saying struct {
	talk.Draft
	Device string `json:"device,omitzero"` // of a sheet's crew
}

// Reading says that a person has seen some lines.
type Reading struct {
	Lines  []talk.LineID `json:"lines"`
	Device string        `json:"device,omitzero"`
}

// Log is the lines of a node's threads in a period, the earliest first.
type Log struct {
	Now     time.Time   `json:"now"`
	Station string      `json:"station"` // whose log it is
	Node    string      `json:"node"`    // its fingerprint
	Since   time.Time   `json:"since,omitzero"`
	Until   time.Time   `json:"until,omitzero"`
	Lines   []talk.Line `json:"lines"`
	Earlier int         `json:"earlier,omitzero"` // lines of the period that are left out
	// Partial says that the node is catching up, or has given up messages of the period.
	Partial bool `json:"partial,omitzero"`
}

// Headcount is how many people a station has inside, or nil if nobody knows.
type Headcount struct {
	People  *int      `json:"people"`
	Counted time.Time `json:"counted,omitzero"`
}

// Part is a square of the map, a hundredth of a degree wide, from which a station, a crew or a caller's own phone has been heard.
type Part struct {
	At     call.Position `json:"at"` // its middle
	QuietS int64         `json:"quiet_s"`
}
