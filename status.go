package floodlight

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// Status is a snapshot of a node.
type Status struct {
	Identity    ed25519.PublicKey // the Origin of the node's own messages
	Fingerprint string
	// Former are the identities that the node has left to copies of its folder, oldest first. It can still amend what it sent under those.
	Former    []ed25519.PublicKey
	Succeeded []ed25519.PublicKey // those of Former that a restore has replaced with Identity, and that no copy goes on with
	First     ed25519.PublicKey   // the folder's first identity, if it is known to have had another
	SharedKey bool                // a copy of the data folder has been heard sending with the same identity
	Addr      radio.Addr          // zero with no radio
	LinkID    uint32              // by which neighbours know the node, whatever its address
	RadioKey  string              // by which a meeting node admits this one; empty unless the radio names one
	Uptime    time.Duration

	Links    []Link
	Closed   []ClosedLink // the last five links to end, oldest first
	MaxLinks int
	// BitsPerSecond is the radio's rate: what it says at first, and then what the node has measured.
	BitsPerSecond int64
	Alone         bool // no link is up, so what is saved stays here for now
	// CatchingUp says that the node has not compared notes with a neighbour since Open, or knows that
	// it is behind. Sending never waits for that.
	CatchingUp  bool
	Missing     int  // about how many messages are still to come
	Unavailable int  // those of them that a neighbour has named, and none has given yet
	MeshFull    bool // status is being refused with *MeshFullError
	Throttled   bool // it gets too little CPU for the traffic, so it takes SOS first
	// CheckedAt is the place up to which history must be read for the news of what the node had before its latest absence.
	// It is End while that is still being fetched, which takes far less than catching up. It needs a Config.Ranker.
	CheckedAt Cursor
	// Rationed says that a slow line, which all messages must pass, sets how much status is saved.
	Rationed bool
	// BeyondThinLines is about how many nodes of the mesh only thin lines lead to. SOS pass those, and other messages need not.
	BeyondThinLines int

	// OtherVersion is a version of the link protocol, not the node's own, that it has heard in the last minute,
	// or zero. Nodes of different versions cannot link.
	OtherVersion int

	Cluster uint64 // the label of the broadcast tree, shared by nodes that are one mesh
	Root    bool   // this node is the tree's root
	Hops    int    // roughly, from the root

	Messages     int    // how many the node stores
	End          Cursor // the end of history
	DiskBytes    int64
	DiskLimit    int64 // the lower of MaxBytes and what the file system allows; zero if neither says
	DiskFull     bool  // the folder is near its limit, so the node does without some old history, or refuses
	DiskRefusing bool  // status, at least, is being refused with ErrDiskFull
	GivenUp      int   // messages that the node had and has given up, as far as it remembers
	// KeptSince and SOSKeptSince say about how far back, by their senders' clocks, the node has every message
	// and every SOS. One that is dated far ahead counts by its arrival. They are zero while it has all that it knows of.
	KeptSince, SOSKeptSince time.Time
	Damaged                 int // corrupt records found; their messages are fetched again

	Counters
	// Reasons counts, since Open, why the node has acted: by act ("dial", "close", "pull" or "refusal"), and then
	// by cause. docs/engineer/architecture.md explains the causes, which may change between versions.
	Reasons map[string]map[string]uint64
}

// Link describes a link that is up.
type Link struct {
	ID        uint32 // the neighbour's LinkID, or zero until it has proven that
	Peer      radio.Addr
	Eager     bool // whole messages go along it at once; other links carry announcements
	Parent    bool // it leads toward the tree's root
	RoundTrip time.Duration
	Age       time.Duration
	Queued    int // messages waiting to go out
	Path      Path
	// BitsPerSecond is what a path that is slower than the radio has been measured at, towards the neighbour. Otherwise it is zero.
	BitsPerSecond int64
	Beyond        int // about how many nodes the tree reaches by it
}

// Path says what a link carries.
type Path string

// The kinds of path.
const (
	PathFull   Path = "full"   // every message, as fast as the radio can
	PathSlow   Path = "slow"   // every message; if it is the only way, status is refused that it has no room for
	PathThin   Path = "thin"   // SOS alone, since it has under about 5 kbit/s
	PathMarked Path = "marked" // SOS alone, since the operator of one end has said so
)

func pathOf(l node.LinkStatus) Path {
	switch {
	case l.Thinness == link.ThinByMark:
		return PathMarked
	case l.Thinness == link.ThinByRate:
		return PathThin
	case l.PathRate > 0:
		return PathSlow
	}
	return PathFull
}

// ClosedLink describes a link that has ended.
type ClosedLink struct {
	Peer  radio.Addr
	Cause string // as under "close" in Status.Reasons
	Ago   time.Duration
}

// Counters only ever grow, from zero at Open.
type Counters struct {
	Saved, Handed                 uint64 // sends answered with an id, and messages handed over
	Received, Duplicates, Invalid uint64 // messages from links: new, already held, and badly signed
	Pulled                        uint64 // messages that had to be asked for
	Refused                       uint64 // status sends, because the mesh was full
	Dials                         uint64
	BytesSent, BytesReceived      uint64 // in frames
	Syncs, FailedSyncs            uint64
}

// Status describes the node. After Close it gives only the identity.
func (n *Node) Status() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := Status{Identity: bytes.Clone(n.identity), Fingerprint: Fingerprint(n.identity), SharedKey: n.copies.shared, Alone: true}
	if n.closed {
		return s
	}
	for _, key := range n.store.FormerIdentities() {
		s.Former = append(s.Former, publicKey(key))
	}
	for _, key := range n.store.SucceededIdentities() {
		s.Succeeded = append(s.Succeeded, bytes.Clone(key))
	}
	s.First = bytes.Clone(n.store.FirstIdentity())
	if _, none := n.radio.(noRadio); !none {
		limits := n.radio.Limits()
		s.Addr, s.MaxLinks = limits.Addr, limits.MaxLinks
	}
	if keyed, ok := n.radio.(radio.Keyed); ok {
		s.RadioKey = keyed.Key()
	}
	s.Uptime, s.LinkID = n.now(), n.linkID
	mesh := n.core.Status(s.Uptime)
	for _, l := range mesh.Links {
		s.Links = append(s.Links, Link{
			ID: uint32(l.ID), Peer: l.Peer, Eager: l.Eager, Parent: l.Parent, RoundTrip: l.RoundTrip, Age: l.Age, Queued: l.Queued,
			Path: pathOf(l), BitsPerSecond: int64(8 * l.PathRate), Beyond: l.Beyond,
		})
	}
	for _, c := range mesh.Closed {
		s.Closed = append(s.Closed, ClosedLink{Peer: c.Peer, Cause: c.Why.Cause(), Ago: s.Uptime - c.At})
	}
	s.Alone, s.BitsPerSecond = len(s.Links) == 0, int64(8*mesh.Rate)
	s.CatchingUp, s.Missing, s.MeshFull = mesh.CatchingUp, mesh.Missing, mesh.MeshFull
	s.Throttled, s.CheckedAt = mesh.Throttled, n.checkedAt
	s.Rationed, s.BeyondThinLines = mesh.Room > 0 && mesh.Narrowest == credit.Line, mesh.CutOff
	s.OtherVersion = n.core.OtherVersion(s.Uptime)
	s.Cluster, s.Root, s.Hops = mesh.Cluster, mesh.Root, mesh.Hops
	s.Counters = n.counters
	s.Received, s.Duplicates, s.Invalid = mesh.Received, mesh.Duplicates, mesh.Invalid
	s.Pulled, s.Refused, s.Dials = mesh.Pulled, mesh.Refused, mesh.Dials
	s.BytesSent, s.BytesReceived = mesh.BytesSent, mesh.BytesReceived
	s.Reasons = mesh.Reasons.ByAct()
	disk := n.store.Stats()
	s.Messages, s.End, s.DiskBytes, s.DiskFull, s.Damaged = disk.Messages, n.store.End(), disk.Bytes, disk.Full, disk.Damaged
	s.Unavailable, s.DiskLimit, s.DiskRefusing, s.GivenUp = mesh.Unavailable, disk.Limit, disk.Refusing, disk.GivenUp
	s.KeptSince, s.SOSKeptSince = disk.Since[KindStatus].UTC(), disk.Since[KindSOS].UTC()
	if s.SOSKeptSince.After(s.KeptSince) {
		s.KeptSince = s.SOSKeptSince
	}
	return s
}

// logOtherVersion warns once for each spell of hearing one.
func (n *Node) logOtherVersion(now time.Duration) {
	was := n.otherVersion
	if n.otherVersion = n.core.OtherVersion(now); n.otherVersion != 0 && was == 0 {
		n.logger.Warn("a node in range speaks another version of the link protocol, and cannot link until both run one release",
			"theirs", n.otherVersion, "ours", wire.Version)
	}
}

func (n *Node) logProcessor() {
	throttled, room := n.core.Throttled(), n.core.ProcessorRoom()
	if throttled && !n.throttled {
		n.logger.Warn("the node gets too little CPU for the traffic, so it takes SOS first", "leaf", n.core.Leaf())
	}
	if room > 0 && !n.narrow {
		n.logger.Warn("the mesh must wait for this node's CPU, so status may be refused", "messages_a_second", int(room))
	}
	n.throttled, n.narrow = throttled, room > 0
}
