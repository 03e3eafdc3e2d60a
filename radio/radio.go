// Package radio is the boundary between a Floodlight node and whatever carries its frames.
//
// A radio offers beacons, dials and ordered links. It protects nobody: keeping to one link a pair,
// and within the cap, is the node's job.
package radio

// Addr is how a phone's radio can be dialled for now. It is never zero. It may change at any time, as a
// phone's private address does, and a phone may be heard under several at once. Links outlive a change, and
// a dial to an outdated address may fail. Nodes know each other by their beacons and by a proof on each link.
type Addr uint64

// Link names one dial, and the link that it becomes, at one end. It is never zero and never reused.
type Link uint64

// Sizes that hold for every radio.
const (
	// QueueBytes is the most that a node leaves in the radio, for each link, without a Drained event.
	QueueBytes = 16 << 10
	// MinFrameBytes and MinBeaconBytes are the smallest limits that a node can work with.
	MinFrameBytes  = 128
	MinBeaconBytes = 20
)

// Limits is what a radio says about itself.
type Limits struct {
	Addr          Addr // names the radio to its owner, across restarts; others may hear it under another
	MaxLinks      int  // slots: links, and dials under way in either direction
	FrameBytes    int  // largest frame
	BeaconBytes   int  // largest beacon
	BitsPerSecond int  // nominal rate, shared by all links and both directions
	Routed        bool // see Medium
	// Battery says that the device runs on one. The node then lets it sleep, and leaves it to the
	// radio to find dead links. It is the one limit that may change.
	Battery bool
	// Others are the radio's media beside its first, which the limits above describe. See Medium.
	Others [MaxMedia - 1]Medium
}

// MaxMedia is the most media that one radio can have.
const MaxMedia = 4

// MediumID numbers a radio's media. Zero is the first, and the only one of a radio that lists no others.
type MediumID uint8

// Medium is one of the ways in which a radio reaches others, such as a cable beside its Bluetooth.
// No medium takes any of another's rate. Limits.FrameBytes holds for them all.
type Medium struct {
	BitsPerSecond int  // nominal, or zero if the driver cannot tell
	Apart         bool // each link has a rate of its own, in each direction; otherwise all share one
	Routed        bool // a link may cross other networks, whose routers can pass its first bytes far faster than the rest
}

// Medium describes one of the radio's media. An id that is out of range stands for the first.
func (l Limits) Medium(id MediumID) Medium {
	if id == 0 || id >= MaxMedia {
		return Medium{BitsPerSecond: l.BitsPerSecond, Routed: l.Routed}
	}
	return l.Others[id-1]
}

// WindowBytes is two milliseconds of airtime, within bounds. A node never waits for a link that
// has less than this unreported, so until then a radio may hold Drained events back to save wake-ups.
func (l Limits) WindowBytes() int {
	return min(max(l.BitsPerSecond/8/500, MinFrameBytes), QueueBytes/2)
}

// Filter narrows a scan. The zero Filter passes every beacon.
type Filter struct {
	Value, Mask []byte // of equal length, compared with the start of a beacon
	Differ      bool   // pass the beacons that do not match, instead of those that do
}

// Passes reports whether a scan may return the beacon. Missing bytes count as zero.
func (f Filter) Passes(beacon []byte) bool {
	for i, mask := range f.Mask {
		var b byte
		if i < len(beacon) {
			b = beacon[i]
		}
		if (b^f.Value[i])&mask != 0 {
			return f.Differ
		}
	}
	return !f.Differ || len(f.Mask) == 0
}

// Sighting is one beacon heard in a scan.
type Sighting struct {
	Peer      Addr
	SignalDBm float32
	Medium    MediumID // that a dial to Peer would take
	Named     bool     // the operator has given its address, so it is probably the way to another place
	Beacon    []byte
}

// EventKind says what an Event reports.
type EventKind uint8

// The kinds of event, with the fields that each one sets.
const (
	// Scanned (Sightings) ends each scan period, even an empty one.
	Scanned EventKind = iota + 1
	// Asked (Link, Peer, Beacon, Medium) is a dial from Peer. The node answers at once, with Accept or Close.
	// Unless each phone has one address for good, Beacon must be one that the caller has set since it started.
	// Without it a pair can hold a second link for a round trip, until the proofs show it up.
	// Unreached is set by a radio that may work one way only, as through a firewall.
	Asked
	// Up (Link, Medium, Thin) says that a dial, made or accepted, has become a link.
	Up
	// Down (Link) says that a dial has failed or a link has ended, and that its slot is free.
	// Unreached may be set for a dial that got no connection at all, and so was not refused by the peer.
	// It need not follow the node's own Close. Events for a closed link are ignored.
	Down
	// Received (Link, Frame) is the link's next frame. SignalDBm is set by a radio that can read it for each frame.
	Received
	// Drained (Link, Bytes) says that this many more bytes of frames have left the link's queue.
	Drained
)

// Event is something that a radio tells its node. Its slices are valid only during the call that delivers it.
type Event struct {
	Kind      EventKind
	Medium    MediumID
	Unreached bool    // the peer has seen nothing of the node's own dial to it
	Thin      bool    // the operator wants the link to carry SOS alone
	SignalDBm float32 // zero if there is no reading
	Link      Link
	Peer      Addr
	Bytes     int
	Frame     []byte
	Beacon    []byte
	Sightings []Sighting
}

// Port is what a node tells its radio. Calls come one at a time. None may block, deliver an event
// before it returns, or keep a slice that it was given. A call on an unknown link does nothing.
type Port interface {
	// SetBeacon may take a few seconds to reach the air, and a later call may overtake it.
	SetBeacon(beacon []byte)
	// SetFilter is called at most five times in 30 s. A filter may be applied in software, to what a scan has
	// heard; one that is applied first finds a lone stranger in a crowd sooner.
	SetFilter(filter Filter)
	// Dial takes a slot. Up or Down follows.
	Dial(peer Addr) Link
	// Accept takes a slot for a dial that was Asked. Up or Down follows.
	Accept(link Link)
	// Close refuses a dial, fails one that is under way, or ends a link. The slot is free at once.
	Close(link Link)
	// Send queues a frame on a link that is up.
	Send(link Link, frame []byte)
}

// Rester is a Port that keeps its links alive with frames of its own, and can do without them.
type Rester interface {
	// Rest says whether both nodes have agreed that a link may stay silent for any time. While they
	// have, the link must outlive a sleeping processor, and only the system may find it dead.
	Rest(link Link, resting bool)
}

// Gatherer is a Radio whose events can wait until the node asks for them, which saves a busy node most of its wake-ups.
type Gatherer interface {
	// Gather says whether they may. The node then calls Collect at least ten times a second. It is called as a Port is.
	Gather(on bool)
	// Collect delivers those that have waited. Calls come one at a time, never from inside deliver, and may follow Stop.
	Collect()
}

// Keyed is a Radio that proves a key on each link, so that another can admit it by name.
type Keyed interface {
	Key() string // empty if it has none that lasts
}

// Radio is what a driver implements.
type Radio interface {
	Port
	Limits() Limits
	// Start switches the radio on. It passes events to deliver, in order for each link, from any
	// goroutine. The node calls the Port from inside deliver, so the driver must hold no lock there.
	Start(deliver func([]Event)) error
	// Flush follows each run of Port calls, so that a driver can batch its work. It must not block.
	Flush()
	// Stop ends every link. No event is delivered after it returns.
	Stop() error
}
